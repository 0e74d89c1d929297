//! The simulated machines and all that joins them. Players and the nemesis stand outside.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tracing::info;
use unzoned_api::Key;
use unzoned_api::host::Logic;
use unzoned_cell::finding::Finding;
use unzoned_cell::page::Page;
use unzoned_cell::{CellId, Era, Event, NodeId, Role, Stage, Status, Stuck};
use unzoned_control::Report;

use crate::clock::{Clock, TRUE_PACE};
use crate::env::{Env, Happening, MS};
use crate::etcd::Etcd;
use crate::faults::Fault;
use crate::lines::Lines;
use crate::network::{ETCD, Network, Weather};
use crate::node::{Node, USUAL_LAG, Vitals};
use crate::process::{Around, Input};
use crate::refusals::Refusing;
use crate::setup::SKEW;
use crate::traffic::json_bytes;
use crate::{Setup, game, hooks, trace};

pub struct Cluster {
    pub(crate) env: Env,
    pub setup: Setup,
    pub(crate) nodes: Vec<Node>,
    pub(crate) network: Network,
    pub(crate) lines: Lines,
    pub(crate) etcd: Etcd,
    /// Each node's.
    pub(crate) logics: Vec<Arc<dyn Logic>>,
    games: Vec<Arc<Refusing>>,
    /// Who has been seen to lead each cell in each term.
    leaders: BTreeMap<(CellId, u64), NodeId>,
    /// `None` in a scenario that is about what follows when both branches of a fork have committed.
    applied: Option<crate::forks::Applied>,
    expects_two_leaders: bool,
    /// The disks that have been seen to have data of each cell.
    pub(crate) have_had: BTreeSet<(CellId, NodeId)>,
}

impl Cluster {
    pub(crate) fn new(setup: Setup) -> Cluster {
        let (mut env, mut etcd) = (Env::new(setup.seed), Etcd::new(setup.policy.clone()));
        env.least_step = setup.society.is_none().into();
        let mut nodes = Vec::new();
        for n in 0..setup.nodes {
            let id = etcd.register(format!("n{}", n + 1), format!("zone{}", n % setup.zones), setup.share(n));
            nodes.push(Node::new(id, Clock::new(env.dice.within(0..=SKEW)), setup.disk));
            if n < setup.policy.nodes {
                let delay = env.dice.within(0..=100 * MS);
                env.after(delay, Happening::Fault(Fault::Start(id)));
            }
        }
        env.after(0, Happening::Control);
        let game = setup
            .hooks
            .into_iter()
            .fold(game::handlers(), |game, patience| hooks::add_to(game, patience, setup.hooks_set_timers));
        let keeps_empty = setup.chatter.as_ref().and_then(|chatter| chatter.keeps_empty);
        let game = game.keep_empty_channels(keeps_empty.map_or(Duration::MAX, Duration::from_micros));
        let game = Arc::new(game);
        let refusing = |_| Arc::new(Refusing { game: game.clone(), percent: setup.refusal_percent.into() });
        let games = Vec::from_iter(nodes.iter().map(refusing));
        let logics = games.iter().map(|game| game.clone() as Arc<dyn Logic>).collect();
        let (network, lines) = (Network::new(setup.weather, setup.link_bytes_per_s), Lines::default());
        Cluster {
            env,
            setup,
            nodes,
            network,
            lines,
            etcd,
            logics,
            games,
            leaders: BTreeMap::new(),
            applied: Some(Default::default()),
            expects_two_leaders: false,
            have_had: BTreeSet::new(),
        }
    }

    pub fn expect_a_fork(&mut self) {
        self.applied = None;
    }

    pub fn expect_two_leaders_in_a_term(&mut self) {
        self.expect_a_fork();
        self.expects_two_leaders = true;
    }

    /// From now on the runtime refuses so many tries at timers and hooks in a hundred.
    pub fn refuse(&mut self, percent: u64) {
        self.node_ids().into_iter().for_each(|node| self.refuse_at(node, percent));
    }

