//! Has the queries run that are this gateway's to run: when somebody new wants one, and when anything
//! that its reply depends on has changed: what it read, or the leader whose build ran it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use smol_str::SmolStr;
use unzoned_api::host::{SaltedMap, ViewId};
use unzoned_api::{Bytes, Key};
use unzoned_wire::feed::{Content, NODE_WINDOW_BYTES, Round, Run, SubscriptionId, TICK, Update};
use unzoned_wire::request::{Connection, Request, Work};
use unzoned_wire::{CellId, GatewayId, Now, Time};

use super::inputs::Inputs;
use super::leaders::Leaders;
use super::places::{Places, Stay};
use super::window::Windows;
use super::{Body, Wish};
use crate::context::Context;
use crate::feeds::Feeds;
use crate::names::salt;
use crate::{Event, room};

/// A run that is unanswered for this long is tried in another cell. A task would have been given up by then.
const MOVE_AFTER_SILENCE: Duration = Duration::from_secs(5);
/// The queries of a leader that has gone run again this far apart, since its successor has just got all tasks too.
const RERUN_INTERVAL: Duration = Duration::from_millis(1);
/// But all within this time.
const RERUNS_WITHIN: Duration = Duration::from_secs(2);
/// What an answer has besides its reply and the keys that were read, and what each of those has besides its text.
const FRAMING_BYTES: usize = 16;
/// What is expected of an answer while no query of that name has had one.
const UNKNOWN_ANSWER_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct QueryId(u64);

/// A gateway of this node, and its name for the subscription.
type Subscriber = (u16, SubscriptionId);

pub(crate) struct Runner {
    gateway: GatewayId,
    ids: SaltedMap<(Key, ViewId), QueryId>,
    queries: SaltedMap<QueryId, Query>,
    subscribers: SaltedMap<Subscriber, QueryId>,
    /// By the number that stands in for a connection's.
    flights: SaltedMap<u64, QueryId>,
    /// At most one for each query.
    alarms: BTreeSet<(Time, QueryId)>,
    inputs: Inputs,
    leaders: Leaders,
    places: Places,
    windows: Windows,
    /// The size of the last answer to a query of each name. Only those that the game has are answered.
    usual_bytes: SaltedMap<SmolStr, usize>,
    last_id: u64,
    /// Starts at random.
    last_number: u64,
    /// Each with the gateway that it is for.
    pub notes: Vec<(u16, Body)>,
    /// The memory that its queries take, besides their replies.
    pub bytes: usize,
}

struct Query {
    key: Key,
    view: ViewId,
    cell: CellId,
    stay: Stay,
    subscribers: BTreeMap<Subscriber, Rounds>,
    /// That of the last run, unless it failed.
    reply: Option<Bytes>,
    /// The size of that run's answer, or more if a recent one was larger.
    answer_bytes: Option<usize>,
    /// The memory that its subscribers have been told of. It is at least what the query takes, and at most twice that.
    told_bytes: usize,
    answered_at: Option<Time>,
    flight: Option<Flight>,
    alarm: Option<Time>,
}

#[derive(Default)]
struct Rounds {
    wanted: Round,
    /// What was wanted when the last run was sent.
    sent: Option<Round>,
    answered: Option<Round>,
    is_paused: bool,
}

/// One run. Any copy's answer will do, since all were sent after the last run was answered.
struct Flight {
    number: u64,
    born_us: u64,
    copies: u32,
    send_at: Time,
    /// When the last copy was sent, unless it has met `busy` or a change of leader.
    unanswered_since: Option<Time>,
    /// When it came to its cell, or that last said `busy`.
    heard_at: Time,
}

impl Runner {
    pub fn new(gateway: GatewayId, seed: u64) -> Runner {
        let (ids, queries, subscribers, flights, alarms, inputs, leaders, places, last_id, notes) =
            Default::default();
        Runner {
            gateway,
            ids,
            queries,
            subscribers,
            flights,
            alarms,
            inputs,
            leaders,
            places,
            windows: Windows::default(),
            usual_bytes: SaltedMap::default(),
            last_id,
            last_number: seed,
            notes,
            bytes: 0,
        }
    }

    pub fn follows(&self, id: SubscriptionId) -> bool {
        self.inputs.has(id)
    }

    pub fn handle_want(&mut self, now: Time, who: Subscriber, wish: Wish, round: Round) {
        let known = self.ids.get(&(wish.key.clone(), wish.view)).copied();
        let id = known.unwrap_or_else(|| self.add(wish.key, wish.view, wish.cell));
        if wish.is_judge {
            // Its permit holds there. Left in a cell that turns it down, it would send this watcher on, perhaps in a circle.
            let query = self.query(id);
            query.stay.note_judged(now, known.is_none() || query.cell != wish.cell);
            query.cell = wish.cell;
        }
        self.subscribers.insert(who, id);
        self.query(id).subscribers.entry(who).or_default().wanted = round;
        self.wake(now, id);
    }

