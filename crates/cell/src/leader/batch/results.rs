//! What a lane hands the leader of the runs that have taken effect. Where lanes are several, each encodes what it can.

use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;
use smol_str::SmolStr;

use super::sizing::Tally;
use crate::leader::commit::{Logged, Scratch, Write};
use crate::leader::gate::arrivals::Arrival;
use crate::leader::objects::{Place, Placed, Snapshot};
use crate::leader::run::deeds::{Deed, Deeds};
use crate::leader::run::outcome::Outcome;
use crate::leader::run::uses::Use;
use crate::state::books::Op;

/// Responses to one gateway are passed on in stretches of about this size at most, since a stretch goes in one packet.
const STRETCH_BYTES: usize = 256 << 10;

/// Where a piece of work is from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    Passenger(usize),
    Arrival(Arrival),
}

/// One run, with its stretches of the lane's buffers.
pub(super) struct Run {
    pub uses: Range<usize>,
    pub deeds: Range<usize>,
    pub reply_bytes: usize,
    /// It has used what an earlier run of the batch wrote.
    pub has_conflicted: bool,
    /// How long it took, if all that it found out is what it lacks.
    pub in_vain: Duration,
    pub outcome: Outcome,
}

#[derive(Default)]
pub(super) struct Results {
    /// That of the lane's first use, in the batch's [order](crate::leader::run::order).
    pub first_number: u64,
    /// Those of the first writes, but for loans.
    pub ops: Vec<u8>,
    /// The first writes to loans, which the books must see.
    pub loan_changes: Vec<Op>,
    /// Of objects that no earlier run of the batch has written.
    pub first_writes: Vec<FirstWrite>,
    /// Those that the leader is to encode, as places among the lane's uses.
    pub other_writes: Vec<usize>,
    pub deeds: Vec<Deed>,
    /// The jobs, and the requests that are to become jobs. With no outcome, it has not run.
    pub left: Vec<(Source, Option<Outcome>)>,
    pub kinds: Kinds,
    pub tally: Tally,
    pub in_vain: Duration,
    scratch: Scratch,
}

/// By the names of tasks.
#[derive(Default)]
pub(super) struct Kinds(pub SmallVec<[(SmolStr, Kind); 8]>);

impl Kinds {
    #[inline]
    pub fn of(&mut self, name: &str) -> &mut Kind {
        let at = self.0.iter().position(|(it, _)| it == name).unwrap_or_else(|| {
            self.0.push((name.into(), Kind::default()));
            self.0.len() - 1
        });
        &mut self.0[at].1
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Kind {
    /// The tasks that have committed, and are not among the samples.
    pub unsampled: u32,
    /// The requests that began with such a task, and committed something.
    pub requests: u32,
    pub conflicted: u32,
}

impl Kind {
    pub fn note(&mut self, has_conflicted: bool) {
        (self.requests, self.conflicted) = (self.requests + 1, self.conflicted + u32::from(has_conflicted));
    }
}

pub(super) struct FirstWrite {
    /// Among the lane's uses.
    pub at: usize,
    pub place: Place,
    pub logged: Logged,
}

impl Results {
    /// Adds a run that has taken effect. With the `objects`, it encodes the first writes.
    #[inline]
    pub fn add(
        &mut self,
        objects: Option<Snapshot>,
        source: Source,
        run: Option<Run>,
        (uses, deeds): (&[Use], &mut Deeds),
    ) {
        let Some(Run { outcome, has_conflicted, in_vain, uses: its_uses, deeds: its_deeds, .. }) = run else {
            return self.leave(source);
        };
        for at in its_uses.filter(|&at| uses[at].writes()) {
            if objects.and_then(|objects| self.encode(objects, uses, at)).is_none() {
                self.other_writes.push(at);
            }
        }
        for deed in &mut deeds.all[its_deeds] {
            match (std::mem::take(deed), self.deeds.last_mut()) {
                (Deed::Minted(..), _) => {}
                (Deed::Committed(name), _) => self.kinds.of(&name).unsampled += 1,
                (Deed::Respond(gateway, next), Some(Deed::Respond(last, stretch)))
                    if gateway == *last && stretch.end == next.start && stretch.len() < STRETCH_BYTES =>
                {
                    stretch.end = next.end
                }
                (deed, _) => self.deeds.push(deed),
            }
        }
        let tally = &mut self.tally;
        (tally.committed, tally.rejected) =
            (tally.committed + outcome.committed, tally.rejected + outcome.rejected);
        tally.conflicted += if has_conflicted { outcome.committed + outcome.rejected } else { 0 };
        tally.taskless += usize::from(outcome.committed + outcome.rejected == 0);
        self.in_vain += in_vain;
        if outcome.rest.is_some() || !matches!(source, Source::Arrival(_)) {
            self.left.push((source, Some(outcome)));
        }
    }

    /// `None` unless it is an object's first write, and leaves a value.
    #[inline]
    fn encode(&mut self, objects: Snapshot, uses: &[Use], at: usize) -> Option<()> {
        let it = Some(&uses[at]).filter(|it| it.is_first)?;
        let (place, new) = (it.place?, it.written.as_ref()?.as_ref()?);
        let Placed { key, value: old, logged: &(mut logged), lender, .. } = objects.at(place);
        let write = Write { key, is_borrowed: lender.is_some(), old, new: Some(new) };
        if let Some(change) = write.change(&mut logged, &mut self.scratch) {
            match write.is_borrowed {
                true => self.loan_changes.push(Op::WriteBorrowed { key: key.clone(), change: change.into() }),
                false => Op::encode_write(key, change, &mut self.ops),
            }
            self.first_writes.push(FirstWrite { at, place, logged });
        }
        Some(())
    }

    pub fn leave(&mut self, source: Source) {
        self.tally.left += 1;
        self.left.push((source, None));
    }

    pub fn clear(&mut self) {
        self.ops.clear();
        self.first_writes.clear();
        self.other_writes.clear();
        self.kinds.0.clear();
        (self.tally, self.in_vain) = Default::default();
    }
}
