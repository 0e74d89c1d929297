//! Takes in what a mail says of its sender: its log, its load and its receipt.
//!
//! **A cut is passed on.** Whatever a cell sends after its cut is taken after the receiver's cut, so the cuts of
//! all cells make one moment of the world, though they are logged at different times. This is the snapshot of
//! Chandy and Lamport, with the marker on every message.

use crate::leader::commit::SMALL_BYTES;
use crate::leader::inbox::Inbox;
use crate::leader::scheduler::Dispatch;
use crate::packet::LeaderNews;
use crate::planted::{self, Bug};
use crate::state::books::{LetterNo, Note, Op};
use crate::wire::mail::{Mail, Unnumbered};
use crate::{CellId, Era, Event, Position};

impl Inbox<'_> {
    /// False if the rest of the mail must be dropped.
    pub fn heed_header(&mut self, mail: &Mail) -> bool {
        let (now, from) = (self.0.cx.now.time, mail.from.cell);
        if self.0.cx.layout.is_gone(from) || !self.heed_dateline(mail) {
            return false;
        }
        if !self.0.peers.has_sent(from, mail.taken) {
            // A machine that is resumed from a snapshot may have sent a letter that it now takes for uncommitted.
            if self.0.objects.draft.books().channel(from).is_some_and(|it| mail.taken <= it.last_posted()) {
                self.0.cx.counters.count(Event::MailForSuccessor);
                return false;
            }
            self.puzzle(format!("cell {from} has taken {:?}, which was never sent", mail.taken));
            return false;
        }
        self.0.peers.note_mail(now, mail);
        self.0.placement.balance.packing.hear(mail.load.crew);
        self.handle_receipt(from, mail.taken);
        self.handle_news(mail.from);
        true
    }

    pub fn handle_receipt(&mut self, by: CellId, through: LetterNo) {
        let Dispatch { cx, objects, broker, jobs, .. } = &mut self.0;
        let room_bytes = objects.draft.cargo().room_bytes(by);
        for key in objects.acknowledged(by, through) {
            if objects.holders(&key).is_empty() {
                jobs.waiting.wake_all(cx.now.time, &key);
            }
            broker.touch(key);
        }
        if objects.draft.cargo().room_bytes(by) > room_bytes + SMALL_BYTES {
            broker.handle_room(objects, by);
        }
    }

    pub fn handle_news(&mut self, news: LeaderNews) {
        let Dispatch { cx, objects, peers, placement, broker, .. } = &mut self.0;
        if peers.note_news(news) {
            placement.handle_new_leader();
            peers.resend(cx, objects, news.cell);
            broker.ask_again(news.cell);
            self.0.give_up_reads();
        }
    }

    /// Logs what must be logged before anything is taken. False if the mail is from replicas that have been given
    /// up for lost, and must be dropped.
    fn heed_dateline(&mut self, mail: &Mail) -> bool {
        let Dispatch { cx, objects, peers, .. } = &mut self.0;
        let (LeaderNews { cell, term, .. }, draft) = (mail.from, &mut objects.draft);
        let known = draft.books().notes().of(cell);
        if Era::of(term) < known.era && !planted::is(Bug::WelcomeTheLost) {
            cx.counters.count(Event::MailFenced);
            peers.tell_of_successor(cx, mail.from);
            return false;
        }
        // `recover` names each era to every cell before it releases any. So this one comes of a rival recovery.
        if Era::of(term) > known.era && known.era > Era(0) {
            cx.counters.count(Event::MailFenced);
            return false;
        }
        if mail.dateline.cut > draft.books().notes().cut && !planted::is(Bug::KeepCutToItself) {
            cx.counters.count(Event::CutsPassedOn);
            draft.record(Op::Note(Note::Cut(mail.dateline.cut)));
        }
        if mail.dateline.last_era > draft.books().notes().last_era() {
            draft.record(Op::Note(Note::Fence(CellId::NUMBERING, mail.dateline.last_era)));
        }
        // Should that cell ever go on from survivors, counting letters shows whether they lack something that we
        // have acted on. It does not if they missed a whole term, or the end of a timer whose alarm we clear, or a
        // value that was read there.
        let at = Position { term, index: mail.dateline.committed };
        let is_acted_on = || {
            use Unnumbered::{AlarmDone, ReadAnswer};
            mail.unnumbered.iter().any(|it| matches!(it, AlarmDone(_) | ReadAnswer(..)))
        };
        if term > known.heard.term || at > known.heard && is_acted_on() {
            draft.record(Op::Note(Note::Heard { from: cell, at }));
        }
        true
    }

    pub fn puzzle(&mut self, what: String) {
        self.0.cx.counters.count(Event::MailForSuccessor);
        self.0.objects.draft.expect_to_be_deposed(what);
    }
}
