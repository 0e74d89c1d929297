//! Counts what a cluster of some size costs each of its nodes, so that sizes can be compared. See `README.md`.
//!
//! ```text
//! found ──> load ──> idle ──> a node crashes under load, and is replaced ──> it returns ──> one more joins
//! ```

use std::time::Duration;

use unzoned_api::Key;
use unzoned_cell::NodeId;

use crate::env::{MS, Micros, SECOND};
use crate::society::Society;
use crate::traffic::{Traffic, json_bytes};
use crate::{Coverage, Fault, Setup, World};

const WARM_UP: Micros = 6 * SECOND;
const WINDOW: Micros = 2 * SECOND;
/// Longer than the planner pauses.
const STILL_FOR: Micros = 2 * SECOND;
const ZONES: usize = 3;
const VICTIM: NodeId = NodeId(2);

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub nodes: usize,
    pub cells_per_node: u16,
    pub players_per_node: usize,
    /// Of each player.
    pub tasks_per_s: u64,
    /// The share of tasks that are about a random other player.
    pub strangers: f64,
    /// Whether to go on to a crash and a join.
    pub upsets: bool,
}

impl Plan {
    pub fn of(nodes: usize) -> Plan {
        Plan { nodes, cells_per_node: 1, players_per_node: 8, tasks_per_s: 5, strangers: 0.1, upsets: true }
    }
}

