//! Live queries are held against scans while nodes fail and come back with either of two builds, which have different rules.
//!
//! Each edit replies with a scan of all lots and the number of its turn, so the test knows every state that the world has had.
//! A watcher must be shown those in order, from no earlier than its `watch`, and the last one once nothing changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use unzoned_api::Handlers;
use unzoned_api::prelude::*;
use unzoned_client::{Call, Sight, live_key};
use unzoned_sim::{Cut, Dice, Fault, MS, Micros, SECOND, Setup, World};

const LOTS: u64 = 24;
const SHELVES: u8 = 3;
const PAGE: usize = 3;
const WRITERS: usize = 3;
const WATCHERS: usize = 6;
/// The newer build shows it nothing.
const STRANGER: &str = "0";

#[derive(Object, Codec, Clone)]
#[index(by_price = (shelf, price))]
struct Lot {
    shelf: u8,
    price: u16,
    /// That of its last edit, so that a page seldom comes twice.
    turn: u64,
}

#[derive(Object, Codec, Clone)]
struct Turns(u64);

/// Each lot's number, price and turn.
type Page = Vec<(u64, u16, u64)>;

/// Replies with its turn, and what each shelf's page then is.
#[task]
fn edit(tx: &mut Tx, edits: Vec<(u64, Option<(u8, u16)>)>) -> Result<(u64, Vec<Page>)> {
    let mut names = Vec::from_iter((0..LOTS).map(Ref::<Lot>::named));
    tx.prefetch(names.iter().map(Ref::for_read))?;
    let turn = tx.write(Ref::<Turns>::singleton()).map(|mut it| (it.0 += 1, it.0).1)?;
    for (number, fields) in edits {
        let name = &names[number as usize];
        tx.exists(name)?.then(|| tx.delete(name)).transpose()?;
        fields.map(|(shelf, price)| tx.create(name, Lot { shelf, price, turn })).transpose()?;
    }
    names.sort();
    let mut pages = vec![Page::new(); SHELVES.into()];
    for name in names {
        let Some(lot) = tx.try_read(&name)? else { continue };
        pages[usize::from(lot.shelf)].push((name.number().unwrap(), lot.price, lot.turn));
    }
    for page in &mut pages {
        page.sort_by_key(|&(_, price, _)| price);
        page.truncate(PAGE);
    }
    Ok((turn, pages))
}

fn page(tx: &Tx, shelf: u8) -> Result<Page> {
    let found = Lot::by_price().prefix(shelf).page(tx, PAGE)?.entries;
    Ok(found.iter().map(|(name, it)| (name.number().unwrap(), it.price, it.turn)).collect())
}

#[task(name = "cheapest")]
fn older_cheapest(tx: &Tx, shelf: u8) -> Result<(bool, Page)> {
    Ok((false, page(tx, shelf)?))
}

#[task(name = "cheapest")]
fn newer_cheapest(tx: &Tx, shelf: u8) -> Result<(bool, Page)> {
    Ok((true, page(tx, shelf)?))
}

fn builds() -> [Arc<Handlers>; 2] {
    let game = || {
        let game = Handlers::new().indexes::<Lot>().with_tiny_indexes().number_views_from_zero();
        game.task(edit).on_new_world(|tx| tx.create(Ref::singleton(), Turns(0)))
    };
    // It reads an object, so that its say is a lease.
    let rule = |tx: &Tx, _: &(u8,)| tx.exists(Ref::<Turns>::named("none")).map(|_| tx.caller() != STRANGER);
    [game().live_query(live::anyone, older_cheapest), game().live_query(rule, newer_cheapest)].map(Arc::new)
}

fn key(shelf: u8) -> String {
    live_key("cheapest", &older_cheapest(shelf)).unwrap()
}

struct Watch {
    shelf: u8,
    /// The last turn that anybody had been told of when it began.
    since: u64,
    /// Each with the last turn that can have been taken by then.
    shown: Vec<(Page, u64)>,
}

