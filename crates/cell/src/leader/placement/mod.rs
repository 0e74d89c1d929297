//! Where tasks should run and objects should live. Everything here is a guess, and a wrong one costs only time.
//!
//! It takes events and gives advice. It is handed the objects only to look at, or as [`Usage`], so it cannot write
//! to the log.
//!
//! | question                                   | answered in                   |
//! |--------------------------------------------|-------------------------------|
//! | where is an object, and can it be reached? | [`locations`], [`reach`]      |
//! | what will a task need?                     | [`prefetch`], [`trail`]       |
//! | should an object or a session move?        | [`migration`], [`household`]  |
//! | has this cell more than its share?         | [`shedding`], [`panel`]       |

mod household;
mod load;
mod locations;
mod migration;
mod panel;
mod prefetch;
mod reach;
mod shedding;
mod trail;

use std::time::Duration;

use rand::Rng;
use smallvec::SmallVec;
use unzoned_api::Key;
use unzoned_api::host::{Access, SaltedMap};

use self::load::LoadMeter;
use self::locations::Locations;
pub(crate) use self::locations::MARGIN;
pub(crate) use self::migration::Lending;
use self::migration::Loads;
pub(crate) use self::panel::FEW_CELLS;
use self::prefetch::Prefetch;
pub(crate) use self::prefetch::is_own;
use self::reach::{Hearsay, Reach};
use self::shedding::Shedding;
use self::trail::{LINGERS, Trails};
use super::Context;
use super::objects::heat::{HEAVY, HOT};
use super::objects::{Objects, Usage};
use super::peers::Peers;
use crate::request::SESSION_KIND;
use crate::state::books::Tenure;
use crate::wire::errand::Need;
use crate::{CellId, Event, Time};

/// An object that has come is left in peace for this long, and a heavy one takes as long to show its weight.
const SETTLING: Duration = Duration::from_secs(3);
const BALANCE_INTERVAL: Duration = Duration::from_secs(1);
/// Idle guests drift home no faster than this, but for a second's worth at once. Players need the disks more.
const DRIFT_BYTES_PER_S: f32 = (1 << 20) as f32;
/// What follows a slot counts too, and may go faster for hours.
const LONGEST_DRIFT_PAUSE: Duration = Duration::from_secs(300);

#[derive(Debug, Default)]
pub(crate) struct Placement {
    pub locations: Locations,
    pub prefetch: Prefetch,
    hearsay: Hearsay,
    load: LoadMeter,
    shedding: Shedding,
    trails: Trails,
    /// Objects that should go to another cell for good, until the broker takes them.
    gifts: Vec<(Key, CellId)>,
    /// How often each object has been lent since the last balancing.
    loans: SaltedMap<Key, u32>,
    most_lent: Option<(Key, u32)>,
    balanced_at: Time,
    portable_bytes: usize,
    /// When all that has been sent home would have gone, at the rate of drift.
    drifted_until: Time,
}

impl Placement {
    pub fn new(cx: &Context) -> Placement {
        Placement {
            balanced_at: cx.now.time,
            portable_bytes: cx.config.portable_bytes,
            ..Placement::default()
        }
    }

