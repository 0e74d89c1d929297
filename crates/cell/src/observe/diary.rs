//! What a replica's leaders note for operators, until the driver turns the [`Page`].
//!
//! A task that is sampled costs one lookup of its name, a few additions and three comparisons, and allocates nothing. The
//! rest is read once a page from what placement keeps anyway. If nobody turns the page, nothing grows.

use std::time::Duration;

use indexmap::IndexSet;
use smallvec::SmallVec;
use smol_str::{SmolStr, format_smolstr};
use unzoned_api::host::{Rejection, Salted, SaltedMap};
use unzoned_api::{Key, code};

use super::common::Common;
use super::long_runs::LongRuns;
use crate::page::{Gift, HotObject, MovedObject, Page, Tale, TaskCounts};
use crate::wire::errand::Need;
use crate::{CellId, Config, Now};

/// Placement knows the objects that are heavy. The first this many uses of a page find those that are only
/// the hottest of a quiet cell.
const SAMPLED_USES: usize = 128;

/// What a task has been through so far.
#[derive(Clone, Debug, Default)]
pub(crate) struct Story {
    pub retries: u8,
    travels: u8,
    waited_for: SmallVec<[Key; 3]>,
}

impl Story {
    pub fn of_visitor(retries: u8, travels: u8, drawn_by: &Key) -> Story {
        Story { retries, travels, waited_for: SmallVec::from_elem(drawn_by.clone(), 1) }
    }

    pub fn last_wait(&self) -> &str {
        self.waited_for.last().map_or("an object", Key::as_str)
    }

    pub fn note_wait(&mut self, key: &Key) {
        self.waited_for.retain(|known| known != key);
        if self.waited_for.len() == self.waited_for.inline_size() {
            self.waited_for.remove(0);
        }
        self.waited_for.push(key.clone());
    }
}

/// Which task a note is about.
pub(crate) struct Heading<'a> {
    pub name: &'a str,
    /// The game has no such task, so the name is whatever its sender liked.
    pub is_made_up: bool,
    pub caller: &'a str,
    pub anchor: &'a Key,
    pub born_us: u64,
    /// Its handler's last attempt.
    pub ran: Duration,
    /// How many tasks its times stand for, which may be none.
    pub weight: u8,
}

#[derive(Debug)]
pub(crate) struct Diary {
    is_kept: bool,
    here: CellId,
    /// A name stays from page to page.
    names: SaltedMap<SmolStr, Column>,
    other: Column,
    sampled: Vec<Key>,
    page: Page,
    pub common: Common,
    long_runs: LongRuns,
}

/// One name's part of the page.
#[derive(Debug, Default)]
struct Column {
    counts: TaskCounts,
    longest_run: Option<Tale>,
    slowest: Option<Tale>,
    most_retried: Option<Tale>,
}

impl Diary {
    pub fn new(here: CellId, config: &Config) -> Diary {
        let (names, other, sampled, page, long_runs) = Default::default();
        let common = if config.keeps_diary { Common::default() } else { Common::ALL };
        Diary { is_kept: config.keeps_diary, here, names, other, sampled, page, common, long_runs }
    }

    /// A task has finished, having used `touched`. That is empty if its handler never ran. `collection_of` must not take long for
    /// the game's own objects.
    pub fn note_task(
        &mut self,
        now: Now,
        task: Heading,
        story: &Story,
        touched: &[Need],
        rejection: Option<&Rejection>,
        collection_of: impl Fn(&Key) -> Option<Key>,
    ) {
        if !self.is_kept {
            return;
        }
        if self.sampled.len() < SAMPLED_USES {
            let used = touched.iter().map(|need| &need.key).filter(|key| !key.is_internal());
            self.sampled.extend(used.take(SAMPLED_USES).cloned());
        }
        let name = shown(task.name);
        let has_run = !touched.is_empty() || rejection.is_some_and(|why| why.code == code::UNSETTLED);
        let has_room = self.names.len() < Page::MAX_NAMES;
        let (name, column) = match self.names.get_mut(name) {
            Some(column) => (name, column),
            None if has_room && has_run && !task.is_made_up => {
                (name, self.names.entry(name.into()).or_default())
            }
            None => (Page::OTHER, &mut self.other),
        };

        let Story { retries, travels, waited_for } = story;
        let (delay_us, ran_us) = (now.wall_us.saturating_sub(task.born_us), task.ran.as_micros() as u64);
        let took_us = delay_us + ran_us;
        let mut tale = || {
            let parts = waited_for.iter().filter_map(|key| Some((key.clone(), collection_of(key)?)));
            self.page.collections.extend(parts);
            Tale {
                task: name.into(),
                caller: task.caller.into(),
                anchor: task.anchor.clone(),
                cell: self.here,
                at_ms: now.wall_ms(),
                took_us,
                ran_us,
                why: match self.long_runs.during(task.born_us..now.wall_us) {
                    _ if ran_us >= delay_us => "its handler".into(),
                    Some(other) => format_smolstr!("behind {other}"),
                    None if waited_for.is_empty() => "a queue".into(),
                    None => Tale::OBJECTS.into(),
                },
                retries: *retries,
                travels: *travels,
                waited_for: waited_for.clone(),
                rejected: rejection.map(|why| why.code.clone()),
            }
        };
        let Column { counts, longest_run, slowest, most_retried } = column;
        *if rejection.is_none() { &mut counts.committed } else { &mut counts.rejected } += 1;
        counts.run_ns += u64::from(task.weight) * task.ran.as_nanos() as u64;
        counts.delay_us = counts.delay_us.saturating_add(u64::from(task.weight).saturating_mul(delay_us));
        if counts.committed + counts.rejected >= Common::AFTER_RUNS && !task.is_made_up {
            self.common.add(task.name);
        }
        if ran_us > longest_run.as_ref().map_or(0, |most| most.ran_us) {
            *longest_run = Some(tale());
        }
        if slowest.as_ref().is_none_or(|most| took_us > most.took_us) {
            *slowest = Some(tale());
        }
        if *retries > 0 {
            counts.add(&TaskCounts {
                retries: (*retries).into(),
                waits: 1,
                wait_us: took_us,
                ..Default::default()
            });
            if most_retried.as_ref().is_none_or(|most| *retries > most.retries) {
                *most_retried = Some(tale());
            }
        }
        self.long_runs.note(name, now.wall_us, ran_us);
    }

