//! Keeping a cell's replicas in step. It knows of entries and checkpoints, and nothing of what is in them.
//!
//! Raft itself is a library. Each part below uses only those above it, and [`Replication`] joins them.
//!
//! | part                         | what it is                                                     |
//! |------------------------------|----------------------------------------------------------------|
//! | `membership`, `log`          | the log in memory, and who is in the group                     |
//! | `evidence`                   | what replicas know and tell of each other's logs and disks     |
//! | `message`, `writer`, `group` | Raft, with what it sends and writes                            |
//! | `steward`                    | who joins, who leaves, and who should lead                     |
//! | `quiescence`                 | how an idle cell saves its ticks and heartbeats                |
//! | `snapshot`, `supply`         | catching up                                                    |
//! | `room`                       | what gives way when a disk is full                             |
//! | `restart`                    | the defence that lets a replica come back with any disk        |

mod company;
mod config;
mod deposal;
mod evidence;
mod group;
mod log;
mod membership;
mod message;
mod pace;
mod patience;
mod probes;
mod quiescence;
mod reading;
mod restart;
mod retention;
mod room;
mod rounds;
mod setting;
mod snapshot;
mod spill;
mod status;
mod steward;
mod supply;
mod writer;

use std::time::Duration;

use raft::eraftpb::{self, MessageType};
use rand::Rng;
use unzoned_base::Key;
use unzoned_wire::disk::{self, Checkpoint, Damaged, DiskRequest, Recovered, Stored};
use unzoned_wire::query::{self, Decree};
use unzoned_wire::{
    Counters, Era, Event, Fitness, Fullness, Headroom, LostWrites, NodeId, Objection, Origin, Petition,
    Position, Role, Roll, Time, Uptime, Wish, planted, position,
};

pub use self::config::Config;
use self::evidence::report::Report;
use self::evidence::standing::{Counted, Standing};
pub use self::group::Committed;
use self::group::{ELECTION_TICKS, Group};
use self::log::{Log, State};
pub use self::log::{decode_snapshot, size_of};
use self::membership::Membership;
pub use self::membership::ReplicaId;
pub use self::message::Message;
use self::message::{Annex, Condition};
use self::quiescence::{Phase, Quiescence};
use self::reading::Bookmarks;
use self::restart::{Defence, Restart};
pub use self::setting::Setting;
use self::snapshot::Download;
use self::steward::{Steward, Survey};
use self::supply::Supply;

/// In election timeouts: long enough for the others to miss a leader, and for two elections.
const SILENT_FOR: u32 = 4;

/// Something that the group needs of its leader, between two of the leader's own entries.
#[derive(Debug)]
pub enum Chore {
    ChangeMembership(Membership),
    HandOver(ReplicaId),
}

pub struct Replication {
    group: Group,
    steward: Steward,
    standing: Standing,
    download: Download,
    supply: Supply,
    bookmarks: Bookmarks,
    disk: Vec<DiskRequest>,
    next_tick: Time,
    quiescence: Quiescence,
    /// What the last heartbeat said of its sender's node.
    leaders_fitness: Option<(NodeId, Fitness)>,
    /// The store is writing a checkpoint, and cannot take a snapshot meanwhile.
    checkpointing: bool,
    /// Spilled entries have been asked of the disk.
    is_reading_log: bool,
    /// See [`Replication::make_way_if_shunned`].
    silent_until: Time,
    /// Its disk had nothing of the cell when it started.
    is_newcomer: bool,
    headroom: Headroom,
    /// The size of the last thing that it was sent, if it had no room for that.
    refused: Option<u64>,
    restart: Restart,
}

