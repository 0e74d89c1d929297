//! The defence against old disks: a replica may come back with any disk, or with an earlier memory too.
//!
//! Each file uses only those above it in this list. This one hands each message and tick to them.
//!
//! | file          | what it does                                                   |
//! |---------------|----------------------------------------------------------------|
//! | [`counting`]  | says whose votes and acknowledgements count                    |
//! | [`muster`]    | calls a muster, when too few identities are left to elect      |
//! | [`recovery`]  | says hello while there is no leader, and answers a muster      |
//! | [`defence`]   | holds the state of the next two                                |
//! | [`forks`]     | deals with logs that differ in entries of one term and index   |
//! | [`survivors`] | deals with an operator's `recover`, and those that it left out |

mod counting;
mod defence;
mod forks;
mod muster;
mod recovery;
mod survivors;

use raft::eraftpb;

pub(super) use self::defence::{Defence, Restart};
pub(super) use self::recovery::is_leaderless;
use super::evidence::listing::Listing;
use super::evidence::marks::Verdict;
use super::evidence::report::Report;
use super::membership::ReplicaId;
use super::message::{Annex, Message};
use super::setting::Setting;
use crate::{Counters, Era, NodeId, Petition};

impl Defence<'_> {
    /// Gives back a message that is not its business, if the replica may go on to handle that.
    pub fn handle_message(
        &mut self,
        setting: &Setting,
        from: NodeId,
        message: Message,
        counters: &mut Counters,
    ) -> Option<Message> {
        // It is about to be erased. If it were wanted again meanwhile, and got a vote, that would be a lost disk.
        if self.restart.dismissal.is_some() || self.restart.makes_way.is_some() {
            return None;
        }
        let (group, recovery) = (&mut *self.group, &mut self.restart.recovery);
        match message {
            Message::Succeeded(era) => {
                self.note_term(setting, from, era.first_term());
                self.handle_successor(from, era)
            }
            Message::Rivalled(era, rival) => self.handle_rivalled(era, rival),
            Message::Contest(era, at, last) => self.handle_contest(setting, from, era, at, last),
            Message::GivenUp(era, sample) => self.handle_given_up(era, sample),
            Message::Compare(sample) if self.restart.rival == Some(from) => {
                self.handle_rivals_sample(setting, sample)
            }
            Message::GiveWay(id) => self.handle_give_way(from, id),
            _ if self.restart.rival.is_some() => {}
            Message::Held(id, era, end) => self.handle_held(setting, id, era, end),
            Message::AskListing(listing) => group
                .outbox
                .extend(listing.is_shown_by(setting.wish).then_some((from, Message::Listed(listing)))),
            Message::Listed(listing) => {
                let wanted = Listing::of(listing.holder, group.membership());
                group.listings.note(listing, wanted);
            }
            Message::Compare(sample) => self.handle_sample(setting, from, sample),
            Message::Hello(report) => self.handle_hello(setting, *report),
            Message::Dismissed { id, as_of } => {
                let holds = id == group.id
                    && as_of >= group.log().newest_membership().version
                    && is_leaderless(setting, group)
                    && !setting.wish.needs(id.node());
                if holds && !self.keeps_its_branch(setting, from) {
                    self.restart.dismissal = Some(self.dismissal_by(from));
                }
            }
            // It would give the lead to the longer branch. An operator's decree names no edition.
            Message::Muster { edition, .. }
                if self
                    .restart
                    .fork
                    .as_ref()
                    .is_some_and(|it| edition.is_some() || !it.is_settled_by(&recovery.caller)) => {}
            Message::Muster { of: Some(_), edition: None, .. }
                if !recovery.caller.has_heard_all_survivors(setting, group.id.node()) => {}
            Message::Muster { nonce, of, edition } => {
                let petition = edition.map(|edition| Petition { nonce, edition });
                recovery.handle_muster(setting, group, (from, nonce), of.map(|of| (of, petition)), counters)
            }
            Message::Report { nonce, report } => {
                group.outbox.extend(recovery.caller.handle_report(setting, nonce, *report));
            }
            Message::Found { nonce, founding } => {
                recovery.handle_found(setting, group, nonce, *founding, counters)
            }
            other => return Some(other),
        }
        None
    }

    /// Whether Raft may see this.
    pub fn admits(&mut self, setting: &Setting, message: &eraftpb::Message, annex: &Annex) -> bool {
        if message.to != self.group.id.0 {
            self.note_term(setting, ReplicaId(message.from).node(), message.term);
            return false;
        }
        if self.restart.recovery.is_pledged() || self.restart.fork.as_ref().is_some_and(|it| it.bars(message))
        {
            return false;
        }
        if self.group.has_forgotten(message, annex) {
            self.refute();
            return false;
        }
        let verdict = self.group.judge(message, annex);
        if let Verdict::Forked(mark) = verdict {
            self.handle_forked_raft(setting, message, mark);
        }
        verdict == Verdict::Sound
    }

    /// All of its objects have been staged.
    pub fn handle_snapshot(&mut self, setting: &Setting, offer: eraftpb::Message) {
        if self.restart.recovery.is_pledged() || self.restart.makes_way.is_some() {
            return;
        }
        let fork = self.group.marks.fork_in(offer.get_snapshot(), self.group.undoes_commit(offer.term));
        match fork {
            Some(theirs) => self.handle_forked_snapshot(setting, &offer, theirs),
            None => self.group.take_snapshot(setting.now, offer),
        }
    }

    /// Begins each tick. A replica that is dismissed or has a rival does nothing more.
    pub fn takes_part(&mut self, setting: &Setting) -> bool {
        let now = setting.now;
        if self.restart.dismissal.is_some() {
            return false;
        }
        if self.restart.makes_way.is_some() {
            self.preserve_and_go();
            return false;
        }
        self.proclaim(setting);
        if let Some(rival) = self.restart.rival {
            self.contest(setting, rival);
            return false;
        }
        // A leader that has no log left to compare shows it only in its offers of snapshots, which are rare.
        let is_left_behind = self.group.stranded_by().is_some() && !is_leaderless(setting, self.group);
        self.restart
            .fork
            .take_if(|fork| fork.has_lapsed(now, &self.restart.recovery.caller) && !is_left_behind);
        true
    }

    pub fn tick(&mut self, setting: &Setting) {
        self.restart.recovery.tick(setting, self.group);
        self.restart.awaits_a_map = !self.group.vigil.is_in_touch() && setting.is_unrecorded(self.group);
        let questions = setting.listing_questions(self.group);
        self.group.outbox.extend(questions);
    }

    pub fn set_lineage(&mut self, lineage: u64) {
        if std::mem::replace(&mut self.group.lineage, lineage) != lineage {
            self.restart.recovery.give_up_identity(self.group);
        }
    }

    fn handle_hello(&mut self, setting: &Setting, report: Report) {
        let is_forked = self.compare_hello(setting, &report);
        self.note_term(setting, report.id.node(), report.term);
        // One that has restarted may not have heard that it was released, and then does not say so.
        if self.group.is_leader() && report.is_rival_of(Era::of(self.group.term())) {
            self.handle_successor(report.id.node(), Era::of(report.last.term));
        }
        let (id, membership) = (report.id, self.group.membership());
        let has_a_place = setting.wish.needs(id.node()) || membership.nodes().any(|node| node == id.node());
        let era = Era::of(self.group.term());
        let may_be_erased = !is_forked && !report.is_rival_of(era) && !report.is_before(era);
        if self.group.is_in_office() && !has_a_place && may_be_erased {
            let (as_of, committed) = (membership.version, self.group.committed());
            // Only the longer of two logs can be compared with the other.
            if report.commit.is_some_and(|it| it.at.index > committed) {
                self.send_sample(id.node(), committed, false);
            } else {
                self.send_sample(id.node(), report.last.index, true);
                self.group.outbox.push((id.node(), Message::Dismissed { id, as_of }));
            }
        }
        if !self.restart.recovery.is_pledged() {
            self.group.hear_of(&report.membership);
        }
        self.restart.recovery.caller.handle_hello(setting.now, report);
    }
}
