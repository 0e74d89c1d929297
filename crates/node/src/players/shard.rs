//! A gateway with its sockets. In each round every connection gets at most one turn to read. Answers also leave in between.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Registry, Token};
use unzoned_api::host::{SaltedMap, SaltedSet, prefetch};
use unzoned_cell::packet::Packet;
use unzoned_cell::{Now, Time};
use unzoned_gateway::{ConnectionId, Gateway, Held, Output, Proof, ToClient};
use unzoned_protocol::{Delivery, ServerMessage, code};
use unzoned_store::Progress;

use super::buffers::Buffers;
use super::conduct::{Lane, Meter};
use super::connection::{Connection, Received};
use super::mailbox::{Mail, Mailbox};
use super::pings::{Finding, Pings};
use super::rounds::Eagerness;
use super::socket::{Gone, Socket};
use super::strangers::Place;
use super::{Arrival, Greeted};
use crate::board::Tally;
use crate::clock;
use crate::router::Router;

/// The most that is read from one connection before the others have their turn.
const TURN_BYTES: usize = 4 << 10;
/// The same, when most of it is likely to be refused.
const SKIMMED_TURN_BYTES: usize = 64 << 10;
/// A round does about this much work for each lane, so that it stays short and what was let in is served.
/// The unit is a task that is refused by its numbers.
const LANE_WORK: usize = 16_384;
/// A message that is decoded counts for this much, with all that follows from it.
const MESSAGE_WORK: usize = 32;
/// A frame that is refused by its numbers costs at most this part of what decoding it would.
const SKIMMING_DIVISOR: usize = 8;
/// A connection rests in the slow lane for this part of the pause that `busy` asks for. So while refusals are
/// many, a hundred of them share one read and one write.
const REST_DIVISOR: u32 = 20;
/// A connection whose socket has not been emptied for this long is late. In a flood a lap of the slow lane
/// settles near this, so it is well above the longest rest, and below a client's patience with a ping.
const LATE_AFTER: Duration = Duration::from_millis(200);

pub struct Shard {
    number: u16,
    gateway: Gateway,
    router: Arc<Router>,
    poll: Poll,
    events: Events,
    mail: Vec<Mail>,
    output: Output,
    /// When the gateway wants its next poll.
    poll_at: Option<Time>,
    tally: Tally,
    progress: Arc<Progress>,
    connections: SaltedMap<ConnectionId, Connection>,
    last_id: u64,
    /// All connections are read into this.
    buffer: Vec<u8>,
    /// The connections that have something to read, and are in no lane yet.
    to_read: Vec<ConnectionId>,
    fast_lane: VecDeque<ConnectionId>,
    /// With the time at which each has rested.
    slow_lane: VecDeque<(Time, ConnectionId)>,
    flooding: Vec<ConnectionId>,
    to_flush: Vec<ConnectionId>,
    /// The connections that may have a deadline.
    lagging: SaltedSet<ConnectionId>,
    /// Those that have been pushed more than their rate allows. Only a flush finds that they may have more.
    overdrawn: SaltedSet<ConnectionId>,
    /// Those that may not have logged in yet.
    strangers: Vec<ConnectionId>,
    /// Those that found the gateway full. Each has a stranger's place, so they are bounded.
    waiting: VecDeque<Arrival>,
    buffers: Buffers,
    pings: Pings,
    eagerness: Eagerness,
    /// A stalled client has taken all that it was sent, so the gateway may have more for it.
    has_caught_up: bool,
}

