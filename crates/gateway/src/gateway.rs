//! The gateway as its driver sees it. This file hands inputs to connections and wakes those that are due,
//! without ever looking at the idle ones.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use unzoned_api::host::{SaltedMap, prefetch};
use unzoned_protocol::{ClientMessage, Malformed, Numbers, code};
use unzoned_recording::Tape;
use unzoned_wire::LeaderNews;
use unzoned_wire::request::{self, Outcome, Responses};
use unzoned_wire::{CellId, GatewayId, Latencies, Layout, Now, Time};

use crate::cells::Cells;
use crate::connection::Connection;
use crate::context::{Context, Load};
use crate::discretion::Discretion;
use crate::farewells::{Farewell, Farewells};
use crate::feeds::Feeds;
use crate::leaving::{self, Leaving};
use crate::limiter::Limiter;
use crate::listeners::Listeners;
use crate::live::{Body, Note, Runner};
use crate::moves::{self, Addresses, Moves};
use crate::names::Names;
use crate::pause::Pause;
use crate::schedule::{Place, Schedule};
use crate::watches::Watches;
use crate::{Authenticator, Config, ConnectionId, Counters, Event, Held, Output, Proof, Status, ToClient};

const CUT_OFF: &str =
    "this node is cut off from the others; resume at another, and send unanswered tasks again";

pub struct Gateway {
    id: GatewayId,
    names: Names,
    context: Context,
    connections: SaltedMap<ConnectionId, Scheduled>,
    schedule: Schedule,
    /// Cells that have had a new leader since the last poll.
    new_terms: Vec<CellId>,
    is_cut_off: bool,
    leaving: Option<Leaving>,
    discretion: Discretion,
    farewells: Farewells,
    moves: Moves,
    feeds: Feeds,
    watches: Watches,
    listeners: Listeners,
    live: Runner,
    /// For the node's other gateways.
    notes: Vec<(u16, Note)>,
    /// When feeds, watches, listeners or live queries next have something to do.
    push_at: Option<Time>,
}

struct Scheduled {
    connection: Connection,
    place: Place,
}

impl Gateway {
    /// `seed` must be different at every start: it keeps this run's connections apart from earlier runs'.
    pub fn new(
        id: GatewayId,
        config: Config,
        layout: Arc<Layout>,
        authenticator: Box<dyn Authenticator>,
        seed: u64,
    ) -> Gateway {
        let (mut rng, shards) = (StdRng::seed_from_u64(seed), config.shards);
        let context = Context {
            eras: Default::default(),
            cells: Cells::new(id.node, layout, config.unreachable_after, rng.random()),
            limiter: Limiter::new(&config),
            pause: Pause::new(),
            config,
            authenticator,
            load: Load::default(),
            counters: Counters::default(),
            latencies: Latencies::default(),
            paths: Default::default(),
            calm_from: Time(0),
            moves_from: Time(0),
            clients: Vec::new(),
            tape: None,
        };
        let (connections, schedule, new_terms, is_cut_off) = Default::default();
        Gateway {
            id,
            names: Names { first: rng.random() },
            context,
            connections,
            schedule,
            new_terms,
            is_cut_off,
            leaving: None,
            discretion: Discretion::default(),
            farewells: Farewells::default(),
            moves: Moves::new(id.node),
            feeds: Feeds::new(id, shards, rng.random()),
            watches: Watches::default(),
            listeners: Listeners::default(),
            live: Runner::new(id, rng.random()),
            notes: Vec::new(),
            push_at: None,
        }
    }

    pub fn set_layout(&mut self, layout: Arc<Layout>) {
        self.context.cells.set_layout(layout);
    }

    /// Players are told to move only to these nodes.
    pub fn set_addresses(&mut self, addresses: Addresses) {
        self.moves.set_addresses(addresses, &self.context);
    }

    /// While its node hears no other, a gateway sends every player away, to try a node that does.
    pub fn set_cut_off(&mut self, now: Now, is_cut_off: bool) {
        self.is_cut_off = is_cut_off;
        if is_cut_off {
            for id in Vec::from_iter(self.connections.keys().copied()) {
                self.with(now, id, |connection, context| {
                    connection.close(code::UNAVAILABLE, CUT_OFF, context)
                });
            }
        }
    }

