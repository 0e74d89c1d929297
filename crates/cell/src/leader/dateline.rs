//! What each mail says of its sender's log, and what the receiver must log before it takes anything.
//!
//! **A cut is passed on.** Whatever a cell sends after its cut is taken after the receiver's cut, so the cuts of
//! all cells make one moment of the world, though they are logged at different times. This is the snapshot of
//! Chandy and Lamport, with the marker on every message.

use serde::{Deserialize, Serialize};

use super::mail::{Hint, Mail};
use super::{Context, Desk};
use crate::books::{Note, Op};
use crate::packet::{Body, LeaderNews, Packet};
use crate::planted::{self, Bug};
use crate::{Era, Event, Position};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Dateline {
    /// The sender's latest cut. It may not have committed, which can only make the receiver's cut earlier.
    pub cut: u64,
    pub committed: u64,
}

/// False if the mail is from replicas that have been given up for lost, and must be dropped.
pub(super) fn heed(cx: &mut Context, desk: &mut Desk, mail: &Mail) -> bool {
    let (LeaderNews { cell, leader, term }, draft) = (mail.from, &mut desk.holdings.draft);
    let known = draft.books().notes().of(cell);
    if Era::of(term) < known.era && !planted::is(Bug::WelcomeTheLost) {
        cx.counters.count(Event::MailFenced);
        // News of its successor is what ends it.
        if let Some((successor, postmark)) = desk.post.routes.address(cell) {
            let body = Body::News(LeaderNews { cell, leader: successor, term: postmark.term });
            cx.output.packets.push(Packet { from: desk.post.news().leader, to: leader, body });
        }
        return false;
    }
    if mail.dateline.cut > draft.books().notes().cut && !planted::is(Bug::KeepCutToItself) {
        cx.counters.count(Event::CutsPassedOn);
        draft.record(Op::Note(Note::Cut(mail.dateline.cut)));
    }
    // Should that cell ever go on from survivors, counting letters shows whether they lack something that we
    // have acted on. It does not if they missed a whole term, or the end of a timer whose alarm we clear.
    let at = Position { term, index: mail.dateline.committed };
    let clears_alarm = || mail.hints.iter().any(|hint| matches!(hint, Hint::AlarmDone(_)));
    if term > known.heard.term || at > known.heard && clears_alarm() {
        draft.record(Op::Note(Note::Heard { from: cell, at }));
    }
    true
}
