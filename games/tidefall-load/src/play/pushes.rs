//! What players were sent without asking: the objects that they watch, and their sectors' chat.

use serde::{Deserialize, Serialize};
use tidefall::tasks::chat::Said;
use unzoned_client::{Delivery, Sight, decode_body};

use crate::object::Object;

/// So that a run in which everything goes wrong still has a short report.
const MAX_COMPLAINTS: usize = 3;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Pushes {
    pub watches: Vec<Watch>,
    /// For each message that a player got: when its `say` was due, and when it came.
    pub messages: Vec<(u64, u64)>,
    /// Messages that a player was told it had missed.
    pub missed: u64,
    pub complaints: Vec<String>,
}

/// One player's watch of one object.
#[derive(Debug, Serialize, Deserialize)]
pub struct Watch {
    pub player: u32,
    pub object: Object,
    /// Each `rev` that was shown, and when. The revs rise.
    pub sights: Vec<(u64, u64)>,
}

#[derive(Serialize, Deserialize)]
struct Shown {
    rev: u64,
}

impl Pushes {
    pub fn absorb(&mut self, other: Pushes) {
        self.watches.extend(other.watches);
        self.messages.extend(other.messages);
        self.missed += other.missed;
        other.complaints.into_iter().for_each(|complaint| self.complain(complaint));
    }

    /// `watch` is a place in `watches`.
    pub fn see(&mut self, watch: usize, sight: Sight, at_us: u64) {
        let Watch { player, object, sights, .. } = &mut self.watches[watch];
        let last = sights.last().map(|&(rev, _)| rev);
        let problem = match sight.map(|value| value.map(|value| value.decode())) {
            // After a resume, the present value comes again.
            Ok(Some(Ok(Shown { rev }))) if Some(rev) == last => return,
            Ok(Some(Ok(Shown { rev }))) if Some(rev) > last => return sights.push((rev, at_us)),
            Ok(Some(Ok(Shown { rev }))) => format!("went back from rev {} to {rev}", last.unwrap_or(0)),
            Ok(Some(Err(error))) => format!("made no sense: {error}"),
            Ok(None) => "did not exist".into(),
            Err(why) => format!("could not be watched: {why}"),
        };
        let complaint = format!("for player {player}, {object} {problem}");
        self.complain(complaint);
    }

    pub fn hear(&mut self, delivery: Delivery, at_us: u64) {
        match delivery {
            // Whatever else is said there, as by a person in a browser, is not timed.
            Delivery::Message { body, .. } => {
                let due_us = decode_body::<Said>(&body).ok().and_then(|said| said.text.parse().ok());
                self.messages.extend(due_us.map(|due_us| (due_us, at_us)));
            }
            Delivery::Gap { missed, .. } => self.missed += missed,
            _ => {}
        }
    }

    fn complain(&mut self, complaint: String) {
        if self.complaints.len() < MAX_COMPLAINTS {
            self.complaints.push(complaint);
        }
    }
}