impl Shard {
    /// `poll` is the one that came with the router's mailbox of this number. `drop_after` is the game's, if it has hooks.
    pub fn new(
        number: u16,
        gateway: Gateway,
        router: Arc<Router>,
        poll: Poll,
        buffer_bytes: usize,
        drop_after: Option<Duration>,
    ) -> Shard {
        let (connections, to_read, fast_lane, slow_lane, flooding, to_flush, lagging) = Default::default();
        Shard {
            number,
            gateway,
            progress: router.board.stalls.watch(format!("gateway {number}")),
            router,
            poll,
            events: Events::with_capacity(1024),
            mail: Vec::new(),
            output: Output::default(),
            poll_at: None,
            tally: Tally::default(),
            connections,
            last_id: 0,
            buffer: vec![0; SKIMMED_TURN_BYTES],
            to_read,
            fast_lane,
            slow_lane,
            flooding,
            to_flush,
            lagging,
            overdrawn: SaltedSet::default(),
            strangers: Vec::new(),
            waiting: VecDeque::new(),
            buffers: Buffers::new(buffer_bytes),
            pings: Pings::new(drop_after),
            eagerness: Eagerness::default(),
            has_caught_up: false,
        }
    }

    /// The first half of a turn: takes in the mail, and what players have sent if it `reads`. Adds the gateway's packets to `packets`.
    pub(super) fn gather(&mut self, reads: bool, packets: &mut Vec<Packet>) -> anyhow::Result<()> {
        match reads.then(|| self.poll.poll(&mut self.events, Some(Duration::ZERO))) {
            Some(Err(error)) if error.kind() != ErrorKind::Interrupted => {
                return Err(error).context("cannot look at players' sockets");
            }
            _ => {}
        }
        let (now, mut mail) = (clock::now(), std::mem::take(&mut self.mail));
        self.mailbox().take(&mut mail);
        mail.drain(..).for_each(|mail| self.handle_mail(now, mail));
        (self.mail, self.has_caught_up) = (mail, false);
        if reads {
            self.handle_events(now);
            self.read(now);
        }
        self.poll_at = self.gateway.poll(now, &mut self.output);
        packets.extend(self.output.packets.drain(..).map(Packet::from));
        self.output
            .notes
            .drain(..)
            .for_each(|(to, note)| self.router.gateways[usize::from(to)].push_note(note));
        Ok(())
    }

    /// The second half: writes to the players.
    pub(super) fn answer(&mut self, now: Now) {
        let mut clients = std::mem::take(&mut self.output.clients);
        self.prefetch(clients.iter().map(|&(id, _)| id));
        clients.drain(..).for_each(|(id, what)| self.queue(now, id, &what));
        self.output.clients = clients;
        self.flush(now);
    }

    /// What is due only now and then.
    pub(super) fn tidy_up(&mut self, now: Now) {
        self.progress.advance();
        self.shed_laggards(now);
        self.ping_the_quiet(now);
        self.flush_the_overdrawn(now);
        self.serve_the_waiting(now);
        self.to_read.append(&mut self.flooding);
        let board = &self.router.board;
        self.tally.post(board, self.gateway.counters().iter());
        self.tally.post_latencies(&board.task_latencies, self.gateway.latencies());
        board.paths.lock().add(&self.gateway.take_paths());
        board.gateways.lock().insert(self.number, self.gateway.status());
        // A gateway does not wait for a recording. Its tape keeps until the next time.
        if let Some(mut spool) = board.spool.try_lock() {
            spool.collect(now.time.0, self.number, self.gateway.tape());
        }
    }

    /// Whether it has nothing to do. If so, [`Shard::sockets`] is readable once it has.
    pub(super) fn doze(&self, now: Time) -> bool {
        !self.has_caught_up && !self.has_input(now) && self.mailbox().doze()
    }

    pub(super) fn wake_at(&self) -> Option<Time> {
        [self.poll_at, self.rested_at()].into_iter().flatten().min()
    }

    pub(super) fn sockets(&self) -> &Registry {
        self.poll.registry()
    }

    pub(super) fn connections(&self) -> usize {
        self.connections.len()
    }

    pub(super) fn has_eager_clients(&self) -> bool {
        self.eagerness.is_high()
    }

    pub(super) fn number(&self) -> usize {
        self.number.into()
    }

    pub(super) fn mailbox(&self) -> &Mailbox {
        &self.router.gateways[self.number()]
    }