    /// A handler has run until it lacked an object. See [`Heading::weight`].
    pub fn note_attempt(&mut self, now: Now, name: &str, ran: Duration, weight: u8) {
        if self.is_kept && weight > 0 {
            self.column(shown(name)).counts.run_ns += u64::from(weight) * ran.as_nanos() as u64;
            self.long_runs.note(shown(name), now.wall_us, ran.as_micros() as u64);
        }
    }

    /// For a name that the game has.
    fn column(&mut self, name: &str) -> &mut Column {
        if !self.names.contains_key(name) && self.names.len() < Page::MAX_NAMES {
            self.names.insert(name.into(), Column::default());
        }
        self.names.get_mut(name).unwrap_or(&mut self.other)
    }

    /// So many tasks have committed that were not noted one by one.
    pub fn count_committed(&mut self, name: &str, count: u64) {
        if self.is_kept && count > 0 {
            self.column(name).counts.committed += count;
        }
    }

    /// An object is leaving for good.
    pub fn note_gift(&mut self, now: Now, key: &Key, to: CellId, weight: impl FnOnce() -> f32) {
        if self.is_kept && !key.is_internal() {
            let gift = Gift { key: key.clone(), from: self.here, to, at_ms: now.wall_ms(), weight: weight() };
            self.page.gifts.push(gift);
            if self.page.gifts.len() >= 4 * Page::TOP {
                self.page.trim();
            }
        }
    }

    /// How often each object has been lent since the last call.
    pub fn note_loans(&mut self, loans: &SaltedMap<Key, u32>) {
        if self.is_kept {
            let most = greatest(loans.iter().map(|(key, &loans)| (key, loans as f32)));
            let moved = |(key, loans): (&Key, f32)| MovedObject { key: key.clone(), loans: loans as u64 };
            self.page.most_moved.extend(most.into_iter().map(moved));
            self.page.trim();
        }
    }

    /// Notes which of the leader's objects are the hottest now. `look` gives the uses a second and the copies of
    /// one that the cell owns.
    pub fn note_heat(&mut self, heavy: &IndexSet<Key, Salted>, look: impl Fn(&Key) -> Option<(f32, usize)>) {
        if !self.is_kept {
            return;
        }
        self.sampled.sort_unstable();
        self.sampled.dedup();
        let candidates = heavy.iter().chain(self.sampled.iter().filter(|&key| !heavy.contains(key)));
        let uses = candidates.filter_map(|key| Some((key, look(key)?.0)));
        self.page.hottest.extend(greatest(uses).into_iter().map(|(key, uses_per_s)| HotObject {
            key: key.clone(),
            owner: self.here,
            uses_per_s,
            copies: look(key).map_or(0, |(_, copies)| copies),
        }));
    }

    /// Names the collections of the objects that the page has so far.
    pub fn note_collections(&mut self, collection_of: impl Fn(&Key) -> Option<Key>) {
        let parts =
            Vec::from_iter(self.page.objects().filter_map(|key| Some((key.clone(), collection_of(key)?))));
        self.page.collections.extend(parts);
    }

