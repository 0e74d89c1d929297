//! The jobs that wait for objects, and their pins and reservations.
//!
//! A waiting job pins every key that it needs, whether the object is here yet or not. A pin stops an object
//! from leaving for a younger job. It never stops another job in this cell from using the object; only a
//! reservation does that. Writers that are no older than the job which has it wait *in line*. When it ends, they are woken only
//! as far as the next that has one, so a line of any length costs a few attempts for each job.

use std::collections::VecDeque;
use std::collections::hash_map::Entry::Occupied;
use std::ops::Index;

use slab::Slab;
use smallvec::SmallVec;
use unzoned_api::Key;
use unzoned_api::host::{Access, SaltedMap, Value};

use super::job::{Job, Phase, Turn};
use crate::Time;
use crate::leader::objects::Objects;
use crate::leader::rights::{Demand, Demands};
use crate::wire::errand::{Age, Errand, ErrandId, Need};

/// Those that were parked earlier are the lesser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct JobId {
    number: u64,
    slot: usize,
}

impl JobId {
    const FIRST: JobId = JobId { number: 0, slot: 0 };
    const LAST: JobId = JobId { number: u64::MAX, slot: 0 };
}

/// A slot is used again, so it is checked against the number.
#[derive(Debug, Default)]
struct Jobs {
    slots: Slab<Parked>,
    parked: u64,
}

impl Jobs {
    fn next_id(&self) -> JobId {
        JobId { number: self.parked + 1, slot: self.slots.vacant_key() }
    }

    fn insert(&mut self, job: Box<Job>) -> &mut Parked {
        self.parked += 1;
        let (number, pull) = (self.parked, job.pull);
        let (woken, reserves, is_aside, is_own_in_line) = Default::default();
        let slot = self.slots.insert(Parked { job, number, pull, woken, reserves, is_aside, is_own_in_line });
        &mut self.slots[slot]
    }

    fn get_mut(&mut self, id: JobId) -> Option<&mut Parked> {
        self.slots.get_mut(id.slot).filter(|it| it.number == id.number)
    }

    fn remove(&mut self, id: JobId) -> Parked {
        self.get_mut(id).expect("only a waiting job is taken");
        self.slots.remove(id.slot)
    }
}

impl Index<JobId> for Jobs {
    type Output = Parked;

    fn index(&self, id: JobId) -> &Parked {
        self.slots.get(id.slot).filter(|it| it.number == id.number).expect("the job is waiting")
    }
}

#[derive(Debug, Default)]
pub(crate) struct Waiting {
    jobs: Jobs,
    by_errand: SaltedMap<ErrandId, JobId>,
    pins: SaltedMap<Key, Pins>,
    /// The jobs whose objects have changed hands, and since when.
    woken: VecDeque<(Time, JobId)>,
    /// The reservations of jobs that have been taken out, which have ended unless those have been parked again.
    released: Vec<(Time, Key, Age)>,
    stalled: usize,
    behind: usize,
    reserving: usize,
    aside: usize,
    own_in_line: usize,
}

#[derive(Debug)]
struct Parked {
    job: Box<Job>,
    number: u64,
    /// The job's, which the broker asks for too often to wait for the job's own memory.
    pull: f32,
    woken: bool,
    reserves: bool,
    /// It has no pins, and nothing wakes it.
    is_aside: bool,
    /// It is counted in [`Waiting::own_in_line`].
    is_own_in_line: bool,
}

/// Those who wait for one key, oldest first. Nearly always there is one.
#[derive(Debug, Default)]
struct Pins {
    queue: SmallVec<[Pin; 1]>,
    writers: u32,
    reservations: u32,
}

#[derive(Clone, Copy, Debug)]
struct Pin {
    age: Age,
    job: JobId,
    access: Access,
    reserves: bool,
    follows: bool,
}

impl Pins {
    fn place(&self, age: Age, job: JobId) -> usize {
        self.queue.partition_point(|pin| (pin.age, pin.job) < (age, job))
    }

    fn first_reservation(&self) -> Option<&Pin> {
        (self.reservations > 0).then(|| self.queue.iter().find(|pin| pin.reserves))?
    }