    /// While its node is stopping or draining, a gateway takes no new players, and sends away those that it has.
    pub fn set_leaving(&mut self, now: Now, is_leaving: bool) {
        self.leaving = is_leaving.then(|| self.leaving.take().unwrap_or(Leaving::new(now.time)));
    }

    /// While its machine keeps stalling and others do not, a gateway advises its players to move.
    pub fn set_unsteady(&mut self, is_unsteady: bool) {
        self.moves.evacuees = is_unsteady.then_some(self.context.load.sessions);
    }

    /// Whether the next connection would be sent away.
    pub fn is_full(&self) -> bool {
        self.connections.len() >= self.context.config.max_connections
    }

    pub fn handle_connected(&mut self, now: Now, id: ConnectionId) {
        let is_full = self.is_full();
        self.context.counters.count(Event::Connections);
        let name = request::Connection { gateway: self.id, number: self.names.give(now, id) };
        let scheduled = Scheduled { connection: Connection::new(now, id, name), place: Place::default() };
        assert!(self.connections.insert(id, scheduled).is_none(), "the driver gave two connections {id:?}");
        let (is_cut_off, is_leaving) = (self.is_cut_off, self.leaving.is_some());
        self.with(now, id, |connection, context| {
            if is_cut_off {
                connection.close(code::UNAVAILABLE, CUT_OFF, context);
            } else if is_leaving {
                connection.close(code::UNAVAILABLE, leaving::WORDS, context);
            } else if is_full {
                connection.close(
                    code::UNAVAILABLE,
                    "this node has too many connections; try another",
                    context,
                );
            }
        });
    }

    /// Harmless for a connection that the gateway has already closed, as all inputs are.
    pub fn handle_disconnected(&mut self, now: Now, id: ConnectionId) {
        self.with(now, id, |connection, _| connection.handle_disconnected());
    }

    pub fn handle_message(&mut self, now: Now, id: ConnectionId, message: ClientMessage) {
        if let ClientMessage::Open { moves: true, .. } | ClientMessage::Resume { moves: true, .. } = message
            && self.connections.get(&id).is_some_and(|it| !it.connection.has_logged_in())
        {
            let is_arriving = matches!(message, ClientMessage::Resume { cell: Some(_), .. });
            if !self.moves.admit(id, is_arriving, &mut self.context) {
                return self.with(now, id, |connection, context| {
                    connection.close(code::UNAVAILABLE, moves::NO_ROOM, context)
                });
            }
        }
        let has_logged_in = || self.connections.get(&id).is_some_and(|it| it.connection.has_logged_in());
        match message {
            ClientMessage::Watch { key } if has_logged_in() => {
                self.watches.watch(now.time, id, key.as_str().into(), &mut self.feeds, &mut self.context);
            }
            ClientMessage::Listen { cursors, trail } if has_logged_in() => {
                self.listeners.listen(id, cursors, trail, &mut self.context);
                self.start_listener(id);
            }
            ClientMessage::Unwatch { key } if has_logged_in() => {
                self.watches.unwatch(id, &key.as_str().into(), &mut self.feeds);
            }
            _ => self.with(now, id, |connection, context| connection.handle_message(now, message, context)),
        }
    }

    /// Input for these connections is about to come. A player's state has left the processor's cache by its next task,
    /// and only in a short loop does the processor fetch that of many side by side.
    pub fn prefetch(&self, ids: impl Iterator<Item = ConnectionId>) {
        let found =
            Vec::from_iter(ids.filter_map(|id| self.connections.get(&id)).inspect(|&it| prefetch(it)));
        found
            .iter()
            .filter_map(|it| it.connection.asker())
            .for_each(|asker| prefetch(asker.session.as_str()));
    }

    /// A connection that has been closed is a stranger again.
    pub fn proof(&self, id: ConnectionId) -> Proof {
        self.connections.get(&id).map_or(Proof::Missing, |it| it.connection.proof())
    }