    pub fn turn_page(&mut self) -> Page {
        let mut page = std::mem::take(&mut self.page);
        let other = SmolStr::new_static(Page::OTHER);
        for (name, column) in self.names.iter_mut().chain([(&other, &mut self.other)]) {
            let Column { counts, longest_run, slowest, most_retried } = std::mem::take(column);
            page.tasks.extend((counts != TaskCounts::default()).then(|| (name.clone(), counts)));
            page.longest_runs.extend(longest_run);
            page.slowest.extend(slowest);
            page.most_retried.extend(most_retried);
        }
        self.sampled.clear();
        self.common = if self.is_kept { Common::default() } else { Common::ALL };
        page.trim();
        page.trim_collections();
        page
    }
}

fn shown(name: &str) -> &str {
    if name.is_empty() { "(new world)" } else { name }
}

/// The [`Page::TOP`] greatest, in one pass.
fn greatest<'a>(all: impl Iterator<Item = (&'a Key, f32)>) -> Vec<(&'a Key, f32)> {
    let mut top: Vec<(&Key, f32)> = Vec::new();
    for (key, score) in all {
        if top.get(Page::TOP - 1).is_none_or(|&(_, least)| score > least) {
            top.truncate(Page::TOP - 1);
            top.insert(top.partition_point(|&(_, other)| other >= score), (key, score));
        }
    }
    top
}

#[cfg(test)]
mod tests {
    use unzoned_api::host::Access;

    use super::*;
    use crate::Time;

    /// A task that was born and began to run at these times, all in microseconds. Placement counts it so many times.
    fn note(
        diary: &mut Diary,
        name: &str,
        (born_us, wall_us, ran_us): (u64, u64, u64),
        count: u8,
        story: &Story,
    ) {
        let (anchor, weight) =
            (&Key::new("$s", &format!("{name}{born_us}")), diary.common.weight(name, count));
        if weight == 0 {
            return diary.count_committed(name, 1);
        }
        let ran = Duration::from_micros(ran_us);
        let task = Heading { name, is_made_up: false, caller: "ann", anchor, born_us, ran, weight };
        let (now, touched) = (Now { time: Time(wall_us), wall_us }, [Need::sure(anchor, Access::Write)]);
        diary.note_task(now, task, story, &touched, None, |key| {
            (key.kind() == "@node").then(|| "@map/scores".into())
        });
    }

    #[test]
    fn a_slow_handler_that_is_not_sampled_is_named_by_itself_and_by_those_that_waited_behind_it() {
        let (diary, leaf) = (&mut Diary::new(CellId(0), &Config::default()), Key::from("@node/~1.a"));
        let (plain, waited) = (&Story::default(), &Story::of_visitor(1, 0, &leaf));
        (0..16_000)
            .for_each(|n| note(diary, "strike", (n, n + 100, 10), if n % 16 == 0 { 16 } else { 0 }, plain));
        note(diary, "ponder", (1_000_000, 1_000_000, 130_000), 0, plain);
        note(diary, "buy", (1_010_000, 1_131_000, 10), 1, waited);
        note(diary, "sell", (2_000_000, 2_050_000, 10), 1, waited);
        note(diary, "sail", (3_000_000, 3_020_000, 10), 1, plain);

        let page = diary.turn_page();
        let reasons =
            Vec::from_iter(page.slowest.iter().take(4).map(|it| format!("{}: {}", it.task, it.why)));
        assert_eq!(reasons, ["ponder: its handler", "buy: behind ponder", "sell: objects", "sail: a queue"]);
        assert_eq!((&*page.longest_runs[0].task, page.longest_runs[0].ran_us), ("ponder", 130_000));
        let TaskCounts { committed, run_ns, delay_us, .. } = page.tasks["strike"];
        assert_eq!((committed, run_ns / committed, delay_us / committed), (16_000, 10_000, 100));
        assert_eq!(
            (page.tasks["ponder"].run_ns, page.collections[&leaf].as_str()),
            (130_000_000, "@map/scores")
        );
    }

    /// A known bug: `journal/bugs/console-misleads.md`.
    #[test]
    #[should_panic(expected = "objects are blamed for a queue")]
    fn known_bug_a_task_that_waits_300_ms_in_a_queue_and_6_for_an_object_blames_the_queue() {
        let why = |lacks_an_object: bool| {
            let (diary, mut story) = (&mut Diary::new(CellId(0), &Config::default()), Story::default());
            if lacks_an_object {
                let first_attempt = Now { time: Time(300_000), wall_us: 300_000 };
                diary.note_attempt(first_attempt, "buy", Duration::from_micros(10), 1);
                story.note_wait(&Key::from("stall/1"));
            }
            note(diary, "buy", (0, 306_000, 10), 1, &story);
            diary.turn_page().slowest[0].why.clone()
        };
        assert_eq!(why(false), "a queue");
        assert!(why(true) != Tale::OBJECTS, "objects are blamed for a queue");
    }
}
