//! Gets objects to the jobs that need them, in this cell and in others.
//!
//! It works one key at a time: [`Broker::tend`] looks at the cell's right to the key and at who wants it,
//! and takes the next step. The oldest job wins every conflict, so there is no deadlock. Hints may be lost,
//! so whatever is still wanted is tended again on each sweep.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use unzoned_api::Key;
use unzoned_api::host::Access;

use super::job::Age;
use super::mail::{Hint, Want};
use super::placement::{Lending, MARGIN};
use super::waiting::Demand;
use super::{Context, Desk, reach};
use crate::books::{LoanId, Tenure};
use crate::{CellId, Event, Stage, Time};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A want that has not been repeated for this long is dropped.
const WANT_LASTS: Duration = Duration::from_millis(350);
/// A want follows sightings for this many hops, and then goes by way of the home.
const HOPS_BY_SIGHTING: u8 = 2;
const MAX_HOPS: u8 = 8;
/// A loan that is used this often is kept.
const USES_TO_KEEP: u32 = 6;
/// It must also match what its owner would have used it for in this long, or a busy place would follow its visitors.
const OWNERS_USES_TO_KEEP: Duration = Duration::from_millis(5);
/// An object that is asked away this often rests for [`REST`] between loans, though no want waits longer.
const RESTLESS_PER_S: f32 = 10.0;
const REST: Duration = Duration::from_millis(22);

#[derive(Debug, Default)]
pub(super) struct Broker {
    /// Other cells' wants of our objects, oldest first, one for each cell.
    wants: FxHashMap<Key, Vec<Queued>>,
    /// Our own wants and recalls that are under way.
    asked: FxHashMap<Key, Asked>,
    untended: Vec<Key>,
    /// Keys to tend at a later time, soonest first.
    later: BinaryHeap<Reverse<(Time, Key)>>,
}

#[derive(Debug)]
struct Queued {
    want: Want,
    at: Time,
    /// Nobody asked: we want to be rid of the object.
    gift: bool,
}

#[derive(Clone, Copy, Debug)]
struct Asked {
    at: Time,
    of: CellId,
    age: Age,
    access: Access,
    tries: u8,
    /// The owner has answered that the object weighs this much, and stays.
    refused_at: Option<f32>,
}

impl Broker {
    /// Something about the key may have changed.
    pub fn touch(&mut self, key: Key) {
        self.untended.push(key);
    }

    /// The key has changed hands, so what we asked about it is void.
    pub fn handle_letter(&mut self, key: Key) {
        self.asked.remove(&key);
        self.touch(key);
    }

    pub fn handle_sighting(&mut self, key: &Key, weight: f32) {
        if let Some(asked) = self.asked.get_mut(key) {
            asked.refused_at = Some(weight);
        }
    }

    pub fn handle_want(&mut self, cx: &mut Context, desk: &mut Desk, want: Want) {
        let (now, key) = (cx.now.time, &want.key);
        if !matches!(desk.holdings.tenure(key), Tenure::Owned | Tenure::Lent { .. }) {
            return pass_on(now, desk, want);
        }
        if want.by == desk.here() {
            return;
        }
        if reach::is_lost(now, desk, key, want.access) {
            return turn_down(desk, want);
        }
        desk.holdings.cache.load(cx, key).heat.note_uses(now, want.access, 1);
        let sighting = desk.placement.sighting(now, &desk.holdings, key);
        let gets_copy =
            want.access == Access::Read && (sighting.read_mostly || !desk.holdings.holders(key).is_empty());
        if sighting.weight > want.pull + MARGIN && !gets_copy && !key.is_internal() {
            return desk.post.hint(want.by, Hint::Sighting { key: want.key, sighting });
        }
        self.enqueue(Queued { want, at: now, gift: false });
    }

    /// Hands one of our objects to another cell for good, when nobody needs it. A cell that is retiring cannot wait
    /// for that, and `insists`.
    fn give(&mut self, now: Time, key: Key, to: CellId, insists: bool) {
        if insists || !self.wants.contains_key(&key) {
            let want = Want {
                key,
                by: to,
                access: Access::Write,
                age: if insists { Age::OLDEST } else { Age::YOUNGEST },
                pull: f32::MAX,
                follows: false,
                hops: 0,
                overdue: false,
            };
            self.enqueue(Queued { want, at: now, gift: true });
        }
    }

    /// Whether a want of ours is under way, for a job of this age.
    pub fn is_asking(&self, key: &Key, age: Age) -> bool {
        self.asked.get(key).is_some_and(|asked| asked.age == age)
    }

    pub fn is_wanted(&self, key: &Key) -> bool {
        self.wants.contains_key(key)
    }

    fn enqueue(&mut self, queued: Queued) {
        self.touch(queued.want.key.clone());
        let queue = self.wants.entry(queued.want.key.clone()).or_default();
        queue.retain(|other| match other.gift {
            true => other.want.age == Age::OLDEST && !queued.gift,
            false => other.want.by != queued.want.by,
        });
        queue.insert(queue.partition_point(|other| other.want.age < queued.want.age), queued);
    }

