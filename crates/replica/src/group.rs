//! One incarnation's part in the Raft group: the library, its log, and the queue in front of the disk.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::eraftpb::{
    self, ConfChange, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, Entry,
    MessageType,
};
use raft::{ProgressState, RawNode, SnapshotStatus, StateRole};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::company::Company;
use super::deposal::{Candidacy, Deposal};
use super::evidence::listing::Listings;
use super::evidence::marks::{Marks, Verdict};
use super::evidence::standing::Counted;
use super::evidence::vigil::Vigil;
use super::evidence::witness::Witness;
use super::log::{self, Identity, Log};
use super::membership::{Membership, ReplicaId};
use super::message::{Annex, Message};
use super::patience;
use super::position::{Mark, Position};
use super::probes::Probes;
use super::writer::Writer;
use crate::disk::{Checkpoint, Damaged};
use crate::planted::{self, Bug};
use crate::{Era, NodeId, Time};

/// Raft counts time in ticks. This many make the shortest election timeout.
pub(super) const ELECTION_TICKS: usize = 12;
const HEARTBEAT_TICKS: usize = 2;
/// A follower sleeps through so many after it has heard its leader. The next heartbeat usually wakes it first.
const DOZE_TICKS: usize = HEARTBEAT_TICKS + 1;
/// Just after a leader is lost, a pre-vote is asked for again this soon. The others ignore it until they too miss the leader.
/// A split vote is given up as soon.
const ASK_AGAIN_TICKS: usize = 2;
/// Later ones wait no longer.
const LAST_RANK: usize = 3;

/// What has been committed, in order.
#[derive(Debug)]
pub enum Committed {
    /// Everything up to here, in place of all that the replica had.
    Snapshot(Checkpoint),
    Entry(Entry),
}

/// What a leader knows of how far another replica has come.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub matched: u64,
    pub streaming: bool,
    pub snapshot: Option<u64>,
    /// The next entry to send it.
    pub next: u64,
    /// The latest commit that it has said that it knows of.
    pub committed: u64,
}

pub struct Group {
    pub id: ReplicaId,
    raft: RawNode<Log>,
    pub writer: Writer,
    pub rng: SmallRng,
    pub lineage: u64,
    /// See `Replica::set_lost_writes`.
    pub lost_writes: crate::LostWrites,
    witness: Witness,
    pub marks: Marks,
    /// Until then the cell may be founded again from nothing, so its entries do not tell of commits.
    pub is_founded_for_good: bool,
    /// It came to its last muster as a holder that etcd cannot have dropped. A restart forgets that.
    pub was_sure_holder: bool,
    pub listings: Listings,
    /// The last term in which this identity has proposed anything, since the process started.
    proposed_in: Option<u64>,
    /// The leader's commit, as of its last heartbeat.
    leaders_commit: Option<u64>,
    /// And as of the first that counted this replica as caught up. A slow disk never has that of the last.
    commit_when_counted: Option<u64>,
    has_caught_up: bool,
    /// Raft has started over on a log of which nothing may be on disk yet, and takes all of it for synced.
    awaits_first_sync: bool,
    /// Raft would draw this from the system's randomness, and no run could be replayed.
    timeout_ticks: usize,
    /// How often it has voted since it last saw a leader take office.
    ballots: u32,
    /// For how long the clock of the last of those elections has been held, since the vote was on disk.
    held_for: Duration,
    /// The last term in which another has asked for the vote that this replica had given to itself.
    split_in: Option<u64>,
    /// No handover is given up before this.
    hands_over_until: Time,
    probes: Probes,
    heard: BTreeMap<ReplicaId, Time>,
    company: Company,
    deposal: Deposal,
    /// In the future, while a quiescent leader's next heartbeat is not due.
    pub leader_heard_at: Option<Time>,
    pub vigil: Vigil,
    pub outbox: Vec<(NodeId, Message)>,
}

fn start_raft(id: ReplicaId, log: Log) -> Result<RawNode<Log>, Damaged> {
    let config = raft::Config {
        id: id.0,
        applied: log.applied.index,
        election_tick: ELECTION_TICKS,
        heartbeat_tick: HEARTBEAT_TICKS,
        pre_vote: true,
        check_quorum: true,
        // Followers learn of a commit with the next entry or heartbeat. Nobody waits for them.
        skip_bcast_commit: true,
        max_size_per_msg: 1 << 20,
        max_inflight_msgs: 32,
        max_committed_size_per_ready: 1 << 20,
        ..raft::Config::default()
    };
    RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))
        .map_err(|error| Damaged(format!("the membership: {error}")))
}

