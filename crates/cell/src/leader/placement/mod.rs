//! Where tasks should run and objects should live. Everything here is a guess, and a wrong one costs only time.
//!
//! It takes events and gives advice. It is handed the objects only to look at, or as [`Usage`], so it cannot write
//! to the log.
//!
//! | question                                   | answered in                   |
//! |--------------------------------------------|-------------------------------|
//! | where is an object, and can it be reached? | [`locations`], [`reach`]      |
//! | what will a task need?                     | [`prefetch`], [`trail`]       |
//! | what will a new player need?               | [`newcomers`]                 |
//! | should an object or a session move?        | [`migration`], [`household`]  |
//! | what belongs together?                     | [`groups`]                    |
//! | how many cells should work?                | [`packing`], [`forecast`]     |
//! | should this cell give up load?             | [`balance`]                   |

mod balance;
mod forecast;
mod gathering;
mod groups;
mod household;
mod load;
mod locations;
mod migration;
mod newcomers;
mod packing;
mod panel;
mod prefetch;
mod reach;
mod sampling;
mod shedding;
mod trail;

use std::time::Duration;

use indexmap::IndexSet;
use rand::Rng;
use smallvec::SmallVec;
use unzoned_api::Key;
use unzoned_api::host::{Access, Salted, SaltedMap};

use self::balance::Balance;
use self::groups::Used;
use self::locations::Locations;
pub(crate) use self::locations::MARGIN;
pub(crate) use self::migration::Lending;
use self::newcomers::Newcomers;
use self::prefetch::Prefetch;
pub(crate) use self::prefetch::is_own;
use self::reach::{Hearsay, Reach};
pub(crate) use self::sampling::Sampling;
use self::trail::{LINGERS, Trails};
use super::Context;
use super::objects::heat::{HEAVY, HOT};
use super::objects::{Borrowed, Objects, Usage};
use super::peers::Peers;
use crate::request::SESSION_KIND;
use crate::state::books::Tenure;
use crate::wire::errand::Need;
use crate::{CellId, Event, Time};

/// An object that has come is left in peace for this long, and a heavy one takes as long to show its weight.
const SETTLING: Duration = Duration::from_secs(3);
const TALLY_INTERVAL: Duration = Duration::from_secs(1);
/// An object of this size costs no more to keep than to return.
const TINY_BYTES: usize = 256;
/// But each guest is on record, so a cell keeps only one on that account for this much of its cache.
const CACHE_BYTES_PER_GUEST: usize = 2048;
/// An object that is asked for counts one use. With fewer than this, it has had no other of late.
const COLD_USES_PER_S: f32 = 1.05;
/// Idle guests drift home no faster than this, but for a second's worth at once. Players need the disks more.
const DRIFT_BYTES_PER_S: f32 = (1 << 20) as f32;
/// What follows a slot counts too, and may go faster for hours.
const LONGEST_DRIFT_PAUSE: Duration = Duration::from_secs(300);

#[derive(Debug, Default)]
pub(crate) struct Placement {
    pub locations: Locations,
    pub prefetch: Prefetch,
    pub balance: Balance,
    pub newcomers: Newcomers,
    pub sampling: Sampling,
    hearsay: Hearsay,
    /// Our own objects that have been heavy of late.
    heavy: IndexSet<Key, Salted>,
    trails: Trails,
    /// Objects that should go to another cell for good, until the broker takes them.
    gifts: Vec<(Key, CellId)>,
    /// How often each object has been lent since the last tally.
    loans: SaltedMap<Key, u32>,
    most_lent: Option<(Key, u32)>,
    tallied_at: Time,
    /// A new leader has the most to do before its own meter has seen any of it. So it starts with the last one's
    /// tasks a second, which fade as the meter fills. They are as of that time.
    inherited: (f32, Time),
    portable_bytes: usize,
    /// When all that has been sent home would have gone, at the rate of drift.
    drifted_until: Time,
}

