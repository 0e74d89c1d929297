//! Learns which shared object each household should live with: its *anchor*.
//!
//! A session remembers the last object of each kind that its tasks have used. The kind whose objects are used again in the
//! largest share of all tasks is the world's *anchor kind*, such as a zone or a match, and every mail says which that is.
//! A player who has no use for that kind follows any object that most of its tasks use.
//!
//! Tasks that use a *crowd's* object teach nothing, or a raid would send everybody to the boss.

use unzoned_api::Key;

use super::SETTLING;
use super::belongings::{Belongings, MAX_KINDS};
use crate::leader::objects::heat::{HEAVY, Habit, Habits, Tag, tag, weight};
use crate::leader::peers::Peers;
use crate::wire::mail::AnchorKind;
use crate::{CellId, Time};

/// The anchor kind must be used again in this share of all tasks.
const LEAST_SCORE: f32 = 0.1;
/// Another replaces it only by scoring so many times as much, since every household then moves.
const BETTER: f32 = 1.5;
/// Players keep to one object of the kind if this share of their uses is of the last one. A new one is then followed at once.
const LOYAL: f32 = 0.67;
/// A crowd's object is used in this share of the world's tasks.
const CROWD: f32 = 0.05;
/// The kinds are judged each time that so many tasks have been seen, and an eighth of all that is known is then forgotten.
const TASKS_TO_JUDGE: u32 = 128;
/// Only a task's last uses are looked at, so many of them.
const MAX_USES: usize = 16;
/// How much a session's latest task counts among its recent ones.
const LATEST: f32 = 0.125;
/// An object of another kind is followed if it has this share of them.
const DEVOTED: f32 = 0.45;
/// That is only after so many in a row without the anchor kind.
const ADRIFT: u8 = 16;

/// An object that a task has used, which is neither its caller's own nor read from a copy.
#[derive(Clone, Copy)]
pub(super) struct Shared<'a> {
    pub key: &'a Key,
    pub owner: CellId,
    pub weight: f32,
    pub is_written: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Anchors {
    pub kind: AnchorKind,
    /// The anchor kind's, as far as this cell has seen.
    score: f32,
    is_loyal: bool,
    /// The cell has too much load, and has probably not seen its players' last moves. They follow whichever anchor they read.
    pub(super) is_eager: bool,
    scores: Vec<Score>,
    tasks: f32,
    unjudged: u32,
    crowd_weight: f32,
    pub(super) belongings: Belongings,
}

#[derive(Clone, Copy, Debug, Default)]
struct Score {
    kind: Tag,
    uses: f32,
    /// Those by players who had used the kind before, and those of them that were of the same object.
    later: f32,
    again: f32,
}

impl Score {
    /// A few uses say little, so it starts low.
    fn loyalty(&self) -> f32 {
        self.again / (self.later + 8.0)
    }
}

impl Anchors {
    /// Takes in what the others' mail says. This cell has so many tasks a second, and so many `cells` work.
    pub(super) fn listen(&mut self, now: Time, peers: &Peers, ours_per_s: f32, cells: usize) {
        let (mut heard, mut tasks_per_s) = (1.0, ours_per_s);
        for (_, load) in peers.known().filter_map(|cell| peers.heard(cell)).filter(|it| now - it.0 < SETTLING)
        {
            (heard, tasks_per_s) = (heard + 1.0, tasks_per_s + load.tasks_per_s as f32);
            self.kind = self.kind.max(load.anchor_kind);
        }
        self.set_world_rate(tasks_per_s * (cells as f32 / heard).max(1.0));
    }

    fn set_world_rate(&mut self, tasks_per_s: f32) {
        self.crowd_weight = weight(CROWD * tasks_per_s).max(HEAVY);
    }

    pub(super) fn is_of_anchor_kind(&self, key: &Key) -> bool {
        tag(key.kind()) == self.kind.tag
    }

    /// The anchor kind, unless players own objects of it.
    pub(super) fn shared_kind(&self) -> Option<Tag> {
        Some(self.kind.tag).filter(|&it| it != 0 && self.belongings.kinds().all(|kind| tag(kind) != it))
    }

    /// Whether it is of the anchor kind, and players keep to one of those.
    pub(super) fn draws_players(&self, key: &Key) -> bool {
        self.is_loyal && self.is_of_anchor_kind(key)
    }

    /// Whether it is some player's, in a world where players live with their anchors.
    pub(super) fn holds_in_place(&self, key: &Key) -> bool {
        self.is_loyal && self.belongings.includes(key)
    }

    /// Whether a session that has shown no anchor is likely to have one all the same.
    pub(super) fn expects_anchor(&self, habits: &Habits) -> bool {
        self.is_loyal && habits.adrift < ADRIFT
    }

    /// How many tasks move with an object for each that uses it, since households bring all of theirs.
    pub(super) fn retinue(&self, key: &Key) -> f32 {
        if self.draws_players(key) { 1.0 / self.score.max(LEAST_SCORE) } else { 1.0 }
    }