    /// Drops what has lapsed, and has everything else looked at again.
    pub fn sweep(&mut self, now: Time, desk: &Desk) {
        self.wants.retain(|_, queue| {
            queue.retain(|queued| now - queued.at < WANT_LASTS);
            !queue.is_empty()
        });
        self.asked.retain(|key, _| desk.waiting.is_pinned(key) || self.wants.contains_key(key));
        self.untended.extend(self.wants.keys().chain(desk.waiting.pinned_keys()).cloned());
    }

    /// A cell has a new leader, which knows nothing of what the last one was asked.
    pub fn ask_again(&mut self) {
        self.untended.extend(self.asked.drain().map(|(key, _)| key));
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.later.peek().map(|Reverse((at, _))| *at)
    }

    pub fn tend_all(&mut self, cx: &mut Context, desk: &mut Desk) {
        let now = cx.now.time;
        while self.wake_at().is_some_and(|at| at <= now) {
            self.untended.extend(self.later.pop().map(|Reverse((_, key))| key));
        }
        self.untended.append(&mut desk.trails.released);
        for (key, to) in desk.gifts.drain(..) {
            let is_retiring = cx.layout.stage(desk.holdings.draft.here()) >= Some(Stage::Retiring);
            self.give(now, key, to, is_retiring);
        }
        while let Some(key) = self.untended.pop() {
            self.tend(cx, desk, key);
            desk.seal_if_full();
        }
    }

    fn tend(&mut self, cx: &mut Context, desk: &mut Desk, key: Key) {
        if let Some(until) = desk.trails.holds(cx.now.time, &key)
            && desk.holdings.get(&key, Access::Write).is_some()
        {
            cx.counters.count(Event::LoansLingered);
            return self.later.push(Reverse((until, key)));
        }
        let demand = desk.waiting.demand(&key);
        match desk.holdings.tenure(&key) {
            Tenure::Owned => self.serve(cx, desk, key, demand),
            Tenure::Lent { to, loan } => self.recall(cx, desk, key, demand, (to, loan)),
            Tenure::Borrowed { keepable, .. } => self.end_loan(cx, desk, key, demand, keepable),
            Tenure::Elsewhere { .. } => {
                let wants = self.wants.remove(&key).into_iter().flatten().filter(|queued| !queued.gift);
                wants.for_each(|queued| pass_on(cx.now.time, desk, queued.want));
                self.ask(cx.now.time, desk, key, demand);
            }
        }
    }

    /// The object is ours and here: copy it, call in its copies, or lend it.
    fn serve(&mut self, cx: &mut Context, desk: &mut Desk, key: Key, demand: Option<Demand>) {
        let now = cx.now.time;
        let mut wants = self.wants.remove(&key).unwrap_or_default();
        wants.retain(|Queued { want, .. }| desk.may_lend_to(now, want.by));
        let mut accesses =
            wants.iter().map(|queued| queued.want.access).chain(demand.map(|demand| demand.access));
        let writer_waits = accesses.any(|access| access == Access::Write);
        // While a holder is silent the writer cannot go on anyway, so it must not hold up the readers.
        let stuck = desk.holdings.holders(&key).iter().any(|holder| desk.post.is_quiet(now, holder.cell));
        if writer_waits {
            desk.holdings.revoke(cx, &key, |holder| !stuck || desk.post.is_quiet(now, holder));
        }
        if wants.is_empty() {
            return;
        }

        let is_copied = !desk.holdings.holders(&key).is_empty();
        let entry = desk.holdings.cache.load(cx, &key);
        let (is_loaded, read_mostly) = (entry.value().is_some(), entry.heat.is_read_mostly());
        // An object that is pulled to and fro stays a while between loans, and each loan serves more tasks.
        let last_lent =
            entry.heat.last_lent.filter(|_| entry.heat.churn_per_s >= RESTLESS_PER_S && !key.is_internal());
        let rests_until = last_lent.map_or(now, |(at, _)| at.min(wants[0].at) + REST);
        if is_loaded && (is_copied || read_mostly) && (!writer_waits || stuck) {
            for reader in wants.extract_if(.., |queued| queued.want.access == Access::Read) {
                cx.counters.add(Event::CopiesGrantedPastWriter, writer_waits.into());
                desk.holdings.copy(cx, &key, reader.want.by);
            }
        } else if now < rests_until {
            cx.counters.count(Event::LoansDelayed);
            self.later.push(Reverse((rests_until, key.clone())));
        } else if is_loaded && !is_copied && demand.is_none_or(|demand| wants[0].want.age < demand.oldest) {
            // A reader that competes with a writer gets a loan too, because only a loan can be pinned.
            let Queued { want, gift, .. } = wants.remove(0);
            cx.counters.add(Event::PinsBroken, demand.is_some().into());
            desk.lend(
                cx,
                &key,
                want.by,
                if gift { Lending::Gift } else { Lending::Asked { follows: want.follows } },
            );
            self.handle_letter(key.clone());
        }
        if !wants.is_empty() {
            self.wants.insert(key, wants);
        }
    }

