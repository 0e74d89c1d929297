//! What scenarios are written with.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use unzoned_api::Key;
use unzoned_cell::{CellId, NodeId};
use unzoned_check::{Answer, Mark};
use unzoned_sim::{Cut, Fault, MS, Setup, World, trace};

pub const A: CellId = CellId(0);
pub const B: CellId = CellId(1);
pub const C: CellId = CellId(2);
pub const D: CellId = CellId(3);

pub struct Stage {
    world: World,
    cuts: u64,
}

/// Plays a scenario with a few different timings, on one cell for each node. `RUST_LOG` prints the trace.
pub fn play(nodes: usize, replicas: usize, scenario: impl Fn(&mut Stage)) {
    play_with(unzoned_cell::Config::default(), nodes, replicas, scenario)
}

pub fn play_with(cell: unzoned_cell::Config, nodes: usize, replicas: usize, scenario: impl Fn(&mut Stage)) {
    let setup = |seed| {
        let mut setup = Setup { cell: cell.clone(), ..Setup::quiet(seed, nodes, replicas) };
        setup.policy.replace_after = Duration::from_secs(25);
        setup
    };
    play_on(setup, scenario)
}

pub fn play_on(setup: impl Fn(u64) -> Setup, scenario: impl Fn(&mut Stage)) {
    for seed in 0..4 {
        let mut stage = Stage::new(setup(seed));
        scenario(&mut stage);
        stage.finish();
    }
}

impl Stage {
    pub fn new(setup: Setup) -> Stage {
        std::env::var("RUST_LOG").iter().for_each(|filter| trace::print(filter));
        let mut stage = Stage { world: World::new(setup), cuts: 0 };
        stage.settle();
        stage
    }

    pub fn apply(&mut self, fault: Fault) {
        self.cluster.apply(fault);
    }

    pub fn leader(&self, cell: CellId) -> NodeId {
        self.cluster.leader(cell).expect("the cell has a leader").0
    }

    pub fn others(&self, node: NodeId) -> Vec<NodeId> {
        self.cluster.node_ids().into_iter().filter(|&other| other != node).collect()
    }

    /// The name of a list whose home is `cell`.
    pub fn list_in(&self, cell: CellId, family: &str) -> String {
        let layout = self.cluster.layout();
        let mut names = (0..).map(|n| format!("{family}-{n}"));
        names.find(|name| layout.home(&Key::new("list", name)) == cell).expect("some name hashes there")
    }

    /// A player who is connected to the cell's leader, and whose session is in that cell.
    pub fn player_in(&mut self, cell: CellId) -> usize {
        let (node, layout) = (self.leader(cell), self.cluster.layout());
        for _ in 0..50 {
            let player = self.add_player(Some(node));
            self.until("a session", |world| world.session_name(player).is_some());
            let home = layout.home(&Key::new("$s", self.session_name(player).unwrap()));
            if home == cell {
                return player;
            }
            // A resting cell passes new sessions on for as long as it has just heard from a working one.
            if !layout.replicas(home).starts_with(&[node]) && self.cluster.setup.packs {
                self.run_for(300 * MS);
            }
        }
        panic!("node {node} opens no sessions in cell {cell}");
    }

    pub fn cut(&mut self, cut: Cut) -> u64 {
        self.cuts += 1;
        self.world.cluster.apply(Fault::Cut(self.cuts, cut));
        self.cuts
    }

    pub fn heal_all(&mut self) {
        (1..=self.cuts).for_each(|cut| self.apply(Fault::Heal(cut)));
    }

    pub fn isolate(&mut self, node: NodeId) -> u64 {
        self.cut(Cut::between(&[node], &self.others(node)))
    }

    /// Stops every packet on these links, but no probe. So the planner still takes the nodes for sound.
    pub fn cut_unnoticed(&mut self, cut: Cut) -> u64 {
        self.cut(Cut { only: Some(String::new()), ..cut })
    }

    /// Holds back the packets from a cell's leader that mention `text`, whichever replica they are tried on.
    pub fn hold(&mut self, from: CellId, text: &str) -> u64 {
        let node = self.leader(from);
        self.cut(Cut { holds: true, only: Some(text.into()), ..Cut::one_way(&[node], &self.others(node)) })
    }

    pub fn until(&mut self, what: &str, done: impl Fn(&World) -> bool) {
        self.run_while(MS, |world| (!done(world)).then(|| format!("waiting for {what}")));
    }

    /// Waits until the planner has given all the node's seats to others.
    pub fn await_new_layout(&mut self, without: NodeId) {
        let holds_nothing = |seats: &Vec<NodeId>| !seats.contains(&without);
        self.until("a new layout", |world| {
            world.cluster.layout().cells.values().map(|wish| &wish.seats).all(holds_nothing)
        });
    }

    pub fn await_answer(&mut self, mark: Mark) -> Answer {
        self.until("an answer", |world| world.answer(mark).is_some());
        self.answer(mark).cloned().expect("it has come")
    }

    #[track_caller]
    pub fn commit(&mut self, player: usize, reads: &[&str], appends: &[&str]) {
        let mark = self.send(player, reads, appends, None);
        let answer = self.await_answer(mark);
        assert!(matches!(answer, Answer::Committed(_)), "{answer:?}");
    }

    /// Sends a task again and again, slowly, until a packet is caught behind `hold`.
    pub fn provoke(&mut self, hold: u64, player: usize, reads: &[&str], appends: &[&str]) {
        for _ in 0..200 {
            self.send(player, reads, appends, None);
            self.run_for(100 * MS);
            if self.held(hold) > 0 {
                return;
            }
        }
        panic!("the scenario no longer provokes the message that it is about");
    }
}

impl Deref for Stage {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for Stage {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}
