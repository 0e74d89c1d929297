//! One run of a node's process: the production replicas and gateway, driven as a real node drives them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tracing::{debug, trace};
use unzoned_api::Key;
use unzoned_api::host::Logic;
use unzoned_cell::disk::{Damaged, DiskReply};
use unzoned_cell::packet::{Body, CellMessage, Packet};
use unzoned_cell::query::{Query, Reply};
use unzoned_cell::{
    CellId, Event, GatewayId, Headroom, Layout, NodeId, Now, Output, Replica, Role, Status, Time,
};
use unzoned_control::ClusterMap;
use unzoned_gateway::{ConnectionId, DevTokens, Gateway, ToClient};
use unzoned_host::{Checkup, Ending, Fate, Inbox, Lane, Roster, Surroundings};
use unzoned_recording::Spool;

use crate::clock::Clock;
use crate::disk::{Disk, Job, Latency, Progress};
use crate::effort::{Costs, Thread};
use crate::env::{Env, Happening, Life, MS, Micros, SECOND};
use crate::lines::{Down, LineId, Lines, Up};
use crate::network::Network;
use crate::strains::{Hang, coarsen};
use crate::trap::Moment;
use crate::workers::Interleaved;
use crate::{Setup, tools, trace};

/// Polling takes time, so a replica that always has more to do cannot stop the clock.
const LEAST_POLL: Micros = 10;

/// A listing is a long read, so a whole checkpoint may come between its start and its answer.
const LATEST_LISTING: Micros = 25_000;

pub enum Input {
    Packet(Packet),
    Disk {
        cell: CellId,
        run: u64,
        reply: DiskReply,
    },
    Map(Arc<ClusterMap>),
    /// The connection from that node has closed.
    Suspicion(NodeId),
    Stop,
    Line(LineId, Up),
    Inspect(CellId, Key),
    Query {
        cell: CellId,
        ticket: u64,
        query: Query,
    },
    PollReplica(CellId),
    PollGateway,
}

/// What outlasts a process.
pub struct Machine {
    pub id: NodeId,
    pub life: Life,
    pub clock: Clock,
    pub disk: Disk,
    /// Changes whenever the machine loses its memory, or its disk anything that was synced.
    pub lineage: u64,
    /// The last that it has drawn.
    pub lineages: u64,
    pub latency: Latency,
    /// When the disk will have finished every step that it has begun.
    pub disk_busy_until: Micros,
    /// Which part of the disk does nothing, and until when.
    pub hang: Option<(Hang, Micros)>,
    /// The longest that inputs wait to be polled. A busy machine works in bigger batches.
    pub lag: Micros,
    /// If they are not the setup's.
    pub costs: Option<Costs>,
    pub congested: bool,
    /// Other files have brought its disk down to its reserve.
    pub is_disk_full: bool,
    pub lost_writes: unzoned_cell::LostWrites,
    /// Its disk's size, if that has a limit.
    pub disk_bytes: Option<u64>,
    /// That takes long, so it begins only when some disk has been given a size.
    pub counts_bytes: bool,
    /// A fault has made the disk contradict itself, so a replica may rightly call it damaged.
    pub corrupted: bool,
    /// With its memory, so that its lineage may prove too much.
    pub has_gone_back: bool,
    /// Since when it has been in touch with etcd.
    pub etcd_contact: Option<Micros>,
    /// It does not notice that it has lost etcd.
    pub is_unaware: bool,
    /// Its next report says only that it is starting.
    pub is_starting: bool,
}

impl Machine {
    pub fn draw_lineage(&mut self) {
        self.lineages += 1;
        self.lineage = self.lineages;
    }
}

/// All that a process can reach.
pub struct Around<'a> {
    pub env: &'a mut Env,
    pub machine: &'a mut Machine,
    pub network: &'a mut Network,
    pub lines: &'a mut Lines,
    pub setup: &'a Setup,
    pub logic: &'a Arc<dyn Logic>,
}

