//! Live queries are held against the same function, run as a task. After each round of bulk edits, failovers, rollouts or a
//! cell's retirement the world is left alone, and every watcher must come to what the task replies.

use std::sync::Arc;

use unzoned_api::Handlers;
use unzoned_api::prelude::*;
use unzoned_cell::NodeId;
use unzoned_client::{Call, Reply, live_key};
use unzoned_sim::{Cut, Dice, Fault, MS, Micros, SECOND, Setup, World};

const ROOMS: u32 = 3;
const WATCHERS: u32 = 12;

#[derive(Object, Codec, Clone)]
#[index(by_number = (room, number))]
struct Post {
    room: u32,
    number: u32,
}

/// The build, and the numbers of some posts.
type Shown = (u8, Vec<u32>);

#[task]
fn set(tx: &mut Tx, room: u32, first: u32, count: u32, is_there: bool) -> Result<()> {
    let posts = Vec::from_iter((first..first + count).map(|it| (it, Ref::named(format!("{room}.{it}")))));
    tx.prefetch(posts.iter().map(|(_, name)| name.for_write()))?;
    posts.iter().try_for_each(|(number, name)| match (tx.exists(name)?, is_there) {
        (false, true) => tx.create(name, Post { room, number: *number }),
        (true, false) => tx.delete(name),
        _ => Ok(()),
    })
}

fn ends(tx: &Tx, room: u32, is_newest: bool, build: u8) -> Result<Shown> {
    let posts = Post::by_number().prefix(room);
    let found = if is_newest { posts.rev() } else { posts }.page(tx, 2 + usize::from(build))?;
    Ok((build, found.entries.iter().map(|(_, it)| it.number).collect()))
}

#[task(name = "ends")]
fn older_ends(tx: &Tx, room: u32, is_newest: bool) -> Result<Shown> {
    ends(tx, room, is_newest, 0)
}

#[task(name = "ends")]
fn newer_ends(tx: &Tx, room: u32, is_newest: bool) -> Result<Shown> {
    ends(tx, room, is_newest, 1)
}

/// Their rules read nothing, so no lease has a watcher judged again.
fn builds(is_tiny: bool) -> [Arc<Handlers>; 2] {
    let game = || {
        let game = Handlers::new().indexes::<Post>().number_views_from_zero().task(set);
        if is_tiny { game.with_tiny_indexes() } else { game }
    };
    let older = game().task(older_ends).live_query(live::anyone, older_ends);
    [older, game().task(newer_ends).live_query(live::anyone, newer_ends)].map(Arc::new)
}

struct Watcher {
    guest: usize,
    query: (u32, bool),
    shown: Option<Shown>,
}

struct Trial {
    world: World,
    dice: Dice,
    builds: [Arc<Handlers>; 2],
    build: usize,
    /// How many keys a leaf holds.
    leaf: u32,
    author: usize,
    watchers: Vec<Watcher>,
    /// Above all posts' numbers, in each room.
    next: [u32; ROOMS as usize],
}

impl Trial {
    fn new(seed: u64) -> Trial {
        let (is_tiny, mut setup) = (seed % 2 == 1, Setup::quiet(seed, 4, 3));
        if seed % 4 >= 2 {
            // As in a large cluster, gateways are not told of new leaders.
            setup.cell.all_get_news = 0;
        }
        let builds = builds(is_tiny);
        let mut world = World::of_game(setup, builds[0].clone());
        world.settle();
        let watchers = Vec::from_iter((0..WATCHERS).map(|nth| {
            let (guest, query) = (world.add_guest(&format!("dev:{nth}")), (nth % ROOMS, nth % 2 == 0));
            world.guest(guest).session.watch(&live_key("ends", &older_ends(query.0, query.1)).unwrap());
            Watcher { guest, query, shown: None }
        }));
        let (author, dice, leaf) =
            (world.add_guest("dev:author"), Dice::new(seed), if is_tiny { 4 } else { 64 });
        Trial { world, dice, builds, build: 0, leaf, author, watchers, next: Default::default() }
    }

    fn pass(&mut self, time: Micros) {
        for _ in 0..time / MS {
            self.world.run_for(MS);
            self.world.poll_guests();
            for watcher in &mut self.watchers {
                for (_, sight) in self.world.guest(watcher.guest).sights.drain(..) {
                    watcher.shown = Some(sight.unwrap().unwrap().decode().unwrap());
                }
            }
        }
    }