    fn insert(&mut self, pin: Pin) {
        self.queue.insert(self.place(pin.age, pin.job), pin);
        self.writers += u32::from(pin.access == Access::Write);
        self.reservations += u32::from(pin.reserves);
    }

    fn remove(&mut self, age: Age, job: JobId) {
        let pin = self.queue.remove(self.place(age, job));
        self.writers -= u32::from(pin.access == Access::Write);
        self.reservations -= u32::from(pin.reserves);
    }
}

impl Waiting {
    pub fn len(&self) -> usize {
        self.jobs.slots.len()
    }

    /// How many wait for something that does not seem to be coming.
    pub fn stalled(&self) -> usize {
        self.stalled
    }

    /// How many wait only for an earlier task of their session.
    pub fn behind(&self) -> usize {
        self.behind
    }

    /// How many have been [set aside](Waiting::set_aside).
    pub fn aside(&self) -> usize {
        self.aside
    }

    /// How many of the runtime's own errands, such as timers, were in line when they were parked, and are not stalled.
    pub fn own_in_line(&self) -> usize {
        self.own_in_line
    }

    pub fn park(&mut self, job: Box<Job>) -> JobId {
        // Two reservations of one age would hold each other up.
        let is_tied = |need: &Need| {
            self.pins.get(&need.key).filter(|pins| pins.reservations > 0).is_some_and(|pins| {
                let mut same_age = pins.queue[pins.place(job.age, JobId::FIRST)..]
                    .iter()
                    .take_while(|pin| pin.age == job.age);
                same_age.any(|pin| pin.reserves)
            })
        };
        let (id, reserving) =
            (self.jobs.next_id(), job.turn.is_reserving() && !job.needs.iter().any(is_tied));
        for need in &job.needs {
            let (reserves, follows) = (reserving && need.sure, need.own && job.lives_here);
            let pin = Pin { age: job.age, job: id, access: need.access, reserves, follows };
            self.pins.entry(need.key.clone()).or_default().insert(pin);
        }
        self.stalled += usize::from(job.turn.phase == Phase::Stalled);
        self.behind += usize::from(job.turn.phase == Phase::Behind);
        self.reserving += usize::from(reserving);
        self.by_errand.insert(job.errand.id(), id);
        let is_own_in_line = matches!(job.turn.phase, Phase::Gathering { .. })
            && !matches!(job.errand, Errand::Request(_))
            && self.is_in_line(id, &job);
        self.own_in_line += usize::from(is_own_in_line);
        let parked = self.jobs.insert(job);
        (parked.reserves, parked.is_own_in_line) = (reserving, is_own_in_line);
        id
    }

    /// Keeps a job that is gathering only so that its copies are known for such. Whoever does this must take it out again.
    pub fn set_aside(&mut self, job: Box<Job>) -> JobId {
        let id = self.jobs.next_id();
        self.aside += 1;
        self.by_errand.insert(job.errand.id(), id);
        self.jobs.insert(job).is_aside = true;
        id
    }

    /// Takes a job out, and drops its pins. Those that its reservations held up are woken, unless it is parked again first.
    pub fn take(&mut self, now: Time, id: JobId) -> Box<Job> {
        let Parked { job, is_aside, is_own_in_line, reserves: reserving, .. } = self.jobs.remove(id);
        self.aside -= usize::from(is_aside);
        self.own_in_line -= usize::from(is_own_in_line);
        for need in job.needs.iter().filter(|_| !is_aside) {
            let Occupied(mut pins) = self.pins.entry(need.key.clone()) else {
                unreachable!("its pins are on record, each key once")
            };
            pins.get_mut().remove(job.age, id);
            if pins.get().queue.is_empty() {
                pins.remove();
            } else if reserving && need.sure {
                self.released.push((now, need.key.clone(), job.age));
            }
        }
        self.stalled -= usize::from(job.turn.phase == Phase::Stalled);
        self.behind -= usize::from(job.turn.phase == Phase::Behind);
        self.reserving -= usize::from(reserving);
        self.by_errand.remove(&job.errand.id());
        job
    }

