//! Takes in another cell's mail: what it says of its sender's log, its receipt, its letters in order, and the rest.

mod letters;

use smallvec::SmallVec;
use unzoned_api::Key;

use super::gate::asks::Ask;
use super::objects::{Luggage, Objects};
use super::scheduler::Dispatch;
use crate::CellId;
use crate::state::books::{Letter, Tenure};
use crate::wire::mail::{Hint, Mail, Parcel, Unnumbered};

/// Mail concerns every room that the scheduler works with.
pub(super) struct Inbox<'a>(pub Dispatch<'a>);

/// What a mail's letters have brought, until its visitors come.
type Unclaimed = SmallVec<[Luggage; 4]>;

/// So many keys' records stay in the processor's cache until they are used.
const KEYS_AHEAD: usize = 128;

/// Starts to bring what these mails are about into the processor's cache. Returns how many of them that covers.
pub(super) fn prefetch<'m>(objects: &Objects, mails: impl Iterator<Item = &'m Mail>) -> usize {
    let (mut keys, mut covered) = (SmallVec::<[Key; KEYS_AHEAD]>::new(), 0);
    let mut luggage = SmallVec::<[&Key; KEYS_AHEAD]>::new();
    for mail in mails {
        let asked = mail.unnumbered.iter().filter_map(|message| match message {
            Unnumbered::Hint(Hint::Want(want)) => Some(&want.key),
            Unnumbered::Hint(Hint::Read(read)) => Some(&read.key),
            Unnumbered::Visit(visit) => Some(&visit.drawn_by.0),
            _ => None,
        });
        for Parcel { letter, .. } in &mail.parcels {
            let room = KEYS_AHEAD.saturating_sub(keys.len() + luggage.len());
            match letter {
                // Only the books are asked about these.
                Letter::Loans(loans) => luggage.extend(loans.keys.iter().take(room)),
                _ => keys.extend(letter.keys().take(room).cloned()),
            }
        }
        keys.extend(asked.take(KEYS_AHEAD.saturating_sub(keys.len() + luggage.len())).cloned());
        covered += 1;
        if keys.len() + luggage.len() >= KEYS_AHEAD {
            break;
        }
    }
    objects.prefetch(&keys);
    objects.draft.books().prefetch(luggage.iter().copied());
    covered
}

impl Inbox<'_> {
    pub fn handle_mail(&mut self, mail: Mail) {
        let from = mail.from.cell;
        if !self.heed_header(&mail) {
            return;
        }
        let mut luggage = Unclaimed::new();
        if self.take_letters(from, mail.rewinds, mail.parcels, &mut luggage) {
            self.handle_unnumbered(from, mail.unnumbered, &mut luggage);
        }
        // A letter that is sent again comes without its visitor.
        self.0.broker.luggage.extend(luggage);
    }

    fn handle_unnumbered(&mut self, from: CellId, all: Vec<Unnumbered>, luggage: &mut Unclaimed) {
        // Visitors come in the order of their letters.
        luggage.reverse();
        for message in all {
            match message {
                Unnumbered::Hint(hint) => self.handle_hint(from, hint),
                Unnumbered::Visit(visit) => {
                    let at = visit.loans.and_then(|loan| luggage.iter().rposition(|it| it.loan == loan));
                    self.0.handle_visit(from, *visit, at.map(|at| luggage.remove(at)))
                }
                Unnumbered::ReadAnswer(ticket, answer) => self.0.handle_read_answer(ticket, Some(answer)),
                Unnumbered::AlarmDone(alarm) => self.0.objects.draft.clear_alarm(alarm),
            }
        }
    }

    fn handle_hint(&mut self, from: CellId, hint: Hint) {
        let Dispatch { cx, objects, peers, placement, broker, jobs } = &mut self.0;
        let now = cx.now.time;
        match hint {
            Hint::Want(want) => self.0.queue_ask(from, Ask::Want(want)),
            Hint::Recall { key, loan: id, age } => {
                let is_current = match objects.tenure(&key) {
                    Tenure::Borrowed { from: lender, loan, .. } => (lender, loan) == (from, id),
                    _ => false,
                };
                if let Some(loan) = objects.loan(&key).filter(|_| is_current) {
                    loan.recall = Some(loan.recall.map_or(age, |earlier| earlier.min(age)));
                    broker.touch(key);
                }
            }
            Hint::Location { key, location } => {
                broker.handle_location(&key, location.weight);
                jobs.waiting.wake_all(now, &key);
                placement.locations.note(key, location);
            }
            Hint::OutOfReach { key, access, age } => {
                if broker.is_asking(&key, age) {
                    jobs.waiting.wake_all(now, &key);
                    placement.handle_out_of_reach(now, key, access);
                }
            }
            Hint::Crowded { key, age } => self.0.handle_crowded(&key, age),
            Hint::Forward(forward) => self.0.admit(*forward),
            Hint::Announce { key, age } => self.0.tending().ask_ahead(&key, age),
            Hint::AlarmStuck(alarm) => self.0.put_off(alarm, self.0.objects.here()),
            Hint::Read(read) => self.0.queue_ask(from, Ask::Read(read)),
            Hint::ReadDeclined(ticket) => self.0.handle_read_answer(ticket, None),
            Hint::Gap { lacks, rewinds } => peers.handle_gap(cx, objects, from, lacks, rewinds),
            Hint::Sent { letter, rewinds } if objects.draft.books().taken_from(from) < letter => {
                peers.hint(from, Hint::Gap { lacks: objects.draft.books().taken_from(from).next(), rewinds })
            }
            Hint::Sent { .. } | Hint::HowBusy => peers.send_receipt(from),
            Hint::Report(report) => {
                placement.balance.packing.handle_report(now, from, report);
                peers.send_receipt(from);
            }
            Hint::Reads { key, count } => {
                objects.heat_mut(&key).into_iter().for_each(|it| it.note_copied_reads(count))
            }
        }
    }
}