/// Named figures, in the order in which they were taken.
pub type Figures = Vec<(&'static str, f64)>;

/// Runs the plan, and checks its history as any seed's. `heap` says how many bytes the program has allocated.
pub fn measure(plan: Plan, heap: fn() -> usize) -> Figures {
    let mut survey = Survey::found(plan);
    survey.load();
    survey.idle();
    if plan.upsets {
        survey.crash();
        survey.join();
    }
    survey.weigh(heap);
    survey.conclude()
}

/// Plays for a moment, and then loses one of the three zones for good.
pub fn measure_lost_zone(plan: Plan) -> Figures {
    let mut survey = Survey::found(plan);
    start_players(&mut survey.world, plan.tasks_per_s);
    survey.world.run_for(SECOND);
    stop_players(&mut survey.world);
    survey.lose_zone();
    survey.conclude()
}

/// A world at rest, with its players connected.
pub(crate) fn found(plan: Plan) -> World {
    found_with(plan, |_| {})
}

pub(crate) fn found_with(plan: Plan, adjust: impl FnOnce(&mut Setup)) -> World {
    let mut setup = Setup::quiet(1, plan.nodes + 1, 3);
    (setup.zones, setup.shares) = (ZONES, vec![plan.cells_per_node; plan.nodes]);
    setup.policy.nodes = plan.nodes;
    (setup.policy.replace_after, setup.policy.reshape_after) =
        (Duration::from_secs(1), Duration::from_secs(1));
    setup.society = Some(Society { players: plan.nodes * plan.players_per_node, strangers: plan.strangers });
    adjust(&mut setup);
    let mut world = World::new(setup);

    assert!(come_to_rest(&mut world), "the world is not founded");
    for number in 0..plan.nodes * plan.players_per_node {
        let player = world.add_player(Some(NodeId(1 + (number % plan.nodes) as u16)));
        world.players[player].node = None;
    }
    world
}

struct Survey {
    world: World,
    plan: Plan,
    figures: Figures,
}

/// What happened over some stretch of time.
struct Stretch {
    traffic: Traffic,
    before: Coverage,
    after: Coverage,
    seconds: f64,
}

impl Stretch {
    fn count(&self, counter: &str) -> u64 {
        self.after.times(counter) - self.before.times(counter)
    }
}

impl Survey {
    fn found(plan: Plan) -> Survey {
        Survey { world: found(plan), plan, figures: Figures::new() }
    }

    fn conclude(self) -> Figures {
        if let Err(anomaly) = unzoned_check::check(&self.world.record.history) {
            panic!("{anomaly}");
        }
        self.figures
    }

    fn watch(&mut self, act: impl FnOnce(&mut World)) -> Stretch {
        let world = &mut self.world;
        let (traffic, before, began) = (world.cluster.network.traffic, world.coverage(), world.now());
        act(world);
        let seconds = (world.now() - began) as f64 / SECOND as f64;
        Stretch { traffic: world.cluster.network.traffic - traffic, before, after: world.coverage(), seconds }
    }

    fn note(&mut self, per: f64, counts: &[(&'static str, u64)]) {
        self.figures.extend(counts.iter().map(|&(name, count)| (name, count as f64 / per)));
    }

    fn nodes(&self) -> f64 {
        self.plan.nodes as f64
    }

    fn load(&mut self) {
        start_players(&mut self.world, self.plan.tasks_per_s);
        self.world.run_for(WARM_UP);
        let stretch = self.watch(|world| world.run_for(WINDOW));
        stop_players(&mut self.world);
        let (Traffic { replication, dealings, maps, reports, .. }, tasks) =
            (stretch.traffic, stretch.count("tasks_committed"));
        self.note(self.nodes() * stretch.seconds, &[("load: tasks a second, per node", tasks)]);
        let per_task = [
            ("task: packets of replication", replication.count),
            ("task: other packets", dealings.count),
            ("task: bytes", stretch.traffic.between_nodes().bytes),
            ("task: log entries", stretch.count("entries_proposed")),
            ("task: bytes of log, on all replicas", stretch.count("log_bytes")),
            ("task: loans", stretch.count("loans_granted")),
            ("task: travels", stretch.count("tasks_travelled")),
            ("task: objects that move for good", stretch.count("loans_kept")),
            ("task: bytes to and from etcd", maps.bytes + reports.bytes),
        ];
        self.note(tasks as f64, &per_task);
    }

    /// Nobody is told of the crash, which is the slowest case.
    fn crash(&mut self) {
        let layout = self.world.cluster.layout();
        let is_hit = |name: &String| layout.replicas(layout.home(&Key::new("list", name)))[0] == VICTIM;
        let list = (0..).map(|n| format!("hit-{n}")).find(is_hit).expect("the node leads a cell");
        let mut probe = 0;
        start_players(&mut self.world, self.plan.tasks_per_s);
        self.world.run_for(300 * MS);
        let stretch = self.watch(|world| {
            world.cluster.apply(Fault::Crash(VICTIM));
            world.cluster.node_mut(VICTIM).retired = true;
            probe = world.send(0, &[], &[&list], None);
            world.run_for(SECOND);
            stop_players(world);
            assert!(come_to_rest(world), "the node is not replaced");
        });
        let Traffic { news, maps, reports, .. } = stretch.traffic;
        let resent = stretch.count("gateway_resent_on_news") + stretch.count("gateway_resent_on_timeout");
        let per_node = [
            ("crash: packets of news, per node", news.count),
            ("crash: maps read, per node", maps.count),
            ("crash: requests hurried or sent again, per node", resent),
        ];
        self.note(self.nodes(), &per_node);
        let probe = self.world.record.by_mark(probe);
        let waited = probe.outcome().expect("every task has been answered").at - probe.began();
        let in_all = [
            ("crash: reports written, in all", reports.count),
            ("crash: wait for one of its objects, ms", waited / MS),
        ];
        self.note(1.0, &in_all);
    }

    /// Counts from the planner's first step, which is to mark the nodes as away.
    fn lose_zone(&mut self) {
        let world = &mut self.world;
        let version = world.cluster.map().version;
        for node in world.cluster.node_ids().into_iter().take(self.plan.nodes).step_by(ZONES) {
            world.cluster.apply(Fault::Crash(node));
            world.cluster.node_mut(node).retired = true;
        }
        world.run_while(10 * MS, |world| {
            (world.cluster.map().version == version).then(|| "the zone is not missed".into())
        });
        let stretch = self.watch(|world| world.run_while(100 * MS, |world| world.cluster.unhealthy()));
        let maps = self.world.cluster.map().version - version;
        self.note(1.0, &[("lost zone: changes of the map", maps)]);
        self.figures.push(("lost zone: seconds to rebuild", stretch.seconds));
    }

    /// Every player is still connected.
    fn idle(&mut self) {
        self.world.run_for(SECOND);
        let Stretch { traffic, seconds, .. } = self.watch(|world| world.run_for(WINDOW));
        let per_second = [
            ("idle: heartbeats and their answers a second, per node", traffic.replication.count),
            ("idle: other packets a second, per node", traffic.news.count + traffic.dealings.count),
            ("idle: bytes a second, per node", traffic.between_nodes().bytes),
            ("idle: maps and reports a second, per node", traffic.maps.count + traffic.reports.count),
        ];
        self.note(self.nodes() * seconds, &per_second);
    }

    fn join(&mut self) {
        self.world.cluster.node_mut(VICTIM).retired = false;
        self.world.cluster.apply(Fault::Start(VICTIM));
        assert!(come_to_rest(&mut self.world), "the node does not get its share back");

        let (newcomer, share) = (NodeId(self.plan.nodes as u16 + 1), self.plan.cells_per_node);
        let mut is_over = false;
        let stretch = self.watch(|world| {
            world.cluster.apply(Fault::Resize(newcomer, share));
            world.cluster.apply(Fault::Start(newcomer));
            is_over = come_to_rest(world);
        });
        let Traffic { news, dealings, maps, reports, .. } = stretch.traffic;
        let per_node =
            [("join: packets of news, per node", news.count), ("join: maps read, per node", maps.count)];
        self.note(self.nodes(), &per_node);
        let in_all = [
            ("join: reports written, in all", reports.count),
            ("join: other packets, in all", dealings.count),
        ];
        self.note(1.0, &in_all);
        self.figures.push(("join: seconds", if is_over { stretch.seconds } else { f64::INFINITY }));
    }

    /// A process weighs what its end sets free.
    fn weigh(&mut self, heap: fn() -> usize) {
        let before = heap();
        self.world.cluster.nodes.iter_mut().for_each(|node| node.vitals.process = None);
        let (freed, map) = (before.saturating_sub(heap()), json_bytes(self.world.cluster.map()));
        self.note(self.nodes() * 1024.0, &[("size: memory per node, KiB", freed as u64)]);
        self.note(1024.0, &[("size: the map, KiB", map as u64)]);
    }
}

pub(crate) fn start_players(world: &mut World, tasks_per_s: u64) {
    let players = Vec::from_iter(0..world.players.len());
    world.offer(&players, tasks_per_s * players.len() as u64);
}

fn stop_players(world: &mut World) {
    world.players.iter_mut().for_each(|player| player.habits = None);
    world.await_answers();
}

/// Runs until the map stands still and the cluster is as it says. False if it stands still for long, and is not.
fn come_to_rest(world: &mut World) -> bool {
    let (mut version, mut since) = (0, world.now());
    while world.now() - since < 5 * STILL_FOR {
        world.run_for(500 * MS);
        if std::mem::replace(&mut version, world.cluster.map().version) != version {
            since = world.now();
        } else if world.now() - since >= STILL_FOR && world.cluster.unhealthy().is_none() {
            return true;
        }
    }
    false
}
