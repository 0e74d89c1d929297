//! One cell of many is several times slower than the rest, which have room for all of its load.

use std::ops::Range;

use unzoned_api::Key;
use unzoned_cell::NodeId;
use unzoned_sim::{Costs, Errand, Fault, MS, Micros, SECOND, Setup, Society, World};

/// So slow that ten players keep a cell a third busy, once they have settled.
const SLOWNESS: u64 = 120;
const TASKS_PER_PLAYER: u64 = 3;
const SLOW: NodeId = NodeId(2);
/// How long a world may take to get its load away from the slow cell.
const GRACE: Micros = 5 * SECOND;

struct Town {
    world: World,
    /// Three of their tasks in ten write a stranger's objects, so each needs the slow cell now and then.
    crowd: Vec<usize>,
    /// They begin in other cells, and use only objects whose homes are other cells.
    bystanders: Vec<usize>,
}

impl Town {
    /// Nobody has played yet. The slow cell has ten players, and each other one so many.
    fn new(seed: u64, cells: usize, players_each: usize) -> Town {
        let sound = Vec::from_iter((1..=cells as u16).map(NodeId).filter(|&node| node != SLOW));
        let nodes = [sound.repeat(players_each), vec![SLOW; 10]].concat();
        let society = Some(Society { players: nodes.len(), strangers: 0.3 });
        // Followers would cost the cells nothing here, and the test a lot.
        let mut world =
            World::new(Setup { society, costs: Some(Costs::default()), ..Setup::quiet(seed, cells, 1) });
        world.settle();
        world
            .cluster
            .node_ids()
            .into_iter()
            .for_each(|it| world.cluster.apply(Fault::Costs(it, Costs::times(SLOWNESS))));
        let crowd = nodes.into_iter().map(|node| world.add_player(Some(node))).collect();

        let layout = world.cluster.layout();
        let is_sound = |name: &String| layout.replicas(layout.home(&Key::new("list", name))) != [SLOW];
        let benches = Vec::from_iter((0..).map(|n| format!("bench-{n}")).filter(is_sound).take(39));
        let add_bystander = |(&node, own): (&NodeId, &String)| {
            let (player, own, benches) = (world.add_player(Some(node)), own.clone(), benches.clone());
            world.give_script(player, move |dice| {
                Errand::Append(vec![if dice.chance(0.2) { dice.pick(&benches) } else { own.clone() }])
            });
            player
        };
        let bystanders = sound.iter().zip(&benches).map(add_bystander).collect();
        Town { world, crowd, bystanders }
    }

    fn usual_tasks_per_s(&self) -> u64 {
        TASKS_PER_PLAYER * self.crowd.len() as u64
    }

    fn play(&mut self, percent: u64, time: Micros) -> Range<Micros> {
        self.world.offer(&self.crowd, self.usual_tasks_per_s() * percent / 100);
        self.world.offer(&self.bystanders, 2 * self.bystanders.len() as u64);
        self.world.stretch(time)
    }

    fn settle(mut self, seconds: u64) -> Town {
        self.play(40, seconds * SECOND / 2);
        self.play(100, seconds * SECOND / 2);
        self
    }

    fn slow_down(&mut self, times: u64) {
        self.world.cluster.apply(Fault::Costs(SLOW, Costs::times(times * SLOWNESS)));
    }

    /// Plays on at the usual load, and says what is amiss.
    fn complaints(mut self, grace: Micros) -> Vec<String> {
        let began = self.play(100, grace).start;
        let judged = self.play(100, 3 * SECOND);
        let crowd = self.world.tally(&self.crowd, judged.clone());
        let bystanders = self.world.tally(&self.bystanders, began..judged.end);
        unzoned_check::check(&self.world.history()).unwrap_or_else(|anomaly| panic!("{anomaly}"));
        let (offered, committed) = (self.usual_tasks_per_s(), crowd.committed / 3);
        let demands = [
            (100 * committed >= 95 * offered, format!("{committed} commit a second, of {offered}")),
            (bystanders.refused + bystanders.unavailable == 0, format!("bystanders have had {bystanders:?}")),
            (
                crowd.refused + crowd.unavailable == 0 && crowd.p99 < 500 * MS,
                format!("all still have {crowd:?}"),
            ),
        ];
        demands.into_iter().filter(|(is_met, _)| !is_met).map(|(_, complaint)| complaint).collect()
    }
}

fn check(seeds: Range<u64>, complaints: impl Fn(u64) -> Vec<String>) {
    let all = Vec::from_iter(
        seeds.flat_map(|seed| complaints(seed).into_iter().map(move |it| format!("seed {seed}: {it}"))),
    );
    assert!(all.is_empty(), "the world has fallen behind:\n{}", all.join("\n"));
}

/// So the others' demands can be met.
#[test]
fn a_settled_world_of_40_like_cells_keeps_up() {
    check(0..1, |seed| Town::new(seed, 40, 10).settle(6).complaints(GRACE));
}

/// See `journal/bugs/one-slow-cell-holds-all-down.md`.
#[test]
fn a_settled_world_of_40_cells_keeps_up_when_one_becomes_slow() {
    check(0..3, |seed| {
        let mut town = Town::new(seed, 40, 10).settle(6);
        town.slow_down(5);
        town.complaints(GRACE)
    });
}

#[test]
fn a_world_of_40_cells_keeps_up_from_a_cold_start_though_one_is_slow() {
    check(0..3, |seed| {
        let mut town = Town::new(seed, 40, 10);
        town.slow_down(3);
        town.complaints(GRACE)
    });
}

#[test]
fn a_world_of_40_cells_with_a_slow_one_commits_no_less_as_an_overload_lasts_and_then_recovers() {
    check(0..1, |seed| {
        let mut town = Town::new(seed, 40, 10).settle(6);
        town.slow_down(3);
        let stretches = [(); 4].map(|()| town.play(500, 3 * SECOND));
        let committed = stretches.map(|it| town.world.tally(&town.crowd, it).committed / 3);
        let least = town.usual_tasks_per_s().max(committed.iter().max().unwrap() * 9 / 10);
        let fall =
            (committed[3] < least).then(|| format!("the overload's commits went {committed:?} a second"));
        // Each player has 16 tasks to catch up on, and the bystanders' cells are full too until then.
        town.play(25, 10 * SECOND);
        town.complaints(2 * SECOND).into_iter().chain(fall).collect()
    });
}

#[test]
fn a_settled_world_of_400_cells_keeps_up_when_one_becomes_slow() {
    check(0..2, |seed| {
        let mut town = Town::new(seed, 400, 1).settle(4);
        town.slow_down(10);
        town.complaints(GRACE)
    });
}

#[test]
fn a_world_of_400_cells_keeps_up_from_a_cold_start_though_one_is_slow() {
    check(0..1, |seed| {
        let mut town = Town::new(seed, 400, 1);
        town.slow_down(5);
        town.complaints(GRACE)
    });
}