    fn handle_mail(&mut self, now: Now, mail: Mail) {
        match mail {
            Mail::Connection(arrival) if self.gateway.is_full() || !self.waiting.is_empty() => {
                self.waiting.push_back(arrival)
            }
            Mail::Connection(arrival) => self.let_in(now, arrival),
            Mail::Verdict(id, verdict, seat) => {
                if let Some(connection) = self.connections.get_mut(&id) {
                    connection.seats.1 = seat;
                    self.gateway.handle_verdict(now, id, verdict);
                    connection.place.take_if(|_| self.gateway.proof(id) == Proof::Given);
                    if connection.is_readable() {
                        enlist(&mut self.to_read, id, &mut connection.to_read);
                    }
                }
            }
            Mail::Responses(responses) => self.gateway.handle_responses(now, responses),
            Mail::Note(note) => self.gateway.handle_note(now, note),
            Mail::News(news) => self.gateway.handle_news(now, news),
            Mail::Layout(layout) => self.gateway.set_layout(layout),
            Mail::Addresses(addresses) => self.gateway.set_addresses(addresses),
            Mail::Leaving(is_leaving) => self.gateway.set_leaving(now, is_leaving),
            Mail::Unsteady(is_unsteady) => self.gateway.set_unsteady(is_unsteady),
            Mail::CutOff(is_cut_off) => self.gateway.set_cut_off(now, is_cut_off),
        }
    }

    fn handle_events(&mut self, now: Now) {
        let ids = || self.events.iter().map(|event| ConnectionId(event.token().0 as u64));
        self.prefetch(ids());
        self.gateway.prefetch(ids());
        for event in &self.events {
            let id = ConnectionId(event.token().0 as u64);
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            connection.handle_event(now.time, event);
            if connection.is_readable() {
                enlist(&mut self.to_read, id, &mut connection.to_read);
            }
            if connection.is_stalled() {
                enlist(&mut self.to_flush, id, &mut connection.to_flush);
            }
        }
    }

    /// As [`Gateway::prefetch`].
    fn prefetch(&self, ids: impl Iterator<Item = ConnectionId>) {
        let found =
            Vec::from_iter(ids.filter_map(|id| self.connections.get(&id)).inspect(|&it| prefetch(it)));
        found.into_iter().for_each(Connection::prefetch_tls);
    }

    fn read(&mut self, now: Now) {
        let rest = self.gateway.pause() / REST_DIVISOR;
        for id in self.to_read.drain(..) {
            let Some(Connection { conduct, .. }) = self.connections.get(&id) else { continue };
            match conduct.lane(now.time) {
                Lane::Fast => self.fast_lane.push_back(id),
                Lane::Slow => self.slow_lane.push_back((conduct.unread_since + rest, id)),
                Lane::Flooding => self.flooding.push(id),
            }
        }
        let mut work = 0;
        while let Some(id) = self.fast_lane.pop_front_if(|_| work < LANE_WORK) {
            work += self.take_turn(now, id, Lane::Fast);
        }
        work = 0;
        while let Some((_, id)) = self.slow_lane.pop_front_if(|(at, _)| work < LANE_WORK && *at <= now.time) {
            work += self.take_turn(now, id, Lane::Slow);
        }
    }

    pub(super) fn has_input(&self, now: Time) -> bool {
        !self.to_read.is_empty() || !self.fast_lane.is_empty() || self.rested_at().is_some_and(|at| at <= now)
    }

    fn rested_at(&self) -> Option<Time> {
        self.slow_lane.front().map(|&(at, _)| at)
    }