impl Replication {
    pub fn new(node: NodeId, seed: u64, disk: Recovered) -> Result<Replication, Damaged> {
        let state = disk.state.map_or(Ok(State::default()), |state| State::decode(&state));
        let state = state.map_err(|error| Damaged(format!("the log's state: {error}")))?;
        let (log, reset) = Log::recover(state, disk.checkpoint, disk.entries)?;
        let mut group = Group::new(node, seed, log, disk.lineage)?;
        if reset {
            group.writer.reset_log();
        }
        // What was read back may never have been synced. This makes sure of it before we vouch for it.
        group.save_state();
        Ok(Replication {
            is_newcomer: group.last_index() == 0,
            silent_until: Time(0),
            headroom: Headroom::default(),
            refused: None,
            group,
            steward: Steward::default(),
            standing: Standing::default(),
            download: Download::default(),
            supply: Supply::default(),
            bookmarks: Bookmarks::default(),
            disk: Vec::new(),
            next_tick: Time(0),
            quiescence: Quiescence::default(),
            leaders_fitness: None,
            checkpointing: false,
            is_reading_log: false,
            restart: Restart::default(),
        })
    }

    pub fn handle_message(
        &mut self,
        setting: &Setting,
        from: NodeId,
        message: Message,
        counters: &mut Counters,
    ) {
        if !message.is_heartbeat() {
            self.rouse(setting.now);
        }
        let Some(message) = self.defence().handle_message(setting, from, message, counters) else { return };
        let group = &mut self.group;
        let bytes_per_s = |is_urgent| if is_urgent { u64::MAX } else { setting.config.snapshot_bytes_per_s };
        match message {
            Message::Raft(message, annex) => self.handle_raft(setting, *message, &annex, counters),
            Message::PullBooks { of, ticket, .. } | Message::Pull { of, ticket, .. }
                if of == group.id && self.supply.has_sent(from, ticket) =>
            {
                self.supply.handle_staging(setting.now, from);
                group.outbox.push((from, Message::Sent { ticket }));
            }
            Message::Sent { ticket } => self.download.handle_sent(setting.now, ticket),
            Message::PullBooks { of, ticket, index, offset } if of == group.id => {
                let piece = self.supply.piece_of_books(setting, group, (from, ticket), index, offset);
                group.outbox.extend(piece.map(|piece| (from, piece)));
            }
            Message::Books { ticket, piece, is_last, is_urgent } => {
                self.download.handle_books(setting.now, ticket, &piece, is_last, bytes_per_s(is_urgent));
            }
            Message::Pull { of, ticket, after } if of == group.id => {
                self.disk.extend(self.supply.handle_pull(setting, from, ticket, after))
            }
            Message::Staging => self.supply.handle_staging(setting.now, from),
            Message::Stopping => self.steward.note_stopping(setting.now, from),
            Message::Chunk { ticket, objects, reflects, is_urgent } => {
                self.disk.extend(self.download.handle_chunk(
                    setting.now,
                    ticket,
                    (objects, reflects),
                    bytes_per_s(is_urgent),
                ));
            }
            _ => {}
        }
    }

    fn handle_raft(
        &mut self,
        setting: &Setting,
        message: eraftpb::Message,
        annex: &Annex,
        counters: &mut Counters,
    ) {
        let now = setting.now;
        if !self.defence().admits(setting, &message, annex) {
            return;
        }
        if let Some(counted) = annex.counted.filter(|_| message.term >= self.group.term()) {
            self.standing.note(now, setting.config.election_timeout, self.group.id, counted);
        }
        if message.get_msg_type() == MessageType::MsgHeartbeat && message.term >= self.group.term() {
            self.leaders_fitness =
                annex.condition.and_then(|it| Some((ReplicaId(message.from).node(), it.fitness?)));
            self.group.step(now, message, annex);
            if annex.is_quiescent && self.group.leader_heard_at == Some(now) {
                self.group.leader_heard_at = Some(now + quiescence::interval(setting.config));
            }
            return;
        }
        if let Some(condition) = annex.condition {
            self.steward.note_condition(ReplicaId(message.from), condition);
        }
        let is_snapshot = message.get_msg_type() == MessageType::MsgSnapshot && self.group.needs(&message);
        if !message.entries.is_empty() && self.group.follows_on(&message) && !self.takes_entries() {
            return;
        }
        if !is_snapshot {
            return self.group.step(now, message, annex);
        }
        if self.defence().keeps_its_branch(setting, ReplicaId(message.from).node()) {
            return;
        }
        let bytes = annex.snapshot_bytes.max(1);
        // The leader offers it again if we are not ready for it now.
        if (self.download.is_pulling() || self.takes_snapshot(bytes))
            && self.is_store_free()
            && self.download.handle_offer(now, (message, bytes), self.group.rng.random())
        {
            counters.count(Event::SnapshotsStarted);
        }
    }