    /// Messages wait for the session, which the game may yet refuse.
    fn start_listener(&mut self, id: ConnectionId) {
        if let Some(open) = self.connections.get(&id).filter(|it| it.connection.asker().is_some()) {
            self.listeners.handle_open(id, &open.connection.account, &mut self.feeds, &self.context);
        }
    }

    /// While a client does not take what it has been sent, nothing is pushed to it. Then it catches up.
    pub fn set_stalled(&mut self, now: Now, id: ConnectionId, is_stalled: bool) {
        self.hold(now, id, if is_stalled { Held::ALL } else { Held::default() });
    }

    /// The same for either kind of push alone.
    pub fn hold(&mut self, now: Now, id: ConnectionId, held: Held) {
        if self.connections.contains_key(&id) {
            self.watches.set_stalled(now.time, id, held.values);
            self.listeners.set_stalled(id, held.messages);
        }
    }

    /// Refuses a task by its numbers alone, if they are reason enough, as most are in an overload. If this
    /// returns false it has done nothing, and the whole task is due to [`Gateway::handle_message`].
    ///
    /// A task `is_late` if the driver has been too busy to read it in time.
    pub fn refuse_unread(&mut self, id: ConnectionId, task: Numbers, is_late: bool) -> bool {
        let Some(Scheduled { connection, .. }) = self.connections.get_mut(&id) else { return false };
        connection.refuse_unread(task, is_late, &mut self.context)
    }

    /// The authenticator has made up its mind about a connection's token.
    pub fn handle_verdict(&mut self, now: Now, id: ConnectionId, verdict: crate::Verdict) {
        self.with(now, id, |connection, context| connection.handle_verdict(now, verdict, context));
    }

    /// The client sent a frame that could not be decoded.
    pub fn handle_malformed(&mut self, now: Now, id: ConnectionId, malformed: Malformed) {
        self.with(now, id, |connection, context| connection.handle_malformed(malformed, context));
    }

    pub fn handle_responses(&mut self, now: Now, responses: impl Into<Responses>) {
        let responses = responses.into();
        self.prefetch(responses.connections().map(|number| self.names.bearer(number)));
        for response in responses.owned() {
            let id = self.names.bearer(response.connection);
            let is_anothers =
                || self.connections.get(&id).is_some_and(|it| !it.connection.is(response.connection));
            let (feeds, context) = (&mut self.feeds, &mut self.context);
            match response.outcome {
                Outcome::Push(push) => {
                    let from = (response.session_at, response.connection);
                    context.eras.extend(&push.eras);
                    self.live.handle_term(now.time, from.0, push.term, feeds);
                    for update in feeds.handle_push(now.time, from, *push, context) {
                        match self.listeners.has(update.id) {
                            true => self.listeners.handle_update(update, feeds, context),
                            false if self.live.follows(update.id) => {
                                self.live.handle_update(now.time, from.0, update)
                            }
                            false => self.watches.handle_update(now.time, update, feeds, context),
                        }
                    }
                }
                Outcome::Ran(run) => self.live.handle_run(
                    now.time,
                    (response.session_at, response.connection),
                    *run,
                    feeds,
                    context,
                ),
                _ if is_anothers() => {}
                // It closed during its login. A farewell that was sent then could have overtaken the resume.
                Outcome::Opened { session, heartbeat: Some(_), .. }
                    if !self.connections.contains_key(&id) && self.leaving.is_none() =>
                {
                    let connection = request::Connection { gateway: self.id, number: response.connection };
                    let farewell = Farewell {
                        connection,
                        last_ticket: response.ticket,
                        session,
                        at: response.session_at,
                    };
                    self.farewells.begin(now, id, farewell, &mut context.cells);
                }
                Outcome::Verdict(verdict) => {
                    // If another cell passed the ask on, the answer says nothing of our own route.
                    if self.watches.last_asked(id, response.ticket) == Some(response.session_at) {
                        context.cells.reached(now.time, response.session_at);
                    }
                    self.watches.handle_verdict(now.time, (id, response.ticket), verdict, feeds, context);
                }
                _ => {
                    self.farewells.handle_outcome(id, &response.outcome);
                    let opens = matches!(response.outcome, Outcome::Opened { .. });
                    let answered_at = matches!(response.outcome, Outcome::Finished { .. })
                        .then_some((response.session_at, response.path.is_packed));
                    if let Outcome::Opened { heartbeat, .. } = response.outcome {
                        self.moves.handle_opened(now.time, id, heartbeat.is_some(), context);
                    }
                    self.with(now, id, |connection, context| {
                        connection.handle_response(now, response, context)
                    });
                    if opens {
                        self.watches.wake(now.time, id);
                        self.start_listener(id);
                    }
                    if let Some(at) = answered_at {
                        self.moves.handle_answer(now.time, id, at, &mut self.context);
                    }
                }
            }
        }
    }

