//! Replicas whose work takes time. Each has a thread of its own, with its inbox in front of it, as in a real node.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use unzoned_api::host::Call;
use unzoned_cell::packet::{Body, Packet};
use unzoned_cell::{Now, Output, Replica, Time};
use unzoned_host::Inbox;

use crate::env::{MS, Micros};

/// As in a real node.
const EXCUSE_EVERY: Micros = 25 * MS;

/// What things cost a replica's thread. Replication is free.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// Of a handler.
    pub attempt: Micros,
    /// To send one, and again to receive it.
    pub packet: Micros,
    pub letter: Micros,
    /// Or any other message without a number.
    pub hint: Micros,
    /// One task in so many takes this long at each attempt.
    pub slow_tasks: Option<(u64, Micros)>,
}

impl Costs {
    /// Roughly Tidefall's, on a core that is so many times slower than a server's.
    pub fn times(slowness: u64) -> Costs {
        let [attempt, packet, letter, hint] = [10, 4, 20, 6].map(|cost| cost * slowness);
        Costs { attempt, packet, letter, hint, slow_tasks: None }
    }
}

thread_local! {
    /// The costs of the replica that is having its turn, and the time that it has got to.
    static TURN: Cell<(Costs, Time)> = Cell::default();
}

pub(crate) fn clock() -> Time {
    TURN.get().1
}

pub(crate) fn set_clock(time: Time) {
    TURN.set((TURN.get().0, time));
}

fn spend(cost: impl FnOnce(Costs) -> Micros) {
    let (costs, time) = TURN.get();
    TURN.set((costs, Time(time.0 + cost(costs))));
}

pub(crate) fn spend_on_attempt(call: &Call<'_>) {
    spend(|costs| match costs.slow_tasks {
        Some((one_in, time)) if (FxBuildHasher.hash_one(call.args) >> 8).is_multiple_of(one_in) => time,
        _ => costs.attempt,
    });
}

#[derive(Default)]
pub(crate) struct Thread {
    /// When the turn ends, and what comes out then.
    turn: Option<(Micros, Time, Output)>,
    excuse_at: Micros,
}

impl Thread {
    pub fn new(replica: &mut Replica) -> Thread {
        replica.set_stopwatch(clock);
        replica.set_work_clock(clock);
        replica
            .set_mail_toll(|letters, hints| spend(|it| it.letter * letters as u64 + it.hint * hints as u64));
        Thread::default()
    }

    pub fn is_idle(&self) -> bool {
        self.turn.is_none()
    }

    /// During a turn.
    pub fn wake_at(&self) -> Micros {
        self.turn.as_ref().map_or(0, |&(until, ..)| until.min(self.excuse_at))
    }

    /// Whether the node's supervisor would now tell the followers that their leader is at work.
    pub fn take_excuse(&mut self, now: Micros) -> bool {
        let is_due = now >= self.excuse_at;
        if is_due {
            self.excuse_at = now + EXCUSE_EVERY;
        }
        is_due
    }

    /// Gives the replica a batch from its inbox, and polls it.
    pub fn begin_turn(
        &mut self,
        replica: &mut Replica,
        inbox: &mut Inbox,
        costs: Costs,
        (instant, now): (Micros, Now),
    ) {
        TURN.set((costs, now.time));
        let (mut batch, mut output) = (Vec::new(), Output::default());
        inbox.take(&mut batch);
        for (from, message) in batch {
            spend(|costs| costs.packet);
            replica.handle_message(now, from, message);
        }
        let next = replica.poll(now, &mut output);
        let is_free =
            |it: &Packet| matches!(&it.body, Body::Cell { message, .. } if message.is_replication());
        spend(|costs| costs.packet * output.packets.iter().filter(|it| !is_free(it)).count() as u64);
        let spent: Duration = TURN.take().1 - now.time;
        replica.note_awake(spent);
        self.turn = Some((instant + spent.as_micros() as Micros, next, output));
        self.excuse_at = instant + EXCUSE_EVERY;
    }

    /// What the poll has returned, once the turn is over.
    pub fn end_turn(&mut self, now: Micros) -> Option<(Time, Output)> {
        self.turn.take_if(|(until, ..)| *until <= now).map(|(_, next, output)| (next, output))
    }
}