    pub fn tasks_per_s(&self) -> f32 {
        self.load.tasks_per_s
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
        let expected = self.trails.expected(key);
        self.trails.hold(cx.now.time + cx.config.linger, expected.iter().cloned());
        expected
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

    pub fn handle_refusal(&mut self) {
        self.load.count_refusal();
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
        migration::should_give(now, objects, self.loads(peers), loan, why, self.portable_bytes)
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
        household::vote(now, &mut objects, self.loads(peers), session, to)
    }

    /// A task has finished, having used `touched`. The first is its anchor, whose use is counted once for each request.
    pub fn handle_task(
        &mut self,
        cx: &mut Context,
        mut objects: Usage,
        peers: &Peers,
        caller: &str,
        touched: &[Need],
    ) {
        self.load.count_task();
        let (now, anchor, here) = (cx.now.time, &touched[0].key, objects.here());
        let lives_here = objects.cached(anchor).is_some();
        let user = if lives_here { here } else { self.locations.locate(now, &objects, anchor).owner };
        let mut heaviest: Option<(CellId, f32)> = None;
        let mut hottest: Option<(&Key, f32)> = None;
        let mut heavy = SmallVec::<[&Key; 4]>::new();
        for Need { key, access, own, .. } in touched[1..].iter().filter(|need| !need.key.is_internal()) {
            let Some((owner, weight)) = objects.note_use(now, key, *access) else {
                continue;
            };
            if owner == here && weight >= HEAVY {
                self.shedding.note_heavy(key);
                heavy.extend((!own).then_some(key));
            }
            let draw = || objects.cached(key).map_or(weight, |entry| entry.heat.draw(now));
            if owner == here && hottest.map_or_else(|| draw() >= HEAVY, |(_, most)| weight >= most) {
                hottest = Some((key, weight));
            }
            if let Some(heat) = objects.heat_mut(key) {
                heat.note_user(user);
            }
            if *own && owner == here && lives_here {
                objects.heat_mut(key).expect("it is ours").attended_at = Some(now);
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
        for key in heavy.iter().filter(|_| heavy.len() > 1) {
            objects.heat_mut(key).expect("it is ours").joint_per_s += 1.0;
        }
        let loads = self.loads(peers);
        let drawn_to =
            heaviest.filter(|&to| household::vote(now, &mut objects, loads, anchor, to)).map(|(to, _)| to);
        let is_loose =
            lives_here && anchor.kind() == SESSION_KIND && heaviest.is_none_or(|(_, weight)| weight < HEAVY);
        let rate = || objects.cached(anchor).map_or(0.0, |entry| entry.heat.uses_per_s(now));
        if let Some(to) = drawn_to.or_else(|| is_loose.then(|| self.shedding.evict(rate)).flatten()) {
            cx.counters.count(Event::HouseholdsMoved);
            self.send_away(self.belongings(now, &objects, caller).into_iter().chain([anchor.clone()]), to);
        }
    }

    fn note_trail(&mut self, cx: &Context, objects: &Objects, (of, weight): (&Key, f32), touched: &[Need]) {
        let now = cx.now.time;
        self.trails.note(now, of, touched);
        let expected = self.trails.expected(of);
        // They will have gone back by the time that they are needed again.
        for key in expected.iter().filter(|_| weight < HOT) {
            if matches!(objects.tenure(key), Tenure::Borrowed { .. }) {
                self.locations.note(key.clone(), self.locations.locate(now, objects, key));
            }
        }
        if weight >= LINGERS {
            self.trails.hold(now + cx.config.linger, expected);
        }
    }

    pub fn sweep(&mut self, now: Time) {
        self.load.update(now);
        self.trails.sweep(now);
        self.hearsay.sweep(now);
    }

    /// Once a second, an overloaded cell hands heavy objects to an idler one.
    pub fn balance(&mut self, cx: &mut Context, objects: &Objects, peers: &mut Peers, rng: &mut impl Rng) {
        let now = cx.now.time;
        if now - self.balanced_at < BALANCE_INTERVAL {
            return;
        }
        self.balanced_at = now;
        cx.diary.note_loans(&self.loans);
        self.most_lent = self.loans.drain().max_by_key(|(_, count)| *count);
        let shed = self.shedding.shed(now, (objects, peers, &self.load), rng);
        cx.counters.add(Event::ObjectsShed, shed.len() as u64);
        self.gifts.extend(shed);
    }

    pub fn note_heat(&self, cx: &mut Context, objects: &Objects) {
        let now = cx.now.time;
        cx.diary.note_heat(self.shedding.heavy(), |key| {
            let is_ours = matches!(objects.tenure(key), Tenure::Owned | Tenure::Lent { .. });
            Some((objects.cached(key).filter(|_| is_ours)?.heat.uses_per_s(now), objects.holders(key).len()))
        });
    }

    fn loads<'a>(&self, peers: &'a Peers) -> Loads<'a> {
        Loads { ours: self.load.tasks_per_s, peers }
    }
}
