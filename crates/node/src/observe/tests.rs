//! The history and the overview, from made-up digests.

use unzoned_api::Key;
use unzoned_cell::page::{HotObject, Page, TaskCounts};
use unzoned_cell::{Ailment, CellId, Move, NodeId, Now, Role, Stage, Status, Time, Wish};
use unzoned_control::{ClusterId, ClusterMap, Planner, Policy, Profile};

use super::digest::{Digest, Vitals};
use super::history::{History, SPAN_S, STEP_S, Step};
use super::overview::Gathered;
use super::{Overview, gatherer};

fn step(at_s: u64, committed: u64) -> Step {
    Step { at_s, nodes: 1, counts: [("committed".into(), committed)].into(), ..Step::default() }
}

struct Cluster {
    map: ClusterMap,
    gathered: Gathered,
    now_s: u64,
}

impl Cluster {
    fn new(nodes: usize) -> Cluster {
        let mut map = ClusterMap::new(ClusterId(1));
        let register = |n| map.register(Profile { name: format!("n{n}"), share: 4, ..Profile::default() });
        let health = (1..=nodes).map(register).map(|id| (id, Default::default())).collect();
        let map = Planner::new(Policy { nodes, ..Policy::default() }).plan(Time(0), &map, &health).unwrap();
        Cluster { map, gathered: Gathered::default(), now_s: 1000 }
    }

    fn now(&self) -> Now {
        Now { time: Time(self.now_s * 1_000_000), wall_us: self.now_s * 1_000_000 }
    }

    /// All is as the planner wishes, and the node has committed one task a second for ever.
    fn digest(&self, node: NodeId, after_s: u64) -> Digest {
        let layout = self.map.layout();
        let replica = |cell| -> Status {
            let voters = layout.replicas(cell);
            let role = if voters[0] == node { Role::Leader } else { Role::Follower };
            let status = serde_json::json!({
                "cell": cell, "role": role, "leader": voters[0], "term": 1, "voters": voters, "applied": 1,
                "begun": true, "is_handing_over": false, "tasks_per_s": 1000 + cell.0, "waiting": 0, "cached_bytes": 1 << 20,
            });
            serde_json::from_value(status).unwrap()
        };
        let held = layout.cell_ids().filter(|&cell| layout.replicas(cell).contains(&node));
        let status = serde_json::json!({
            "name": format!("n{node}"), "id": node, "ready": true, "cpu_us": 0, "rss_bytes": 1, "connections": 1,
            "sessions": 1, "counters": {}, "wal_bytes": 0, "wal_syncs": 0, "replicas": Vec::from_iter(held.map(replica)),
        });
        let steps = (self.now_s - SPAN_S..=self.now_s).filter(|at_s| at_s % STEP_S == 0 && *at_s >= after_s);
        let key = Key::new("boss", &node.to_string());
        let hottest = vec![HotObject { key, owner: CellId(0), uses_per_s: node.0.into(), copies: 0 }];
        Digest {
            status: serde_json::from_value(status).unwrap(),
            vitals: Vitals { etcd_reachable: true, ..Vitals::default() },
            steps: steps.map(|at_s| step(at_s, STEP_S)).collect(),
            recent: Page { hottest, ..Page::default() },
        }
    }

    fn round(&mut self, silent: &[u16]) -> Overview {
        self.round_with(silent, |_, _| {})
    }

    fn round_with(&mut self, silent: &[u16], change: impl Fn(NodeId, &mut Digest)) -> Overview {
        self.now_s += 10;
        for node in self.map.layout().nodes {
            if let Some((since, _)) = self.gathered.ask(node).filter(|_| !silent.contains(&node.0)) {
                let mut digest = self.digest(node, since.after_s);
                change(node, &mut digest);
                self.gathered.hear(self.now().time, node, Ok(digest), true);
            }
        }
        self.gathered.overview(self.now(), &self.map, "n1")
    }
}

#[test]
fn each_nodes_steps_are_counted_once_however_often_it_is_asked() {
    let mut cluster = Cluster::new(3);
    cluster.round(&[]);
    let history = cluster.round(&[]).history;
    assert_eq!(history.len() as u64, SPAN_S / STEP_S + 1);
    assert!(history.iter().all(|point| point.nodes == 3 && point.per_s["committed"] == 3.0));
}

#[test]
fn a_node_that_falls_silent_is_named_keeps_its_past_and_is_asked_only_once() {
    let mut cluster = Cluster::new(3);
    cluster.round(&[]);
    let overview = cluster.round(&[2]);
    assert_eq!(Vec::from_iter(overview.nodes.iter().map(|node| &*node.state)), ["ready", "silent", "ready"]);
    assert!(overview.cells.iter().all(|cell| cell.troubles == ["no word from n2"]));
    assert_eq!([overview.history[0].nodes, overview.history.last().unwrap().nodes], [3, 2]);
    assert!(cluster.gathered.ask(NodeId(2)).is_none());
}

