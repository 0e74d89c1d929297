//! Where a task's time has gone in the cells. It travels with the task, and comes back with the answer.
//!
//! Each cell adds spans of its own clock, so the clocks need not agree. What is left of the gateway's total was spent on the way.

use serde::{Deserialize, Serialize};

use crate::Time;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Path {
    /// Behind an earlier task of its session.
    pub behind_us: u32,
    /// For the cell's thread, for admission, or for the disk.
    pub queued_us: u32,
    /// For other cells: the first wait, the second, and all others together. Each includes at least one commit.
    pub waits_us: [u32; 3],
    pub waits: u8,
    /// From its run until its entry had committed.
    pub commit_us: u32,
    /// A task has just finished, and the game has one of that name. A repeat is answered whatever its name.
    pub is_of_known_task: bool,
    /// The answers that the cell had to decode with the session. Only in the first response of each go at a request.
    pub session_bytes: u32,
    /// Some nodes lead no cell that works, so those that do could not take all the players.
    pub is_packed: bool,
    #[serde(skip)]
    step: Option<(Step, Time)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Behind,
    Queued,
    Waiting,
    Committing,
}

impl Path {
    #[inline]
    pub fn enter(&mut self, now: Time, step: Step) {
        let is_new_wait = step == Step::Waiting && self.step.is_none_or(|(last, _)| last != step);
        self.end(now);
        self.waits = self.waits.saturating_add(is_new_wait.into());
        self.step = Some((step, now));
    }

    /// It is leaving the cell.
    #[inline]
    pub fn end(&mut self, now: Time) {
        let Some((step, since)) = self.step.take() else { return };
        let spent_us = match step {
            Step::Behind => &mut self.behind_us,
            Step::Queued => &mut self.queued_us,
            Step::Waiting => &mut self.waits_us[usize::from(self.waits.clamp(1, 3)) - 1],
            Step::Committing => &mut self.commit_us,
        };
        *spent_us = spent_us.saturating_add((now - since).as_micros().try_into().unwrap_or(u32::MAX));
    }

    /// A task has run. Returns its path, and goes on as that of the request's next task, which was behind it all this time.
    #[inline]
    pub fn finish(&mut self, now: Time) -> Path {
        self.enter(now, Step::Committing);
        let behind_us =
            self.waits_us.into_iter().chain([self.queued_us]).fold(self.behind_us, u32::saturating_add);
        std::mem::replace(self, Path { behind_us, ..Path::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_ends_with_an_attempt_and_holds_up_the_next_task_too() {
        let mut path = Path::default();
        for (at, step) in
            [(0, Step::Queued), (1, Step::Waiting), (5, Step::Waiting), (9, Step::Queued), (9, Step::Waiting)]
        {
            path.enter(Time(at), step);
        }
        let mut first = path.finish(Time(12));
        first.end(Time(17));
        assert_eq!((first.queued_us, first.waits, first.waits_us, first.commit_us), (1, 2, [8, 3, 0], 5));
        assert_eq!(path.behind_us, 12);
    }
}
