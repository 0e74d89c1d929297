//! Takes another cell's letters, each once and in order.

use crate::leader::commit::{Released, SMALL_BYTES};
use crate::leader::inbox::{Inbox, Unclaimed};
use crate::leader::objects::heat;
use crate::leader::rights::Demands;
use crate::leader::scheduler::Dispatch;
use crate::planted::{self, Bug};
use crate::state::books::{Letter, Op, Returned, Ring};
use crate::wire::mail::{Hint, Location, Parcel};
use crate::{CellId, Event};
use std::cmp::Ordering;
use unzoned_api::Key;

impl Inbox<'_> {
    /// False if the rest of the mail must be dropped.
    pub fn take_letters(
        &mut self,
        from: CellId,
        rewinds: u32,
        parcels: Vec<Parcel>,
        luggage: &mut Unclaimed,
    ) -> bool {
        let now = self.0.cx.now.time;
        for parcel in parcels {
            let next = self.0.objects.draft.books().taken_from(from).next();
            match parcel.number.cmp(&next) {
                Ordering::Equal if !self.expects(from, &parcel.letter) => {
                    self.puzzle(format!("cell {from} sent {:?}", parcel.letter));
                    return false;
                }
                Ordering::Less if !planted::is(Bug::TakeTransferTwice) => {
                    self.0.cx.counters.count(Event::LettersRepeated);
                    self.0.peers.send_receipt(from);
                }
                Ordering::Greater if !planted::is(Bug::TakeLettersOutOfOrder) => {
                    self.0.cx.counters.count(Event::LettersOutOfOrder);
                    self.0.peers.hint(from, Hint::Gap { lacks: next, rewinds });
                    break;
                }
                _ => {
                    // The sender may be waiting for room.
                    if parcel.cargo_bytes() > SMALL_BYTES {
                        self.0.objects.draft.send_receipt(from);
                    }
                    if let Letter::Loans(loans) = parcel.letter {
                        loans.keys.iter().for_each(|key| _ = self.0.jobs.waiting.wake_all(now, key));
                        luggage.extend(self.0.objects.take_luggage(self.0.cx, from, loans, parcel.cargo));
                    } else {
                        self.take(from, parcel);
                    }
                    self.0.objects.draft.seal_if_full();
                }
            }
        }
        let books = self.0.objects.draft.books();
        let early =
            Released::forged(Bug::ReceiptBeforeCommit, |it| it.taken.push((from, books.taken_from(from))));
        early.into_iter().for_each(|early| self.0.peers.release(now, early));
        true
    }

    fn expects(&self, from: CellId, letter: &Letter) -> bool {
        // A successor may have given the same number to another loan than the one that we ran ahead with.
        let is_successors = matches!(
            letter,
            Letter::Return { loan, .. } | Letter::Returns { loan, .. } | Letter::Kept { loan, .. } if !self.0.peers.has_sent(from, *loan)
        );
        self.0.objects.draft.books().expects(from, letter) && !is_successors
    }

    /// Any letter but a visitor's.
    fn take(&mut self, from: CellId, parcel: Parcel) {
        let Some(key) = parcel.letter.key().cloned() else {
            return match parcel.letter {
                Letter::Returns { loan, all } => {
                    for Returned { key, .. } in all.iter() {
                        let is_pinned = self.0.jobs.waiting.wake_all(self.0.cx.now.time, key);
                        self.0.broker.handle_letter(key, is_pinned);
                    }
                    self.0.objects.take_returns(self.0.cx, from, loan, all)
                }
                letter => self.inherit(from, letter),
            };
        };
        let Dispatch { cx, objects, peers, placement, broker, jobs } = &mut self.0;
        let (keep, uses_per_s) =
            parcel.cargo.first().map_or((false, 0.0), |cargo| (cargo.keep, cargo.uses_per_s));
        let keep = keep
            && matches!(parcel.letter, Letter::Loan { keepable: true, .. })
            && objects.draft.may_keep()
            && !cx.is_full();
        let location = |weight, read_mostly| Location { owner: from, weight, read_mostly };
        match parcel.letter {
            Letter::Loan { .. } if keep => placement.locations.forget(&key),
            // What comes unasked belongs to a visitor, and is not worth remembering.
            Letter::Loan { .. } | Letter::Copy { .. }
                if !key.is_internal() && jobs.waiting.is_pinned(&key) =>
            {
                let is_copy = matches!(parcel.letter, Letter::Copy { .. });
                placement.locations.note(key.clone(), location(heat::weight(uses_per_s), is_copy));
            }
            Letter::Revoke { .. } => jobs.waiting.note_copy_lost(&key),
            Letter::Kept { .. } => {
                placement.locations.note(key.clone(), location(objects.weight(cx.now.time, &key), false));
            }
            _ => {}
        }
        // A loan that nobody needs must still go back.
        let may_go_back = matches!(parcel.letter, Letter::Loan { .. }) && !keep;
        let count = objects.take(cx, from, &key, parcel);
        if count > 0 {
            peers.hint(from, Hint::Reads { key: key.clone(), count });
        }
        if keep {
            placement.balance.meter.keeps.add(1.0);
            objects.keep(cx, &key);
        }
        broker.handle_letter(&key, jobs.waiting.wake_all(cx.now.time, &key) || may_go_back);
    }

    /// Takes a letter that is about no one object.
    fn inherit(&mut self, from: CellId, letter: Letter) {
        let Dispatch { cx, objects, jobs, .. } = &mut self.0;
        // Keys that nobody has are ours now.
        if let Letter::Slots(handover) = &letter {
            let has_come = |key: &&Key| handover.run.slots.contains(&key.slot().0);
            for key in Vec::from_iter(jobs.waiting.pinned_keys().filter(has_come).cloned()) {
                jobs.waiting.wake_all(cx.now.time, &key);
            }
        }
        let alarms = if let Letter::Alarms(alarms) = &letter { alarms.clone() } else { Vec::new() };
        objects.draft.record_and_free(Op::Take { from, letter }, &mut cx.output.disk);
        // Another cell's clock has set them, and only their objects know how far ahead they can rightly be.
        alarms.into_iter().for_each(|alarm| objects.draft.ring_at(Ring::within(alarm.due_ms, 0), alarm));
        objects.draft.send_receipt(from);
    }
}