    /// The same on one node, as in a rollout.
    pub fn refuse_at(&mut self, node: NodeId, percent: u64) {
        self.games[usize::from(node.0) - 1].percent.store(percent, Relaxed);
    }

    pub fn node_ids(&self) -> Vec<NodeId> {
        self.nodes.iter().map(|node| node.machine.id).collect()
    }

    pub(crate) fn node(&self, id: NodeId) -> &Node {
        &self.nodes[usize::from(id.0) - 1]
    }

    pub(crate) fn node_mut(&mut self, id: NodeId) -> &mut Node {
        &mut self.nodes[usize::from(id.0) - 1]
    }

    pub fn map(&self) -> &unzoned_control::ClusterMap {
        &self.etcd.map
    }

    /// The most entries that this replica has written to its log at once.
    pub fn longest_append(&self, node: NodeId, cell: CellId) -> usize {
        self.node(node).machine.disk.volumes[&cell].longest_append
    }

    /// Since that replica started.
    pub fn count(&self, node: NodeId, cell: CellId, event: Event) -> u64 {
        let mut counts = self.node(node).vitals.process.iter().flat_map(|it| it.count(event));
        counts.find(|&(of, _)| of == cell).map_or(0, |(_, count)| count)
    }

    pub fn has_data(&self, node: NodeId, cell: CellId) -> bool {
        self.node(node).machine.disk.volumes.get(&cell).is_some_and(|it| !it.is_blank())
    }

    pub fn disk(&self, node: NodeId) -> &crate::disk::Disk {
        &self.node(node).machine.disk
    }

    pub fn is_registered(&self, node: NodeId) -> bool {
        self.etcd.reports.contains_key(&node)
    }

    pub fn planner(&self) -> Option<NodeId> {
        self.etcd.planner()
    }

    /// Where the planner wants each cell.
    pub fn layout(&self) -> unzoned_cell::Layout {
        self.etcd.map.layout()
    }

    /// Every replica that has a process, paused or not.
    pub fn statuses(&self) -> impl Iterator<Item = (NodeId, Status)> {
        self.nodes.iter().flat_map(|node| node.statuses().map(|status| (node.machine.id, status)))
    }

    /// The leader with the highest term.
    pub fn leader(&self, cell: CellId) -> Option<(NodeId, Status)> {
        let leaders =
            self.statuses().filter(|(_, status)| status.cell == cell && status.role == Role::Leader);
        leaders.max_by_key(|(_, status)| status.term)
    }

    /// Asks a replica about an object, as an operator would. If it answers, that is the next of the findings.
    pub fn inspect(&mut self, node: NodeId, cell: CellId, key: Key) {
        self.deliver(node, Input::Inspect(cell, key));
    }

    pub fn findings(&self) -> &[Finding] {
        &self.env.findings
    }

    /// Every page that a replica has turned, merged.
    pub fn diaries(&self) -> &Page {
        &self.env.diaries
    }

    /// The tasks that this replica lists as stuck just now.
    pub fn stuck_at(&mut self, node: NodeId, cell: CellId) -> Vec<Stuck> {
        let process = self.node_mut(node).vitals.process.as_mut();
        let page = process.and_then(|it| it.turn_page(cell)).unwrap_or_default();
        self.env.diaries.merge(&page);
        page.stuck
    }

    /// The first thing that keeps the cluster from being as the planner wishes, with every replica voting.
    pub fn unhealthy(&self) -> Option<String> {
        let layout = self.layout();
        if !layout.opened {
            return Some("the world has not opened".into());
        }
        self.unshaped().or_else(|| self.unwell(false))
    }

    /// The same, whatever the world's shape. A newborn cell gets no slots while others are moving.
    pub(crate) fn unwell(&self, is_moving: bool) -> Option<String> {
        self.unwell_but_for(is_moving, |_| false)
    }