#[derive(Default)]
pub struct Process {
    pub map_version: u64,
    pub stopping: bool,
    /// The lineage, the contact with etcd and `stopping`, when the replicas were last woken for them.
    told: Option<(u64, Option<Micros>, bool)>,
    pub checkup: Checkup,
    space: crate::space::Space,
    pub reach: unzoned_host::Reach,
    replicas: BTreeMap<CellId, Hosted>,
    /// `None` until the node has a map, as is the gateway.
    roster: Option<(Roster, Arc<Layout>)>,
    gateway: Option<Gateway>,
    gateway_due: Due,
    lines: BTreeSet<LineId>,
    spool: Spool,
}

struct Hosted {
    replica: Replica,
    /// Tells this replica's disk jobs from those of the one before it.
    run: u64,
    due: Due,
    /// Until then it is between two beats, and only replication, news and the disk wake it.
    listens_from: Micros,
    /// What has come meanwhile, or waits for its thread. It goes by the true time. Replication is free, so that is handed over at once.
    inbox: Inbox,
    /// Until then its handover goes wrong.
    fumbles_until: Micros,
    /// If its work takes time.
    thread: Option<Thread>,
}

impl Hosted {
    /// Polls the replica. `None` until that has taken its time.
    fn work(
        &mut self,
        around: &mut Around<'_>,
        cell: CellId,
        surroundings: Surroundings,
    ) -> Option<(Time, Output)> {
        if self.thread.as_ref().is_none_or(Thread::is_idle) {
            self.prepare(around, surroundings);
        }
        let Some((thread, costs)) = self.thread.as_mut().zip(around.machine.costs.or(around.setup.costs))
        else {
            let mut output = Output::default();
            return Some((self.replica.poll(around.now(), &mut output), output));
        };
        if thread.is_idle() {
            self.due.has_input = false;
            thread.begin_turn(&mut self.replica, &mut self.inbox, costs, (around.env.now, around.now()));
        }
        if let Some((next, output)) = thread.end_turn(around.env.now) {
            return Some((if self.due.has_input || !self.inbox.is_empty() { Time(0) } else { next }, output));
        }
        if thread.take_excuse(around.env.now) && self.replica.is_elected() {
            around.env.coverage.count("sim_turns_excused");
            let from = around.machine.id;
            for to in self.replica.status().voters.into_iter().filter(|&to| to != from) {
                around.send(Packet { from, to, body: Body::Cell { cell, message: CellMessage::excuse() } });
            }
        }
        self.due.by(around, thread.wake_at(), Input::PollReplica(cell));
        None
    }

    fn prepare(&mut self, around: &mut Around<'_>, surroundings: Surroundings) {
        surroundings.tell(&mut self.replica);
        let usual = match &self.thread {
            Some(_) => self.inbox.oldest().map_or(0, |since| around.env.now - since.0),
            // It rises and falls, and draws no dice.
            None => around.env.now / 8 % (around.setup.inbox_delay + 1),
        };
        let delay = if around.machine.congested { SECOND } else { usual };
        self.replica.set_inbox_delay(std::time::Duration::from_micros(delay));
        let mut unheard = Vec::new();
        while self.thread.is_none() && !self.inbox.is_empty() {
            self.inbox.take(&mut unheard);
        }
        for (from, message) in unheard {
            self.replica.handle_message(around.now(), from, message);
        }
        if self.replica.take_refuted_lineage() == Some(around.machine.lineage) {
            around.env.coverage.count("sim_lineages_withdrawn");
            assert!(around.machine.has_gone_back, "a true proof was refuted");
            around.machine.draw_lineage();
        }
    }

    fn receive(
        &mut self,
        around: &mut Around<'_>,
        cell: CellId,
        (from, bytes): (NodeId, usize),
        message: CellMessage,
    ) {
        let is_deaf = around.env.now < self.listens_from || !self.inbox.is_empty();
        if message.is_replication() || self.thread.is_none() && !is_deaf {
            self.replica.handle_message(around.now(), from, message);
            return self.due.soon(around, Input::PollReplica(cell));
        }
        if self.thread.is_none() {
            around.env.coverage.count("sim_messages_between_beats");
        }
        let beat = self.listens_from.max(around.env.now);
        match self.inbox.push_message(Time(around.env.now), from, message, bytes) {
            Ok(Lane::Urgent) => self.due.soon(around, Input::PollReplica(cell)),
            Ok(Lane::Ordinary) => self.due.by(around, beat, Input::PollReplica(cell)),
            Err(_) => around.env.coverage.count("sim_inboxes_overflowed"),
        }
    }
}

