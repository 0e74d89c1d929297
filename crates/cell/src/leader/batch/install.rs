//! The leader's part of a batch: it puts the lanes' writes into the cache and the entry, and carries out their deeds.

use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;
use unzoned_api::Key;

use super::lane::Lane;
use super::results::{FirstWrite, Kinds};
use crate::leader::gate::crowds::Measured;
use crate::leader::placement::Finished;
use crate::leader::run::alarms::note_stuck;
use crate::leader::run::deeds::{Deed, Deeds, Sample};
use crate::leader::run::outcome::Halt;
use crate::leader::run::ringer::open_sheet;
use crate::leader::run::uses::Use;
use crate::leader::scheduler::Dispatch;
use crate::observe::diary::Heading;
use crate::planted::{self, Bug};
use crate::state::books::Op;
use crate::state::session::Session;
use crate::wire::errand::Need;

const WRITTEN: &str = "only writes are listed";

impl Dispatch<'_> {
    /// The lanes must be in the order of their turns. Returns the sessions that they have written, if any job is behind one.
    pub(super) fn install(&mut self, lanes: &mut [Lane]) -> Vec<Key> {
        let left = lanes.iter().flat_map(|lane| &lane.results.left);
        let mut rests = left.filter_map(|(_, outcome)| outcome.as_ref()?.rest.as_ref());
        let is_any_behind = self.jobs.waiting.behind() > 0 || rests.any(|it| matches!(it.halt, Halt::Behind));
        let sessions = if is_any_behind { sessions_written(lanes) } else { Vec::new() };
        lanes.iter_mut().for_each(|lane| self.take_first_writes(lane));
        // A new object moves the places of the loans.
        lanes.iter_mut().for_each(|lane| self.take_last_writes(lane));
        lanes.iter_mut().for_each(|lane| self.take_new_objects(lane));
        lanes.iter_mut().for_each(|lane| self.take_deeds(lane));
        self.note_kinds(lanes);
        sessions
    }

    fn take_first_writes(&mut self, Lane { uses, results, .. }: &mut Lane) {
        if results.first_writes.is_empty() {
            return;
        }
        results.first_writes.iter().for_each(|it| self.objects.snapshot().prefetch_for_exchange(it.place));
        self.objects.draft.append(&results.ops);
        results.loan_changes.drain(..).for_each(|op| self.objects.draft.record(op));
        for &FirstWrite { at, place, logged } in &results.first_writes {
            self.objects.exchange(self.cx.now.time, place, uses[at].written.as_mut().expect(WRITTEN), logged);
        }
    }

    /// Logs the other writes to each object as one.
    fn take_last_writes(&mut self, Lane { uses, results, .. }: &mut Lane) {
        for &at in &results.other_writes {
            let Some(place) = uses[at].place else { continue };
            let is_last = self.objects.snapshot().at(place).marks.written.load(Relaxed)
                == results.first_number + at as u64;
            if is_last || planted::is(Bug::LastLaneWins) {
                self.objects.write_at(self.cx.now.time, place, uses[at].written.take().expect(WRITTEN));
            }
        }
    }

    fn take_new_objects(&mut self, Lane { uses, results, .. }: &mut Lane) {
        for &at in &results.other_writes {
            if let Use { key, place: None, written, .. } = &mut uses[at] {
                self.objects.write(self.cx.now.time, key.clone(), written.take().expect(WRITTEN));
            }
        }
    }

    fn take_deeds(&mut self, Lane { deeds, results, .. }: &mut Lane) {
        let Deeds { responses, samples, touched, .. } = deeds;
        if !samples.is_empty() {
            self.objects
                .prefetch_heat(&SmallVec::<[_; 32]>::from_iter(touched.iter().map(|need| need.key.clone())));
        }
        for deed in results.deeds.drain(..) {
            let Dispatch { cx, objects, peers, placement, jobs, .. } = self;
            let (now, draft) = (cx.now.time, &mut objects.draft);
            match deed {
                Deed::Nothing | Deed::Committed(_) | Deed::Minted(..) => {
                    unreachable!("its lane has dealt with it")
                }
                Deed::Respond(gateway, stretch) => draft.answer(now, gateway, responses, stretch),
                Deed::Send(to, message) => draft.send(to, *message),
                Deed::SetAlarm(ring, alarm) => draft.ring_at(ring, alarm),
                Deed::ClearAlarm(alarm) => draft.clear_alarm(alarm),
                Deed::OpenSheet(sheet) => open_sheet(draft, &sheet),
                Deed::Begun => draft.record(Op::Begun),
                Deed::FalseStart => jobs.runner.false_starts += 1,
                Deed::Sample(nth) => {
                    self.note_sample(&samples[nth], &mut touched[samples[nth].touched.clone()])
                }
                Deed::Used(key, access, count) => _ = objects.note_use(now, &key, access, count),
                Deed::Bound(task) => jobs.runner.bindings.note(now, *task),
                Deed::Newcomer(account) if placement.balance.packing.works_alone(draft.here()) => {
                    placement.newcomers.push(account)
                }
                Deed::Newcomer(_) => {}
                Deed::Count(event) => cx.counters.count(event),
                Deed::Stuck(stuck) => note_stuck(cx, objects, &stuck.0, stuck.1),
                Deed::Unstuck(key) => cx.stuck.forget(&key),
                Deed::Remark(remark) => remark(cx),
                Deed::Leak(early) => peers.release(now, *early),
            }
        }
    }

    fn note_sample(&mut self, sample: &Sample, touched: &mut [Need]) {
        let Dispatch { cx, objects, peers, placement, jobs, .. } = self;
        placement.sift(touched);
        let &Sample { ref name, is_made_up, ref caller, ref anchor, born_us, count, ref rejection, .. } =
            sample;
        let heading =
            Heading { name, is_made_up, caller, anchor, born_us, ran: sample.took, weight: sample.weight };
        cx.diary.note_task(cx.now, heading, &sample.story, touched, rejection.as_ref(), |key| {
            objects.collection_of(key)
        });
        if sample.waited {
            tracing::trace!(target: "placement", task = &**name, "waited");
            placement.prefetch.learn(name, touched, rejection.is_none());
        } else if rejection.is_none() {
            placement.prefetch.note_unhindered(name, touched);
        }
        if count > 0 {
            jobs.runner.hot_spots.note(Measured {
                name,
                touched,
                took: sample.took + cx.config.task_overhead,
                count,
            });
            let task = Finished { caller, touched, count, took: sample.took, timers: &sample.timers };
            placement.handle_task(cx, objects.usage(), peers, task, &mut jobs.runner.rng);
        }
    }

    fn note_kinds(&mut self, lanes: &[Lane]) {
        let mut sums = Kinds::default();
        for (name, kind) in lanes.iter().flat_map(|lane| &lane.results.kinds.0) {
            let sum = sums.of(name);
            sum.unsampled += kind.unsampled;
            sum.requests += kind.requests;
            sum.conflicted += kind.conflicted;
        }
        for (name, sum) in &sums.0 {
            self.cx.diary.count_committed(name, sum.unsampled.into());
            if sum.requests > 0 && self.jobs.runner.logic.has_task(name) {
                // The first to use a hot object never conflicts, and a batch of slow tasks may have only two.
                self.jobs.batches.sizing.note_conflicts(name, sum.conflicted, sum.requests - 1);
            }
        }
    }
}

fn sessions_written(lanes: &[Lane]) -> Vec<Key> {
    let written = lanes.iter().flat_map(|Lane { uses, results, .. }| {
        let first = results.first_writes.iter().map(|it| it.at);
        first.chain(results.other_writes.iter().copied()).map(|at| &uses[at].key)
    });
    written.filter(|key| Session::is_key(key)).cloned().collect()
}