    /// Returns how much work it was. A connection that has more is listed again.
    fn take_turn(&mut self, now: Now, id: ConnectionId, lane: Lane) -> usize {
        let Some(connection) = self.connections.get_mut(&id) else { return 0 };
        // What follows a token is not read until the verdict says which limits it has.
        if connection.place.is_some() && self.gateway.proof(id) == Proof::BeingChecked {
            connection.to_read = false;
            return 0;
        }
        let is_late = now.time - connection.conduct.unread_since > LATE_AFTER;
        self.eagerness.note_read(now.time - connection.conduct.answered_at);
        let skims = is_late || lane == Lane::Slow;
        let buffer = &mut self.buffer[..if skims { SKIMMED_TURN_BYTES } else { TURN_BYTES }];
        let (mut work, mut decoded_bytes) = (0, 0);
        let read = connection.read(now.time, buffer, |received| {
            if let (true, Received::Frame(encoding, frame)) = (skims, &received)
                && let Some(task) = encoding.skim_task(frame)
                && self.gateway.refuse_unread(id, task, is_late)
            {
                return work += 1;
            }
            work += MESSAGE_WORK;
            decoded_bytes += if let Received::Frame(_, frame) = received { frame.len() } else { 0 };
            match received {
                Received::Frame(encoding, frame) => match encoding.decode_client(frame) {
                    Ok(message) => self.gateway.handle_message(now, id, message),
                    Err(malformed) => self.gateway.handle_malformed(now, id, malformed),
                },
                Received::Malformed(malformed) => self.gateway.handle_malformed(now, id, malformed),
                Received::Ended => self.gateway.handle_disconnected(now, id),
            }
        });
        let Ok(read_bytes) = read else {
            self.disconnect(now, id);
            return work;
        };
        if let Some(rate) = self.gateway.task_rate().filter(|_| connection.is_metered()) {
            let bytes = decoded_bytes + read_bytes / SKIMMING_DIVISOR;
            connection.conduct.read.charge(now.time, bytes, rate.per_s);
        }
        connection.place.take_if(|_| self.gateway.proof(id) == Proof::Given);
        // Reading may have queued a pong or a farewell. An empty flush costs no system call.
        enlist(&mut self.to_flush, id, &mut connection.to_flush);
        connection.to_read = connection.is_readable();
        self.to_read.extend(connection.to_read.then_some(id));
        work
    }