/// When a part is next to be polled. The agenda may also hold older appointments, which are ignored.
#[derive(Default)]
struct Due {
    at: Option<Micros>,
    /// It has had an input since its last turn began.
    has_input: bool,
}

impl Due {
    fn by(&mut self, around: &mut Around<'_>, time: Micros, poll: Input) {
        if self.at.is_none_or(|due| time < due) {
            self.at = Some(time);
            around.env.at(time, Happening::Input(around.machine.id, around.machine.life, poll));
        }
    }

    fn soon(&mut self, around: &mut Around<'_>, poll: Input) {
        let time = around.env.now + around.env.dice.within(0..=around.machine.lag);
        self.has_input = true;
        self.by(around, time, poll);
    }

    fn has_come(&mut self, now: Micros) -> bool {
        self.at.take_if(|due| *due <= now).is_some()
    }
}

impl Around<'_> {
    pub fn now(&self) -> Now {
        coarsen(self.machine.clock.read(self.env.now), self.setup.strains.cell_grain)
    }

    fn surroundings(
        &self,
        is_stopping: bool,
        fitness: Option<unzoned_cell::Fitness>,
        headroom: Headroom,
    ) -> Surroundings {
        let Machine { lineage, etcd_contact, .. } = *self.machine;
        Surroundings {
            lineage,
            lost_writes: self.machine.lost_writes,
            etcd_contact,
            is_stopping,
            is_stalled: false,
            headroom,
            fitness,
        }
    }

    fn gateway_now(&self) -> Now {
        coarsen(self.now(), self.setup.strains.gateway_grain)
    }

    fn send(&mut self, packet: Packet) {
        assert_eq!(packet.from, self.machine.id, "a packet names another sender");
        if packet.to == packet.from {
            self.env.after(0, Happening::Input(packet.to, self.machine.life, Input::Packet(packet)));
        } else if usize::from(packet.to.0) <= self.setup.nodes || !self.setup.policy.restored {
            // A restored session may name a gateway of the world that it came from.
            self.network.send(self.env, &packet);
        }
    }

    fn reply(&mut self, ticket: u64, reply: Reply) {
        tools::carry(self.env, self.network.weather, Happening::Tool(ticket, Some(reply)));
    }

    fn after_disk(&mut self, extra: Micros, happening: Happening) {
        let delay = extra + self.machine.latency.draw(&mut self.env.dice);
        self.machine.disk_busy_until = self.machine.disk_busy_until.max(self.env.now + delay);
        self.env.after(delay, happening);
    }
}

impl Process {
    pub fn statuses(&self) -> impl Iterator<Item = Status> {
        self.replicas.values().map(|hosted| hosted.replica.status())
    }

    /// The nodes from which it wants an echo.
    pub fn probes(&mut self, now: unzoned_cell::Time, id: NodeId, statuses: &[Status]) -> Vec<NodeId> {
        self.roster.as_ref().map_or(Vec::new(), |(_, layout)| self.reach.look(now, id, layout, statuses))
    }

    pub fn turn_page(&mut self, cell: CellId) -> Option<unzoned_cell::page::Page> {
        Some(self.replicas.get_mut(&cell)?.replica.turn_page())
    }

    pub fn count(&self, event: unzoned_cell::Event) -> impl Iterator<Item = (CellId, u64)> {
        self.replicas.iter().map(move |(&cell, hosted)| (cell, hosted.replica.counters().get(event)))
    }

    pub fn counters(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let gateway = self.gateway.iter().flat_map(|gateway| gateway.counters().iter());
        self.replicas.values().flat_map(|hosted| hosted.replica.counters().iter()).chain(gateway)
    }