impl Group {
    /// Takes up the identity on the disk if it is of this `lineage`, and makes a new one otherwise.
    pub fn new(node: NodeId, seed: u64, mut log: Log, lineage: u64) -> Result<Group, Damaged> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let is_proved = |it: &Identity| it.lineage == lineage || planted::is(Bug::TrustAnyDisk);
        let kept = log.state.identity.filter(|it| it.id.node() == node && is_proved(it));
        let mut identity =
            kept.unwrap_or_else(|| Identity::new(ReplicaId::fresh(node, lineage, &mut rng), lineage));
        if planted::is(Bug::ForgetVote) {
            identity.vote = raft::INVALID_ID;
        }
        log.state.identity = Some(identity);
        let mut marks = Marks::default();
        log.checkpoint.iter().for_each(|it| marks.inherit(it));
        let raft = start_raft(identity.id, log)?;
        marks.follow(&raft.raft.raft_log);
        Ok(Group {
            id: identity.id,
            raft,
            marks,
            is_founded_for_good: false,
            was_sure_holder: false,
            listings: Listings::default(),
            writer: Writer::default(),
            rng,
            lineage,
            lost_writes: Default::default(),
            witness: Witness::default(),
            proposed_in: None,
            leaders_commit: None,
            commit_when_counted: None,
            has_caught_up: false,
            awaits_first_sync: false,
            timeout_ticks: ELECTION_TICKS,
            ballots: 0,
            held_for: Duration::ZERO,
            split_in: None,
            hands_over_until: Time(0),
            probes: Probes::default(),
            heard: BTreeMap::new(),
            company: Company::default(),
            deposal: Deposal::default(),
            leader_heard_at: None,
            vigil: Vigil::default(),
            outbox: Vec::new(),
        })
    }

    /// Ends this identity for good. The new one is not saved, and must not be used, until [`Group::begin`].
    pub fn reincarnate(&mut self) {
        self.id = ReplicaId::fresh(self.id.node(), self.lineage, &mut self.rng);
        (self.leader_heard_at, self.leaders_commit, self.has_caught_up) = (None, None, false);
        (self.commit_when_counted, self.ballots) = (None, 0);
        // After `recover` the cell may have to do without that commit.
        (self.proposed_in, self.marks.hearsay) = (None, Mark::default());
        self.log_mut().state.identity = None;
        self.restart();
    }

    /// A leader that has gone back in time may have forked its log. An honest one loses nothing by this: no commit has
    /// counted on these entries. The identity must be given up next.
    pub fn drop_own_proposals(&mut self) {
        if self.proposed_in == Some(self.log().last().term) {
            self.drop_last_term();
        }
    }

    /// Another log has forked from this one by `at`. Says whether that is this replica's doing, and can still be undone. If
    /// so, the identity must be given up next.
    ///
    /// After a restart it does not know which of its entries it has acknowledged, so the other must have said that the
    /// term `has_one_leader`.
    pub fn drop_own_branch(&mut self, at: Position, has_one_leader: bool) -> bool {
        let is_own = self.log().state.led_in == Some(at.term) && self.marks.last().at.term == at.term;
        let knows_its_commit = self.is_leader() || self.proposed_in == Some(at.term);
        let gives_way = is_own && at.index > self.commit_in_log() && (knows_its_commit || has_one_leader);
        if gives_way {
            self.drop_last_term();
        }
        gives_way
    }

    /// But for what is known to have committed.
    fn drop_last_term(&mut self) {
        let (committed, log) = (self.commit_in_log(), self.raft.mut_store());
        let Some(term) = log.state.led_in.take() else { return };
        let first = log.after(committed.max(log.base().index)).map(Position::of).find(|it| it.term == term);
        if let Some(first) = first {
            log.drop_after(first.index - 1);
            self.writer.reset_log();
            self.writer
                .append(log.after(log.checkpoint.as_ref().map_or(0, |it| it.index)).cloned().collect());
            self.forget_spilled();
        }
    }

    fn forget_spilled(&mut self) {
        self.log_mut().forget_spilled();
        self.keep_marks();
    }

    /// Takes what the disk had of the spilled entries from `first` on, and sends it to those who wait for it.
    pub fn handle_log_read(&mut self, first: u64, mut entries: Vec<Entry>) {
        let spilled = self.log().spill.indexes();
        let Some(before) = self.marks.at(first - 1).filter(|_| spilled.contains(&first)) else { return };
        let sound = before
            .followed_by(entries.iter())
            .take_while(|it| self.marks.at(it.at.index) == Some(*it))
            .count();
        if sound == 0 {
            tracing::warn!(
                first,
                "the log on disk lacks an entry that a replica needs, so that one gets a snapshot"
            );
            return self.forget_spilled();
        }
        entries.truncate(sound);
        self.log_mut().spill.handle_read(entries);
        let waits =
            |&id: &ReplicaId| self.is_leader() && self.progress(id).is_some_and(|it| it.next == first);
        for id in Vec::from_iter(self.membership().members().filter(waits)) {
            self.raft.raft.send_append(id.0);
        }
    }

    /// Has a new identity take part, with the membership and term that the log's state now has.
    pub fn begin(&mut self, floor: Position) {
        self.log_mut().state.identity = Some(Identity { floor, ..Identity::new(self.id, self.lineage) });
        self.restart();
    }

    fn restart(&mut self) {
        self.awaits_first_sync = !self.has_data();
        self.save_state();
        let log = std::mem::take(self.raft.mut_store());
        self.raft = start_raft(self.id, log).expect("Raft has run with this membership, or a muster made it");
        self.writer.forget_readies();
        self.marks.follow(&self.raft.raft.raft_log);
    }

    pub fn floor(&self) -> Position {
        self.log().state.identity.map(|identity| identity.floor).unwrap_or_default()
    }

    /// Whether, since it started, it has once had all that its leader had committed.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    pub fn log(&self) -> &Log {
        self.raft.store()
    }

    pub fn log_mut(&mut self) -> &mut Log {
        self.raft.mut_store()
    }

    pub fn membership(&self) -> &Membership {
        &self.log().state.membership
    }

    pub fn save_state(&mut self) {
        self.writer.save(&self.raft.store().state);
    }

    pub fn term(&self) -> u64 {
        self.raft.raft.term
    }

    pub fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<NodeId> {
        (self.raft.raft.leader_id != raft::INVALID_ID).then(|| ReplicaId(self.raft.raft.leader_id).node())
    }

    pub fn committed(&self) -> u64 {
        self.raft.raft.raft_log.committed
    }

    /// The last entry that is known to have committed, unless that was in an earlier era, which `recover` may have given up.
    /// After a restart Raft knows less. An entry for which this replica has been stranded counts too.
    pub fn known_commit(&self) -> Option<Mark> {
        let index = self.commit_in_log().max(self.stranded_by().map_or(0, |it| it.at.index));
        self.marks.at(index).filter(|it| Era::of(it.at.term) == Era::of(self.term()))
    }

    /// After a restart, the entries tell of more than Raft knows.
    pub fn commit_in_log(&self) -> u64 {
        let told = self.log().commit_told_after(self.committed());
        let told = told.filter(|&at| self.marks.at(at.index).is_some_and(|it| it.at == at));
        told.map_or(0, |at| at.index).max(self.committed())
    }

    /// Says of another replica's marks whether they would replace a commit of this one's, whatever their terms. That replica
    /// is in `term`. It is no fork unless it has committed them, or leads in our term or a later one.
    pub fn undoes_commit(&self, term: u64) -> impl Fn(&Mark) -> bool {
        let known = self.known_commit().filter(|_| !planted::is(Bug::TrustTermAndIndex));
        move |mark| {
            known.is_some_and(|it| {
                mark.at.index <= it.at.index && [term, mark.at.term].map(Era::of) == [Era::of(it.at.term); 2]
            }) && self.marks.differs_from(*mark)
        }
    }

    pub fn last_index(&self) -> u64 {
        self.raft.raft.raft_log.last_index()
    }

    /// On its disk, where a power cut cannot take it. etcd is told so, and from then on an empty disk is a loss.
    pub fn has_data(&self) -> bool {
        self.raft.raft.raft_log.persisted > 0 && !self.awaits_first_sync
    }

    /// Whether this replica leads, has applied an entry of its own term, and may propose.
    pub fn is_in_office(&self) -> bool {
        self.is_leader() && self.log().applied.term == self.term() && self.raft.raft.lead_transferee.is_none()
    }

    pub fn is_changing_membership(&self) -> bool {
        self.raft.raft.has_pending_conf()
    }

    pub fn progress(&self, id: ReplicaId) -> Option<Progress> {
        self.raft.raft.prs().get(id.0).map(|progress| Progress {
            matched: progress.matched,
            streaming: progress.state == ProgressState::Replicate,
            snapshot: (progress.state == ProgressState::Snapshot).then_some(progress.pending_snapshot),
            next: progress.next_idx,
            committed: progress.committed_index,
        })
    }

    pub fn silent_for(&self, now: Time, id: ReplicaId) -> Duration {
        self.heard.get(&id).map_or(Duration::MAX, |&at| now - at)
    }

    /// The leader's node has spoken for it.
    pub fn note_excuse(&mut self, now: Time) {
        self.company.note(now, ReplicaId(self.raft.raft.leader_id), &self.raft.store().state.membership);
    }

    pub fn majority_missed_for(&self, now: Time, election_timeout: Duration) -> Option<Duration> {
        let leader = ReplicaId(self.raft.raft.leader_id);
        self.company.missed_for(now, self.membership(), (self.id, leader), election_timeout)
    }

    /// Whether Raft would take this snapshot in place of its log.
    pub fn needs(&self, offer: &eraftpb::Message) -> bool {
        let (log, snapshot) = (&self.raft.raft.raft_log, offer.get_snapshot().get_metadata());
        offer.term >= self.term()
            && snapshot.index >= log.committed
            && !log.match_term(snapshot.index, snapshot.term)
    }

    /// Whether Raft would add this append's entries to its log.
    pub fn follows_on(&self, append: &eraftpb::Message) -> bool {
        append.term >= self.term() && self.raft.raft.raft_log.match_term(append.index, append.log_term)
    }

    /// Whether the message shows that this identity has lost what it had acknowledged.
    pub fn has_forgotten(&self, message: &eraftpb::Message, annex: &Annex) -> bool {
        annex.testimony.shows_loss(&self.raft.raft, self.reach(), message)
    }

    /// What a leader has acknowledged in its own term it knows to have committed. Its log may have grown again.
    fn reach(&self) -> u64 {
        if self.proposed_in == Some(self.term()) { self.committed() } else { self.last_index() }
    }

    pub fn judge(&mut self, message: &eraftpb::Message, annex: &Annex) -> Verdict {
        let (marks, leads_in) = (&annex.marks, self.is_leader().then(|| self.term()));
        use MessageType::*;
        let verdict = self.marks.judge(message, marks, annex.leaders_commit, leads_in);
        let is_from_leader = matches!(message.get_msg_type(), MsgAppend | MsgHeartbeat | MsgSnapshot);
        if verdict != Verdict::Sound || !is_from_leader || message.term < self.term() {
            return verdict;
        }
        let known = self.known_commit().map_or(0, |it| it.at.index);
        let shared = message.entries.iter().take_while(|it| it.index <= known);
        let brought = marks.first().into_iter().flat_map(|it| it.followed_by(shared.clone()));
        marks
            .iter()
            .copied()
            .chain(brought)
            .find(self.undoes_commit(message.term))
            .map_or(verdict, Verdict::Forked)
    }

    /// Whether this asks for a vote for a log that is worse than a muster has found.
    pub fn is_below_floor(&self, message: &eraftpb::Message) -> bool {
        matches!(message.get_msg_type(), MessageType::MsgRequestVote | MessageType::MsgRequestPreVote)
            && Position { term: message.log_term, index: message.index } < self.floor()
    }

    /// Whether this would help to elect a log that lacks a commit, of which this replica has only heard.
    fn is_below_hearsay(&self, message: &eraftpb::Message) -> bool {
        use MessageType::*;
        let candidate = match message.get_msg_type() {
            MsgRequestVote | MsgRequestPreVote => Position { term: message.log_term, index: message.index },
            MsgRequestVoteResponse | MsgRequestPreVoteResponse if !message.reject => self.marks.last().at,
            _ => return false,
        };
        // Raft refuses a worse log than its own, and learns of commits as it does.
        (self.marks.last().at..self.marks.hearsay.at).contains(&candidate)
            && !planted::is(Bug::TrustTermAndIndex)
    }

    /// Its sender has since acknowledged that entry. `raft` 0.7 would go back and send it all again, or a snapshot.
    fn is_stale_rejection(&self, message: &eraftpb::Message) -> bool {
        message.get_msg_type() == MessageType::MsgAppendResponse
            && message.reject
            && self.progress(ReplicaId(message.from)).is_some_and(|it| message.index <= it.matched)
            && message.term == self.term()
    }

    /// `raft` 0.7 sends no entries until its latest offer is acknowledged, though the log follows on from an earlier one.
    fn end_needless_snapshot(&mut self, message: &eraftpb::Message) {
        let reaches_the_log = message.get_msg_type() == MessageType::MsgAppendResponse
            && !message.reject
            && message.term == self.term()
            && message.index >= self.log().base().index;
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(message.from).filter(|_| reaches_the_log)
            && progress.state == ProgressState::Snapshot
            && message.index > progress.matched
        {
            progress.pending_snapshot = progress.pending_snapshot.min(message.index);
        }
    }

    pub fn step(&mut self, now: Time, mut message: eraftpb::Message, annex: &Annex) {
        use MessageType::*;
        let kind = message.get_msg_type();
        if message.to != self.id.0
            || self.is_below_floor(&message)
            || self.is_below_hearsay(&message)
            || self.witness.refutes(&message, &annex.testimony)
            || kind == MsgTimeoutNow && self.must_not_stand()
        {
            return;
        }
        self.company.note(now, ReplicaId(message.from), &self.raft.store().state.membership);
        match kind {
            MsgAppend | MsgHeartbeat | MsgSnapshot if message.term >= self.term() => {
                self.leader_heard_at = Some(now);
                if kind == MsgHeartbeat {
                    self.leaders_commit = annex.leaders_commit;
                    if annex.counted == Some(Counted::CaughtUp) {
                        self.commit_when_counted = self.commit_when_counted.or(annex.leaders_commit);
                    }
                    self.witness.handle_heartbeat(&annex.testimony);
                }
            }
            MsgRequestVote if self.raft.raft.state == StateRole::Candidate && message.term == self.term() => {
                self.split_in = Some(message.term)
            }
            MsgAppendResponse | MsgHeartbeatResponse => drop(self.heard.insert(ReplicaId(message.from), now)),
            _ => {}
        }
        if kind == MsgAppendResponse {
            self.probes.note_answer(&message);
        }
        if self.is_stale_rejection(&message) {
            return;
        }
        self.end_needless_snapshot(&message);
        // Raft would commit whatever this log has there. If the leader has dropped that entry, nothing shows that it is the same.
        if kind == MsgHeartbeat && annex.marks.iter().all(|it| it.at.index != message.commit) {
            message.commit = 0;
        }
        // Raft refuses messages from incarnations that are no longer members, which is as it should be.
        let _ = self.raft.step(message);
        self.marks.follow(&self.raft.raft.raft_log);
    }

    /// `rank` is this node's place in the layout's wish. The earlier ones stand for election sooner.
    pub fn tick(&mut self, now: Time, period: Duration, rank: usize) {
        if self.must_not_stand() || self.leader_heard_at > Some(now) || self.waits_for_votes(period) {
            return;
        }
        let rank = match self.candidacy() {
            Candidacy::AsUsual => rank,
            Candidacy::Last => rank.max(LAST_RANK),
            Candidacy::NotYet => return,
        };
        if self.raft.raft.election_elapsed == 0 {
            self.timeout_ticks = ELECTION_TICKS + 3 * rank.min(LAST_RANK) + self.rng.random_range(0..3);
        }
        if self.dozes_until(period).is_some_and(|until| now >= until) {
            self.raft.raft.election_elapsed = DOZE_TICKS - 1;
        }
        let has_just_lost_it =
            self.leader_heard_at.is_some_and(|at| now - at < 2 * ELECTION_TICKS as u32 * period);
        let is_split = self.raft.raft.state == StateRole::Candidate && self.split_in == Some(self.term());
        if (self.raft.raft.state == StateRole::PreCandidate || is_split)
            && has_just_lost_it
            && self.raft.raft.election_elapsed + 1 >= ASK_AGAIN_TICKS + rank
        {
            self.raft.raft.election_elapsed = self.timeout_ticks;
        }
        self.raft.raft.set_randomized_election_timeout(self.timeout_ticks);
        let successor = self.raft.raft.lead_transferee.filter(|_| now < self.hands_over_until);
        self.raft.tick();
        if self.is_leader() {
            self.leader_heard_at = Some(now);
            // Raft gives up after one timeout. Our next entry would then spoil the successor's election.
            self.raft.raft.lead_transferee = self.raft.raft.lead_transferee.or(successor);
        }
    }

    /// Call it once in each tick.
    fn candidacy(&mut self) -> Candidacy {
        if self.leader().is_none() {
            return self.deposal.tick(self.term());
        } else if self.is_leader() && self.raft.raft.lead_transferee.is_none() {
            self.deposal.note_lead(self.term());
        } else {
            self.deposal = Deposal::default();
        }
        Candidacy::AsUsual
    }

    /// Raft's new leader must have its whole log on disk. A vote request waits for that, but a lone voter sends none.
    fn must_not_stand(&self) -> bool {
        let log = &self.raft.raft.raft_log;
        let would_win_at_once = || !self.is_leader() && self.membership().is_quorum(|id| id == self.id);
        self.is_installing() || log.persisted < log.last_index() && would_win_at_once()
    }

    /// Whether this tick is left out, so that the election in which this replica has voted can end.
    fn waits_for_votes(&mut self, period: Duration) -> bool {
        let Some(failures) = self.ballots.checked_sub(1).filter(|_| self.leader().is_none()) else {
            return false;
        };
        if !self.writer.is_settled() {
            return true;
        }
        self.held_for += period;
        let timeout = ELECTION_TICKS as u32 * period;
        self.held_for <= patience::for_election(timeout, self.writer.times.usual(), failures)
    }

    /// A leader's heartbeats, out of turn.
    pub fn ping(&mut self, now: Time) {
        if self.is_leader() {
            self.leader_heard_at = Some(now);
            self.raft.ping();
        }
    }

    pub fn has_heard_all_since(&self, at: Time) -> bool {
        self.membership().members().all(|id| id == self.id || self.heard.get(&id) >= Some(&at))
    }

    /// Until when a follower needs no tick, if it has just heard its leader. The next one makes up for those.
    pub fn dozes_until(&self, period: Duration) -> Option<Time> {
        let is_led = self.leader().is_some() && !self.is_leader() && self.raft.raft.election_elapsed <= 1;
        self.leader_heard_at.filter(|_| is_led).map(|at| at + DOZE_TICKS as u32 * period)
    }

    /// Whether a snapshot is on its way to disk. Raft cannot stand for election meanwhile: it would look
    /// for the entries that the snapshot has replaced.
    pub fn is_installing(&self) -> bool {
        let log = &self.raft.raft.raft_log;
        log.applied + 1 < log.first_index()
    }

    /// Stands for election after a few ticks, unless a leader is heard from first.
    pub fn hasten_election(&mut self, rank: usize) {
        let left = self.timeout_ticks.saturating_sub(self.raft.raft.election_elapsed);
        self.timeout_ticks = 2 * ELECTION_TICKS - 1;
        self.raft.raft.election_elapsed = self.timeout_ticks - left.min(2 + 2 * rank.min(4));
    }

    /// Call it when the log's base has moved.
    pub fn keep_marks(&mut self) {
        self.marks.keep(self.raft.store().base().index, &self.reached());
    }

    pub fn marks_to_save(&self) -> Vec<u8> {
        self.marks.save(self.log().applied.index, &self.reached())
    }

    /// How far the others have got. Only a leader knows that of a learner, or of a replica that is pulling a snapshot. If that
    /// one needs another, these marks spare it a copy of the first.
    fn reached(&self) -> Vec<u64> {
        let progress = self.membership().members().filter_map(|id| self.progress(id));
        let led =
            progress.map(|it| it.snapshot.unwrap_or(it.matched)).filter(|&it| it > 0 && self.is_leader());
        self.witness.acknowledged().into_iter().chain(led).collect()
    }

    /// Returns the entry's index.
    pub fn propose(&mut self, data: Vec<u8>) -> u64 {
        self.proposed_in = Some(self.term());
        let pending = self.is_founded_for_good.then(|| self.last_index() - self.committed());
        let signature = log::signature(self.id.node(), pending);
        self.raft.propose(signature, data).expect("a leader in office may propose");
        self.last_index()
    }

    /// The entry carries the whole membership, so that it means the same whatever a replica had before.
    pub fn propose_membership(&mut self, membership: &Membership) {
        let context = postcard::to_stdvec(membership).expect("a membership is plain data");
        self.proposed_in = Some(self.term());
        // While its voters are joint, Raft takes only a change that it reads as leaving that state.
        match self.membership().outgoing.is_empty() {
            true => self.raft.propose_conf_change(context, ConfChange::default()),
            false => self.raft.propose_conf_change(context, ConfChangeV2::default()),
        }
        .expect("a leader in office may propose");
    }

    pub fn transfer_leadership(&mut self, to: ReplicaId, at_least_until: Time) {
        (self.hands_over_until, self.deposal) = (at_least_until, Deposal::default());
        self.raft.transfer_leader(to.0);
    }

    /// If it has been elected and has not taken office. It never will while its log hangs.
    pub fn pass_on_unused_lead(&mut self, now: Time) {
        let has_all = |&id: &ReplicaId| {
            id != self.id && self.progress(id).is_some_and(|it| it.matched == self.last_index())
        };
        let voters = self.membership().voters.iter().copied();
        if self.is_leader()
            && self.log().applied.term < self.term()
            && let Some(heir) = voters.filter(has_all).min_by_key(|&id| self.silent_for(now, id))
        {
            self.transfer_leadership(heir, now);
        }
    }

    pub fn snapshot_failed(&mut self, to: ReplicaId) {
        self.raft.report_snapshot(to.0, SnapshotStatus::Failure);
    }

    /// Whether Raft has accepted a snapshot that the disk has not been told of.
    pub fn has_snapshot_to_take(&self) -> bool {
        self.raft.snap().is_some()
    }

    pub fn has_work(&self) -> bool {
        self.raft.has_ready()
    }

    /// Takes one round of Raft's output: queues its writes, sends what may be sent, and hands over what
    /// has been committed.
    pub fn advance(&mut self, committed: &mut Vec<Committed>) -> Result<(), Damaged> {
        self.release_synced();
        if !self.raft.has_ready() {
            self.tell_raft_of_applied();
            return Ok(());
        }
        self.marks.follow(&self.raft.raft.raft_log);
        let mut ready = self.raft.ready();
        for mut message in ready.take_messages() {
            if self.progress(ReplicaId(message.to)).is_some_and(|it| !it.streaming) {
                self.probes.empty_if_repeated(&mut message);
            }
            let signed = self.sign(message);
            self.outbox.push(signed);
        }
        self.save_term_and_vote();
        let mut memberships = Vec::new();
        if !ready.snapshot().is_empty() {
            let (checkpoint, membership) = log::decode_snapshot(&ready.snapshot().data)?;
            // The membership goes to disk first: the entries that made it will not be in the log. So does `filled_to`.
            self.adopt(membership.clone());
            self.save_state();
            memberships.push(membership);
            self.log_mut().restore(checkpoint.clone());
            self.marks.inherit(&checkpoint);
            self.writer.install(checkpoint.clone());
            committed.push(Committed::Snapshot(checkpoint));
        }
        for entry in ready.take_committed_entries() {
            self.log_mut().applied = Position::of(&entry);
            self.marks.note_applied(&entry);
            self.log_mut().pace.note_committed(log::size_of(&entry));
            match log::membership_in(&entry)? {
                Some(membership) => memberships.push(membership),
                None => committed.push(Committed::Entry(entry)),
            }
        }
        self.log_mut().append(ready.entries());
        self.writer.append(ready.take_entries());
        for message in ready.take_persisted_messages() {
            let (kind, signed) = (message.get_msg_type(), self.sign(message));
            // A heartbeat's answer vouches for nothing on disk, and a slow disk should not look like a dead one.
            match kind {
                MessageType::MsgHeartbeatResponse => self.outbox.push(signed),
                _ => self.writer.after_sync().messages.push(signed),
            }
        }
        self.writer.after_sync().ready = Some(ready.number());
        self.raft.advance_append_async(ready);
        self.release_synced();

        if let Some(membership) = memberships.into_iter().max_by_key(|membership| membership.version) {
            self.adopt(membership);
            self.tell_raft_of_membership();
        }
        self.tell_raft_of_applied();
        Ok(())
    }

    fn sign(&mut self, message: eraftpb::Message) -> (NodeId, Message) {
        let (reach, committed) = (self.reach(), self.committed());
        let annex = Annex {
            marks: self.marks.of(&message, self.term(), committed),
            testimony: self.witness.testify(&self.raft.raft, reach, &message),
            leaders_commit: (message.get_msg_type() == MessageType::MsgHeartbeat).then_some(committed),
            ..Annex::default()
        };
        (ReplicaId(message.to).node(), Message::Raft(Box::new(message), annex))
    }

    fn save_term_and_vote(&mut self) {
        let (term, vote) = (self.term(), self.raft.raft.vote);
        let led_in = self.is_leader().then_some(term).or(self.log().state.led_in);
        let state = &mut self.raft.mut_store().state;
        let identity = state.identity.map(|identity| Identity { vote, ..identity });
        if vote != raft::INVALID_ID && (state.term, state.identity) != (term, identity) {
            (self.ballots, self.held_for) = (self.ballots.saturating_add(1), Duration::ZERO);
        }
        if (state.term, state.identity, state.led_in) != (term, identity, led_in) {
            (state.term, state.identity, state.led_in) = (term, identity, led_in);
            self.save_state();
        }
    }

    /// A snapshot counts as applied only once it is on disk.
    fn tell_raft_of_applied(&mut self) {
        let goal = self.commit_when_counted.into_iter().chain(self.leaders_commit).min();
        self.has_caught_up |= self.is_leader() || goal.is_some_and(|it| self.log().applied.index >= it);
        if self.log().applied.term == self.term() {
            self.ballots = 0;
        }
        let applied = self.log().applied.index.min(self.raft.raft.raft_log.persisted);
        if applied > self.raft.raft.raft_log.applied {
            self.raft.advance_apply_to(applied);
        }
    }

    fn release_synced(&mut self) {
        // The state that was saved at the restart is behind all of that log.
        self.awaits_first_sync &= !self.writer.is_settled();
        if planted::is(Bug::ReplyBeforeSync) {
            self.writer.pretend_synced();
        }
        let mut synced = self.writer.poll_synced();
        self.outbox.append(&mut synced.messages);
        if let Some(number) = synced.ready {
            self.raft.on_persist_ready(number);
        }
    }

    /// Records a membership, unless a later one is known. That happens when the log is replayed.
    pub fn adopt(&mut self, membership: Membership) {
        if membership.version > self.membership().version {
            self.heard.retain(|&id, _| membership.contains(id));
            self.log_mut().state.membership = membership;
            self.save_state();
        }
    }

    /// A muster's membership is in no log, so a voter that it did without hears of it in a hello. One that still
    /// leads would count the new voters in its old term.
    pub fn hear_of(&mut self, membership: &Membership) {
        let is_from_muster = membership.version.index == 0;
        if is_from_muster
            && !self.is_leader()
            && membership.version > self.membership().version
            && membership.voters.contains(&self.id)
        {
            self.adopt(membership.clone());
            self.tell_raft_of_membership();
        }
    }

    fn tell_raft_of_membership(&mut self) {
        use ConfChangeType::*;
        let has = self.membership().clone();
        if self.is_leader() && !has.voters.contains(&self.id) {
            self.raft.raft.become_follower(self.term(), raft::INVALID_ID);
        }
        if !self.raft.raft.prs().conf().to_conf_state().voters_outgoing.is_empty() {
            if self.raft_has_our_members() {
                return;
            }
            self.raft.apply_conf_change(&ConfChangeV2::default()).expect("its voters are joint");
        }
        // Raft becomes joint only from the outgoing voters.
        let had = self.raft.raft.prs().conf().to_conf_state();
        let first = if has.outgoing.is_empty() { &has.voters } else { &has.outgoing };
        let voters = first.iter().filter(|id| !had.voters.contains(&id.0));
        let learners = has.learners.iter().filter(|id| !had.learners.contains(&id.0));
        let is_gone = |id| {
            !has.contains(id)
                || had.voters.contains(&id.0) && !first.contains(&id) && !has.learners.contains(&id)
        };
        let gone = had.voters.iter().chain(&had.learners).filter(|&&id| is_gone(ReplicaId(id)));
        let changes = (voters.map(|id| (AddNode, id.0)))
            .chain(learners.map(|id| (AddLearnerNode, id.0)))
            .chain(gone.map(|&id| (RemoveNode, id)));
        for (change_type, node_id) in changes {
            let change = ConfChange { change_type, node_id, ..ConfChange::default() };
            self.raft.apply_conf_change(&change).expect("a voter always remains");
        }
        if !has.outgoing.is_empty() {
            let change = |id: ReplicaId| ConfChangeSingle {
                change_type: if has.voters.contains(&id) { AddNode } else { RemoveNode },
                node_id: id.0,
                ..Default::default()
            };
            let (transition, changes) =
                (ConfChangeTransition::Explicit, has.electors().map(change).collect());
            let joint = ConfChangeV2 { transition, changes, ..Default::default() };
            self.raft.apply_conf_change(&joint).expect("a voter always remains");
        }
        assert!(self.raft_has_our_members(), "Raft has other members than {has:?}");
    }

    fn raft_has_our_members(&self) -> bool {
        let (rafts, ours) = (self.raft.raft.prs().conf().to_conf_state(), self.membership());
        let is_same = |rafts: &[u64], ours: &[ReplicaId]| {
            rafts.len() == ours.len() && ours.iter().all(|id| rafts.contains(&id.0))
        };
        is_same(&rafts.voters, &ours.voters)
            && is_same(&rafts.voters_outgoing, &ours.outgoing)
            && is_same(&rafts.learners, &ours.learners)
    }
}

#[cfg(test)]
mod tests;