    /// The same, but a cell that `is_reseating` need only have a leader.
    pub(crate) fn unwell_but_for(
        &self,
        is_moving: bool,
        is_reseating: impl Fn(CellId) -> bool,
    ) -> Option<String> {
        let layout = self.layout();
        let mut leaders =
            Vec::from_iter(self.statuses().map(|(_, it)| it).filter(|it| it.role == Role::Leader));
        leaders.sort_by_key(|status| status.term);
        let newest = BTreeMap::from_iter(leaders.iter().map(|status| (status.cell, status)));
        let dead_has_seat = layout.cells.values().flat_map(|it| &it.seats).any(|&id| self.node(id).retired);
        layout.cell_ids().find_map(|cell| {
            let seats = layout.replicas(cell);
            let Some(status) = newest.get(&cell) else {
                return Some(format!("cell {cell} has no leader"));
            };
            let has_spare =
                self.nodes.iter().any(|node| self.is_taker(node) && !seats.contains(&node.machine.id));
            let is_well = |&id: &NodeId| match self.node(id) {
                node if node.retired => !has_spare,
                node => node.votes_in(cell) && status.voters.contains(&id) && !status.vacant.contains(&id),
            };
            // A voter that was to leave may stand in for a dead node that was to replace it, but not beside it.
            let has_no_extras = status.voters.len() <= seats.len();
            // While a dead node has a seat, the planner gives a newborn cell no slots.
            let awaits_slots = layout.stage(cell) < Some(Stage::Open) && (dead_has_seat || is_moving);
            let well = (status.begun || awaits_slots) && seats.iter().all(is_well) && has_no_extras;
            (!well && !is_reseating(cell))
                .then(|| format!("cell {cell} should be on {seats:?}, but its leader says {status:?}"))
        })
    }