    pub fn lines(&self) -> impl Iterator<Item = LineId> {
        self.lines.iter().copied()
    }

    pub fn make_appointments(&mut self, around: &mut Around<'_>) {
        let replicas = self.replicas.iter_mut().map(|(&cell, it)| (&mut it.due, Input::PollReplica(cell)));
        for (due, poll) in replicas.chain([(&mut self.gateway_due, Input::PollGateway)]) {
            *due = Due::default();
            due.soon(around, poll);
        }
    }

    /// With all that the gateway has recorded.
    pub fn spool(&mut self, now_us: u64) -> &mut Spool {
        self.gateway.iter_mut().for_each(|gateway| self.spool.collect(now_us, 0, gateway.tape()));
        &mut self.spool
    }

    pub fn handle(&mut self, around: &mut Around<'_>, input: Input) {
        match input {
            Input::Packet(packet) => self.receive(around, packet),
            Input::Disk { cell, run, reply } => {
                let Some(hosted) = self.replicas.get_mut(&cell).filter(|h| h.run == run) else { return };
                trace::enter_cell(cell);
                trace!(target: "sim::disk", "{reply:?}");
                match hosted.replica.handle_disk(around.now(), reply) {
                    Ok(()) => hosted.due.soon(around, Input::PollReplica(cell)),
                    Err(damaged) => self.start_afresh(around, cell, damaged),
                }
            }
            Input::Stop => {
                self.stopping = true;
                self.gateway.iter_mut().for_each(|gateway| gateway.set_leaving(around.gateway_now(), true));
                self.tell_of_changes(around);
                self.gateway_due.soon(around, Input::PollGateway);
            }
            Input::Map(map) => self.follow(around, map),
            Input::Suspicion(node) => {
                for (&cell, hosted) in &mut self.replicas {
                    trace::enter_cell(cell);
                    hosted.replica.handle_suspicion(node);
                    hosted.due.soon(around, Input::PollReplica(cell));
                }
            }
            Input::Line(line, signal) => self.serve(around, line, signal),
            Input::Inspect(cell, key) => {
                let Some(hosted) = self.replicas.get_mut(&cell) else { return };
                hosted.replica.inspect(0, key);
                hosted.due.soon(around, Input::PollReplica(cell));
            }
            Input::Query { cell, ticket, query } => match self.replicas.get_mut(&cell) {
                Some(hosted) => {
                    hosted.replica.handle_query(around.now(), ticket, query);
                    hosted.due.soon(around, Input::PollReplica(cell));
                }
                // A replica runs for every cell that is on the disk, until it is dismissed.
                None if matches!(query, Query::Look) => around.reply(ticket, Reply::Gone),
                None => around.reply(ticket, Reply::Later { leader: None }),
            },
            Input::PollReplica(cell) => self.poll_replica(around, cell),
            Input::PollGateway => self.poll_gateway(around),
        }
    }

    /// The disk takes the next step of a job.
    pub fn work_disk(&mut self, around: &mut Around<'_>, cell: CellId, job: Job) {
        let (node, run) = (around.machine.id, job.run);
        if self.replicas.get(&cell).is_none_or(|hosted| hosted.run != run) {
            return;
        }
        let part = job.part();
        if let Some((hung, until)) = around.machine.hang
            && hung == part
            && around.env.now < until
        {
            return around.after_disk(until - around.env.now, Happening::Disk(node, cell, job));
        }
        trace::enter_cell(cell);
        match around.machine.disk.step(&mut around.env.dice, cell, job) {
            Ok(Progress::Unfinished(job)) => around.after_disk(0, Happening::Disk(node, cell, job)),
            Ok(Progress::Done(reply)) => {
                let is_late = matches!(reply, DiskReply::Listed { .. }) && around.setup.late_listings;
                let extra = if is_late { around.env.dice.within(0..=LATEST_LISTING) } else { 0 };
                let held_until = match (around.machine.hang, part) {
                    (Some((Hang::LogReplies, until)), Hang::Log) => until,
                    (Some((Hang::ReadReplies, until)), Hang::Reads) => until,
                    _ => 0,
                };
                let extra = extra.max(held_until.saturating_sub(around.env.now));
                let input = Input::Disk { cell, run, reply };
                around.after_disk(extra, Happening::Input(node, around.machine.life, input));
            }
            Err(damaged) => self.start_afresh(around, cell, damaged),
        }
    }

