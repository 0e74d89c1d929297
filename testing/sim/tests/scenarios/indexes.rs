//! Indexes are held against scans, and sweeps against their promise, while nodes fail and come back with either of two builds.
//!
//! Both builds have `by_price`. Only the newer has `by_serial`, which an operator fills and drops again and again.

use std::sync::Arc;

use unzoned_api::Handlers;
use unzoned_api::indexes::DROP_INDEX;
use unzoned_api::prelude::*;
use unzoned_api::sweeps::{Progress, SWEEP, Step};
use unzoned_client::{Answer, Call};
use unzoned_sim::{Cut, Dice, Fault, MS, Micros, SECOND, Setup, World};

const LOTS: u64 = 60;
const TALLIES: u64 = 20;
const PLAYERS: usize = 5;

/// Its shelf, price and serial number.
type Fields = (u8, i16, u16);

macro_rules! build {
    ($module:ident, #[$index:meta] $(, $more:ident)?) => {
        mod $module {
            use super::*;

            #[derive(Object, Codec, Clone, Debug, PartialEq)]
            #[$index]
            pub struct Lot {
                pub shelf: u8,
                pub price: i16,
                pub serial: u16,
            }

            #[task]
            pub fn edit(tx: &mut Tx, edits: Vec<(u64, Option<Fields>)>) -> Result<()> {
                for (number, fields) in edits {
                    let name = Ref::<Lot>::named(number);
                    match (tx.exists(&name)?, fields.map(|(shelf, price, serial)| Lot { shelf, price, serial })) {
                        (true, Some(lot)) => *tx.write(name)? = lot,
                        (true, None) => tx.delete(name)?,
                        (false, lot) => lot.map_or(Ok(()), |lot| tx.create(name, lot))?,
                    }
                }
                Ok(())
            }

            /// Only the absence that it has seen keeps a second lot of this price off the shelf, which `edit` never uses.
            #[task]
            pub fn claim(tx: &mut Tx, number: u64, price: i16, serial: u16) -> Result<()> {
                match Lot::by_price().prefix(u8::MAX).prefix(price).first(tx)? {
                    Some((other, _)) => tx.delete(other),
                    None => edit(vec![(number, Some((u8::MAX, price, serial)))]).run(tx),
                }
            }

            pub fn scan(tx: &Tx) -> Result<Vec<(Ref<Lot>, Lot)>> {
                let mut names = Vec::from_iter((0..LOTS).map(Ref::<Lot>::named));
                names.sort();
                tx.prefetch(names.iter().map(Ref::for_read))?;
                let read = |name: Ref<Lot>| Ok(tx.try_read(&name)?.map(|lot| (name, Lot::clone(&lot))));
                names.into_iter().map(read).filter_map(Result::transpose).collect()
            }

            #[task]
            pub fn compare_prices(tx: &mut Tx, shelf: u8, least: i16) -> Result<()> {
                let found = Lot::by_price().prefix(shelf).range(least..).rev().page(tx, 100)?.entries;
                let mut wanted = scan(tx)?;
                wanted.retain(|(_, it)| it.shelf == shelf && it.price >= least);
                wanted.sort_by_key(|(_, it)| it.price);
                wanted.reverse();
                assert_eq!(found, wanted);
                assert!(shelf < u8::MAX || found.is_sorted_by(|one, next| one.1.price > next.1.price), "{found:?}");
                Ok(())
            }

            pub fn game() -> Arc<Handlers> {
                let game = Handlers::new().indexes::<Lot>().with_tiny_indexes().built_as(None);
                let game = game.sweep("count", |tx, tally: Ref<Tally>| tx.write(tally).map(|mut it| it.0 += 1));
                let game = game.on_new_world(|tx| {
                    edit(vec![(0, Some((0, 0, 0)))]).run(tx)?;
                    (0..TALLIES).try_for_each(|it| tx.create(Ref::named(it), Tally(0)))
                });
                Arc::new(game.task(edit).task(claim).task(compare_prices).task(tallies)$(.task($more))?)
            }
        }
    };
}