    /// From the [`Output`] of another gateway of this node.
    pub fn handle_note(&mut self, now: Now, Note { from, body }: Note) {
        match body {
            Body::Want(id, wish, round) => self.live.handle_want(now.time, (from, id), wish, round),
            Body::Cancel(id) => self.live.handle_cancel((from, id), &mut self.feeds),
            Body::Pause(id, is_paused) => self.live.handle_pause(now.time, (from, id), is_paused),
            Body::Update(update, runner_bytes) => {
                self.watches.set_runner_bytes(update.id, runner_bytes);
                self.watches.handle_update(now.time, update, &mut self.feeds, &mut self.context)
            }
        }
    }

    /// Reads those that this gateway has written to itself, and has the others sent.
    fn pass_notes(&mut self, now: Now) {
        while !self.feeds.wishes.notes.is_empty() || !self.live.notes.is_empty() {
            let notes = [&mut self.feeds.wishes.notes, &mut self.live.notes].map(std::mem::take);
            for (to, body) in notes.into_iter().flatten() {
                let note = Note { from: self.id.shard, body };
                if to == self.id.shard { self.handle_note(now, note) } else { self.notes.push((to, note)) }
            }
        }
    }

    pub fn handle_news(&mut self, now: Now, news: LeaderNews) {
        if self.context.cells.learn(now.time, news) {
            self.new_terms.push(news.cell);
            self.moves.handle_new_term(now.time, news.cell);
        }
    }

    /// Call this after each batch of inputs, and at the time that it returns.
    pub fn poll(&mut self, now: Now, output: &mut Output) -> Option<Time> {
        self.run_due(now);
        self.context.cells.flush(&mut output.packets);
        output.notes.append(&mut self.notes);
        for (id, what) in &mut self.context.clients {
            let is_operator = || self.connections.get(id).is_some_and(|it| it.connection.is_operator());
            if let ToClient::Message(message) = what {
                self.discretion.screen(now.time, message, is_operator);
            }
        }
        if output.clients.is_empty() {
            std::mem::swap(&mut output.clients, &mut self.context.clients);
        } else {
            output.clients.append(&mut self.context.clients);
        }
        let leaving = self.leaving.as_ref().filter(|_| !self.connections.is_empty()).map(|it| it.next_at);
        [self.farewells.wake_at(), self.push_at, leaving, self.schedule.wake_at(now.time)]
            .into_iter()
            .flatten()
            .min()
    }

    /// The requests that the next poll would seal in packets, which are opaque.
    #[cfg(test)]
    pub(crate) fn take_requests(&mut self, now: Now) -> Vec<(CellId, request::Request)> {
        self.run_due(now);
        self.context.cells.take_requests()
    }