    /// Stops the replicas that their cells have dismissed, starts those that are wanted, and shares out memory.
    pub fn tidy(&mut self, around: &mut Around<'_>) {
        let statuses = Vec::from_iter(self.statuses());
        self.space.read(around.now().time, around.machine, &statuses);
        if let Some((_, layout)) = &self.roster {
            // A probe is no packet here, so links are not judged.
            self.checkup.look(around.now().time, around.machine.id, layout, &Vec::from_iter(&statuses));
        }
        for status in statuses.into_iter().filter(|status| status.role == Role::Dismissed) {
            debug!("the replica of cell {} is dismissed", status.cell);
            around.env.coverage.count("sim_replicas_dismissed");
            self.end_replica(around, status.cell, Ok(status));
        }
        for hosted in self.replicas.values_mut() {
            around.env.diaries.merge(&hosted.replica.turn_page());
            if around.env.dice.chance(around.setup.cache_changes) {
                around.env.coverage.count("sim_cache_limits_changed");
                hosted.replica.set_cache_bytes(around.env.dice.scale(200..=1 << 20) as usize);
            }
        }
        self.start_replicas(around);
    }

    /// A quiescent replica would be slow to look.
    pub fn tell_of_changes(&mut self, around: &mut Around<'_>) {
        let latest = (around.machine.lineage, around.machine.etcd_contact, self.stopping);
        if self.told.replace(latest).is_some_and(|told| told != latest) {
            self.replicas.iter_mut().for_each(|(&cell, it)| it.due.soon(around, Input::PollReplica(cell)));
        }
    }

    fn receive(&mut self, around: &mut Around<'_>, packet: Packet) {
        let (now, gateway_now) = (around.now(), around.gateway_now());
        trace!(target: "sim::packet", "from {}: {:?}", packet.from, packet.body);
        let bytes = if around.setup.costs.is_some() { packet.size() } else { 0 };
        match packet.body {
            Body::Cell { cell, message } => {
                if let Some(hosted) = self.replicas.get_mut(&cell) {
                    trace::enter_cell(cell);
                    hosted.receive(around, cell, (packet.from, bytes), message);
                }
                return;
            }
            Body::Gateway { responses, .. } => {
                self.gateway
                    .iter_mut()
                    .zip([responses])
                    .for_each(|(g, r)| g.handle_responses(gateway_now, r));
            }
            Body::News(news) => {
                self.gateway.iter_mut().for_each(|gateway| gateway.handle_news(gateway_now, news));
                for (&cell, hosted) in &mut self.replicas {
                    trace::enter_cell(cell);
                    hosted.replica.handle_news(now, news);
                    hosted.due.soon(around, Input::PollReplica(cell));
                }
            }
        }
        self.gateway_due.soon(around, Input::PollGateway);
    }

    fn serve(&mut self, around: &mut Around<'_>, line: LineId, signal: Up) {
        let (now, connection) = (around.gateway_now(), ConnectionId(line as u64));
        let known = self.lines.contains(&line) || matches!(signal, Up::Connect);
        let Some(gateway) = self.gateway.as_mut().filter(|_| known) else {
            return around.lines.send_down(around.env, line, Down::Close);
        };
        match signal {
            Up::Connect => {
                self.lines.insert(line);
                around.lines.send_down(around.env, line, Down::Connected);
                gateway.handle_connected(now, connection);
            }
            Up::Message(message) => gateway.handle_message(now, connection, message),
            Up::Close => {
                self.lines.remove(&line);
                gateway.handle_disconnected(now, connection);
            }
        }
        self.gateway_due.soon(around, Input::PollGateway);
    }