build!(older, #[index(by_price = (shelf, price))]);
build!(newer, #[index(by_price = (shelf, price), by_serial = unique(serial))], compare_serials);

#[derive(Object, Codec, Clone)]
struct Tally(u64);

#[task]
fn tallies(tx: &mut Tx) -> Result<Vec<u64>> {
    (0..TALLIES).map(|it| Ok(tx.read(Ref::<Tally>::named(it))?.0)).collect()
}

#[task]
fn compare_serials(tx: &mut Tx) -> Result<()> {
    let (found, mut wanted) = (newer::Lot::by_serial().page(tx, 100)?.entries, newer::scan(tx)?);
    wanted.sort_by_key(|(_, it)| it.serial);
    assert_eq!(found, wanted);
    assert!(found.is_sorted_by(|one, next| one.1.serial < next.1.serial), "{found:?}");
    Ok(())
}

fn call<T: unzoned_api::Task>(task: T) -> Call {
    Call::new(T::NAME, &task).unwrap()
}

struct Trial {
    world: World,
    dice: Dice,
    builds: [Arc<Handlers>; 2],
    operator: usize,
    players: Vec<usize>,
    /// When the next fault begins, or this one is mended.
    turn: (Micros, Option<Fault>),
    /// Of each code, or `committed`.
    answers: std::collections::BTreeMap<String, u32>,
}

impl Trial {
    fn new(seed: u64) -> Trial {
        let builds = [older::game(), newer::game()];
        let mut world = World::of_game(Setup::quiet(seed, 3 + seed as usize % 3, 3), builds[0].clone());
        world.settle();
        let operator = world.add_guest("dev-operator:op");
        let players = Vec::from_iter((0..PLAYERS).map(|it| world.add_guest(&format!("dev:{it}"))));
        let (dice, answers) = (Dice::new(seed), Default::default());
        let mut trial = Trial { world, dice, builds, operator, players, turn: (0, None), answers };
        trial.players.clone().into_iter().for_each(|player| trial.play(player));
        trial
    }

    fn play(&mut self, player: usize) {
        let dice = &mut self.dice;
        let (number, price, serial) =
            (dice.within(0..=LOTS - 1), dice.below(9) as i16 - 4, dice.below(600) as u16);
        let edit = |dice: &mut Dice| {
            let fields = (dice.below(3) as u8, dice.below(600) as i16 - 300, dice.below(600) as u16);
            (dice.within(0..=LOTS - 1), dice.chance(0.7).then_some(fields))
        };
        let task = match dice.below(20) {
            0 => call(compare_serials()),
            1 => call(older::compare_prices(dice.pick(&[0, 1, 2, u8::MAX]), price * 50)),
            2..8 => call(older::claim(number, price, serial)),
            _ => call(older::edit((0..dice.pick(&[1, 1, 4])).map(|_| edit(dice)).collect())),
        };
        self.world.guest(player).session.submit(task);
    }

    fn tick(&mut self) {
        self.world.poll_guests();
        self.world.run_for(MS);
        assert!(self.world.now() < 900 * SECOND, "no progress: {:?}", self.answers);
        for player in self.players.clone() {
            let Some(answer) = self.world.guest(player).answers.pop_front() else { continue };
            self.judge(answer);
            self.play(player);
        }
        if self.world.now() >= self.turn.0 {
            self.fail_or_mend();
        }
    }

    /// Says whether it has committed.
    fn judge(&mut self, answer: Answer) -> bool {
        let code = answer.as_ref().map_or_else(|why| why.code.to_string(), |_| "committed".into());
        let is_fair = answer.as_ref().err().is_none_or(|why| match &*code {
            "unindexed" => why.message.contains("`lot.by_serial` has not been filled"),
            code => ["unavailable", "unknown_task", "outdated", "duplicate"].contains(&code),
        });
        assert!(is_fair, "{answer:?}");
        *self.answers.entry(code).or_default() += 1;
        answer.is_ok()
    }

    fn fail_or_mend(&mut self) {
        let (now, mut nodes) = (self.world.now(), self.world.cluster.node_ids());
        let node = nodes.remove(self.dice.below(nodes.len()));
        let (fault, mend) = match (self.turn.1.take(), self.dice.below(4)) {
            (Some(mend), _) => (mend, None),
            (_, 0) => (Fault::Pause(node), Some(Fault::Resume(node))),
            (_, 1) => (Fault::Cut(now, Cut::between(&[node], &nodes)), Some(Fault::Heal(now))),
            _ => (Fault::Crash(node), Some(Fault::Start(node))),
        };
        if let Fault::Start(node) = fault {
            self.world.install(node, self.builds[usize::from(self.dice.chance(0.75))].clone());
        }
        self.world.cluster.apply(fault);
        self.turn = (now + self.dice.within(20..=500) * MS, mend);
    }

    fn operate(&mut self, call: Call) -> Answer {
        self.world.guest(self.operator).session.submit(call);
        loop {
            match self.world.guest(self.operator).answers.pop_front() {
                Some(answer) => return answer,
                None => self.tick(),
            }
        }
    }

    fn insist(&mut self, call: Call) -> Answer {
        loop {
            match self.operate(call.clone()) {
                Err(why) if why.code == "unavailable" => {}
                answer => return answer,
            }
        }
    }

    /// As the command does, but it is killed and run again after a few keys.
    fn sweep(&mut self, name: &str) {
        let (mut again, name) = (true, name.to_owned());
        loop {
            let begun = self.insist(Call::new(SWEEP, &Step::Begin { name: name.clone(), again }).unwrap());
            let Ok([Progress { kind, run: Some(mut from), .. }]) =
                begun.map(|it| it.decode::<[Progress; 1]>().unwrap())
            else {
                continue;
            };
            if from.is_done {
                return;
            }
            again = false;
            let mut listing = self.world.begin_listing(&kind, from.reached, 15);
            let listing = std::iter::repeat_with(|| (self.tick(), listing()).1).flatten().next().unwrap();
            let (end, mut sent) = (listing.keys.len() - usize::from(listing.more), 0);
            for keys in listing.keys[..end].chunks(4).chain([&[][..]]) {
                sent += keys.len();
                let next = listing.keys.get(sent).cloned();
                let step = Step::Visit { name: name.clone(), from, keys: keys.into(), next };
                // It has met the older build, or a duplicate, which some player will soon change.
                let Ok(reply) = self.insist(Call::new(SWEEP, &step).unwrap()) else { break };
                let [progress]: [Progress; 1] = reply.decode().unwrap();
                from = progress.run.unwrap();
            }
        }
    }
}

/// `INDEX_SEEDS` asks for more seeds.
#[test]
fn indexes_equal_scans_and_sweeps_visit_once_through_faults_and_two_builds() {
    let mut codes = std::collections::BTreeSet::new();
    for seed in 0..std::env::var("INDEX_SEEDS").map_or(3, |seeds| seeds.parse().unwrap()) {
        let mut trial = Trial::new(seed);
        for round in 1..=2 {
            trial.sweep("lot.by_serial");
            for _ in 0..5 {
                let answer = trial.operate(call(compare_serials()));
                trial.judge(answer);
            }
            trial.sweep("count");
            assert_eq!(trial.insist(call(tallies())).unwrap().decode(), Ok(vec![round; TALLIES as usize]));
            let drop = Call::new(DROP_INDEX, &serde_json::json!({"name": "lot.by_serial"})).unwrap();
            assert_eq!(trial.insist(drop).unwrap().decode(), Ok(true));
        }
        println!("seed {seed}: {} s, {:?}", trial.world.now() / SECOND, trial.answers);
        codes.extend(trial.answers.into_keys());
    }
    assert!(
        ["committed", "duplicate", "outdated", "unindexed"].iter().all(|&it| codes.contains(it)),
        "{codes:?}"
    );
}