    pub fn age_of(&self, id: JobId) -> Age {
        self.jobs[id].job.age
    }

    /// All but those that have been set aside.
    pub fn iter(&self) -> impl Iterator<Item = (JobId, &Job)> {
        let pinning = self.jobs.slots.iter().filter(|(_, parked)| !parked.is_aside);
        pinning.map(|(slot, parked)| (JobId { number: parked.number, slot }, &*parked.job))
    }

    /// How many jobs need the key.
    pub fn pins_on(&self, key: &Key) -> usize {
        self.pins.get(key).map_or(0, |pins| pins.queue.len())
    }

    /// The copy of this errand that is waiting already.
    pub fn copy_of(&mut self, errand: &Errand) -> Option<&mut Errand> {
        let id = self.by_errand.get(&errand.id())?;
        Some(&mut self.jobs.get_mut(*id).expect("errands are on record with their jobs").job.errand)
    }

    /// The object, if a job of this age may use it so right now.
    pub fn get<'a>(
        &self,
        objects: &'a Objects,
        key: &Key,
        access: Access,
        age: Age,
    ) -> Option<&'a Option<Value>> {
        objects.get(key, access).filter(|_| !self.is_reserved(key, access, age))
    }

    /// Whether a job of this age must wait its turn to use the key so.
    #[inline]
    pub fn is_reserved(&self, key: &Key, access: Access, age: Age) -> bool {
        self.reserving > 0
            && access == Access::Write
            && self.reservation(key).is_some_and(|pin| pin.age <= age)
    }

    fn reservation(&self, key: &Key) -> Option<&Pin> {
        self.pins.get(key)?.first_reservation()
    }

    /// Whether another job's reservation holds this parked one up.
    pub fn is_in_line(&self, id: JobId, job: &Job) -> bool {
        self.reserved_needs(job).any(|key| self.reservation(key).is_some_and(|pin| pin.job != id))
    }

    /// How many jobs would be in line before this one, which is not parked.
    pub fn line_before(&self, job: &Job) -> usize {
        self.reserved_needs(job).map(|key| self.pins[key].place(job.age, JobId::LAST)).max().unwrap_or(0)
    }

    fn reserved_needs<'a>(&self, job: &'a Job) -> impl Iterator<Item = &'a Key> {
        job.needs
            .iter()
            .filter(|it| it.sure && self.is_reserved(&it.key, it.access, job.age))
            .map(|it| &it.key)
    }

    fn wake_the_released(&mut self) {
        for (since, key, age) in self.released.drain(..) {
            let Some(pins) = self.pins.get(&key) else { continue };
            let next = pins.first_reservation();
            if next.is_some_and(|next| next.age <= age) {
                continue;
            }
            let held_up = pins.queue[pins.place(age, JobId::FIRST)..].iter();
            let free = held_up.take_while(|pin| next.is_none_or(|next| pin.age < next.age)).chain(next);
            for pin in free.filter(|pin| pin.access == Access::Write) {
                wake(&mut self.jobs, &mut self.woken, since, pin.job);
            }
        }
    }

    pub fn note_copy_lost(&mut self, key: &Key) {
        for pin in self.pins.get(key).into_iter().flat_map(|pins| &pins.queue) {
            let turn = &mut self.jobs.get_mut(pin.job).expect("only a waiting job has pins").job.turn;
            turn.copies_lost = turn.copies_lost.saturating_add(1);
        }
    }

    pub fn wake(&mut self, now: Time, id: JobId) {
        wake(&mut self.jobs, &mut self.woken, now, id);
    }

    /// Returns whether any job needs the key.
    pub fn wake_all(&mut self, now: Time, key: &Key) -> bool {
        let Some(pins) = self.pins.get(key) else { return false };
        for pin in &pins.queue {
            wake(&mut self.jobs, &mut self.woken, now, pin.job);
        }
        true
    }

    /// The jobs that have pinned the key and are `chosen`, oldest first.
    pub fn pinning(&self, key: &Key, chosen: impl Fn(&Job) -> bool) -> impl Iterator<Item = JobId> {
        let pins = self.pins.get(key).into_iter().flat_map(|pins| &pins.queue);
        pins.map(|pin| pin.job).filter(move |&id| chosen(&self.jobs[id].job))
    }

    /// Wakes the first job that has pinned the key and is `chosen`.
    pub fn wake_one(&mut self, now: Time, key: &Key, chosen: impl Fn(&Job) -> bool) -> Option<&mut Turn> {
        let id = self.pinning(key, chosen).next()?;
        self.wake(now, id);
        self.jobs.get_mut(id).map(|parked| &mut parked.job.turn)
    }

    /// Wakes the jobs that wait for an earlier task of this session.
    pub fn wake_behind(&mut self, now: Time, session: &Key) {
        for pin in self.pins.get(session).into_iter().flat_map(|pins| &pins.queue) {
            if self.jobs[pin.job].job.turn.phase == Phase::Behind {
                wake(&mut self.jobs, &mut self.woken, now, pin.job);
            }
        }
    }

    /// The next job to look at, and when it was woken.
    pub fn poll_woken(&mut self) -> Option<(Time, JobId)> {
        self.wake_the_released();
        loop {
            let (since, id) = self.woken.pop_front()?;
            if let Some(parked) = self.jobs.get_mut(id) {
                parked.woken = false;
                return Some((since, id));
            }
        }
    }

    pub fn woken(&self) -> usize {
        self.woken.len()
    }

    /// When the job that is next to be looked at was woken.
    pub fn woken_since(&self) -> Option<Time> {
        self.woken.front().map(|(since, _)| *since).or(self.released.first().map(|(since, ..)| *since))
    }
}

