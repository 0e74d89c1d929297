//! Players who keep sending what a scenario tells them to, and what came of their tasks.

use std::ops::Range;
use std::rc::Rc;

use unzoned_api::Ref;
use unzoned_check::{Answer, Mark, Task};

use crate::dice::Dice;
use crate::env::{Happening, Micros, SECOND};
use crate::game::{self, Ending};
use crate::workload::Order;
use crate::{Habits, World};

pub enum Errand {
    /// Appends to these lists, which its arguments name.
    Append(Vec<String>),
    /// The same, but its cell learns of each list only when the handler has the one before.
    Discover(Vec<String>),
    /// Writes the lot, and then whoever it has outbid, of so many bidders.
    Bid(u64),
}

pub(crate) type Script = Rc<dyn Fn(&mut Dice) -> Errand>;

impl Errand {
    pub(crate) fn order(self, mark: Mark) -> Order {
        let lists = |names: &[String]| Vec::from_iter(names.iter().map(Ref::named));
        match self {
            Errand::Append(names) => Order::update(mark, Vec::new(), lists(&names), Ending::Commit),
            Errand::Discover(names) => Order::new(mark, game::discover(mark, names.clone()), &lists(&names)),
            Errand::Bid(bidders) => Order::new(mark, game::bid(mark, bidders), &[]),
        }
    }
}

/// What some players have sent and heard in a stretch of time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// For the first time.
    pub sent: u64,
    pub committed: u64,
    /// The tasks that were told `busy`.
    pub refused: u64,
    pub unavailable: u64,
    /// From the first sending to the final answer, or to now, for 99% of those that were sent.
    pub p99: Micros,
    /// The longest that any of them went without a word, `busy` or other.
    pub longest_silence: Micros,
}

impl World {
    pub fn send_errand(&mut self, player: usize, errand: Errand) -> Mark {
        self.submit(player, |mark| errand.order(mark))
    }

    /// It takes the place of the setup's workload for this player.
    pub fn give_script(&mut self, player: usize, script: impl Fn(&mut Dice) -> Errand + 'static) {
        self.players[player].script = Some(Rc::new(script));
    }

    /// From now on they send so many tasks a second together, unless a player has 16 unanswered.
    pub fn offer(&mut self, players: &[usize], tasks_per_s: u64) {
        let pause = SECOND * players.len() as u64 / tasks_per_s;
        for &player in players {
            let (mischief, trusts_busy, trusts_resume, watches) = Default::default();
            let habits =
                Habits { pause, burst: 1, window: 16, mischief, trusts_busy, trusts_resume, watches };
            if self.players[player].habits.replace(habits).is_none() {
                let delay = self.cluster.env.dice.within(0..=pause);
                self.cluster.env.after(delay, Happening::Play(player));
            }
        }
    }

    /// Runs for so long, and returns that stretch.
    pub fn stretch(&mut self, time: Micros) -> Range<Micros> {
        let began = self.now();
        self.run_for(time);
        began..began + time
    }

    /// It counts the players' present sessions.
    pub fn tally(&self, players: &[usize], stretch: Range<Micros>) -> Tally {
        let (mut tally, mut waits) = (Tally::default(), Vec::new());
        for task in players.iter().flat_map(|&player| self.record.tasks_of(self.players[player].session)) {
            let heard = || task.heard.iter().filter(|heard| stretch.contains(&heard.at));
            let has_ended = task.outcome().is_some_and(|heard| stretch.contains(&heard.at));
            tally.committed += u64::from(has_ended && task.own_reply().is_some());
            tally.unavailable += u64::from(has_ended && crate::trial::is_unavailable(task));
            tally.refused += u64::from(heard().any(|heard| heard.answer == Answer::Busy));
            if task.sent.first().is_some_and(|at| stretch.contains(at)) {
                waits.push(task.outcome().map_or(self.now(), |heard| heard.at) - task.began());
                tally.longest_silence = tally.longest_silence.max(self.longest_silence(task));
            }
        }
        waits.sort_unstable();
        let p99 = waits.get(waits.len() * 99 / 100).copied().unwrap_or(0);
        Tally { sent: waits.len() as u64, p99, ..tally }
    }

    fn longest_silence(&self, task: &Task) -> Micros {
        let answered = |sent| task.heard.iter().map(|heard| heard.at).find(|&at| at >= sent);
        task.sent.iter().map(|&sent| answered(sent).unwrap_or(self.now()) - sent).max().unwrap_or(0)
    }
}