    fn follow(&mut self, around: &mut Around<'_>, map: Arc<ClusterMap>) {
        if map.version <= self.map_version {
            return;
        }
        let at_start = || Roster::new(around.machine.id, around.machine.disk.volumes.keys().copied());
        let mut roster = self.roster.take().map_or_else(at_start, |(roster, _)| roster);
        let layout = roster.handle_map(&map);
        self.roster = Some((roster, layout.clone()));
        self.map_version = map.version;
        let is_draining = map.member(around.machine.id).is_none_or(|member| member.draining);
        let addresses = crate::moving::addresses(&map);
        around.machine.disk.map = Some(map);
        for (&cell, hosted) in &mut self.replicas {
            hosted.replica.handle_layout(layout.clone());
            hosted.due.soon(around, Input::PollReplica(cell));
        }
        let gateway = self.gateway.get_or_insert_with(|| {
            let (id, config) =
                (GatewayId { node: around.machine.id, shard: 0 }, around.setup.gateway.clone());
            Gateway::new(id, config, layout.clone(), Box::new(DevTokens), around.env.dice.seed())
        });
        gateway.set_layout(layout);
        gateway.set_addresses(addresses);
        gateway.set_leaving(around.gateway_now(), self.stopping || is_draining);
        self.gateway_due.soon(around, Input::PollGateway);
        self.start_replicas(around);
    }

    fn start_replicas(&mut self, around: &mut Around<'_>) {
        let Some((roster, layout)) = &mut self.roster else { return };
        let layout = layout.clone();
        for cell in roster.poll_starts(around.now().time) {
            self.start_replica(around, cell, layout.clone());
        }
    }

    fn start_replica(&mut self, around: &mut Around<'_>, cell: CellId, layout: Arc<Layout>) {
        trace::enter_cell(cell);
        let volume = around.machine.disk.volumes.entry(cell).or_default();
        volume.vacate();
        let disk = volume.recovered(around.machine.lineage);
        let (node, run) = (around.machine.id, around.env.dice.seed());
        let logic = crate::permits::in_process(around.logic.clone(), node, around.machine.life);
        let mut config = around.setup.cell.clone();
        config.pack_to = config.pack_to.filter(|_| around.setup.packs);
        config.file_apart_bytes = if run.is_multiple_of(3) { config.file_apart_bytes } else { 0 };
        config.thread_work = std::time::Duration::ZERO;
        match Replica::new(around.now(), node, cell, run, config, layout, logic.clone(), disk) {
            Ok(mut replica) => {
                if around.setup.has_workers && !run.is_multiple_of(5) {
                    replica.set_workers(Box::new(Interleaved::new(logic, run, around.setup.costs.is_some())));
                }
                replica.set_warm_room(unzoned_cell::Room::new(around.setup.cell.cache_bytes));
                if run.is_multiple_of(2) {
                    replica.set_stopwatch(crate::clock::hasty);
                }
                let mut due = Due::default();
                due.soon(around, Input::PollReplica(cell));
                let (thread, inbox) =
                    (around.setup.costs.map(|_| Thread::new(&mut replica)), Inbox::default());
                let hosted = Hosted { replica, run, due, listens_from: 0, inbox, fumbles_until: 0, thread };
                self.replicas.insert(cell, hosted);
            }
            Err(damaged) => self.start_afresh(around, cell, damaged),
        }
    }

    fn start_afresh(&mut self, around: &mut Around<'_>, cell: CellId, damaged: Damaged) {
        assert!(around.machine.corrupted, "a sound disk was called damaged: {damaged}");
        around.env.coverage.count("sim_damage_noticed");
        self.end_replica(around, cell, Err(damaged));
    }