    fn add(&mut self, key: Key, view: ViewId, cell: CellId) -> QueryId {
        let cell = self.places.usual(&key).unwrap_or(cell);
        self.last_id += 1;
        let (id, (stay, subscribers, reply, answer_bytes, told_bytes, answered_at, flight, alarm)) =
            (QueryId(self.last_id), Default::default());
        self.ids.insert((key.clone(), view), id);
        self.queries.insert(
            id,
            Query {
                key,
                view,
                cell,
                stay,
                subscribers,
                reply,
                answer_bytes,
                told_bytes,
                answered_at,
                flight,
                alarm,
            },
        );
        id
    }

    pub fn handle_pause(&mut self, now: Time, who: Subscriber, is_paused: bool) {
        let Some(&id) = self.subscribers.get(&who) else { return };
        self.query(id).subscribers.entry(who).or_default().is_paused = is_paused;
        self.wake(now, id);
    }

    pub fn handle_cancel(&mut self, who: Subscriber, feeds: &mut Feeds) {
        let Some(id) = self.subscribers.remove(&who) else { return };
        let subscribers = &mut self.query(id).subscribers;
        subscribers.remove(&who);
        if subscribers.is_empty() {
            let Query { key, view, cell, flight, alarm, told_bytes, .. } =
                self.queries.remove(&id).expect("it is there");
            self.bytes -= told_bytes;
            self.ids.remove(&(key, view));
            flight.into_iter().for_each(|flight| _ = self.flights.remove(&flight.number));
            alarm.into_iter().for_each(|at| _ = self.alarms.remove(&(at, id)));
            self.inputs.set(id, Vec::new(), cell, feeds);
            self.leaders.set(id, None, feeds);
            self.windows.release(id);
        }
    }

    pub fn handle_update(&mut self, now: Time, from: CellId, update: Update) {
        let Content::Digest(digest) = update.content else { return };
        for id in self.inputs.handle_digest(update.id, digest) {
            let query = self.queries.get_mut(&id).expect("a reader is a query");
            self.places.note_change(&query.key, &mut query.stay, from);
            self.wake(now, id);
        }
    }

    pub fn handle_run(
        &mut self,
        now: Time,
        (cell, number): (CellId, u64),
        run: Run,
        feeds: &mut Feeds,
        context: &mut Context,
    ) {
        let Some(&id) = self.flights.get(&number) else { return };
        context.cells.reached(now, cell);
        let (mut content, reads, leader) = match run {
            Run::Busy => {
                let flight = self.query(id).flight.as_mut().expect("a number goes with its flight");
                (flight.unanswered_since, flight.heard_at) = (None, now);
                return;
            }
            Run::Replied { reply, reads, term } => (Content::Shown(Some(reply)), reads, Some((cell, term))),
            Run::Failed(why) => (Content::Failed(why), Vec::new(), None),
            Run::OtherBuild => (Content::OtherBuild(cell), Vec::new(), None),
        };
        context.counters.count(Event::LiveQueriesRun);
        self.flights.remove(&number);
        self.windows.release(id);
        let keys = || reads.iter().map(|(key, _)| key);
        let held_bytes = keys().chain([&self.queries[&id].key]).map(room::subscription_bytes).sum();
        let keys_bytes: usize = keys().map(|key| FRAMING_BYTES + key.as_str().len()).sum();
        self.inputs.set(id, reads, cell, feeds);
        self.leaders.set(id, leader, feeds);
        let query = self.queries.get_mut(&id).expect("a flight goes with its query");
        let mut is_news = !(held_bytes..=2 * held_bytes).contains(&query.told_bytes);
        if is_news {
            self.bytes = self.bytes + held_bytes - std::mem::replace(&mut query.told_bytes, held_bytes);
        }
        match &mut content {
            // Audiences keep the bytes that they have, so an equal copy would be held besides.
            Content::Shown(reply) if *reply == query.reply => reply.clone_from(&query.reply),
            Content::Shown(reply) => (query.reply, is_news) = (reply.clone(), true),
            _ => (query.reply, is_news) = (None, true),
        }
        if let Some(reply) = &query.reply {
            let bytes = FRAMING_BYTES + reply.len() + keys_bytes;
            query.answer_bytes = Some(bytes.max(query.answer_bytes.unwrap_or(0) / 8 * 7));
            self.usual_bytes.insert(query.key.kind().into(), bytes);
        }
        (query.answered_at, query.flight) = (Some(now), None);
        for (&(shard, id), rounds) in &mut query.subscribers {
            if let Some(round) = rounds.sent.filter(|_| is_news || rounds.answered != rounds.sent) {
                rounds.answered = Some(round);
                let update = Update { id, round, content: content.clone() };
                self.notes.push((shard, Body::Update(update, query.told_bytes)));
            }
        }
        self.wake(now, id);
    }