    fn run_due(&mut self, now: Now) {
        self.context.pause.adjust(now.time);
        let going = self.leaving.as_mut().map_or(0, |leaving| leaving.poll(now.time, self.connections.len()));
        for id in Vec::from_iter(self.connections.keys().copied().take(going)) {
            self.with(now, id, |connection, context| {
                connection.close(code::UNAVAILABLE, leaving::WORDS, context)
            });
        }
        self.farewells.poll(now.time, &mut self.context.cells);
        if !self.new_terms.is_empty() {
            let cells = std::mem::take(&mut self.new_terms);
            cells.iter().for_each(|&cell| self.feeds.restart(cell));
            self.watches.ask_again(now.time, &cells);
            self.live.handle_new_terms(now.time, &cells);
            for id in self.schedule.flying() {
                self.with(now, id, |connection, context| {
                    connection.handle_new_terms(now.time, &cells, context)
                });
            }
        }
        for id in self.schedule.take_nearing(now.time) {
            self.with(now, id, |_, _| {});
        }
        while let Some(id) = self.schedule.pop_alarm(now.time) {
            self.connections.get_mut(&id).expect("an alarm goes with its connection").place.clear_alarm();
            self.with(now, id, |_, _| {});
        }
        for id in self.schedule.take_due() {
            self.connections.get_mut(&id).into_iter().for_each(|it| it.place.clear_due());
            self.with(now, id, |connection, context| connection.poll(now, context));
        }
        self.pass_notes(now);
        for cell in self.feeds.fall_back_on_homes(now.time, self.context.cells.layout()) {
            self.live.handle_lost(now.time, cell, &mut self.feeds);
        }
        let account_of = |id| self.connections.get(&id).map_or("", |it| &*it.connection.account);
        self.watches.make_room(now.time, account_of, self.live.bytes, &mut self.feeds, &mut self.context);
        let asker = |id| self.connections.get(&id)?.connection.asker();
        let watches_at = self.watches.poll(now, asker, &mut self.feeds, &mut self.context);
        self.pass_notes(now);
        let live_at = self.live.poll(now, &mut self.context);
        let listeners_at = self.listeners.poll(now.time, &mut self.feeds, &mut self.context);
        let feeds_at = self.feeds.poll(now, &mut self.context);
        self.push_at = [watches_at, listeners_at, live_at, feeds_at].into_iter().flatten().min();
    }

    /// The longest pause that `busy` now asks for. It is long while refusals are many.
    pub fn pause(&self) -> Duration {
        self.context.pause.length()
    }

    /// What each player's connection is held to.
    pub fn task_rate(&self) -> Option<crate::Rate> {
        self.context.config.task_rate
    }

    /// While there is a tape here, each task of a player that is admitted is noted on it.
    pub fn tape(&mut self) -> &mut Option<Tape> {
        &mut self.context.tape
    }

    pub fn counters(&self) -> &Counters {
        &self.context.counters
    }

    /// Of every task that has had a final answer, from its admission.
    pub fn latencies(&self) -> &Latencies {
        &self.context.latencies
    }

    /// Where the time went of the tasks that have committed since the last call.
    pub fn take_paths(&mut self) -> crate::Paths {
        std::mem::take(&mut self.context.paths)
    }

    pub fn status(&self) -> Status {
        let Load { sessions, tasks, bytes: task_bytes, .. } = self.context.load;
        Status {
            connections: self.connections.len(),
            sessions,
            watches: self.watches.len(),
            listeners: self.listeners.len(),
            tasks,
            task_bytes,
            limit: self.context.limiter.limit(),
        }
    }

    /// Every change to what a connection holds or awaits goes through here, so the totals and the schedule
    /// cannot drift from it.
    fn with(&mut self, now: Now, id: ConnectionId, change: impl FnOnce(&mut Connection, &mut Context)) {
        let Some(Scheduled { connection, place }) = self.connections.get_mut(&id) else { return };
        let load = connection.load();
        change(connection, &mut self.context);
        self.context.load.replace(load, connection.load());
        if connection.is_closed() {
            self.schedule.remove(id, place);
            if let Some(farewell) = connection.farewell().filter(|_| self.leaving.is_none()) {
                self.farewells.begin(now, id, farewell, &mut self.context.cells);
            }
            self.connections.remove(&id);
            self.moves.handle_closed(id);
            self.watches.handle_closed(id, &mut self.feeds);
            self.listeners.handle_closed(id, &mut self.feeds);
        } else {
            let wake_at = connection.wake_at(&self.context.config);
            self.schedule.set(now.time, id, place, wake_at, connection.is_flying());
        }
    }
}