    fn defence(&mut self) -> Defence<'_> {
        let is_store_free = self.is_store_free();
        let Replication { restart, group, download, .. } = self;
        Defence { restart, group, download, is_store_free }
    }

    fn is_store_free(&self) -> bool {
        !self.checkpointing && self.group.writer.is_settled() && !self.group.has_snapshot_to_take()
    }

    /// Whether another leads, and nothing but entries is on its way to this one's disk.
    pub fn only_follows(&self) -> bool {
        self.group.leader().is_some_and(|leader| leader != self.group.id.node())
            && self.group.writer.is_settled()
            && !self.group.has_snapshot_to_take()
            && !self.download.is_active()
    }

    pub fn handle_suspicion(&mut self, setting: &Setting, node: NodeId, counters: &mut Counters) {
        if self.group.leader() == Some(node) && !self.group.is_leader() {
            counters.count(Event::LeadersSuspected);
            self.group.hasten_election(setting.rank(&self.group));
        }
    }

    /// The leader's node says that the leader is at work.
    pub fn handle_excuse(&mut self, now: Time) {
        self.group.note_excuse(now);
    }

    /// Something has happened, so the cell is not idle.
    pub fn rouse(&mut self, now: Time) {
        let group = &mut self.group;
        if self.quiescence.rouse(now) {
            group.ping(now);
        }
        if group.leader_heard_at > Some(now) {
            group.leader_heard_at = Some(now);
            let others = group.membership().members().filter(|id| id.node() != group.id.node());
            let calls = Vec::from_iter(others.map(|id| (id.node(), Message::Rouse)));
            group.outbox.extend(calls);
        }
    }

    pub fn take_refuted_lineage(&mut self) -> Option<u64> {
        self.restart.take_refuted_lineage()
    }

    pub fn reseed(&mut self, seed: u64) {
        self.group.rng = rand::SeedableRng::seed_from_u64(seed);
    }

    pub fn set_lineage(&mut self, lineage: u64) {
        self.defence().set_lineage(lineage);
    }

    pub fn handle_decree(&mut self, setting: &Setting, decree: Decree) {
        self.defence().handle_decree(setting, decree);
    }

    /// The cell has been released in this era, as that node knows.
    pub fn handle_successor(&mut self, node: NodeId, era: Era) {
        self.defence().handle_successor(node, era);
    }

    /// This reaches the disk before any entry that is proposed after it.
    pub fn note_released(&mut self, era: Era) {
        if era > self.released() {
            self.group.log_mut().state.released = era;
            self.group.save_state();
        }
    }

    pub fn released(&self) -> Era {
        self.group.log().state.released
    }

    pub fn set_lost_writes(&mut self, lost_writes: LostWrites) {
        self.group.lost_writes = lost_writes;
    }

    /// Returns whether that is news.
    pub fn set_etcd_contact(&mut self, contact: Option<u64>) -> bool {
        self.group.vigil.set_contact(contact)
    }

    pub fn handle_synced(&mut self, now: Time) {
        self.group.writer.handle_synced(now);
    }

    pub fn handle_scanned(&mut self, config: &Config, ticket: u64, objects: Vec<(Key, Stored)>) {
        let reflects = self.group.log().applied.max(self.group.log().state.filled_to);
        self.group.outbox.extend(self.supply.handle_scanned(config, ticket, objects, reflects));
    }

    pub fn handle_log_read(&mut self, first: u64, entries: Vec<eraftpb::Entry>) {
        self.is_reading_log = false;
        self.group.handle_log_read(first, entries);
    }

    pub fn handle_staged(&mut self, setting: &Setting) {
        if let Some((offer, reflects)) = self.download.handle_staged(setting.now) {
            let filled_to = &mut self.group.log_mut().state.filled_to;
            *filled_to = reflects.max(*filled_to);
            self.defence().handle_snapshot(setting, offer);
        }
    }

    /// Whether a checkpoint may start now. If so, it counts as started.
    pub fn begin_checkpoint(&mut self) -> bool {
        let free = !self.checkpointing && !self.download.is_active() && self.group.writer.is_settled();
        let begins = free && !self.group.has_snapshot_to_take();
        self.checkpointing |= begins;
        begins
    }

    pub fn handle_checkpointed(&mut self, setting: &Setting, checkpoint: Checkpoint) {
        self.checkpointing = false;
        self.truncate(setting, checkpoint);
    }

    fn truncate(&mut self, setting: &Setting, checkpoint: Checkpoint) {
        let (bookmark, is_tight) =
            (self.bookmarks.earliest(setting.now), self.headroom.fullness >= Fullness::Tight);
        self.disk.extend(self.supply.truncate(setting, &mut self.group, checkpoint, bookmark, is_tight));
        self.group.keep_marks();
    }

    /// Runs timeouts, and returns what the leader should see to.
    pub fn tick(&mut self, setting: &Setting) -> Option<Chore> {
        let Setting { now, wish, config, .. } = *setting;
        if setting.stopping || self.is_quiescent() && !self.group.is_in_office() {
            self.rouse(now);
        }
        self.group.is_founded_for_good = setting.world_opened;
        let leader = self.leader_heard(setting);
        self.download.abandon_unless(|offer| self.group.needs(offer));
        self.review_download();
        if self.is_store_free() {
            self.disk.extend(self.download.poll_clearing());
            if self.headroom.fullness >= Fullness::Tight
                && let Some(checkpoint) = self.group.log().kept_behind()
            {
                self.truncate(setting, checkpoint.clone());
            }
        }
        let still_stands = |offer: &eraftpb::Message| leader == Some(ReplicaId(offer.from).node());
        if let Some(pull) = self.download.poll_pull(now, config.election_timeout, still_stands) {
            self.defence().show_log_before_it_is_replaced(setting);
            self.group.outbox.push(pull);
        }
        let answered = match self.quiescence.phase {
            Phase::Asleep { until } => {
                if now >= until {
                    self.ask_to_quiesce(setting);
                }
                return None;
            }
            Phase::Asked { at } if self.group.has_heard_all_since(at) => Some(at),
            _ if now < self.next_tick => return None,
            _ => None,
        };
        // One tick, however long it has been: after a pause, the news is still in the sockets.
        self.next_tick = now + tick_period(config);
        let chore = self.run_tick(setting, answered.is_none());
        let survey = Survey { now, group: &self.group, wish, election_timeout: config.election_timeout };
        let may_quiesce = self.quiescence.is_idle(now, config)
            && chore.is_none()
            && self.term_in_office().is_some()
            && self.steward.is_all_well(&survey);
        match answered {
            _ if !may_quiesce => self.quiescence.phase = Phase::Awake,
            Some(at) => self.quiescence.phase = Phase::Asleep { until: at + quiescence::interval(config) },
            None if self.is_quiescent() => {}
            None => self.ask_to_quiesce(setting),
        }
        chore
    }

    fn ask_to_quiesce(&mut self, &Setting { now, config, .. }: &Setting) {
        (self.quiescence.phase, self.next_tick) = (Phase::Asked { at: now }, now + tick_period(config));
        self.group.ping(now);
    }

    fn run_tick(&mut self, setting: &Setting, ticks_raft: bool) -> Option<Chore> {
        let Setting { now, wish, config, .. } = *setting;
        if !self.defence().takes_part(setting) {
            return None;
        }
        self.supply.sweep(setting);
        let members = self.group.membership().members().count();
        self.group.log_mut().pace.tick(config.catch_up_bytes, members);
        // One heartbeat would not do, since it may have been long on its way.
        let is_counted = self.standing.counted_until(self.group.id).is_some_and(|until| now < until);
        let is_led = self.leader_heard(setting).is_some();
        self.group.vigil.tick(now, self.standing.caught_up_at().filter(|_| is_counted && is_led));
        self.defence().tick(setting);
        if ticks_raft && !self.restart.is_pledged() {
            self.group.tick(now, tick_period(config), setting.rank(&self.group));
        }
        // Even before it is in office: its first entry may need a replica that lacks a snapshot.
        if self.group.is_leader() {
            self.download.abandon();
            self.supply.retry_snapshots(setting, &mut self.group);
        }
        if !self.group.is_in_office() {
            self.steward.rest(&self.group);
            // Or the leader would give the snapshot up for lost, and let go of the log that follows it.
            let installs = self.group.is_installing().then_some(Message::Staging);
            self.group.outbox.extend(self.group.leader().zip(installs));
            if setting.stopping {
                self.group.pass_on_unused_lead(now);
            }
            let plea = setting.stopping.then_some(Message::Stopping);
            self.group.outbox.extend(self.group.leader().zip(plea));
            return None;
        }
        let survey = Survey { now, group: &self.group, wish, election_timeout: config.election_timeout };
        self.steward.time_rounds(&survey);
        if survey.has_quorum() {
            self.standing.note(now, config.election_timeout, self.group.id, Counted::CaughtUp);
        }
        // A layout that does not know the cell is no wish to be rid of its replicas.
        if self.group.is_changing_membership() || wish.seats.is_empty() {
            return None;
        }
        let era = Era::of(self.group.term());
        let heard = self.restart.hellos(now, config.election_timeout / 2);
        // The term of one from a later era would become ours, and pass our log off as that era's.
        let fits = |it: &&Report| !it.is_before(era) && !it.is_rival_of(era) && Era::of(it.term) <= era;
        let applicants: Vec<_> = heard.filter(fits).map(|report| report.id).collect();
        let change = self.steward.next_membership(&survey, &applicants).map(Chore::ChangeMembership);
        let is_uploading = self.supply.is_uploading(setting, &self.group);
        change.or_else(|| self.steward.successor(&survey, setting, is_uploading).map(Chore::HandOver))
    }

    /// After `recover` a minority commits. It would do so behind a promotion too, and the new voter could not tell.
    pub fn may_propose(&self, wish: &Wish) -> bool {
        !self.group.is_changing_membership() || self.group.membership().quorum() > wish.seats.len() / 2
    }

    pub fn propose(&mut self, data: Vec<u8>) -> u64 {
        self.supply.note_logged(data.len());
        self.group.propose(data)
    }

    pub fn propose_membership(&mut self, membership: &Membership) {
        tracing::debug!(?membership, "changing the membership");
        self.group.propose_membership(membership);
    }

    pub fn hand_over(&mut self, now: Time, config: &Config, to: ReplicaId) {
        let wait = patience::for_handover(config.election_timeout, self.steward.sync_time(&self.group, to));
        self.group.transfer_leadership(to, now + wait);
    }

    /// For a leader that commits nothing, and so cannot hand over. If better nodes can elect one of themselves, it keeps
    /// silent until they have. To Raft, those packets are lost.
    pub fn make_way_if_shunned(&mut self, setting: &Setting) {
        let Some(own) = setting.fitness.filter(|it| it.is_shunned && setting.now >= self.silent_until) else {
            return;
        };
        let is_better = |id: ReplicaId| {
            self.steward
                .fellows(setting, &self.group)
                .any(|(node, its)| node == id.node() && own.yields_to(its))
                && self.group.silent_for(setting.now, id) <= setting.config.election_timeout
        };
        if self.group.membership().is_quorum(is_better) {
            tracing::warn!("it is shunned and commits nothing, so it lets the others elect a leader");
            self.silent_until = setting.now + SILENT_FOR * setting.config.election_timeout;
        }
    }

    pub fn advance(&mut self, committed: &mut Vec<Committed>) -> Result<(), Damaged> {
        self.group.advance(committed)
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.group.writer.backlog_bytes()
    }

    pub fn drain_disk_requests(&mut self, now: Time) -> impl Iterator<Item = DiskRequest> {
        if !self.is_reading_log {
            let read = self.group.log_mut().spill.poll_read();
            self.is_reading_log = read.is_some();
            self.disk.extend(read);
        }
        self.disk.drain(..).chain(self.group.writer.poll_request(now))
    }

    /// Raft asks nothing of a node that is off the roll, or on behalf of one, so no majority can be made of them.
    pub fn drain_messages(&mut self, setting: &Setting, counters: &mut Counters) -> Vec<(NodeId, Message)> {
        let mut messages = std::mem::take(&mut self.group.outbox);
        messages.retain(|(to, message)| {
            let Message::Raft(message, _) = message else { return true };
            let is_counted = |id| setting.counts(&self.group, id);
            let may_go = is_answer(message) || is_counted(ReplicaId(message.to)) && is_counted(self.group.id);
            counters.add(Event::PacketsOffTheRoll, (!may_go).into());
            if message.get_msg_type() == MessageType::MsgSnapshot {
                self.supply.note_offer(setting.now, *to);
            }
            // If it were elected, it would keep the lead from those that may commit.
            let stands = message.get_msg_type() == MessageType::MsgRequestPreVote;
            let waits = (helps_to_commit(message) || stands) && setting.is_unrecorded(&self.group);
            // A voter that a muster did without has no floor, so a candidate must keep to its own.
            let is_silenced = setting.now < self.silent_until && !is_answer(message);
            may_go && !waits && !is_silenced && !self.group.is_below_floor(message)
        });
        messages.iter_mut().for_each(|(_, message)| self.tell_standing(setting, message));
        messages
    }

    fn tell_standing(
        &self,
        &Setting { now, wish, config, is_warm, fitness, .. }: &Setting,
        message: &mut Message,
    ) {
        let is_heartbeat = message.is_heartbeat();
        let Message::Raft(message, annex) = message else { return };
        if message.get_msg_type() == MessageType::MsgSnapshot {
            annex.snapshot_bytes = self.headroom.stored_bytes;
        }
        if !is_heartbeat {
            return;
        }
        let sync_ms = self.group.writer.times.usual().as_millis().try_into().unwrap_or(u16::MAX);
        annex.condition = Some(Condition {
            is_settled: !self.group.vigil.awaits_a_leader(),
            is_warm,
            fitness,
            sync_ms,
            fullness: self.own_fullness(),
            is_crowded_out: self.headroom.is_crowded_out,
        });
        if message.get_msg_type() == MessageType::MsgHeartbeat && self.group.is_in_office() {
            let survey = Survey { now, group: &self.group, wish, election_timeout: config.election_timeout };
            annex.is_quiescent = self.is_quiescent();
            // All had caught up when they answered the last one, however long ago that was.
            let of_all = annex.is_quiescent.then_some(Counted::CaughtUp);
            annex.counted = of_all.or_else(|| self.steward.counts(&survey, ReplicaId(message.to)));
        }
    }

    pub fn wake_at(&self, config: &Config) -> Time {
        match (self.download.wake_at(), self.quiescence.phase) {
            _ if self.group.has_work() => Time(0),
            (Some(pull_at), _) => pull_at.min(self.next_tick),
            (None, Phase::Asleep { until }) => until,
            (None, _) => self.next_tick.max(self.group.dozes_until(tick_period(config)).unwrap_or_default()),
        }
    }
}

fn tick_period(config: &Config) -> Duration {
    config.election_timeout / ELECTION_TICKS as u32
}

fn helps_to_commit(message: &eraftpb::Message) -> bool {
    matches!(message.get_msg_type(), MessageType::MsgAppend | MessageType::MsgAppendResponse)
        && !message.reject
}

fn is_answer(message: &eraftpb::Message) -> bool {
    use MessageType::*;
    matches!(
        message.get_msg_type(),
        MsgAppendResponse | MsgHeartbeatResponse | MsgRequestVoteResponse | MsgRequestPreVoteResponse
    )
}