    fn until(&mut self, what: &str, mut is_done: impl FnMut(&mut Trial) -> bool) {
        let deadline = self.world.now() + 60 * SECOND;
        while !is_done(self) {
            assert!(self.world.now() < deadline, "waited in vain for {what}");
            self.pass(MS);
        }
    }

    fn call(&mut self, name: &str, task: &impl Serialize) -> Reply {
        for _ in 0..10 {
            self.world.guest(self.author).session.submit(Call::new(name, task).unwrap());
            self.until("an answer", |trial| !trial.world.guest(trial.author).answers.is_empty());
            match self.world.guest(self.author).answers.pop_front().unwrap() {
                Ok(reply) => return reply,
                Err(why) => assert_eq!(why.code, "unavailable"),
            }
        }
        panic!("`{name}` stays unavailable")
    }

    /// Adds or removes from one post to more than a leaf holds, mostly at a room's newest end.
    fn edit(&mut self) {
        let (room, count) =
            (self.dice.below(ROOMS as usize), 1 + self.dice.below(self.leaf as usize + 2) as u32);
        let (next, anywhere) = (self.next[room], self.dice.below(self.next[room] as usize + 1) as u32);
        let (first, is_there) = match self.dice.below(8) {
            0 => (anywhere, self.dice.chance(0.5)),
            1 => (0, self.dice.chance(0.5)),
            2 | 3 => (next.saturating_sub(count), false),
            _ => (next, true),
        };
        self.next[room] = next.max(if is_there { first + count } else { 0 });
        self.call("set", &set(room as u32, first, count, is_there));
    }

    fn restart(&mut self, node: NodeId) {
        self.world.cluster.apply(Fault::Crash(node));
        self.world.install(node, self.builds[self.build].clone());
        let outage = self.dice.within(1..=800) * MS;
        self.pass(outage);
        self.world.cluster.apply(Fault::Start(node));
        self.until("the node's return", |trial| trial.world.cluster.unhealthy().is_none());
    }

    fn round(&mut self) {
        let (now, mut nodes) = (self.world.now(), self.world.cluster.node_ids());
        let node = nodes.remove(self.dice.below(nodes.len()));
        match self.dice.below(10) {
            0 => self.restart(node),
            1 => {
                self.world.cluster.apply(Fault::Cut(now, Cut::between(&[node], &nodes)));
                (0..3).for_each(|_| self.edit());
                self.world.cluster.apply(Fault::Heal(now));
            }
            2 => self.roll_out(),
            _ => self.edit(),
        }
    }

    fn roll_out(&mut self) {
        self.build ^= 1;
        self.world.cluster.node_ids().into_iter().for_each(|node| self.restart(node));
    }

    /// The last node to have the old build loses its cell, and so no successor leads that.
    fn roll_out_and_retire_a_cell(&mut self) {
        self.build ^= 1;
        let (mut nodes, cells) = (self.world.cluster.node_ids(), self.world.cluster.layout().cells.len());
        let last = nodes.remove(self.dice.below(nodes.len()));
        nodes.into_iter().for_each(|node| self.restart(node));
        self.pass(2 * SECOND);
        self.world.cluster.apply(Fault::Resize(last, 0));
        self.until("a cell to go", |trial| trial.world.cluster.layout().cells.len() < cells);
        self.restart(last);
    }

    fn check(&mut self, seed: u64) {
        for nth in 0..self.watchers.len() {
            let (room, is_newest) = self.watchers[nth].query;
            let truth: Shown = self.call("ends", &older_ends(room, is_newest)).decode().unwrap();
            assert_eq!(usize::from(truth.0), self.build);
            let what = format!(
                "watcher {nth} of seed {seed} to go from {:?} to {truth:?}",
                self.watchers[nth].shown
            );
            self.until(&what, |trial| trial.watchers[nth].shown.as_ref() == Some(&truth));
        }
    }
}

/// `LIVE_SEEDS` asks for more seeds.
#[test]
fn every_watcher_ends_on_what_its_query_replies_as_a_task_after_bulk_edits_failovers_and_rollouts() {
    for seed in 0..std::env::var("LIVE_SEEDS").map_or(4, |seeds| seeds.parse().unwrap()) {
        let mut trial = Trial::new(seed);
        for _ in 0..40 {
            trial.round();
            trial.check(seed);
        }
        trial.roll_out_and_retire_a_cell();
        trial.check(seed);
    }
}