    fn end_replica(&mut self, around: &mut Around<'_>, cell: CellId, ending: Ending) {
        if let Some(hosted) = self.replicas.remove(&cell) {
            around.env.coverage.add(hosted.replica.counters().iter());
        }
        let (roster, layout) = self.roster.as_mut().expect("it has started the replica");
        match roster.fate(cell, layout, ending).expect("no fault damages a cell's only copy") {
            Fate::Erase => _ = around.machine.disk.volumes.remove(&cell),
            Fate::Keep => around.env.coverage.count("sim_replicas_kept_in_doubt"),
        }
        roster.handle_ended(around.now().time, cell);
    }

    fn poll_replica(&mut self, around: &mut Around<'_>, cell: CellId) {
        let Some(hosted) = self.replicas.get_mut(&cell) else { return };
        if !hosted.due.has_come(around.env.now) {
            return;
        }
        trace::enter_cell(cell);
        let node = around.machine.id;
        self.space.read_if_new(around.now().time, around.machine);
        let headroom = self.space.headroom(around.machine, cell);
        let handovers = |hosted: &Hosted| hosted.replica.counters().get(Event::LeadershipsHandedOver);
        let (before, surroundings) = (
            handovers(hosted),
            around.surroundings(self.stopping, self.checkup.findings().fitness, headroom),
        );
        let Some((next, mut output)) = hosted.work(around, cell, surroundings) else { return };
        let unexplained = hosted.replica.counters().get(Event::MailUnexplained);
        assert_eq!(unexplained, 0, "a leader in office got mail that its books cannot explain");
        // Another thread has got some way with it, or has not begun. It goes on from there when it is next asked.
        if let Some(filing) = output.filing.take().filter(|_| around.env.now.is_multiple_of(3)) {
            if around.env.now.is_multiple_of(2) { filing.run() } else { _ = filing.step() }
        }
        if handovers(hosted) > before && around.env.dice.chance(around.setup.strains.fumbles) {
            hosted.fumbles_until = around.env.now + 400 * MS;
        }
        if around.env.now < hosted.fumbles_until {
            for packet in output.packets.extract_if(.., |it| format!("{it:?}").contains("MsgTimeoutNow")) {
                around.env.coverage.count("sim_handovers_fumbled");
                if around.env.dice.chance(0.3) {
                    let delay = around.env.dice.scale(100 * MS..=2 * SECOND);
                    around.network.send_late(around.env, &packet, delay);
                }
            }
        }
        let beat = hosted.replica.listens_from(around.now());
        hosted.listens_from = if beat > around.now().time { around.machine.clock.when(beat) } else { 0 };
        let next = around.machine.clock.when(next).max(around.env.now + LEAST_POLL);
        hosted.due.by(around, next, Input::PollReplica(cell));

        if let Some(trap) = &mut around.env.trap {
            trap.watch(
                node,
                Moment { run: hosted.run, counters: hosted.replica.counters(), disk: &output.disk },
            );
        }
        for packet in output.packets {
            around.send(packet);
        }
        around.env.findings.extend(output.findings);
        output.replies.into_iter().for_each(|(ticket, reply)| around.reply(ticket, reply));
        for request in output.disk {
            trace!(target: "sim::disk", "{request:?}");
            if let Some(job) =
                around.machine.disk.volumes.entry(cell).or_default().submit(hosted.run, request)
            {
                around.after_disk(0, Happening::Disk(node, cell, job));
            }
        }
    }

    fn poll_gateway(&mut self, around: &mut Around<'_>) {
        let due = self.gateway_due.has_come(around.env.now);
        let Some(gateway) = self.gateway.as_mut().filter(|_| due) else { return };
        let mut output = unzoned_gateway::Output::default();
        if let Some(next) = gateway.poll(around.gateway_now(), &mut output) {
            let next = around.machine.clock.when(next).max(around.env.now + LEAST_POLL);
            self.gateway_due.by(around, next, Input::PollGateway);
        }
        for packet in output.packets {
            around.send(packet.into());
        }
        for (ConnectionId(line), what) in output.clients {
            let signal = match what {
                ToClient::Message(message) => Down::Message(message),
                ToClient::Close => {
                    self.lines.remove(&(line as LineId));
                    Down::Close
                }
            };
            around.lines.send_down(around.env, line as LineId, signal);
        }
    }
}
