//! What `--counted` charges a leader's thread, in microseconds. journal/320 says where the figures come from.
//!
//! Handlers and mail move the clock at once, since the leader reads it between them. The rest is charged when the turn ends.

use std::sync::Arc;

use unzoned_api::Key;
use unzoned_api::host::{Call, Effects, HookSet, Host, Logic, Patience, Rejection, Start};
use unzoned_api::space::Reaches;
use unzoned_cell::{Counters, Event};

use crate::clock;

const TURN_US: f64 = 10.0;
/// To send one, and again to receive it.
const PACKET_US: f64 = 2.0;
/// Whether or not the attempt is abandoned.
const HANDLER_US: f64 = 14.0;
const LETTER_US: f64 = 7.0;
/// Or any other message without a number.
const HINT_US: f64 = 3.0;
const EVENTS_US: [(Event, f64); 5] = [
    (Event::TasksCommitted, 6.0),
    (Event::TasksRejected, 6.0),
    // A batch does most of that in its lanes.
    (Event::TasksInParallel, -4.0),
    (Event::AttemptsAbandoned, 7.0),
    (Event::TasksTravelled, 11.0),
];

pub fn charge_mail(letters: usize, hints: usize) {
    clock::charge(LETTER_US * letters as f64 + HINT_US * hints as f64);
}

pub fn charge_turn(packets: usize, before: &Counters, after: &Counters) {
    let events_us = EVENTS_US.map(|(event, us)| us * (after.get(event) - before.get(event)) as f64);
    clock::charge(TURN_US + PACKET_US * packets as f64 + events_us.iter().sum::<f64>());
}

/// A game whose handlers are charged for.
pub struct Charged(pub Arc<dyn Logic>);

impl Logic for Charged {
    fn run(&self, call: &Call<'_>, host: &mut dyn Host) -> Result<Effects, Rejection> {
        clock::charge(HANDLER_US);
        self.0.run(call, host)
    }

    fn references(&self, name: &str, args: &[u8]) -> Vec<Key> {
        self.0.references(name, args)
    }

    fn kinds(&self) -> Vec<&'static str> {
        self.0.kinds()
    }

    fn peek_references(&self, name: &str, args: &[u8], keys: &mut Vec<Key>) -> bool {
        self.0.peek_references(name, args, keys)
    }

    fn has_task(&self, name: &str) -> bool {
        self.0.has_task(name)
    }

    fn patience(&self) -> Option<Patience> {
        self.0.patience()
    }

    fn hooks(&self) -> HookSet {
        self.0.hooks()
    }

    fn reaches(&self) -> Reaches {
        self.0.reaches()
    }

    fn enter_world(&self, start: Start) {
        self.0.enter_world(start);
    }
}
