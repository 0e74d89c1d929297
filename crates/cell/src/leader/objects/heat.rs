//! What an owner remembers of how an object is used. It is a hint, and is lost with the leader.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use unzoned_api::host::Access;

use crate::{CellId, Time};

/// An object weighs one more for each this many uses a second.
const USES_PER_WEIGHT: f32 = 20.0;
/// An object of this weight draws its users after it.
pub(crate) const HEAVY: f32 = 2.0;
/// An object of this weight has a queue of tasks within moments of being lent.
pub(crate) const HOT: f32 = 12.0;
/// An object that changes users this often draws this much more, which outweighs a session and its player's object.
const SHARED_PER_S: f32 = 0.5;
const SHARED_DRAW: f32 = 1.5;
/// Reads and writes are compared over about this many seconds.
const MIX_SECONDS: f32 = 8.0;
/// Each write stalls the readers of an object that is copied, so it may be written only this often.
const MAX_COPIED_WRITES_PER_S: f32 = 5.0;
const READS_PER_COPIED_WRITE: f32 = 10.0;
/// The counts stop here, so that an object that changes its ways is recognised within seconds.
const MOST_WRITES: f32 = 1.25 * MAX_COPIED_WRITES_PER_S * MIX_SECONDS;
const MOST_READS: f32 = 2.0 * READS_PER_COPIED_WRITE * MOST_WRITES;

#[derive(Clone, Debug, Default)]
pub(crate) struct Heat {
    /// `None` until it is first used.
    pub last_used: Option<Time>,
    uses_per_s: f32,
    /// It is taken to have this many at least, for the tasks that wait for it or for their slowness.
    pressure_per_s: f32,
    /// How often it is lent because another cell asked.
    pub churn_per_s: f32,
    /// When it was last lent because another cell asked, and to whom.
    pub last_lent: Option<(Time, CellId)>,
    pub kept_at: Option<Time>,
    /// When it was last used by the player that it is named after, with the session living here.
    pub attended_at: Option<Time>,
    reads: f32,
    writes: f32,
    /// The cell whose task used it last, and how often that has changed, over the same time as those.
    user: Option<CellId>,
    turns: f32,
    /// The cell that has used the object most of late, and by how many uses it leads all others together.
    suitor: Option<(CellId, u8)>,
    /// The anchor that it was last used with, or itself if it is heavy. Zero until a task here has used it.
    pub with: Tag,
    /// The share of its recent uses that also needed another heavy object.
    pub tied: f32,
    /// Only a session has any.
    pub habits: Habits,
}

/// Stands for a key or a kind. Two may have the same, so it serves only for guesses.
pub(crate) type Tag = u16;

/// The same in every cell, and never zero.
pub(crate) fn tag(text: &str) -> Tag {
    ((FxBuildHasher.hash_one(text) >> 32) as Tag).max(1)
}

/// What a session's tasks have been sharing with others.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Habits {
    /// One object for each of a few kinds.
    pub last: [Habit; 4],
    /// For how many tasks in a row it has had no anchor of the world's kind.
    pub adrift: u8,
    pub has_had_anchor: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Habit {
    pub kind: Tag,
    pub object: Tag,
    pub share: u8,
}

impl Habit {
    /// Of the session's recent tasks.
    pub fn share(self) -> f32 {
        f32::from(self.share) / 256.0
    }

    pub fn set_share(&mut self, share: f32) {
        self.share = (256.0 * share) as u8;
    }
}

pub(crate) fn weight(uses_per_s: f32) -> f32 {
    1.0 + uses_per_s / USES_PER_WEIGHT
}

impl Heat {
    /// For an object that has just been kept.
    pub fn inherited(now: Time, uses_per_s: f32) -> Heat {
        Heat { last_used: Some(now), kept_at: Some(now), uses_per_s, writes: 1.0, ..Heat::default() }
    }

    /// What its weight goes by.
    pub fn uses_per_s(&self, now: Time) -> f32 {
        self.uses_per_s.max(self.pressure_per_s) * self.fading(now, 1.0)
    }

    /// The uses that it has really had.
    pub fn tasks_per_s(&self, now: Time) -> f32 {
        self.uses_per_s * self.fading(now, 1.0)
    }

    pub fn weight(&self, now: Time) -> f32 {
        weight(self.uses_per_s(now))
    }

    /// How strongly it draws tasks. A loan keeps an object away for several commits, so one that cells use in turn even
    /// once a second would often be waited for. It stays, and their tasks come to it. A player's own is not shared so.
    pub fn draw(&self, now: Time) -> f32 {
        // One change is a handover.
        let turns = self.turns * self.fading(now, MIX_SECONDS) - 1.0;
        let turns_per_s = turns.max(0.0) / MIX_SECONDS;
        let shared = if self.attended_at.is_some() { 0.0 } else { (turns_per_s / SHARED_PER_S).min(1.0) };
        self.weight(now) + shared * SHARED_DRAW
    }

    pub fn note_user(&mut self, cell: CellId) {
        self.turns += f32::from(self.user.replace(cell).is_some_and(|last| last != cell));
    }

