//! A session's tasks that have no final answer yet, and the giving up of those that are no longer wanted.
//!
//! A task's number is fixed when it is first sent. Until then it can simply be dropped, and those behind it move up.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use smol_str::SmolStr;
use unzoned_protocol::{NO_ARGS, STAND_IN, Seq, Task};

use super::Ticket;
use crate::{Answer, Call, Rejection};

#[derive(Debug, Default)]
pub(super) struct Tasks {
    /// Every task up to this one has been answered.
    ack: Seq,
    /// The last task that has ever been sent.
    last_sent: Seq,
    /// From `ack + 1` on.
    queue: VecDeque<Entry>,
    last_ticket: Ticket,
    /// Those whose time to live starts when the time is next known.
    untimed: Vec<Ticket>,
    deadlines: BTreeSet<(Duration, Ticket)>,
    latest_by_slot: HashMap<SmolStr, Ticket>,
}

#[derive(Debug)]
struct Entry {
    ticket: Ticket,
    call: Call,
    deadline: Option<Duration>,
    is_expired: bool,
    /// An answer that overtakes an earlier task's waits here.
    answer: Option<Answer>,
}

impl Tasks {
    pub fn ack(&self) -> Seq {
        self.ack
    }

    pub fn last_sent(&self) -> Seq {
        self.last_sent
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// For a session that is taken over, before anything has been sent.
    pub fn start_at(&mut self, next: Seq) {
        self.ack = next.saturating_sub(1);
        self.last_sent = self.ack;
    }

    /// Returns its ticket, and that of the task which it has replaced.
    pub fn push(&mut self, call: Call) -> (Ticket, Option<(Ticket, Rejection)>) {
        self.last_ticket += 1;
        let ticket = self.last_ticket;
        let older = call.slot.clone().and_then(|slot| self.latest_by_slot.insert(slot, ticket));
        self.untimed.extend(call.time_to_live.map(|_| ticket));
        self.queue.push_back(Entry { ticket, call, deadline: None, is_expired: false, answer: None });
        let why = || Rejection {
            code: "replaced".into(),
            message: "a newer task took its slot before it was sent".into(),
        };
        (ticket, older.filter(|&older| self.withdraw(older)).map(|older| (older, why())))
    }

    /// The size of the arguments that would be sent for this task.
    pub fn args_bytes(&self, seq: Seq) -> Option<usize> {
        let entry = self.queue.get(seq.saturating_sub(self.ack + 1) as usize)?;
        Some(if entry.is_expired { NO_ARGS.len() } else { entry.call.args.len() })
    }

    pub fn send(&mut self, seq: Seq) -> Task {
        let Entry { call, is_expired, .. } = &self.queue[(seq - self.ack - 1) as usize];
        self.last_sent = self.last_sent.max(seq);
        match is_expired {
            true => Task { seq, name: STAND_IN.into(), args: NO_ARGS, ack: self.ack, id: None },
            false => Task {
                seq,
                name: call.name.clone(),
                args: call.args.clone(),
                ack: self.ack,
                id: call.id.clone(),
            },
        }
    }

    pub fn handle_answer(&mut self, seq: Seq, answer: Answer) {
        if self.ack < seq && seq <= self.last_sent {
            self.queue[(seq - self.ack - 1) as usize].answer = Some(answer);
        }
    }

    /// The oldest task, if it has its answer.
    pub fn pop_answered(&mut self) -> Option<(Seq, Answer)> {
        let entry = self.queue.pop_front_if(|entry| entry.answer.is_some())?;
        crate::release_if_empty(&mut self.queue);
        self.ack += 1;
        self.forget(&entry);
        let is_stand_in = |why: &Rejection| entry.is_expired && why.code == "unknown_task";
        Some((self.ack, entry.answer?.map_err(|why| if is_stand_in(&why) { expired() } else { why })))
    }

    /// A task that has expired unsent. One whose time is only just up still has its chance to be sent.
    pub fn pop_expired(&mut self, now: Duration) -> Option<(Ticket, Rejection)> {
        while let Some(ticket) = self.untimed.pop() {
            let Some(entry) = self.position(ticket).map(|index| &mut self.queue[index]) else { continue };
            entry.deadline = entry.call.time_to_live.and_then(|time| now.checked_add(time));
            self.deadlines.extend(entry.deadline.map(|deadline| (deadline, ticket)));
        }
        while self.deadlines.first()?.0 < now {
            let (_, ticket) = self.deadlines.pop_first()?;
            if self.withdraw(ticket) {
                return Some((ticket, expired()));
            }
            let index = self.position(ticket).expect("a deadline goes with its task");
            self.queue[index].is_expired = true;
        }
        None
    }

    pub fn expires_at(&self) -> Option<Duration> {
        self.deadlines.first().map(|(deadline, _)| deadline.saturating_add(Duration::from_nanos(1)))
    }

    fn position(&self, ticket: Ticket) -> Option<usize> {
        self.queue.binary_search_by_key(&ticket, |entry| entry.ticket).ok()
    }

    /// Drops a task if it has never been sent, and says whether it did.
    fn withdraw(&mut self, ticket: Ticket) -> bool {
        let unsent = self.position(ticket).filter(|&index| index as Seq >= self.last_sent - self.ack);
        unsent.and_then(|index| self.queue.remove(index)).inspect(|entry| self.forget(entry)).is_some()
    }

    fn forget(&mut self, &Entry { ticket, ref call, deadline, .. }: &Entry) {
        if let Some(deadline) = deadline {
            self.deadlines.remove(&(deadline, ticket));
        }
        if let Some(slot) = call.slot.as_ref().filter(|slot| self.latest_by_slot.get(*slot) == Some(&ticket))
        {
            self.latest_by_slot.remove(slot);
        }
    }
}

fn expired() -> Rejection {
    Rejection { code: "expired".into(), message: "the task was given up after its time to live".into() }
}