    /// What the session lives with, if anything.
    pub(super) fn anchor_of(&self, habits: &Habits) -> Option<Tag> {
        let is_usual =
            |it: &&Habit| it.kind == self.kind.tag && habits.has_had_anchor && habits.adrift < ADRIFT;
        let mut all = habits.last.iter().filter(|it| it.kind != 0);
        all.clone().find(is_usual).or_else(|| all.find(|it| it.share() >= DEVOTED / 2.0)).map(|it| it.object)
    }

    /// A session's task has used these objects, and stands for `count` tasks. Returns its anchor, if that is among them.
    pub(super) fn note_task<'a>(
        &mut self,
        habits: &mut Habits,
        used: &[Shared<'a>],
        count: u8,
    ) -> Option<Shared<'a>> {
        let used = &used[used.len().saturating_sub(MAX_USES)..];
        let teaches = used.iter().all(|it| it.weight < self.crowd_weight);
        let latest = 1.0 - (1.0 - LATEST).powi(count.into());
        let before = habits.last;
        habits.last.iter_mut().for_each(|it| it.set_share(it.share() * (1.0 - latest)));
        let (mut anchor, mut favourite, mut has_changed) = (None, None::<Shared>, false);
        for shared in used {
            let name = shared.key.kind();
            let (kind, object) = (tag(name), tag(shared.key.as_str()));
            let is_again = before.iter().any(|it| (it.kind, it.object) == (kind, object));
            let is_first = before.iter().all(|it| it.kind != kind);
            let of_its_kind = used.iter().filter(|it| it.key.is_of_kind(name)).count();
            if teaches {
                self.count_use(kind, (!is_first).then_some(is_again), count.into(), of_its_kind as f32);
            }
            let is_usual = kind == self.kind.tag;
            let weakest = || (0..before.len()).min_by_key(|&at| habits.last[at].share);
            let place = habits.last.iter().position(|it| it.kind == kind).or_else(weakest);
            let habit = &mut habits.last[place.expect("a session has room for some")];
            // A player who moves on writes the old place and the new. One who has no anchor yet need not write.
            let shows = shared.is_written || (self.is_eager || !habits.has_had_anchor) && of_its_kind == 1;
            let moves_on = is_usual && self.is_loyal && shows && !is_again;
            if (habit.kind, habit.object) == (kind, object) {
                habit.set_share(habit.share() + latest);
            } else if moves_on
                || is_first && shared.is_written
                || habit.share() < 0.7 * LATEST && !has_changed
            {
                (habit.kind, habit.object) = (kind, object);
                habit.set_share(latest);
                has_changed |= moves_on;
            }
            if moves_on || is_usual && is_again && !has_changed {
                anchor = Some(*shared);
            } else if is_again
                && habit.share() >= DEVOTED
                && favourite.is_none_or(|it| shared.weight > it.weight)
            {
                favourite = Some(*shared);
            }
        }
        habits.has_had_anchor |= anchor.is_some();
        habits.adrift = if anchor.is_some() { 0 } else { habits.adrift.saturating_add(teaches.into()) };
        if teaches {
            self.count_task(count.into());
        }
        anchor.or(favourite.filter(|_| self.kind.tag == 0 || habits.adrift >= ADRIFT))
    }

    /// `is_again` is `None` for a player's first use of the kind. A task's uses of one kind count as one together, or a bulk load
    /// would outweigh the players for long after.
    fn count_use(&mut self, kind: Tag, is_again: Option<bool>, count: f32, among: f32) {
        if self.scores.len() < MAX_KINDS && self.scores.iter().all(|it| it.kind != kind) {
            self.scores.push(Score { kind, ..Score::default() });
        }
        if let Some(score) = self.scores.iter_mut().find(|it| it.kind == kind) {
            score.uses += count / among;
            // Among the tasks that were not looked at, another object may have been one move, or as many strangers.
            score.later +=
                is_again.map_or(0.0, |is_again| if is_again { count } else { count.sqrt() }) / among;
            score.again += if is_again == Some(true) { count / among } else { 0.0 };
        }
    }

    fn count_task(&mut self, count: f32) {
        (self.tasks, self.unjudged) = (self.tasks + count, self.unjudged + 1);
        if self.unjudged < TASKS_TO_JUDGE {
            return;
        }
        let worth = |it: &Score| it.loyalty() * it.uses / self.tasks;
        let mut held = self.scores.iter().copied().find(|it| it.kind == self.kind.tag).unwrap_or_default();
        let best =
            self.scores.iter().copied().max_by(|a, b| worth(a).total_cmp(&worth(b))).unwrap_or_default();
        if worth(&best) > LEAST_SCORE.max(BETTER * worth(&held)) {
            (held, self.kind) =
                (best, AnchorKind { edition: self.kind.edition.saturating_add(1), tag: best.kind });
        }
        // A new object of a kind that players own is most likely a stranger's.
        let is_owned = self.belongings.kinds().any(|kind| tag(kind) == held.kind);
        (self.score, self.is_loyal) = (worth(&held), held.loyalty() > LOYAL && !is_owned);
        tracing::trace!(self.kind.tag, self.score, self.is_loyal, loyalty = held.loyalty());
        let counts = self.scores.iter_mut().flat_map(|it| [&mut it.uses, &mut it.later, &mut it.again]);
        counts.chain([&mut self.tasks]).for_each(|count| *count *= 0.875);
        self.unjudged = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Player<'a>(&'a mut Anchors, Habits);

    impl Player<'_> {
        /// Only `boss/0` is a crowd's. Returns the anchor that the task has shown.
        fn writes(&mut self, names: &[&str]) -> Option<String> {
            let keys = Vec::from_iter(names.iter().map(|&name| Key::from(name)));
            let shared = |key| {
                let weight = if key == &Key::from("boss/0") { 100.0 } else { 3.0 };
                Shared { key, owner: CellId(0), weight, is_written: true }
            };
            let anchor = self.0.note_task(&mut self.1, &Vec::from_iter(keys.iter().map(shared)), 1);
            anchor.map(|it| it.key.to_string())
        }

        fn repeats(&mut self, times: usize, round: &[&[&str]]) -> Option<String> {
            round.iter().cycle().take(times * round.len()).map(|task| self.writes(task)).last().flatten()
        }
    }

    /// Its players have used their zones in two tasks of five, and their vaults in one.
    fn world() -> Anchors {
        let mut anchors = Anchors::default();
        anchors.set_world_rate(10_000.0);
        Player(&mut anchors, Habits::default())
            .repeats(100, &[&["zone/1"], &[], &["vault/1"], &["zone/1"], &[]]);
        anchors
    }

    #[test]
    fn a_player_follows_a_new_zone_at_once_but_not_the_vault() {
        let mut anchors = world();
        let mut player = Player(&mut anchors, Habits::default());
        assert_eq!(player.repeats(9, &[&["zone/1"], &["vault/1"], &["vault/1"]]), None);
        assert_eq!(player.writes(&["zone/1", "zone/2"]).as_deref(), Some("zone/2"));
        assert_eq!(player.writes(&["zone/3", "zone/2"]).as_deref(), Some("zone/3"));
    }

    #[test]
    fn a_new_player_follows_the_first_zone_that_it_reads_unless_it_reads_several() {
        let follows = |names: &[&str]| {
            let keys = Vec::from_iter(names.iter().map(|&name| Key::from(name)));
            let read = |key| Shared { key, owner: CellId(0), weight: 3.0, is_written: false };
            world().note_task(&mut Habits::default(), &Vec::from_iter(keys.iter().map(read)), 1).is_some()
        };
        assert_eq!([follows(&["zone/1"]), follows(&["zone/1", "zone/2"])], [true, false]);
    }

    #[test]
    fn the_kind_is_learned_from_the_second_tasks_of_players_whose_first_was_a_move() {
        let mut anchors = Anchors::default();
        anchors.set_world_rate(10_000.0);
        for _ in 0..TASKS_TO_JUDGE / 2 {
            Player(&mut anchors, Habits::default()).repeats(1, &[&["zone/1", "zone/2"], &["zone/2"]]);
        }
        assert!(anchors.kind.tag == tag("zone") && anchors.is_loyal);
    }

    #[test]
    fn a_long_raid_draws_nobody_to_the_boss() {
        let mut anchors = world();
        assert_eq!(Player(&mut anchors, Habits::default()).repeats(2000, &[&["boss/0"]]), None);
        assert_eq!(anchors.kind.tag, tag("zone"));
    }

    #[test]
    fn a_player_who_is_in_no_zone_follows_what_most_of_its_tasks_use() {
        let follows = |round| Player(&mut world(), Habits::default()).repeats(12, round);
        assert_eq!(follows(&[&[], &["vault/1"]]).as_deref(), Some("vault/1"));
        assert_eq!(follows(&[&[], &[], &[], &[], &[], &["vault/1"]]), None);
    }

    #[test]
    fn strangers_of_the_anchor_kind_are_not_followed_if_players_often_deal_with_them() {
        let mut anchors = Anchors::default();
        anchors.set_world_rate(10_000.0);
        let mut player = Player(&mut anchors, Habits::default());
        for stranger in 0..500 {
            let drawn = [player.writes(&["account/bank"]), player.writes(&[&format!("account/{stranger}")])];
            assert!(stranger < 200 || drawn == [Some("account/bank".into()), None], "{drawn:?}");
        }
    }

    #[test]
    fn another_kind_takes_over_only_when_it_is_used_much_more() {
        let kind_after = |round| {
            let mut anchors = world();
            Player(&mut anchors, Habits::default()).repeats(1000, round);
            anchors.kind.tag
        };
        assert_eq!(
            kind_after(&[
                &["zone/1", "vault/1"],
                &["zone/1", "vault/1"],
                &["zone/1", "vault/1"],
                &["vault/1"]
            ]),
            tag("zone")
        );
        assert_eq!(kind_after(&[&["zone/1", "vault/1"], &["vault/1"]]), tag("vault"));
    }
}