    /// Runs some of a node's code.
    pub(crate) fn on(&mut self, id: NodeId, act: impl FnOnce(&mut Vitals, &mut Around<'_>)) {
        trace::enter(self.env.now, Some(id));
        let Cluster { env, setup, nodes, network, lines, logics, .. } = self;
        let logic = &logics[usize::from(id.0) - 1];
        let Node { machine, vitals, .. } = &mut nodes[usize::from(id.0) - 1];
        act(vitals, &mut Around { env, machine, network, lines, setup, logic });
    }

    /// Between nodes, since the start.
    pub fn packets_sent(&self) -> u64 {
        self.network.traffic.between_nodes().count
    }

    pub(crate) fn deliver(&mut self, id: NodeId, input: Input) {
        self.on(id, |vitals, around| vitals.handle(around, input));
    }

    /// Each node's periodic chores: dismissed replicas, its lease, its report and the map.
    pub(crate) fn control(&mut self) {
        let (is_measured, mut map_bytes) = (self.setup.society.is_some(), None);
        for id in self.node_ids() {
            self.on(id, |vitals, around| {
                vitals.running().into_iter().for_each(|process| process.tidy(around))
            });
            let node = &mut self.nodes[usize::from(id.0) - 1];
            let is_in_touch = node.vitals.is_running() && !self.etcd.down && self.network.connects(id, ETCD);
            let is_starting = std::mem::take(&mut node.machine.is_starting);
            node.machine.etcd_contact = (is_in_touch || node.machine.is_unaware)
                .then(|| node.machine.etcd_contact.unwrap_or(self.env.now));
            self.on(id, |vitals, around| {
                vitals.running().into_iter().for_each(|process| process.tell_of_changes(around))
            });
            let node = &self.nodes[usize::from(id.0) - 1];
            let statuses: Vec<Status> = node.statuses().collect();
            let volumes = node.machine.disk.volumes.iter();
            self.have_had.extend(volumes.filter(|(_, it)| !it.is_blank()).map(|(&cell, _)| (cell, id)));
            for status in statuses.iter().filter(|status| status.role == Role::Leader) {
                let first = *self.leaders.entry((status.cell, status.term)).or_insert(id);
                // Until a world opens, its cells may be founded again from nothing.
                let founding = !node.machine.disk.map.as_ref().is_some_and(|map| map.opened)
                    || self.etcd.map.cells.get(&status.cell).is_none_or(|wish| wish.stage == Stage::Founding);
                let may_differ = founding || self.expects_two_leaders;
                assert!(first == id || may_differ, "nodes {first} and {id} both led in one term: {status:?}");
                self.check_roll(status);
            }
            crate::forks::check_none_is_imagined(&self.nodes, &statuses);
            if !is_measured && let Some(applied) = &mut self.applied {
                applied.check(node, &statuses, &self.etcd.map);
            }
            let is_cut_off = self.is_cut_off(id, &statuses);
            if !is_in_touch {
                continue;
            }
            let node = &self.nodes[usize::from(id.0) - 1];
            let (now, life) = (self.env.now, node.machine.life);
            let (report, traffic) = (
                Report {
                    is_cut_off,
                    process: Some(life.into()),
                    ..Report::under(node.machine.lineage, &statuses)
                },
                &mut self.network.traffic,
            );
            if is_measured && self.etcd.reports.get(&id) != Some(&report) {
                traffic.reports.add(json_bytes(&report));
            }
            let report = if is_starting { Report { is_starting, ..Report::default() } } else { report };
            self.etcd.visit(now, id, life, node.machine.clock.read(now).time, report);
            let Some(map) = self.etcd.believed_map().cloned() else { continue };
            if map.is_founded() && node.vitals.process.as_ref().is_some_and(|p| p.map_version < map.version) {
                // A map that is still on its way at the next visit is sent again, and would count twice.
                let delay = self.env.dice.scale(200..=if is_measured { 90 * MS } else { 200 * MS });
                if is_measured {
                    traffic.maps.add(*map_bytes.get_or_insert_with(|| json_bytes(&*map)));
                }
                self.env.after(delay, Happening::Input(id, life, Input::Map(map)));
            }
        }
        if !self.etcd.map.opened {
            self.leaders.clear();
        }
        let cells = &self.etcd.map.cells;
        self.leaders.retain(|(cell, _), _| cells.get(cell).is_some_and(|wish| wish.stage != Stage::Founding));
        self.note_recoveries();
        self.release_drained();
        self.env.after(100 * MS, Happening::Control);
    }

    /// By its own account. A probe is no packet here: it is echoed at once, or never.
    fn is_cut_off(&mut self, id: NodeId, statuses: &[Status]) -> bool {
        let now = self.node(id).machine.clock.read(self.env.now).time;
        let mut probed =
            self.node_mut(id).vitals.running().map_or(Vec::new(), |it| it.probes(now, id, statuses));
        probed.retain(|&other| self.node(other).vitals.is_running() && self.network.connects(id, other));
        self.node_mut(id).vitals.running().is_some_and(|process| {
            probed.into_iter().for_each(|other| process.reach.note_echo(other));
            process.reach.is_cut_off()
        })
    }

    /// No leader may go back to counting a node that etcd has struck off, unless an operator has overruled etcd.
    fn check_roll(&self, leader: &Status) {
        let wish = self.etcd.believed_map().and_then(|map| map.cells.get(&leader.cell));
        let (Some(roll), Some(wish)) = (&leader.roll, wish) else { return };
        let is_subset = roll.nodes.is_subset(&wish.roll.nodes);
        let is_deposed = || {
            let mut later = self.leaders.range((leader.cell, leader.term + 1)..=(leader.cell, u64::MAX));
            later.next().is_some()
                || self.statuses().any(|(_, it)| it.cell == leader.cell && it.term > leader.term)
        };
        let is_overruled = Era::of(leader.term) > Era(0);
        assert!(
            is_subset || wish.doubted || is_overruled || is_deposed(),
            "a leader counts a node that etcd has struck off: {leader:?}, against {wish:?}"
        );
    }

    pub fn apply(&mut self, fault: Fault) {
        trace::enter(self.env.now, None);
        info!(target: "sim::fault", "{fault:?}");
        let now = self.env.now;
        match fault {
            Fault::Crash(id) => self.on(id, Vitals::crash),
            Fault::PowerCut(id) => {
                self.on(id, Vitals::crash);
                self.node_mut(id).reboot();
            }
            Fault::Start(id) if self.node(id).retired || self.node(id).departed => {}
            Fault::Start(id) => self.on(id, Vitals::start),
            Fault::Stop(id) => self.deliver(id, Input::Stop),
            Fault::Resize(id, share) => self.resize(id, share),
            Fault::Drain(id, draining) => self.drain(id, draining),
            Fault::Pause(id) => self.on(id, Vitals::pause),
            Fault::Resume(id) => self.on(id, Vitals::resume),
            Fault::BackUp(id) => {
                let node = &mut self.nodes[usize::from(id.0) - 1];
                node.backups.push(node.machine.disk.after_crash(&mut self.env.dice));
            }
            Fault::Damage(id, damage) => {
                self.on(id, Vitals::crash);
                self.nodes[usize::from(id.0) - 1].damage(&mut self.env, damage);
            }
            Fault::Suspect(witness, suspect) => self.deliver(witness, Input::Suspicion(suspect)),
            Fault::Cut(id, cut) => self.network.cut(id, cut),
            Fault::Heal(id) => self.network.heal(&mut self.env, id),
            Fault::Weather(weather) => self.network.weather = weather,
            Fault::DiskLatency(id, latency) => self.node_mut(id).machine.latency = latency,
            Fault::DiskRoom(id, free_bytes) => {
                self.nodes.iter_mut().for_each(|node| node.machine.counts_bytes = true);
                let machine = &mut self.node_mut(id).machine;
                machine.disk_bytes = free_bytes.map(|free| machine.disk.used_bytes() + free);
            }
            Fault::DiskFull(id, is_full) => self.node_mut(id).machine.is_disk_full = is_full,
            Fault::LostWrites(id, lost) => self.node_mut(id).machine.lost_writes = lost,
            Fault::DiskHang(id, part, lasts) => self.node_mut(id).machine.hang = Some((part, now + lasts)),
            Fault::Load(id, lag, congested) => {
                let machine = &mut self.node_mut(id).machine;
                (machine.lag, machine.congested) = (lag, congested);
            }
            Fault::Costs(id, costs) => self.node_mut(id).machine.costs = Some(costs),
            Fault::ClockJump(id, by) => {
                let clock = &mut self.node_mut(id).machine.clock;
                clock.set_wall(now, clock.read(now).wall_us.saturating_add_signed(by));
            }
            Fault::ClockPace(id, pace) => self.node_mut(id).machine.clock.set_pace(now, pace),
            Fault::EtcdDown(down) => self.etcd.down = down,
            Fault::EtcdElection => self.etcd.term.raft_term += 1,
        }
    }

    /// Ends every fault. Wall clocks are set to `wall_us` if they are behind it.
    pub(crate) fn mend(&mut self, wall_us: u64) {
        self.network.cuts().into_iter().for_each(|id| self.apply(Fault::Heal(id)));
        self.apply(Fault::Weather(Weather { loss: 0.0, repeat: 0.0, late: 0.0, ..self.setup.weather }));
        self.apply(Fault::EtcdDown(false));
        self.refuse(0);
        self.setup.strains = crate::Strains::default();
        for id in self.node_ids() {
            let behind = wall_us.saturating_sub(self.node(id).machine.clock.read(self.env.now).wall_us);
            let clock = [Fault::ClockPace(id, TRUE_PACE), Fault::ClockJump(id, behind as i64)];
            let machine = [Fault::DiskLatency(id, self.setup.disk), Fault::Load(id, USUAL_LAG, false)];
            if self.node(id).vitals.process.as_ref().is_some_and(|process| process.stopping) {
                self.apply(Fault::Crash(id));
            }
            let process = [Fault::Resume(id), Fault::Start(id)];
            [clock, machine, process].into_iter().flatten().for_each(|fault| self.apply(fault));
        }
    }
}
