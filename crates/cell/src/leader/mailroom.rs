//! Takes in another cell's mail: its receipt, then its letters in order, then its hints.

use std::cmp::Ordering;

use unzoned_api::Key;

use super::mail::{Hint, Mail, Parcel, Sighting};
use super::scheduler::Scheduler;
use super::{Context, Desk, alarms, dateline, heat};
use crate::books::{Letter, LetterNo, Op, Tenure};
use crate::packet::LeaderNews;
use crate::planted::{self, Bug};
use crate::{CellId, Event, Time};

pub(super) struct Mailroom<'a> {
    pub desk: &'a mut Desk,
    pub scheduler: &'a mut Scheduler,
}

impl Mailroom<'_> {
    pub fn handle_mail(&mut self, cx: &mut Context, mail: Mail) {
        let (now, from) = (cx.now.time, mail.from.cell);
        if cx.layout.is_gone(from) || !dateline::heed(cx, self.desk, &mail) {
            return;
        }
        if !self.desk.post.has_sent(from, mail.taken) {
            return self.puzzle(cx, format!("cell {from} has taken {:?}, which was never sent", mail.taken));
        }
        self.desk.post.note_mail(now, &mail);
        self.acknowledged(now, from, mail.taken);
        self.handle_news(cx, mail.from);
        for parcel in mail.parcels {
            match parcel.number.cmp(&self.desk.holdings.draft.books().taken_from(from).next()) {
                Ordering::Equal if !self.expects(from, &parcel.letter) => {
                    return self.puzzle(cx, format!("cell {from} sent {:?}", parcel.letter));
                }
                Ordering::Equal => self.take(cx, from, parcel),
                Ordering::Less if planted::is(Bug::TakeTransferTwice) => self.take(cx, from, parcel),
                Ordering::Less => {
                    cx.counters.count(Event::LettersRepeated);
                    self.desk.post.send_receipt(from);
                }
                Ordering::Greater => {
                    cx.counters.count(Event::LettersOutOfOrder);
                    self.desk.post.hint(from, Hint::Gap);
                    break;
                }
            }
            self.desk.seal_if_full();
        }
        if planted::is(Bug::ReceiptBeforeCommit) {
            let mut receipt = super::draft::Outputs::default();
            receipt.taken.push((from, self.desk.holdings.draft.books().taken_from(from)));
            self.desk.post.release(now, receipt);
        }
        mail.hints.into_iter().for_each(|hint| self.handle_hint(cx, from, hint));
    }

    pub fn acknowledged(&mut self, now: Time, by: CellId, through: LetterNo) {
        for key in self.desk.holdings.acknowledged(by, through) {
            if self.desk.holdings.holders(&key).is_empty() {
                self.desk.waiting.wake_all(now, &key);
            }
            self.scheduler.broker.touch(key);
        }
    }

    fn expects(&self, from: CellId, letter: &Letter) -> bool {
        let draft = &self.desk.holdings.draft;
        // A successor may have given the same number to another loan than the one that we ran ahead with.
        let ends_unsent_loan = matches!(*letter, Letter::Return { loan, .. } | Letter::Kept { loan, .. } if !self.desk.post.has_sent(from, loan));
        draft.books().expects(from, letter) && !ends_unsent_loan
    }

    fn puzzle(&mut self, cx: &mut Context, what: String) {
        cx.counters.count(Event::MailForSuccessor);
        self.desk.holdings.draft.expect_to_be_deposed(what);
    }

    fn take(&mut self, cx: &mut Context, from: CellId, parcel: Parcel) {
        let Some(key) = parcel.letter.key().cloned() else {
            return self.inherit(cx.now.time, from, parcel.letter);
        };
        let desk = &mut *self.desk;
        let (keep, uses_per_s) =
            parcel.cargo.as_ref().map_or((false, 0.0), |cargo| (cargo.keep, cargo.uses_per_s));
        let keep = keep && matches!(parcel.letter, Letter::Loan { keepable: true, .. }) && desk.may_keep();
        let sighting = |weight, read_mostly| Sighting { owner: from, weight, read_mostly };
        match parcel.letter {
            Letter::Loan { .. } if keep => desk.placement.forget(&key),
            // What comes unasked belongs to a visitor, and is not worth remembering.
            Letter::Loan { .. } | Letter::Copy { .. }
                if !key.is_internal() && desk.waiting.is_pinned(&key) =>
            {
                let is_copy = matches!(parcel.letter, Letter::Copy { .. });
                desk.placement.note_sighting(key.clone(), sighting(heat::weight(uses_per_s), is_copy));
            }
            Letter::Revoke { .. } => desk.waiting.note_copy_lost(&key),
            Letter::Kept { .. } => {
                desk.placement
                    .note_sighting(key.clone(), sighting(desk.holdings.weight(cx.now.time, &key), false));
            }
            _ => {}
        }
        let count = desk.holdings.take(cx, from, &key, parcel);
        if count > 0 {
            desk.post.hint(from, Hint::Reads { key: key.clone(), count });
        }
        if keep {
            desk.holdings.keep(cx, &key);
        }
        desk.waiting.wake_all(cx.now.time, &key);
        self.scheduler.broker.handle_letter(key);
    }

    /// Takes a letter that is about no one object.
    fn inherit(&mut self, now: Time, from: CellId, letter: Letter) {
        let Desk { holdings, waiting, .. } = &mut *self.desk;
        match &letter {
            // Keys that nobody has are ours now.
            Letter::Slots(handover) => {
                let has_come = |key: &&Key| handover.run.slots.contains(&key.slot().0);
                for key in Vec::from_iter(waiting.pinned_keys().filter(has_come).cloned()) {
                    waiting.wake_all(now, &key);
                }
            }
            Letter::Alarms(alarms) => {
                holdings.draft.new_alarms.extend(alarms.iter().map(|it| (it.due_ms, it.clone())))
            }
            _ => {}
        }
        holdings.draft.record(Op::Take { from, letter });
        holdings.draft.send_receipt(from);
    }

    fn handle_hint(&mut self, cx: &mut Context, from: CellId, hint: Hint) {
        let (now, desk, broker) = (cx.now.time, &mut *self.desk, &mut self.scheduler.broker);
        match hint {
            Hint::Want(want) => broker.handle_want(cx, desk, want),
            Hint::Recall { key, loan: id, age } => {
                let is_current = matches!(desk.holdings.tenure(&key), Tenure::Borrowed { from: lender, loan, .. } if (lender, loan) == (from, id));
                if let Some(loan) = desk.holdings.loan(&key).filter(|_| is_current) {
                    loan.recall = Some(loan.recall.map_or(age, |earlier| earlier.min(age)));
                    broker.touch(key);
                }
            }
            Hint::Sighting { key, sighting } => {
                broker.handle_sighting(&key, sighting.weight);
                desk.waiting.wake_all(now, &key);
                desk.placement.note_sighting(key, sighting);
            }
            Hint::OutOfReach { key, access, age } => {
                if broker.is_asking(&key, age) {
                    desk.waiting.wake_all(now, &key);
                    desk.hearsay.note(now, key, access);
                }
            }
            Hint::Visit(visit) => self.scheduler.handle_visit(cx, desk, from, *visit),
            Hint::Gap => desk.post.handle_gap(cx, &desk.holdings, from),
            Hint::HowBusy => desk.post.send_receipt(from),
            Hint::AlarmDone(alarm) => alarms::clear(&mut desk.holdings.draft, alarm),
            Hint::Reads { key, count } => {
                if let Some(entry) = desk.holdings.cache.get_mut(&key) {
                    entry.heat.note_copied_reads(count);
                }
            }
        }
    }

    pub fn handle_news(&mut self, cx: &mut Context, news: LeaderNews) {
        if self.desk.post.note_news(news) {
            self.desk.hearsay = Default::default();
            self.desk.post.resend(cx, &self.desk.holdings, news.cell);
            self.scheduler.broker.ask_again();
        }
    }
}
