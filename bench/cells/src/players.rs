//! The players' clients, which keep their tasks until they are answered, and pause after `busy` as the protocol asks.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use unzoned_cell::Time;
use unzoned_protocol::{MAX_UNACKNOWLEDGED, ServerMessage, Task};

use crate::waits::Wait;

/// It uses up the number of a task that was refused, and has been given up.
const EXPIRED: &str = "$expired";

pub struct Players {
    all: Vec<Player>,
    /// When each pause ends.
    pauses: BTreeSet<(Time, usize)>,
    /// Those who may have something to send.
    stirred: Vec<usize>,
    /// How many tasks have yet to be answered.
    pub pending: u64,
    pub logged_in: usize,
    pub rejected: u64,
    /// Of the tasks that have been answered, if anybody wants to know.
    pub waits: Option<Vec<Wait>>,
    /// A task that is still to be sent after this long is given up.
    pub time_to_live: Duration,
    rng: SmallRng,
}

#[derive(Default)]
struct Player {
    /// The first is number `answered + 1`.
    tasks: VecDeque<(Task, Wait)>,
    answered: u64,
    sent: u64,
    /// The last that has ever been sent.
    numbered: u64,
    /// After `busy`: how many may be in flight, and the answers since that grew.
    window: Option<(u64, u64)>,
    is_paused: bool,
    pauses: u32,
    last_reply: Vec<u8>,
}

impl Players {
    pub fn new(seed: u64) -> Players {
        let (all, pauses, stirred, pending, logged_in, rejected, waits) = Default::default();
        Players {
            all,
            pauses,
            stirred,
            pending,
            logged_in,
            rejected,
            waits,
            time_to_live: Duration::MAX,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Returns its number.
    pub fn add(&mut self) -> usize {
        self.all.push(Player { is_paused: true, ..Player::default() });
        self.all.len() - 1
    }

    pub fn push(&mut self, wait: Wait, name: &str, args: Vec<u8>) {
        let player = &mut self.all[wait.player];
        player
            .tasks
            .push_back((Task { seq: 0, name: name.into(), args: args.into(), ack: 0, id: None }, wait));
        self.pending += 1;
        self.stirred.push(wait.player);
    }

    pub fn hear(&mut self, now: Time, number: usize, message: ServerMessage) {
        let player = &mut self.all[number];
        match message {
            ServerMessage::Opened { .. } => {
                (self.logged_in, player.is_paused) = (self.logged_in + 1, false);
                self.stirred.push(number);
            }
            ServerMessage::Committed { seq, .. } | ServerMessage::Rejected { seq, .. }
                if seq == player.answered + 1 =>
            {
                let (task, wait) = player.tasks.pop_front().expect("it was sent");
                match &message {
                    ServerMessage::Committed { reply, .. } => reply[..].clone_into(&mut player.last_reply),
                    _ => self.rejected += 1,
                }
                let answered_at = (task.name != EXPIRED).then_some(now);
                self.waits.iter_mut().for_each(|all| all.push(Wait { answered_at, ..wait }));
                player.window =
                    player.window.map(|(size, n)| if n + 1 < size { (size, n + 1) } else { (size + 1, 0) });
                (player.answered, player.pauses) = (seq, 0);
                self.pending -= 1;
                self.stirred.push(number);
            }
            ServerMessage::Busy { seq, retry_after_ms } if seq > player.answered => {
                player.tasks[(seq - player.answered - 1) as usize].1.was_refused = true;
                (player.sent, player.window) = (player.sent.min(seq - 1), Some((1, 0)));
                if !std::mem::replace(&mut player.is_paused, true) {
                    let pause = Duration::from_millis(retry_after_ms.max(50 << player.pauses.min(3)));
                    self.pauses.insert((now + pause.mul_f64(self.rng.random_range(1.0..1.5)), number));
                    player.pauses += 1;
                }
            }
            _ => {}
        }
    }

    /// Calls `send` with each task that may go now, and its player.
    pub fn poll(&mut self, now: Time, mut send: impl FnMut(usize, Task)) {
        while let Some(&(_, number)) = self.pauses.first().filter(|(until, _)| *until <= now) {
            self.pauses.pop_first();
            self.all[number].is_paused = false;
            self.stirred.push(number);
        }
        for number in self.stirred.drain(..) {
            let Player { tasks, answered, sent, numbered, window, is_paused: false, .. } =
                &mut self.all[number]
            else {
                continue;
            };
            let has_expired = |wait: &Wait| now - wait.due_at > self.time_to_live;
            let unsent = (*numbered - *answered) as usize;
            let expired = tasks.range(unsent..).take_while(|(_, wait)| has_expired(wait)).count();
            self.pending -= expired as u64;
            let given_up = tasks.drain(unsent..unsent + expired).map(|(_, wait)| wait);
            given_up.for_each(|wait| self.waits.iter_mut().for_each(|all| all.push(wait)));
            let allowed = tasks.iter_mut().take(window.map_or(MAX_UNACKNOWLEDGED, |(size, _)| size) as usize);
            for (seq, (task, wait)) in
                (*answered + 1..).zip(allowed).skip(sent.saturating_sub(*answered) as usize)
            {
                if has_expired(wait) {
                    (task.name, task.args) = (EXPIRED.into(), Default::default());
                }
                (*sent, *numbered) = (seq, seq.max(*numbered));
                send(number, Task { seq, ack: *answered, ..task.clone() });
            }
        }
    }

    pub fn last_reply(&self, number: usize) -> &[u8] {
        &self.all[number].last_reply
    }

    pub fn unanswered(&self) -> impl Iterator<Item = Wait> {
        self.all.iter().flat_map(|player| &player.tasks).map(|(_, wait)| *wait)
    }
}
