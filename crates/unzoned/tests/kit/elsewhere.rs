//! Every object begins elsewhere, so a task commits only if its attempts agree on which ones they want.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;

use unzoned::prelude::*;
use unzoned::testing::World;

thread_local! {
    static COUNTER: Cell<u64> = const { Cell::new(0) };
}

fn count() -> u64 {
    COUNTER.replace(COUNTER.get() + 1)
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Party;

#[derive(Object, Serialize, Deserialize, Clone, Default)]
struct Chest {
    gold: u32,
}

#[task]
fn found_guild(tx: &mut Tx) -> Result<()> {
    tx.exists(Ref::<Chest>::named("always the same"))?;
    tx.create(Ref::named(count()), Party)
}

#[test]
fn objects_may_be_named_after_a_minted_key_a_random_number_or_the_time() {
    #[task]
    fn gather(tx: &mut Tx) -> Result<(Ref<Party>, u64)> {
        let (party, lot) = (tx.insert(Party)?, tx.rng().random::<u64>());
        tx.join(format!("talk-{}", party.name()), tx.caller())?;
        Map::<u8, u8>::named(format!("ranks-{}", party.name())).insert(tx, &1, 2)?;
        for chest in [Ref::named(format!("of-{}", party.name())), Ref::named(lot), Ref::named(tx.now_ms())] {
            tx.create(chest, Chest::default())?;
        }
        Ok((party, lot))
    }
    let world = World::new(Game::new().task(gather));
    let (party, lot) = world.player("ann").call(gather()).unwrap();
    assert_eq!(world.all::<Party>(), std::slice::from_ref(&party));
    let expected = [Ref::named(format!("of-{}", party.name())), Ref::named(lot), Ref::named(world.now_ms())];
    assert_eq!(HashSet::<Ref<Chest>>::from_iter(world.all()), expected.into());
}

#[test]
fn each_first_read_and_first_write_abandons_an_attempt_and_all_attempts_are_given_the_same() {
    thread_local! {
        static STEPS: RefCell<String> = const { RefCell::new(String::new()) };
        static GIVEN: RefCell<HashSet<(u64, u64, Ref<Party>)>> = RefCell::default();
    }
    #[task]
    fn loot(tx: &mut Tx) -> Result<()> {
        let step = |step| STEPS.with_borrow_mut(|steps| steps.push_str(step));
        step(" start");
        let given = (tx.now_ms(), tx.rng().random(), tx.insert(Party)?);
        GIVEN.with_borrow_mut(|all| all.insert(given));
        tx.exists(Ref::<Chest>::named("absent"))?;
        step("-looked");
        tx.read(Ref::<Chest>::named(1))?;
        step("-read");
        tx.write(Ref::<Chest>::named(1))?.gold += 1;
        step("-wrote");
        Ok(())
    }
    let world = World::new(Game::new().task(loot));
    world.plant(Ref::named(1), Chest::default());
    world.player("ann").call(loot()).unwrap();
    let expected = " start start-looked start-looked-read start-looked-read-wrote start-looked-read-wrote";
    assert_eq!(STEPS.take(), expected);
    assert_eq!((GIVEN.take().len(), world.read(Ref::<Chest>::named(1)).gold), (1, 1));
}

#[test]
fn a_task_settles_though_it_reads_and_then_writes_as_many_objects_as_it_may() {
    #[task]
    fn stock(tx: &mut Tx, chests: u32) -> Result<()> {
        for chest in (0..chests).map(Ref::<Chest>::named) {
            if !tx.exists(&chest)? {
                tx.create(chest, Chest::default())?;
            }
        }
        Ok(())
    }
    let ann = World::new(Game::new().task(stock)).player("ann");
    assert_eq!(ann.call(stock(1024)), Ok(()));
    assert_eq!(ann.call(stock(1025)).unwrap_err().code, "too_large");
}

#[test]
fn a_task_settles_though_each_attempt_visits_its_objects_in_another_order() {
    #[task]
    fn search(tx: &mut Tx) -> Result<()> {
        let chests: HashSet<Ref<Chest>> = (0..50).map(Ref::named).collect();
        chests.iter().try_for_each(|chest| tx.exists(chest).map(drop))
    }
    World::new(Game::new().task(search)).player("ann").call(search()).unwrap();
}

#[test]
#[should_panic(
    expected = "`found_guild` never settles, so on a cluster it would never commit. It was started \
                           2049 times, and each time it wanted an object that it had not wanted before. The \
                           last were: party/2044, party/2045, party/2046, party/2047\n"
)]
fn a_task_that_names_an_object_after_a_global_counter_fails_the_test() {
    let _ = World::new(Game::new().task(found_guild)).player("ann").call(found_guild());
}

#[test]
#[should_panic(expected = "`found_guild` never settles")]
fn a_scheduled_task_that_never_settles_fails_the_test_too() {
    let world = World::new(Game::new().scheduled(found_guild));
    world.run(|tx| tx.schedule(found_guild())).unwrap();
    world.settle();
}