#[test]
fn a_replica_that_hears_no_leader_is_believed_only_if_the_cell_has_none() {
    let advice = |is_led: bool| {
        let mut cluster = Cluster::new(3);
        let leader = cluster.map.layout().replicas(CellId(0))[0];
        for node in cluster.map.layout().nodes {
            let mut digest = cluster.digest(node, 0);
            let replica = &mut digest.status.replicas[0];
            if node != leader || !is_led {
                (replica.role, replica.leader) = (Role::Follower, None);
                let words = "it waits for the nodes with ids [2, 3]: see `recover`";
                replica.trouble = Some(words.into());
                digest.status.waiting_for = Some(format!("the replica of cell 0 to catch up ({words})"));
            }
            cluster.gathered.ask(node);
            cluster.gathered.hear(cluster.now().time, node, Ok(digest), true);
        }
        let Overview { cells, nodes, .. } = cluster.gathered.overview(cluster.now(), &cluster.map, "n1");
        let of_nodes = Vec::from_iter(nodes.into_iter().flat_map(|it| it.troubles)).join("; ");
        assert_eq!(of_nodes.contains("recover"), !is_led, "{of_nodes}");
        cells[0].troubles.join("; ")
    };
    assert!(advice(false).contains("the nodes n2, n3: see `recover`"), "{}", advice(false));
    assert!(!advice(true).contains("recover") && advice(true).contains("does not hear"), "{}", advice(true));
}

#[test]
fn whatever_the_planner_has_begun_is_a_migration() {
    let mut cluster = Cluster::new(4);
    cluster.round(&[]);
    let Cluster { map, .. } = &mut cluster;
    map.nodes[3].draining = true;
    map.moves.push(Move { slots: 0..64, from: CellId(0), to: CellId(1) });
    map.cells.insert(CellId(99), Wish::new(vec![NodeId(1)], Stage::Founding));
    map.cells.get_mut(&CellId(0)).unwrap().stage = Stage::Retiring;
    map.cells.get_mut(&CellId(1)).unwrap().seats.swap(0, 1);
    let seats = &mut map.cells.get_mut(&CellId(2)).unwrap().seats;
    seats[2] = (1..=4).map(NodeId).find(|node| !seats.contains(node)).unwrap();

    let overview = cluster.gathered.overview(cluster.now(), &cluster.map, "n1");
    let seen = Vec::from_iter(overview.migrations.iter().map(|it| format!("{} of {}", it.kind, it.subject)));
    let expected = "drain of n4, slots of cell 0, leader of cell 1, replica of cell 2, retiring of cell 0, birth of cell 99";
    assert_eq!(seen.join(", "), expected);
    assert!(overview.cells.iter().all(|cell| cell.troubles.is_empty()));
}

#[test]
fn no_lead_is_on_its_way_to_a_shunned_node() {
    let mut cluster = Cluster::new(3);
    let &[wished, heir, _] = cluster.map.layout().replicas(CellId(0)) else {
        panic!("it has three replicas")
    };
    let moves = [None, Some(Ailment::Processor)].map(|ailment| {
        let overview = cluster.round_with(&[], |node, digest| {
            digest.status.shunned_for = ailment.filter(|_| node == wished);
            digest.status.replicas[0].leader = Some(heir);
        });
        overview.migrations.len()
    });
    assert_eq!(moves, [1, 0]);
}

#[test]
fn a_cell_that_rests_is_shown_as_that() {
    let overview = Cluster::new(3).round_with(&[], |_, digest| digest.status.replicas[1].rests = true);
    let resting = overview.cells.iter().filter(|it| it.rests).map(|it| it.cell);
    assert_eq!(Vec::from_iter(resting), [CellId(1)]);
}

/// A known bug: `journal/bugs/console-misleads.md`.
#[test]
#[should_panic(expected = "the chart has a slump that never was")]
fn known_bug_the_time_before_a_nodes_restart_has_its_tasks_or_a_gap() {
    let lowest_rate = |was_watched: bool| {
        let mut cluster = Cluster::new(3);
        if was_watched {
            cluster.round(&[]);
        }
        let started_s = cluster.now_s;
        let overview = cluster
            .round_with(&[], |node, digest| digest.steps.retain(|it| node.0 != 1 || it.at_s > started_s));
        overview.history.iter().map(|point| point.per_s["committed"] as u64).min()
    };
    assert_eq!(lowest_rate(true), Some(3));
    assert!(lowest_rate(false) == Some(3), "the chart has a slump that never was");
}

/// A known bug: `journal/bugs/console-misleads.md`.
#[test]
#[should_panic(expected = "a dead node's tasks are gone")]
fn known_bug_the_last_minute_keeps_the_tasks_of_a_node_that_has_just_died() {
    let mut cluster = Cluster::new(3);
    let mut strikes = |silent: &[u16]| {
        let overview = cluster.round_with(silent, |_, digest| {
            digest
                .recent
                .tasks
                .insert("strike".into(), TaskCounts { committed: 60, ..TaskCounts::default() });
        });
        overview.recent.tasks["strike"].committed
    };
    assert_eq!([strikes(&[]), strikes(&[])], [180; 2]);
    assert!(strikes(&[2]) > 120, "a dead node's tasks are gone");
}

#[test]
fn four_hundred_nodes_make_an_overview_that_a_browser_can_poll() {
    let overview = Cluster::new(400).round(&[]);
    assert_eq!((overview.nodes.len(), overview.cells.len(), overview.migrations.len()), (400, 1600, 0));
    assert_eq!(
        (overview.recent.hottest.len(), overview.recent.hottest[0].key.as_str()),
        (Page::TOP, "boss/400")
    );
    let json = serde_json::to_vec(&overview).unwrap();
    assert!(json.len() < 500_000 && gatherer::gzip(&json).len() < 50_000);
}

#[test]
fn a_history_is_bounded_and_leaves_a_gap_for_a_pause() {
    let mut history = History::default();
    for at_s in (1000..3000).step_by(2).filter(|at_s| !(2900..2910).contains(at_s)) {
        history.record(step(at_s, 5 * at_s), Page::default());
    }
    assert_eq!(history.steps.len() as u64, SPAN_S / STEP_S - 6);
    assert!(history.steps.iter().all(|step| step.count("committed") == 10));
}