struct Trial {
    world: World,
    dice: Dice,
    builds: [Arc<Handlers>; 2],
    /// Each says whether it has an edit under way.
    writers: BTreeMap<usize, bool>,
    watchers: Vec<(usize, Watch)>,
    ended: Vec<Watch>,
    /// Each shelf's page, after each turn.
    states: BTreeMap<u64, Vec<Page>>,
    mend: Option<Fault>,
    refusals: u32,
}

impl Trial {
    fn new(seed: u64) -> Trial {
        let builds = builds();
        let mut world = World::of_game(Setup::quiet(seed, 3 + seed as usize % 3, 3), builds[0].clone());
        world.settle();
        let writers = (0..WRITERS).map(|it| (world.add_guest(&format!("dev:writer{it}")), false)).collect();
        let idle = || Watch { shelf: 0, since: 0, shown: Vec::new() };
        let watchers = (0..WATCHERS).map(|it| (world.add_guest(&format!("dev:{it}")), idle())).collect();
        let (dice, states) = (Dice::new(seed), [(0, vec![Page::new(); SHELVES.into()])].into());
        let (ended, mend, refusals) = Default::default();
        let mut trial = Trial { world, dice, builds, writers, watchers, ended, states, mend, refusals };
        (0..WATCHERS).for_each(|nth| trial.watch_anew(nth));
        trial
    }

    fn last_turn(&self) -> u64 {
        *self.states.keys().next_back().unwrap()
    }

    fn watch_anew(&mut self, nth: usize) {
        let (shelf, since) = (self.dice.below(SHELVES.into()) as u8, self.last_turn());
        let (guest, watch) = &mut self.watchers[nth];
        let session = &mut self.world.guest(*guest).session;
        session.unwatch(&key(watch.shelf));
        session.watch(&key(shelf));
        self.ended.push(std::mem::replace(watch, Watch { shelf, since, shown: Vec::new() }));
    }

    fn write(&mut self, writer: usize) {
        let dice = &mut self.dice;
        let one = |dice: &mut Dice| {
            let fields = (dice.below(SHELVES.into()) as u8, dice.below(50) as u16);
            (dice.within(0..=LOTS - 1), dice.chance(0.7).then_some(fields))
        };
        let task = edit((0..dice.pick(&[1, 1, 4])).map(|_| one(dice)).collect());
        self.world.guest(writer).session.submit(Call::new("edit", &task).unwrap());
        self.writers.insert(writer, true);
    }

    /// It leaves no sight in a session, where one would be taken for the next watch's.
    fn tick(&mut self) {
        self.world.run_for(MS);
        self.world.poll_guests();
        for (&writer, is_busy) in &mut self.writers {
            let Some(answer) = self.world.guest(writer).answers.pop_front() else { continue };
            *is_busy = false;
            match answer {
                Ok(reply) => self.states.extend([reply.decode::<(u64, Vec<Page>)>().unwrap()]),
                Err(why) => assert_eq!(why.code, "unavailable"),
            }
        }
        for nth in 0..WATCHERS {
            for (of, sight) in std::mem::take(&mut self.world.guest(self.watchers[nth].0).sights) {
                assert_eq!(of, key(self.watchers[nth].1.shelf));
                self.see(nth, sight);
            }
        }
    }

    fn see(&mut self, nth: usize, sight: Sight) {
        let (is_stranger, at_most) = (nth.to_string() == STRANGER, self.last_turn() + WRITERS as u64);
        match sight {
            Ok(reply) => {
                let (is_newer, page): (bool, Page) = reply.unwrap().decode().unwrap();
                assert!(!(is_newer && is_stranger), "one build's rule has let it see another's reply");
                self.watchers[nth].1.shown.push((page, at_most));
            }
            Err(why) => {
                assert!(is_stranger && why.code == "forbidden", "{why}");
                self.refusals += 1;
                self.watch_anew(nth);
            }
        }
    }