impl Placement {
    pub fn new(cx: &Context, kinds: Vec<&'static str>) -> Placement {
        Placement {
            newcomers: Newcomers::new(kinds),
            balance: Balance::new(cx),
            trails: Trails::new(cx.config.linger),
            tallied_at: cx.now.time,
            inherited: (cx.last_leaders_tasks_per_s as f32, cx.now.time),
            portable_bytes: cx.config.portable_bytes,
            ..Placement::default()
        }
    }

    pub fn tasks_per_s(&self) -> f32 {
        self.balance.meter.tasks.per_s + self.inherited.0
    }

    pub fn most_lent(&self) -> Option<(Key, u32)> {
        self.most_lent.clone()
    }

    pub fn reach<'a>(&'a self, now: Time, objects: &'a Objects, peers: &'a Peers) -> Reach<'a> {
        Reach { now, objects, peers, locations: &self.locations, hearsay: &self.hearsay }
    }

    /// Until when the object should stay for a hot object's next task, at most.
    pub fn holds(&mut self, now: Time, key: &Key) -> Option<Time> {
        self.trails.holds(now, key)
    }

    /// A task is on its way to this object. Returns what it will probably need from elsewhere, which is held for it.
    pub fn handle_announcement(&mut self, cx: &Context, key: &Key) -> SmallVec<[Key; 2]> {
        let expected = SmallVec::from_iter(self.trails.expected(key).into_iter().map(|(key, _)| key));
        self.trails.hold(expected.iter().map(|key: &Key| (key.clone(), cx.now.time)));
        expected
    }

    /// Whether each task on this object needs what the last one used, and one has run since this time.
    pub fn has_trail_moved(&self, of: &Key, since: Time) -> bool {
        self.trails.has_moved(of, since)
    }

    /// A commit has taken this long, or is taking it.
    pub fn note_commit_time(&mut self, time: Duration) {
        self.trails.note_commit_time(time);
    }

    /// The objects that were held and in somebody's way, and are free now.
    pub fn take_released(&mut self) -> impl Iterator<Item = Key> {
        self.trails.released.drain(..)
    }

    pub fn send_away(&mut self, keys: impl IntoIterator<Item = Key>, to: CellId) {
        self.gifts.extend(keys.into_iter().map(|key| (key, to)));
    }

    /// An object's size is known only once it has been read, so drift pays afterwards, with a pause.
    pub fn handle_sent_home(&mut self, cx: &Context, bytes: usize) {
        let (now, pause) = (cx.now.time, Duration::from_secs_f32(bytes as f32 / DRIFT_BYTES_PER_S));
        self.drifted_until = (self.drifted_until.max(now) + pause).min(now + LONGEST_DRIFT_PAUSE);
    }

    pub fn may_drift(&self, now: Time) -> bool {
        self.drifted_until < now + Duration::from_secs(1)
    }

    pub fn take_gifts(&mut self) -> impl Iterator<Item = (Key, CellId)> {
        self.gifts.drain(..)
    }

    /// The player's objects that should go along with the session.
    pub fn belongings(&self, now: Time, objects: &Objects, player: &str) -> Vec<Key> {
        household::belongings(now, objects, self.prefetch.own_kinds(), player, self.portable_bytes).collect()
    }

    /// Whether this cell works, and all that it lacks is in dormant ones. It is then fetched, however heavy.
    pub fn draws_all(&self, now: Time, objects: &Objects, peers: &Peers, needs: &[Need]) -> bool {
        let is_dormant =
            |key| self.balance.loads(peers).is_dormant(self.locations.locate(now, objects, key).owner);
        let is_here = |need: &Need| {
            objects.tenure(&need.key) == Tenure::Owned || objects.get(&need.key, need.access).is_some()
        };
        self.balance.packing.leaves_some_at_rest()
            && self.balance.packing.works(objects.here())
            && needs.iter().all(|need| is_here(need) || is_dormant(&need.key))
    }

    pub fn handle_refusal(&mut self) {
        self.balance.meter.refusals.add(1.0);
    }

    /// Another cell has said that the way to the object leads through one that is silent.
    pub fn handle_out_of_reach(&mut self, now: Time, key: Key, access: Access) {
        self.hearsay.note(now, key, access);
    }

    pub fn handle_new_leader(&mut self) {
        self.hearsay = Hearsay::default();
    }

    /// One of our objects is being lent. Returns whether the borrower should keep it.
    pub fn handle_loan(
        &mut self,
        now: Time,
        objects: Usage,
        peers: &Peers,
        loan: (&Key, CellId),
        why: Lending,
    ) -> bool {
        if !loan.0.is_internal() {
            *self.loans.entry(loan.0.clone()).or_default() += 1;
        }
        migration::should_give(now, objects, self.balance.loads(peers), loan, why, self.portable_bytes)
    }

    /// A task is leaving for a cell that has an object of this weight. Returns whether its session should stay there.
    pub fn handle_departure(
        &self,
        now: Time,
        mut objects: Usage,
        peers: &Peers,
        session: &Key,
        to: (CellId, f32),
    ) -> bool {
        household::vote(now, &mut objects, self.balance.loads(peers), session, to, 1)
    }

    /// A task has finished, having used `touched`. The first is its anchor, whose use is counted once for each request.
    /// It stands for `count` tasks. Returns where its timers should go, if its group is leaving.
    pub fn handle_task(
        &mut self,
        cx: &mut Context,
        mut objects: Usage,
        peers: &Peers,
        caller: &str,
        touched: &[Need],
        count: u8,
    ) -> Option<CellId> {
        self.balance.meter.tasks.add(count.into());
        self.balance.meter.work.add(f32::from(count) * cx.config.task_overhead.as_secs_f32());
        let (now, anchor, here) = (cx.now.time, &touched[0].key, objects.here());
        let lives_here = objects.cached(anchor).is_some();
        let user = if lives_here { here } else { self.locations.locate(now, &objects, anchor).owner };
        let mut heaviest: Option<(CellId, f32)> = None;
        let mut hottest: Option<(&Key, f32)> = None;
        let (mut ours, mut has_borrowed) = (SmallVec::<[Used; 4]>::new(), false);
        for Need { key, access, own, .. } in touched[1..].iter().filter(|need| !need.key.is_internal()) {
            let Some((owner, weight)) = objects.note_use(now, key, *access, count) else {
                continue;
            };
            if owner == here && weight >= HEAVY && !self.heavy.contains(key) {
                self.heavy.insert(key.clone());
            }
            let draw = || objects.cached(key).map_or(weight, |entry| entry.heat.draw(now));
            if owner == here && hottest.map_or_else(|| draw() >= HEAVY, |(_, most)| weight >= most) {
                hottest = Some((key, weight));
            }
            if let Some(heat) = objects.heat_mut(key) {
                heat.note_user(user);
                heat.attended_at = if *own && lives_here { Some(now) } else { heat.attended_at };
                ours.push(Used { key, weight, own: *own });
            } else {
                has_borrowed |=
                    !own && objects.borrowed(key).is_some_and(|loan| !is_cold(cx, &objects, loan));
            }
            // A player who is on the move touches the old place and the new, and the new one is the news.
            let rank = |(cell, weight): (CellId, f32)| (cell != here && weight >= HEAVY, weight);
            if !own && heaviest.is_none_or(|most| rank((owner, weight)) > rank(most)) {
                heaviest = Some((owner, weight));
            }
        }
        if let Some((hottest, weight)) = hottest {
            self.note_trail(cx, &objects, (hottest, weight), &touched[1..]);
        }
        let verdict = self.balance.groups.note_task(now, &mut objects, anchor, &ours, count);
        self.balance.meter.crossings.add(f32::from(u8::from(verdict.crosses || has_borrowed) * count));

        let loads = self.balance.loads(peers);
        let drawn_to = heaviest
            .filter(|&to| household::vote(now, &mut objects, loads, anchor, to, count))
            .map(|(to, _)| to);
        let leaves_for = drawn_to.or_else(|| self.balance.take_departure(now, verdict.group?));
        if let Some(to) = leaves_for.filter(|_| anchor.kind() == SESSION_KIND) {
            cx.counters.count(Event::HouseholdsMoved);
            self.send_away(self.belongings(now, &objects, caller).into_iter().chain([anchor.clone()]), to);
        }
        self.shed(cx, &objects, &ours, leaves_for.is_some());
        leaves_for
    }

    /// Sends away those of a task's objects whose groups are leaving. Light ones go only when their user `has_left`.
    fn shed(&mut self, cx: &mut Context, objects: &Objects, used: &[Used], has_left: bool) {
        for Used { key, .. } in used.iter().filter(|used| has_left || used.weight >= HEAVY) {
            let heat = &objects.cached(key).expect("it is ours").heat;
            let may_go = heat.tie.founded.is_some() || has_left && heat.attended_at.is_none();
            let group = groups::group_of(heat.tie).filter(|_| may_go);
            if let Some(to) = group.and_then(|group| self.balance.groups.leaves_for(group)) {
                cx.counters.count(Event::ObjectsShed);
                self.gifts.push(((*key).clone(), to));
            }
        }
    }

    /// A loan that has been used is about to go back. Returns whether to keep the object instead.
    pub fn handle_idle_loan(&mut self, cx: &Context, objects: &Objects, loan: &Borrowed) -> bool {
        if is_cold(cx, objects, loan) {
            self.balance.handle_cold_loan();
        }
        let works = |cell| self.balance.packing.works(cell);
        is_worth_keeping(cx, objects, loan) && !loan.attended && works(objects.here()) && !works(loan.lender)
    }

    fn note_trail(&mut self, cx: &Context, objects: &Objects, (of, weight): (&Key, f32), touched: &[Need]) {
        let now = cx.now.time;
        // Hot objects that are needed together would hold each other for ever, and keep the tasks of other cells waiting.
        self.trails.note(
            now,
            of,
            touched.iter().filter(|need| need.own || objects.weight(now, &need.key) < HOT),
        );
        let expected = self.trails.expected(of);
        // They will have gone back by the time that they are needed again.
        for (key, _) in expected.iter().filter(|_| weight < HOT) {
            if matches!(objects.tenure(key), Tenure::Borrowed { .. }) {
                self.locations.note(key.clone(), self.locations.locate(now, objects, key));
            }
        }
        if weight >= LINGERS {
            self.trails.hold(expected);
        }
    }

    pub fn sweep(&mut self, now: Time) {
        self.balance.meter.update(now);
        self.inherited = (self.inherited.0 * (-2.0 * (now - self.inherited.1).as_secs_f32()).exp(), now);
        self.sampling.set_rate(self.tasks_per_s());
        self.trails.sweep(now);
        self.hearsay.sweep(now);
    }

    /// Call it at each sweep.
    pub fn attend(&mut self, cx: &mut Context, objects: &Objects, peers: &mut Peers, rng: &mut impl Rng) {
        let now = cx.now.time;
        self.balance.sweep(cx, objects, peers, rng);
        if now - self.tallied_at >= TALLY_INTERVAL {
            self.tallied_at = now;
            cx.diary.note_loans(&self.loans);
            self.most_lent = self.loans.drain().max_by_key(|(_, count)| *count);
            self.heavy.retain(|key| objects.cached(key).is_some_and(|entry| entry.heat.weight(now) >= HEAVY));
        }
    }

    pub fn note_heat(&self, cx: &mut Context, objects: &Objects) {
        let now = cx.now.time;
        cx.diary.note_heat(&self.heavy, |key| {
            let is_ours = matches!(objects.tenure(key), Tenure::Owned | Tenure::Lent { .. });
            Some((objects.cached(key).filter(|_| is_ours)?.heat.uses_per_s(now), objects.holders(key).len()))
        });
    }
}

fn is_worth_keeping(cx: &Context, objects: &Objects, loan: &Borrowed) -> bool {
    let most_guests = cx.config.cache_bytes / CACHE_BYTES_PER_GUEST;
    (1..=TINY_BYTES).contains(&loan.size()) && objects.draft.books().keys_on_record() < most_guests
}

/// Such a loan is needed however the load is placed, since its object does not stay.
fn is_cold(cx: &Context, objects: &Objects, loan: &Borrowed) -> bool {
    loan.uses_per_s < COLD_USES_PER_S && !is_worth_keeping(cx, objects, loan)
}