    /// The object is lent: tell the borrower who is waiting for it.
    fn recall(
        &mut self,
        cx: &mut Context,
        desk: &mut Desk,
        key: Key,
        demand: Option<Demand>,
        lent: (CellId, LoanId),
    ) {
        let (now, (to, loan)) = (cx.now.time, lent);
        let others =
            self.wants.get(&key).into_iter().flatten().filter(|queued| queued.want.by != to && !queued.gift);
        let Some(age) = others.map(|queued| queued.want.age).chain(demand.map(|demand| demand.oldest)).min()
        else {
            return;
        };
        if self.asked.get(&key).is_some_and(|asked| asked.age <= age && now - asked.at < ASK_AGAIN_AFTER) {
            return;
        }
        cx.counters.count(Event::LoansRecalled);
        let asked = Asked { at: now, of: to, age, access: Access::Write, tries: 0, refused_at: None };
        if self.asked.insert(key.clone(), asked).is_some_and(|before| now - before.at >= ASK_AGAIN_AFTER) {
            desk.post.doubt(now, to);
        }
        // A recall that overtook its loan would be ignored.
        let recall = Hint::Recall { key, loan, age };
        if desk.post.has_sent(to, loan) {
            desk.post.hint(to, recall)
        } else {
            desk.holdings.draft.hint(to, recall)
        }
    }

    /// The object is borrowed: keep it, return it, or hold on to it for a job that waits here.
    fn end_loan(
        &mut self,
        cx: &mut Context,
        desk: &mut Desk,
        key: Key,
        demand: Option<Demand>,
        keepable: bool,
    ) {
        let keepable = keepable && desk.may_keep();
        let loan = desk.holdings.loan(&key).expect("a loan without its value is returned at once");
        // Load is no reason to refuse: tasks that need two objects together run one at a time wherever they are.
        if keepable
            && loan.uses >= USES_TO_KEEP + (loan.uses_per_s * OWNERS_USES_TO_KEEP.as_secs_f32()) as u32
        {
            return desk.holdings.keep(cx, &key);
        }
        if demand.is_none_or(|demand| loan.recall.is_some_and(|recall| recall < demand.oldest)) {
            cx.counters.add(Event::PinsBroken, demand.is_some().into());
            desk.holdings.give_back(&key);
            if demand.is_some() {
                self.handle_letter(key);
            }
        }
    }

    /// The object is another cell's: ask for it.
    fn ask(&mut self, now: Time, desk: &mut Desk, key: Key, demand: Option<Demand>) {
        let Some(Demand { oldest: age, pull, access, follows, undecided: false }) = demand else { return };
        if desk.holdings.get(&key, access).is_some() {
            return;
        }
        let before = self.asked.get(&key).copied();
        let overdue = before.filter(|before| now - before.at >= ASK_AGAIN_AFTER);
        let covered =
            before.is_some_and(|it| it.age <= age && it.access >= access && it.refused_at.is_none());
        if covered && overdue.is_none() {
            return;
        }
        if let Some(overdue) = overdue {
            desk.post.doubt(now, overdue.of);
        }
        // Either the sighting or the home may be the one that is dead, so they take turns.
        let tries = before.map_or(0, |before| before.tries.wrapping_add(overdue.is_some().into()));
        let by_sighting = tries.is_multiple_of(2);
        let ask = |by_sighting| reach::whom_to_ask(now, desk, &key, by_sighting);
        let Some(of) = ask(by_sighting).or_else(|| ask(true)) else { return };
        // The job has heard what the object weighs, and is still here.
        let pull = before.and_then(|before| before.refused_at).map_or(pull, |weight| pull.max(1.25 * weight));
        self.asked.insert(key.clone(), Asked { at: now, of, age, access, tries, refused_at: None });
        desk.post.hint(
            of,
            Hint::Want(Want {
                key,
                by: desk.here(),
                access,
                age,
                pull,
                follows,
                hops: 0,
                overdue: overdue.is_some(),
            }),
        );
    }
}

fn pass_on(now: Time, desk: &mut Desk, want: Want) {
    if want.hops < MAX_HOPS {
        let Some(to) = reach::whom_to_ask(now, desk, &want.key, want.hops < HOPS_BY_SIGHTING) else {
            return turn_down(desk, want);
        };
        if want.overdue {
            desk.post.doubt(now, to);
        }
        desk.post.hint(to, Hint::Want(Want { hops: want.hops + 1, ..want }));
    }
}

fn turn_down(desk: &mut Desk, Want { key, by, access, age, .. }: Want) {
    desk.post.hint(by, Hint::OutOfReach { key, access, age });
}
