//! One thread's books: the tasks that its players are waiting for, and the history of all the others.

use std::collections::VecDeque;
use std::time::Duration;

use unzoned_api::host::{prefetch, prefetch_whole};
use unzoned_client::{Call, Error, Event, Group, Seat};

use super::{Clock, Itinerary, Played, Pulse, Watch};
use crate::history::{Fate, History, NEVER, Record};
use crate::object::Object;
use crate::reply::Reply;
use crate::report::is_slow;
use crate::task::Task;
use crate::traffic::Arrival;

/// Five minutes of a busy thread's tasks. Room that is not used takes no memory.
const MOST_ROOM: usize = 8_000_000;

#[derive(Default)]
pub struct Ledger {
    /// Known once the run has a start.
    pub clock: Option<Clock>,
    pub pulse: Pulse,
    give_up_after: Option<Duration>,
    sessions: Vec<Session>,
    played: Played,
}

#[derive(Default)]
struct Session {
    itinerary: Itinerary,
    /// The place in the job of each of its own addresses.
    nodes: Vec<usize>,
    submitted: u64,
    /// The client's number for its last answered task. It leaves out those that it gave up unsent.
    answered: u64,
    /// The keys that it watches, each with its place among the pushes. Whoever watches also chats.
    watches: Vec<(String, usize)>,
    /// In order of `seq`.
    waiting: VecDeque<Record>,
}

impl Ledger {
    /// To copy a long history as it grows would stop a thread's players for longer than a tick.
    pub fn new(sessions: usize, tasks: usize, give_up_after: Option<Duration>) -> Ledger {
        let played = Played { history: History::with_room(tasks.min(MOST_ROOM)), ..Played::default() };
        let sessions = (0..sessions).map(|_| Session::default()).collect();
        Ledger { sessions, played, give_up_after, ..Ledger::default() }
    }

    pub fn enrol(&mut self, place: usize, player: u32, nodes: Vec<usize>) {
        (self.sessions[place].itinerary.player, self.sessions[place].nodes) = (player, nodes);
    }

    pub fn logged_in(&mut self, place: usize, name: &str, node: usize) {
        let Session { itinerary, nodes, .. } = &mut self.sessions[place];
        itinerary.name = name.into();
        itinerary.nodes.insert(0, (0, nodes[node]));
    }

    pub fn watch(
        &mut self,
        place: usize,
        player: u32,
        group: &mut Group,
        object: Object,
    ) -> Result<(), Error> {
        let (key, watches) = (object.to_string(), &mut self.played.pushes.watches);
        group.follow(place, &key)?;
        self.sessions[place].watches.push((key, watches.len()));
        watches.push(Watch { player, object, sights: Vec::new() });
        Ok(())
    }

    /// Whether every watch has had its first value, or something is wrong already.
    pub fn is_watching(&self) -> bool {
        let pushes = &self.played.pushes;
        pushes.watches.iter().all(|watch| !watch.sights.is_empty()) || !pushes.complaints.is_empty()
    }

    /// This session is about to send, or to be answered.
    pub fn prefetch(&self, place: usize, seat: &Seat) {
        prefetch(&self.sessions[place]);
        prefetch_whole(seat);
    }

    pub fn send(&mut self, place: usize, group: &mut Group, arrival: Arrival) {
        let Arrival { due_us, player, task, storm } = arrival;
        let session = &mut self.sessions[place];
        let args = if session.watches.is_empty() { task.args() } else { task.args_with_chat() };
        let (seq, mut call) = (session.submitted + 1, Call::raw(task.name(), args));
        if let Some(time) = self.give_up_after {
            call.time_to_live = Some(if task.is_fleeting() { time / 4 } else { time });
            call.slot = matches!(task, Task::Sail { .. }).then(|| call.name.clone());
        }
        let sent_us = self.clock.expect("the run has started").now_us();
        let fate = Fate::Unknown;
        let record =
            Record { player, seq, task, storm, due_us, sent_us, answered_us: NEVER, refused: false, fate };
        self.pulse.sent += 1;
        if group.submit(place, call, seq).is_ok() {
            session.submitted = seq;
            session.waiting.push_back(record);
        } else {
            self.finish(Record { fate: Fate::Unsent, ..record });
        }
    }

    pub fn hear(&mut self, place: usize, event: Event) {
        let Session { waiting, answered, .. } = &mut self.sessions[place];
        let mut take = |tag| {
            let record = waiting.remove(waiting.binary_search_by_key(&tag, |record| record.seq).ok()?);
            if waiting.is_empty() {
                // The next to send gets this memory, while it is in the processor's cache.
                *waiting = VecDeque::new();
            }
            record
        };
        match event {
            Event::Answered { tag, seq, answer, received_at } => {
                *answered = seq.max(*answered);
                let (Some(record), Some(clock)) = (take(tag), self.clock) else { return };
                let fate = match answer {
                    Ok(reply) => {
                        Reply::decode(&reply.0).map_or_else(|e| Fate::Garbled(e.to_string()), Fate::Committed)
                    }
                    Err(rejection) if rejection.code == "unavailable" => Fate::Unavailable,
                    Err(rejection) if matches!(&*rejection.code, "expired" | "replaced") => Fate::GivenUp,
                    Err(rejection) => Fate::Rejected(rejection.to_string()),
                };
                self.finish(Record { answered_us: clock.read_us(received_at), fate, ..record });
            }
            Event::Unanswered { tag, .. } => {
                if let Some(record) = take(tag) {
                    self.finish(record);
                }
            }
            Event::Busy { seq } => {
                let place = seq.checked_sub(*answered + 1);
                if let Some(turned_away) = place.and_then(|place| waiting.get_mut(place as usize)) {
                    turned_away.refused = true;
                }
            }
            Event::Delivered { delivery, received_at } => {
                self.played.pushes.hear(delivery, self.clock.map_or(0, |clock| clock.read_us(received_at)));
            }
            Event::Changed { key, sight, received_at } => {
                let at_us = self.clock.map_or(0, |clock| clock.read_us(received_at));
                if let Some(&(_, watch)) = self.sessions[place].watches.iter().find(|(it, _)| *it == key) {
                    self.played.pushes.see(watch, sight, at_us);
                }
            }
            Event::Resumed { node } => {
                let now_us = self.clock.map_or(0, |clock| clock.now_us());
                let Session { itinerary, nodes, .. } = &mut self.sessions[place];
                itinerary.nodes.push((now_us, nodes[node]));
                self.played.resumes += 1;
            }
            Event::Moved { node } => {
                let now_us = self.clock.map_or(0, |clock| clock.now_us());
                self.sessions[place].itinerary.moves.push((now_us, node));
            }
        }
    }

    /// Gives up on whatever is still unanswered.
    pub fn close(&mut self) -> Played {
        for record in self.sessions.iter_mut().flat_map(|session| session.waiting.drain(..)) {
            self.played.history.push(&record);
        }
        self.played.sessions.extend(self.sessions.iter_mut().map(|it| std::mem::take(&mut it.itinerary)));
        std::mem::take(&mut self.played)
    }

    fn finish(&mut self, record: Record) {
        self.pulse.finished += 1;
        self.pulse.committed += u64::from(record.reply().is_some());
        self.pulse.slow += u64::from(is_slow(&record));
        self.played.history.push(&record);
    }
}