    fn play(&mut self, length: Micros) {
        let (end, mut next_fault) = (self.world.now() + length, 0);
        while self.world.now() < end || self.mend.is_some() {
            self.tick();
            let writer = self.dice.pick(&Vec::from_iter(self.writers.keys().copied()));
            if !self.writers[&writer] && self.dice.chance(0.05) {
                self.write(writer);
            }
            if self.dice.chance(0.002) {
                let nth = self.dice.below(WATCHERS);
                self.watch_anew(nth);
            }
            if self.world.now() >= next_fault {
                self.fail_or_mend();
                next_fault = self.world.now() + self.dice.within(20..=900) * MS;
            }
        }
    }

    fn fail_or_mend(&mut self) {
        let (now, mut nodes) = (self.world.now(), self.world.cluster.node_ids());
        let node = nodes.remove(self.dice.below(nodes.len()));
        let fault;
        (fault, self.mend) = match (self.mend.take(), self.dice.below(4)) {
            (Some(mend), _) => (mend, None),
            (_, 0) => (Fault::Pause(node), Some(Fault::Resume(node))),
            (_, 1) => (Fault::Cut(now, Cut::between(&[node], &nodes)), Some(Fault::Heal(now))),
            _ => (Fault::Crash(node), Some(Fault::Start(node))),
        };
        if let Fault::Start(node) = fault {
            self.world.install(node, self.builds[usize::from(self.dice.chance(0.5))].clone());
        }
        self.world.cluster.apply(fault);
    }

    /// The stranger may be refused again and again.
    fn await_the_last_state(&mut self) {
        let deadline = self.world.now() + 20 * SECOND;
        let is_there = |trial: &Trial| {
            let pages = &trial.states[&trial.last_turn()];
            let has_it =
                |it: &Watch| it.shown.last().is_some_and(|(page, _)| *page == pages[usize::from(it.shelf)]);
            !trial.writers.values().any(|&is_busy| is_busy)
                && trial.watchers[1..].iter().all(|(_, it)| has_it(it))
        };
        while !is_there(self) {
            assert!(self.world.now() < deadline, "a watcher is left behind, or an edit is unanswered");
            self.tick();
        }
    }

    /// Returns how many pages were shown.
    fn check(&self) -> usize {
        assert!(self.states.keys().copied().eq(0..=self.last_turn()));
        let all = || self.ended.iter().chain(self.watchers.iter().map(|(_, it)| it));
        for Watch { shelf, since, shown } in all() {
            shown.iter().fold(*since, |at_least, (page, at_most)| {
                let mut states = self.states.range(at_least..=*at_most);
                let turn = states.find(|(_, pages)| pages[usize::from(*shelf)] == *page);
                *turn
                    .unwrap_or_else(|| {
                        panic!("shelf {shelf} was not {page:?} from turn {at_least} to {at_most}")
                    })
                    .0
            });
        }
        all().map(|it| it.shown.len()).sum()
    }
}

/// `LIVE_SEEDS` asks for more seeds.
#[test]
fn live_queries_show_only_what_scans_found_in_order_and_end_on_the_last_through_faults_and_two_builds() {
    let (mut pages, mut refusals) = (0, 0);
    for seed in 0..std::env::var("LIVE_SEEDS").map_or(3, |seeds| seeds.parse().unwrap()) {
        let mut trial = Trial::new(seed);
        for _ in 0..8 {
            trial.play(2 * SECOND);
            trial.await_the_last_state();
        }
        let shown = trial.check();
        println!("seed {seed}: {} s, {} turns, {shown} pages", trial.world.now() / SECOND, trial.last_turn());
        (pages, refusals) = (pages + shown, refusals + trial.refusals);
    }
    assert!(pages > 200 && refusals > 0, "{pages} pages, and {refusals} refusals");
}