    pub fn note_uses(&mut self, now: Time, access: Access, count: u32) {
        let fading = self.fading(now, MIX_SECONDS);
        let quickly = fading.powi(MIX_SECONDS as i32);
        self.uses_per_s = self.uses_per_s * quickly + count as f32;
        self.churn_per_s *= quickly;
        self.pressure_per_s *= quickly;
        (self.reads, self.writes, self.last_used) = (self.reads * fading, self.writes * fading, Some(now));
        self.turns *= fading;
        match access {
            Access::Read => self.reads = (self.reads + count as f32).min(MOST_READS),
            Access::Write => self.writes = (self.writes + count as f32).min(MOST_WRITES),
        }
    }

    /// An object that is fought over is hardly used, and would stay light and go on being lent. So it weighs at least as
    /// much as the number of jobs that wait with it.
    pub fn note_waiters(&mut self, now: Time, waiters: usize) {
        self.note_uses(now, Access::Read, 0);
        self.pressure_per_s = self.pressure_per_s.max(USES_PER_WEIGHT * (waiters as f32 - HEAVY));
    }

    /// Its tasks take much of the cell's time. If they are slow, they can never be so many that it would be [`HOT`] by its uses.
    pub fn note_hot(&mut self, now: Time) {
        self.note_waiters(now, 2 * HOT as usize);
    }

    /// Reads of a copy add no weight: they were not made here, and need not be.
    pub fn note_copied_reads(&mut self, count: u32) {
        self.reads = (self.reads + count as f32).min(MOST_READS);
    }

    pub fn note_asked_loan(&mut self, now: Time, to: CellId) {
        self.churn_per_s += 1.0;
        self.note_user(to);
        self.last_lent = Some((now, to));
    }

    pub fn was_kept_within(&self, now: Time, span: Duration) -> bool {
        self.kept_at.is_some_and(|at| now - at < span)
    }

    /// Whether this cell's tasks use it, and it has had more than one use in the last seconds.
    pub fn is_in_use(&self, now: Time) -> bool {
        self.with != 0 && (self.reads + self.writes) * self.fading(now, MIX_SECONDS) > 1.0
    }

    /// Whether it has come from another cell, or its last use followed another within some twenty seconds.
    pub fn was_used_again(&self) -> bool {
        self.kept_at.is_some() || self.reads + self.writes > 1.1
    }

    pub fn is_read_mostly(&self) -> bool {
        self.writes <= MAX_COPIED_WRITES_PER_S * MIX_SECONDS
            && self.reads >= 1.5 + READS_PER_COPIED_WRITE * self.writes
    }

    /// It is seldom written, and has been read about twice a second or more. A few first reads do not make it so.
    pub fn is_popular(&self) -> bool {
        self.is_read_mostly() && self.reads >= 2.0 * MIX_SECONDS
    }

    /// Counts votes for `borrower`, or for the owner itself. Returns that cell's lead, if it is a borrower's.
    pub fn court(&mut self, borrower: Option<CellId>, votes: u8) -> u8 {
        self.suitor = match self.suitor {
            Some((cell, lead)) if Some(cell) == borrower => Some((cell, (lead + votes).min(16))),
            Some((cell, lead)) if lead > votes => Some((cell, lead - votes)),
            _ => borrower.map(|cell| (cell, votes)),
        };
        self.suitor.filter(|(cell, _)| Some(*cell) == borrower).map_or(0, |(_, lead)| lead)
    }

    /// What is left of a count that fades over so many seconds.
    #[inline]
    fn fading(&self, now: Time, seconds: f32) -> f32 {
        let idle_us = self.last_used.map_or(0, |at| now.0.saturating_sub(at.0));
        if idle_us == 0 { 1.0 } else { (-(idle_us as f32 / 1e6) / seconds).exp() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(seconds: u64, per_s: u64, write_every: u64) -> (Heat, Time) {
        let mut heat = Heat::default();
        let at = |n| Time(n * 1_000_000 / per_s);
        for n in 1..=seconds * per_s {
            heat.note_uses(at(n), if n % write_every == 0 { Access::Write } else { Access::Read }, 1);
        }
        (heat, at(seconds * per_s))
    }

    #[test]
    fn weight_follows_the_rate_of_use_and_fades_when_it_stops() {
        let (heat, now) = after(10, 200, 1);
        assert!((heat.weight(now) - 11.0).abs() < 0.1);
        assert!(heat.weight(Time(now.0 + 10_000_000)) < 1.01);
    }

    #[test]
    fn an_object_that_cells_use_in_turn_draws_tasks_and_one_that_has_moved_once_does_not() {
        let extra = |user: fn(u64) -> u32| {
            let mut heat = Heat::default();
            for second in 0..20 {
                heat.note_uses(Time(second * 1_000_000), Access::Write, 1);
                heat.note_user(CellId(user(second)));
            }
            heat.draw(Time(19_000_000)) - heat.weight(Time(19_000_000))
        };
        assert!(extra(|second| (second % 3) as _) > 0.99 * SHARED_DRAW);
        assert_eq!(extra(|second| (second > 17).into()), 0.0);
    }

    #[test]
    fn only_an_object_that_is_seldom_written_is_copied() {
        assert!(after(30, 100, 100).0.is_read_mostly());
        assert!(!after(30, 10, 3).0.is_read_mostly());
        assert!(!after(30, 10_000, 100).0.is_read_mostly());
    }
}