    /// A push shows that the cell has got to this term.
    pub fn handle_term(&mut self, now: Time, cell: CellId, term: u64, feeds: &mut Feeds) {
        let outdated = self.leaders.depose(cell, term, feeds);
        let interval = RERUN_INTERVAL.min(RERUNS_WITHIN / outdated.len().max(1) as u32);
        for (nth, id) in (0..).zip(outdated) {
            if self.query(id).alarm.is_none() {
                self.wake(now + interval * nth, id);
            }
        }
    }

    /// The cell has gone, or has been silent for so long that nothing shows whether its leader's build is still in use.
    pub fn handle_lost(&mut self, now: Time, cell: CellId, feeds: &mut Feeds) {
        self.handle_term(now, cell, u64::MAX, feeds);
    }

    /// There is news that these cells have new leaders, which have not had the runs that are under way.
    pub fn handle_new_terms(&mut self, now: Time, cells: &[CellId]) {
        for id in Vec::from_iter(self.flights.values().copied()) {
            let Query { cell, flight: Some(flight), .. } = self.query(id) else { continue };
            if cells.contains(cell) {
                (flight.send_at, flight.unanswered_since) = (now, None);
                self.wake(now, id);
            }
        }
    }

    fn query(&mut self, id: QueryId) -> &mut Query {
        self.queries.get_mut(&id).expect("a query's id goes with it")
    }

    /// Has the query looked at as soon as it may be sent.
    fn wake(&mut self, now: Time, id: QueryId) {
        let query = self.query(id);
        // From the answer, so that no reply has to wait for its watchers' tick as well.
        let rested_at = query.answered_at.map_or(now, |at| now.max(at + TICK));
        let at = query.flight.as_ref().map_or(rested_at, |flight| flight.send_at);
        if let Some(other) = query.alarm.replace(at) {
            self.alarms.remove(&(other, id));
        }
        self.alarms.insert((at, id));
    }

    /// Sends the runs that are due, and says when more may be.
    pub fn poll(&mut self, now: Now, context: &mut Context) -> Option<Time> {
        while let Some(&(_, id)) = self.alarms.first().filter(|(at, _)| *at <= now.time) {
            self.alarms.pop_first();
            let query = self.queries.get_mut(&id).expect("an alarm goes with its query");
            query.alarm = None;
            if query.flight.is_some() {
                self.windows.release(id);
                query.send(now.time, self.gateway, context);
                self.wake(now.time, id);
                continue;
            }
            let is_owed = query.subscribers.values().any(|it| it.answered != Some(it.wanted));
            let is_orphan = query.reply.is_some() && !self.leaders.has(id);
            let is_awaited = query.subscribers.values().any(|it| !it.is_paused);
            if is_owed || is_orphan || is_awaited && self.inputs.have_changed(id) {
                query.cell = self.places.better(now.time, &query.key, &mut query.stay).unwrap_or(query.cell);
                let usual_bytes = || self.usual_bytes.get(query.key.kind()).copied();
                let bytes = query.answer_bytes.or_else(usual_bytes).unwrap_or(UNKNOWN_ANSWER_BYTES);
                self.windows.enqueue(id, query.cell, bytes);
            }
        }
        while let Some(id) = self.windows.admit(NODE_WINDOW_BYTES / usize::from(context.config.shards.max(1)))
        {
            // After a snapshot's return it must not get the number of a run that its machine has forgotten.
            self.last_number = self.last_number.wrapping_add(1 + u64::from(salt(now) as u32));
            self.flights.insert(self.last_number, id);
            let query = self.queries.get_mut(&id).expect("a query leaves its window when it goes");
            query.launch(now, self.last_number);
            query.send(now.time, self.gateway, context);
            self.wake(now.time, id);
        }
        self.alarms.first().map(|&(at, _)| at)
    }
}

impl Query {
    fn launch(&mut self, now: Now, number: u64) {
        self.subscribers.values_mut().for_each(|rounds| rounds.sent = Some(rounds.wanted));
        let (born_us, now) = (now.wall_us, now.time);
        self.flight =
            Some(Flight { number, born_us, copies: 0, send_at: now, unanswered_since: None, heard_at: now });
    }

    fn send(&mut self, now: Time, gateway: GatewayId, context: &mut Context) {
        let flight = self.flight.as_mut().expect("it has been launched");
        if let Some(sent_at) = flight.unanswered_since.replace(now) {
            context.cells.doubt(now, self.cell, sent_at);
        }
        if now - flight.heard_at >= MOVE_AFTER_SILENCE || !context.cells.is_open(self.cell) {
            (self.cell, flight.heard_at) = (context.cells.for_new_session(now, Some(self.cell)), now);
        }
        let (connection, work) = (
            Connection { gateway, number: flight.number },
            Work::Query { key: self.key.clone(), view: self.view },
        );
        context.cells.send(self.cell, Request { connection, ticket: 0, born_us: flight.born_us, work });
        flight.send_at = now + context.resend_after() * (1 << flight.copies.min(2));
        flight.copies += 1;
    }
}