impl Demands for Waiting {
    fn demand(&self, key: &Key) -> Option<Demand> {
        let pins = self.pins.get(key)?;
        let Pin { age: oldest, job, follows, .. } = pins.queue[0];
        let access = if pins.writers == 0 { Access::Read } else { Access::Write };
        let Parked { pull, woken, .. } = self.jobs[job];
        Some(Demand { oldest, pull, undecided: woken, access, follows })
    }

    fn is_pinned(&self, key: &Key) -> bool {
        self.pins.contains_key(key)
    }

    fn pinned_keys(&self) -> impl Iterator<Item = &Key> {
        self.pins.keys()
    }
}

fn wake(jobs: &mut Jobs, woken: &mut VecDeque<(Time, JobId)>, now: Time, id: JobId) {
    let parked = jobs.get_mut(id).expect("only a waiting job is woken");
    if !std::mem::replace(&mut parked.woken, true) {
        woken.push_back((now, id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CellId;
    use crate::state::books::Alarm;

    /// A job whose needs have changed often enough that it reserves `root`.
    fn reserving(born_us: u64) -> Box<Job> {
        let alarm = Alarm { due_ms: born_us, key: "timer".into() };
        let (errand, age) =
            (Errand::Alarm { alarm, set_by: CellId(0), is_early: false }, Age { born_us, cell: CellId(0) });
        let mut job = Job::new(Time(0), errand, age);
        for leaf in ["a", "b", "c"] {
            job.revise_needs(
                Time(0),
                ["root", leaf].map(|key| Need::sure(&key.into(), Access::Write)).into(),
            );
        }
        assert!(job.turn.is_reserving());
        Box::new(job)
    }

    #[test]
    fn two_jobs_that_reserve_one_object_do_not_keep_waking_each_other() {
        let mut waiting = Waiting::default();
        let older = waiting.park(reserving(1));
        let younger = waiting.park(reserving(2));
        waiting.wake(Time(0), older);
        let looks = std::iter::from_fn(|| {
            let (_, id) = waiting.poll_woken()?;
            let job = waiting.take(Time(0), id);
            let born_us = job.age.born_us;
            waiting.park(job);
            Some(born_us)
        });
        assert_eq!(Vec::from_iter(looks.take(5)), [1]);
        let (older, _) = waiting.iter().find(|(id, _)| *id != younger).unwrap();
        waiting.take(Time(0), older);
        assert_eq!(waiting.poll_woken(), Some((Time(0), younger)));
    }
}