    fn queue(&mut self, now: Now, id: ConnectionId, what: &ToClient) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        enlist(&mut self.to_flush, id, &mut connection.to_flush);
        match what {
            ToClient::Message(message) => {
                let rate = self.gateway.task_rate().filter(|_| connection.is_metered());
                let charge = |meter: &mut Meter, bytes| {
                    rate.into_iter().for_each(|rate| meter.charge(now.time, bytes, rate.per_s))
                };
                match *message {
                    ServerMessage::Committed { .. } | ServerMessage::Rejected { .. } => {
                        connection.note_answer(now.time)
                    }
                    ServerMessage::Busy { retry_after_ms, .. } => {
                        connection.conduct.note_refusal(now.time, Duration::from_millis(retry_after_ms))
                    }
                    // No limit on tasks holds back a flood of pings.
                    ServerMessage::Error { .. } | ServerMessage::WatchEnded { .. } | ServerMessage::Pong => {
                        connection.conduct.note_refusal(now.time, Duration::ZERO)
                    }
                    ServerMessage::Changed { value: Some(ref value), .. } => {
                        charge(&mut connection.conduct.values, value.len())
                    }
                    ServerMessage::Delivery(Delivery::Message { ref body, .. }) => {
                        charge(&mut connection.conduct.messages, body.len())
                    }
                    _ => {}
                }
                if let Err(Gone) = connection.send(message) {
                    self.disconnect(now, id);
                } else if connection.is_backed_up() {
                    self.buffers.note(now.time, id, connection.held_bytes());
                    self.shed(now, self.buffers.excess(now.time));
                }
            }
            ToClient::Close => connection.close(now.time),
        }
    }

    fn flush(&mut self, now: Now) {
        let mut to_flush = std::mem::take(&mut self.to_flush);
        for id in to_flush.drain(..) {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            connection.to_flush = false;
            let flushed = connection.flush(now.time);
            let overdrawn = connection.conduct.overdrawn(now.time);
            let held = if connection.is_stalled() { Held::ALL } else { overdrawn };
            if std::mem::replace(&mut connection.held, held) != held {
                self.gateway.hold(now, id, held);
                self.has_caught_up |= held != Held::ALL;
            }
            self.overdrawn.extend((overdrawn != Held::default()).then_some(id));
            if let Err(Gone) = flushed {
                self.disconnect(now, id);
                continue;
            }
            self.buffers.note(now.time, id, connection.held_bytes());
            if connection.deadline().is_some() {
                self.lagging.insert(id);
            }
        }
        self.to_flush = to_flush;
        self.shed(now, self.buffers.excess(now.time));
    }

    fn flush_the_overdrawn(&mut self, now: Now) {
        self.to_flush.extend(self.overdrawn.drain());
        self.flush(now);
    }

    fn ping_the_quiet(&mut self, now: Now) {
        while let Some(id) = self.pings.pop_due(now.time) {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            self.pings.look_later(now.time, id);
            let finding = connection.look_in(now.time, &self.pings);
            if finding != Finding::Alive {
                enlist(&mut self.to_flush, id, &mut connection.to_flush);
            }
            if finding == Finding::Vanished {
                self.router.board.count("connections_silent");
                self.gateway.handle_disconnected(now, id);
            }
        }
    }

    fn shed_laggards(&mut self, now: Now) {
        let mut late = Vec::new();
        self.lagging.retain(|id| {
            let Some(connection) = self.connections.get_mut(id) else { return false };
            late.extend(connection.is_overdue(now.time).then_some(*id));
            connection.deadline().is_some()
        });
        self.shed(now, late);
    }

    fn shed(&mut self, now: Now, ids: Vec<ConnectionId>) {
        for id in ids {
            self.router.board.count("connections_shed");
            self.disconnect(now, id);
        }
    }

    fn let_in(&mut self, now: Now, arrival: Arrival) {
        let Arrival { greeted: Greeted { stream, tls, encoding }, seat, place } = arrival;
        self.last_id += 1;
        let (mut stream, id) = (TcpStream::from_std(stream), ConnectionId(self.last_id));
        let interest = Interest::READABLE | Interest::WRITABLE;
        if self.poll.registry().register(&mut stream, Token(id.0 as usize), interest).is_ok() {
            self.connections.insert(id, Connection::new(Socket::new(stream, tls), encoding, seat, place));
            self.strangers.push(id);
            self.pings.look_later(now.time, id);
            self.gateway.handle_connected(now, id);
        }
    }

    /// Newcomers take their turns at what strangers hold. If players hold it all, the gateway sends them away.
    fn serve_the_waiting(&mut self, now: Now) {
        let is_awaited = self.gateway.is_full() && !self.waiting.is_empty();
        self.evict_strangers(now, if is_awaited { Place::has_had_grace } else { Place::is_forfeit });
        let is_hopeless = self.gateway.is_full() && self.strangers.is_empty();
        while let Some(mut arrival) = self.waiting.pop_front_if(|_| is_hopeless || !self.gateway.is_full()) {
            arrival.place.renew_grace(now.time);
            self.let_in(now, arrival);
        }
    }

    /// Makes room for newcomers.
    fn evict_strangers(&mut self, now: Now, must_go: fn(&Place, Time) -> bool) {
        // All are chosen first, since the first to go ends the wait at the door.
        let mut going = Vec::new();
        self.strangers.retain(|id| {
            let place = self.connections.get(id).and_then(|it| it.place.as_ref());
            going.extend(place.filter(|place| must_go(place, now.time)).map(|_| *id));
            place.is_some()
        });
        going.retain(|&id| self.gateway.proof(id) == Proof::Missing);
        for id in going {
            let connection = self.connections.get_mut(&id).expect("it has just been seen");
            let advice = "others are waiting to log in: send `open` or `resume` right after connecting";
            _ = connection.send(&ServerMessage::error(code::LOGIN_TIMEOUT, advice));
            connection.close(now.time);
            _ = connection.flush(now.time);
            self.router.board.count("strangers_evicted");
            self.disconnect(now, id);
        }
    }

    fn disconnect(&mut self, now: Now, id: ConnectionId) {
        self.connections.remove(&id);
        self.buffers.note(now.time, id, 0);
        self.gateway.handle_disconnected(now, id);
    }
}

fn enlist(list: &mut Vec<ConnectionId>, id: ConnectionId, listed: &mut bool) {
    if !std::mem::replace(listed, true) {
        list.push(id);
    }
}
