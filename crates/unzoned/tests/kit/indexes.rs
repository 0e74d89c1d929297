//! Indexes, as `docs/game/indexes.md` specifies them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use unzoned::host::{Access, Call, Host, Logic, Missing, Origin, Value};
use unzoned::indexes::{MAX_FOUND, Query};
use unzoned::prelude::*;
use unzoned::testing::{Rejection, World};
use unzoned::{Handlers, Key, Slot};

#[derive(Object, Codec, Clone, Debug, PartialEq)]
#[index(by_price = (sort, price), by_title = unique(title), by_owner = owner)]
struct Lot {
    sort: Sort,
    price: i16,
    title: String,
    owner: Option<Account>,
    views: u32,
}

#[derive(Indexable, Codec, Clone, Copy, Debug, PartialEq)]
enum Sort {
    Sword,
    Shield,
}

#[derive(Indexable, Codec, Clone, Debug, PartialEq)]
struct Account(String);

/// As a build from before the indexes has it.
#[derive(Object, Codec, Clone)]
#[object(kind = "lot")]
struct PlainLot {
    sort: Sort,
    price: i16,
    title: String,
    owner: Option<Account>,
    views: u32,
}

fn sword(title: &str, price: i16) -> Lot {
    Lot { sort: Sort::Sword, price, title: title.into(), owner: None, views: 0 }
}

fn plain(title: &str, price: i16) -> PlainLot {
    PlainLot { sort: Sort::Sword, price, title: title.into(), owner: None, views: 0 }
}

fn lot(name: impl unzoned::Name) -> Ref<Lot> {
    Ref::named(name)
}

#[task]
fn put(tx: &mut Tx, name: String, value: Lot) -> Result<()> {
    tx.create(lot(name), value)
}

#[task]
fn swords(tx: &mut Tx, least: i16, after: Option<Cursor>) -> Result<Found<Lot>> {
    Lot::by_price().prefix(Sort::Sword).range(least..).after(after).page(tx, 2)
}

#[task]
fn clear_cheapest(tx: &mut Tx) -> Result<()> {
    let cheapest = Lot::by_price().first(tx).unwrap_or_default();
    tx.delete(cheapest.ok_or(reject!("there is none"))?.0)
}

fn game() -> Handlers {
    let game = Game::new().indexes::<Lot>().task(put).task(swords).scheduled(clear_cheapest);
    Handlers::from(game).with_tiny_indexes()
}

fn names<F>(world: &World, query: Query<Lot, F>) -> Result<String, Rejection> {
    let found = world.run(|tx| query.page(tx, MAX_FOUND))?;
    Ok(found.entries.iter().map(|(name, _)| name.name()).collect())
}

fn code<T: std::fmt::Debug>(outcome: Result<T, Rejection>) -> String {
    outcome.unwrap_err().code.into()
}

fn stocked() -> World {
    let world = World::new(game());
    for (name, price) in [("a", 30), ("b", -10), ("c", 20)] {
        world.player("ann").call(put(name.into(), sword(name, price))).unwrap();
    }
    world
}

#[test]
fn every_range_in_either_direction_and_in_any_pages_is_what_a_scan_finds() {
    for seed in 0..8 {
        let (world, mut rng) = (World::new(game()), SmallRng::seed_from_u64(seed));
        let price =
            |rng: &mut SmallRng| [i16::MIN, -257, -256, -1, 0, 1, 255, 256, i16::MAX][rng.random_range(0..9)];
        for step in 0..150 {
            let (name, sort) =
                (lot(rng.random_range(0..60)), [Sort::Sword, Sort::Shield][rng.random_range(0..2)]);
            match rng.random_bool(if step < 100 { 0.1 } else { 0.9 }) {
                true => _ = world.run(|tx| tx.delete(&name)),
                false => world.plant(&name, Lot { sort, ..sword(name.name(), price(&mut rng)) }),
            }
            let range = [(); 2].map(|()| {
                let price = price(&mut rng);
                [Bound::Included(price), Bound::Excluded(price), Bound::Unbounded][rng.random_range(0..3)]
            });
            let (range, is_reversed, limit) = ((range[0], range[1]), rng.random(), rng.random_range(1..8));
            let mut wanted =
                Vec::from_iter(world.all::<Lot>().into_iter().map(|it| (it.clone(), world.read(it))));
            wanted.retain(|(_, it)| it.sort == sort && range.contains(&it.price));
            wanted.sort_by_key(|(_, it)| it.price);
            let mut query = Lot::by_price().prefix(sort).range(range);
            if is_reversed {
                wanted.reverse();
                query = query.rev();
            }
            let Found { mut entries, mut next } = world.run(|tx| query.page(tx, limit)).unwrap();
            while next.is_some() {
                assert_eq!(entries.len() % limit, 0, "a page is short");
                let page = world.run(|tx| query.clone().after(next).page(tx, limit)).unwrap();
                entries.extend(page.entries);
                next = page.next;
            }
            assert_eq!(entries, wanted, "seed {seed}, step {step}, {range:?}");
        }
    }
}

#[test]
fn a_text_is_found_whole_or_by_its_start() {
    let world = World::new(game());
    for (name, title) in [("a", "ax"), ("b", "axe"), ("c", "ax\0"), ("d", "ay"), ("e", "")] {
        world.plant(lot(name), sword(title, 1));
    }
    assert_eq!(names(&world, Lot::by_title().prefix("ax")).unwrap(), "a");
    assert_eq!(names(&world, Lot::by_title().starts_with("ax")).unwrap(), "acb");
    assert_eq!(names(&world, Lot::by_title().starts_with("").rev()).unwrap(), "dbcae");
}

#[test]
fn a_query_sees_the_tasks_own_changes_but_not_while_a_guard_is_held() {
    let world = stocked();
    let order =
        |tx: &Tx| Ok(String::from_iter(Lot::by_price().page(tx, 9)?.entries.iter().map(|it| it.0.name())));
    let seen = world.run(|tx| {
        let mut held = tx.write(lot("b"))?;
        held.price = 25;
        assert_eq!(order(tx).map_err(|it: unzoned::Error| it.code()), Err("in_use"));
        drop(held);
        let first = order(tx)?;
        tx.write(lot("b"))?.price = 35;
        tx.delete(lot("c"))?;
        tx.create(lot("d"), sword("d", 0))?;
        let second = order(tx)?;
        tx.delete(lot("d")).map(|()| [first, second])
    });
    assert_eq!(seen.unwrap(), ["cba", "dab"]);
    assert_eq!(names(&world, Lot::by_price()).unwrap(), "ab");
}

/// It notes the keys that it is asked for.
#[derive(Default)]
struct Spy {
    stored: BTreeMap<Key, Option<Value>>,
    asked: BTreeSet<Key>,
}

impl Host for Spy {
    fn get(&mut self, key: &Key, _: Access) -> Result<Option<Value>, Missing> {
        self.asked.insert(key.clone());
        Ok(self.stored.get(key).cloned().flatten())
    }

    fn mint(&mut self, kind: &str) -> Key {
        Key::minted(kind, Slot(0), self.asked.len())
    }
}

#[test]
fn a_change_touches_only_the_indexes_whose_fields_it_changes() {
    let (game, mut spy) = (game(), Spy::default());
    let call = Call { name: "", args: &[], caller: "", origin: Origin::NewWorld, now_ms: 0, seed: &0 };
    spy.stored = game.run(&call, &mut spy).unwrap().writes.into_iter().collect();
    let mut indexes_touched = |task: fn(&mut Tx) -> Result<()>| {
        spy.asked.clear();
        let (_, effects) = game.run_closure(&call, &mut spy, task).unwrap();
        spy.stored.extend(effects.writes);
        spy.asked.iter().filter(|key| key.kind() == "@index").count()
    };
    assert_eq!(indexes_touched(|tx| tx.create(lot("a"), sword("a", 1))), 3);
    assert_eq!(indexes_touched(|tx| tx.write(lot("a")).map(|mut it| it.price += 1)), 1);
    assert_eq!(indexes_touched(|tx| tx.write(lot("a")).map(|mut it| it.views += 1)), 0);
}

#[test]
fn a_duplicate_rejects_the_whole_task_but_two_objects_can_swap() {
    let world = stocked();
    let refusal = world.player("bob").call(put("d".into(), sword("a", 1))).unwrap_err();
    assert_eq!(refusal, Rejection::new("duplicate", "another `lot` has the same `title`"));
    let caught = world.run(|tx| {
        tx.write(lot("b"))?.title = "a".into();
        Ok(Lot::by_title().first(tx).is_err())
    });
    assert_eq!(code(caught), "duplicate");
    assert_eq!((world.all::<Lot>().len(), names(&world, Lot::by_title()).unwrap()), (3, "abc".into()));

    world
        .run(|tx| {
            std::mem::swap(&mut tx.write(lot("a"))?.title, &mut tx.write(lot("c"))?.title);
            Ok(())
        })
        .unwrap();
    assert_eq!(names(&world, Lot::by_title()).unwrap(), "cba");
}

#[test]
fn a_timer_that_would_make_a_duplicate_is_stuck_until_the_value_is_free() {
    let world = stocked();
    world.run(|tx| tx.schedule(put("d".into(), sword("a", 1))).map(drop)).unwrap();
    world.settle();
    assert_eq!((world.take_unheard().len(), world.all::<Lot>().len()), (1, 3));
    world.run(|tx| tx.delete(lot("a"))).unwrap();
    world.advance(Duration::from_secs(60));
    assert_eq!(names(&world, Lot::by_title()).unwrap(), "dbc");
}

#[test]
fn what_is_past_a_limit_or_not_registered_is_rejected() {
    let world = stocked();
    assert_eq!(code(world.run(|tx| Lot::by_price().page(tx, MAX_FOUND + 1))), "too_large");
    assert_eq!(code(world.run(|tx| Lot::by_price().page(tx, 0))), "bad_arguments");
    assert_eq!(code(world.player("ann").call(put("d".into(), sword(&"d".repeat(512), 1)))), "too_large");
    assert_eq!(world.all::<Lot>().len(), 3);

    let forgetful = World::new(Game::new());
    assert!(forgetful.run(|tx| tx.insert(sword("a", 1))).unwrap_err().message.contains(".indexes::<T>()"));
    assert_eq!(code(names(&forgetful, Lot::by_price())), "unindexed");
}

#[test]
fn a_page_of_the_longest_keys_is_whole() {
    let world = World::new(Game::new().indexes::<Lot>());
    (0..=MAX_FOUND).for_each(|n| world.plant(lot(format!("{n:0256}")), sword(&format!("{n:0511}"), 1)));
    assert_eq!(world.run(|tx| Lot::by_title().page(tx, MAX_FOUND)).unwrap().entries.len(), MAX_FOUND);
}

#[test]
fn no_cursor_widens_a_query() {
    let ann = stocked().player("ann");
    let ask = |after: &str| ann.call_by_name::<Found<Lot>>("swords", &json!({"least": 25, "after": after}));
    let after_c = ann.call(swords(i16::MIN, None)).unwrap().next;
    assert_eq!(ann.call(swords(31, after_c)).unwrap().entries, []);
    assert_eq!([ask(""), ask("00"), ask("ffff")].map(|it| it.unwrap().entries.len()), [1, 1, 0]);
    assert_eq!([ask("f"), ask("zz"), ask("é")].map(code), ["bad_arguments"; 3]);
}

#[test]
fn an_erasure_leaves_no_trace_in_an_index() {
    let erase = |tx: &mut Tx, account: &str| {
        let found = Lot::by_owner().prefix(Some(Account(account.into()))).page(tx, 7)?;
        found.entries.iter().try_for_each(|(name, _)| tx.delete(name)).map(|()| found.next.is_none())
    };
    let world = World::new(Game::from(game()).on_erase(erase));
    for (n, owner) in (0..40).zip(["abel", "mallory", "zoe"].iter().cycle()) {
        world.plant(lot(n), Lot { owner: Some(Account(owner.to_string())), ..sword(&n.to_string(), 1) });
    }
    assert!(world.traces_of("mallory").iter().any(|key| key.starts_with("@node")));
    world.run(|tx| tx.erase_account("mallory")).unwrap();
    world.advance(Duration::from_secs(60));
    assert_eq!((world.traces_of("mallory"), world.all::<Lot>().len()), (vec![], 27));
}

#[test]
fn an_index_that_is_added_answers_nothing_until_it_is_full_and_a_timer_waits_for_it() {
    let mut in_order = ["p", "q", "r", "s", "t"];
    in_order.sort_by_key(|name| unzoned::sweeps::Place::of(lot(name).key()));
    let ([early, a, b, c, d], world) = (in_order, World::new(Game::new()));
    for (name, title, price) in [(a, "a", 3), (b, "b", 2), (c, "a", 1), (d, "d", 4)] {
        world.plant(Ref::named(name), plain(title, price));
    }
    world.deploy(game());
    world.run(|tx| tx.schedule(clear_cheapest())).unwrap();
    world.settle();
    assert_eq!(code(names(&world, Lot::by_title())), "unindexed");

    assert_eq!(
        world.sweep("lot.by_title").unwrap_err().message,
        format!("lot/{c} and lot/{a} may not have the same `title`")
    );
    assert_eq!(code(names(&world, Lot::by_title())), "unindexed");
    world.plant(lot(b), sword("z", 2));
    world.plant(lot(early), sword("y", 9));
    world.run(|tx| tx.delete(lot(d))).unwrap();
    assert_eq!(world.sweep("lot.by_price"), Ok(4));
    world.settle();
    assert_eq!(world.sweep("lot.by_title"), Ok(2));
    assert_eq!(names(&world, Lot::by_title()).unwrap(), [a, early, b].concat());
}

#[test]
fn a_build_without_an_index_changes_nothing_until_that_is_dropped() {
    let world = stocked();
    world.deploy(Game::new().had_indexes("lot"));
    let old = |name| Ref::<PlainLot>::named(name);
    let changes = || {
        [
            world.run(|tx| tx.create(old("d"), plain("d", 0))),
            world.run(|tx| tx.write(old("a")).map(|mut it| it.price = -20)),
            world.run(|tx| tx.delete(old("b"))),
        ]
    };
    assert_eq!(changes().map(code), ["outdated"; 3]);

    ["lot.by_price", "lot.by_title", "lot.by_owner"].iter().for_each(|name| world.drop_index(name));
    assert_eq!(changes(), [Ok(()), Ok(()), Ok(())]);
    world.settle();
    assert_eq!(world.traces_of("by_price"), [""; 0]);

    world.deploy(game());
    assert_eq!(code(names(&world, Lot::by_price())), "unindexed");
    world.sweep("lot.by_price").unwrap();
    assert_eq!(names(&world, Lot::by_price()).unwrap(), "adc");
}

#[test]
#[should_panic = "add `.had_indexes(\"lot\")`"]
fn a_build_that_would_not_look_for_indexes_cannot_be_deployed() {
    stocked().deploy(Game::new());
}

#[derive(Object, Serialize, Deserialize, Clone)]
#[object(kind = "rank")]
#[index(by_score = score, by_level = level)]
struct RankV1 {
    score: u8,
    level: u8,
}

/// It vouches for `level`, and wrongly so for any above 100.
#[derive(Object, Serialize, Deserialize, Clone, Debug)]
#[object(version = 2, upgrade = turn_round)]
#[index(by_score = score)]
#[index(by_level = level, since = 1)]
struct Rank {
    score: u8,
    level: u64,
}

fn turn_round(old: RankV1) -> Rank {
    Rank { score: 100 - old.score, level: old.level.min(100).into() }
}

#[test]
fn a_new_version_needs_new_indexes_unless_it_vouches_for_their_fields() {
    let world = World::new(Game::new().indexes::<RankV1>());
    world.plant(Ref::named("a"), RankV1 { score: 1, level: 5 });
    world.plant_raw("rank/b", &json!({"score": 2, "level": 200}));
    world.deploy(Game::new().indexes::<Rank>());
    let first = |query: Query<Rank, ()>| world.run(|tx| Ok(query.first(tx)?.unwrap().0.to_string()));
    assert_eq!(first(Rank::by_level().range(..)).unwrap(), "rank/a");
    assert_eq!(code(first(Rank::by_score().range(..))), "unindexed");
    assert_eq!(code(world.run(|tx| tx.delete(Ref::<Rank>::named("a")))), "outdated");

    world.sweep("rank.by_score").unwrap();
    assert_eq!(first(Rank::by_score().range(..)).unwrap(), "rank/b");
    assert!(first(Rank::by_level().range(101..)).unwrap_err().message.contains("disagrees"));
    assert_eq!(code(world.run(|tx| tx.delete(Ref::<Rank>::named("b")))), "unindexed");
}

macro_rules! pet {
    ($name:ident: $default:literal, $cap:literal) => {
        mod $name {
            use super::*;

            #[derive(Object, Serialize, Deserialize, Clone)]
            #[index(by_age = age)]
            pub struct Pet {
                #[serde(default = "default", deserialize_with = "capped")]
                pub age: u8,
            }

            fn default() -> u8 {
                $default
            }

            fn capped<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
                Ok(u8::deserialize(from)?.min($cap))
            }
        }
    };
}

pet!(first: 1, 99);
pet!(second: 2, 20);

#[test]
fn an_object_that_lacked_an_indexed_field_is_found_though_the_default_changes() {
    let world = World::new(Game::new());
    world.plant_raw("pet/a", &json!({}));
    world.deploy(Game::new().indexes::<first::Pet>());
    world.sweep("pet.by_age").unwrap();
    world.deploy(Game::new().indexes::<second::Pet>());
    let age = world.read(Ref::<second::Pet>::named("a")).age;
    assert_eq!(world.run(|tx| Ok(second::Pet::by_age().prefix(age).first(tx)?.is_some())), Ok(true));
}

#[test]
fn a_query_does_not_miss_an_object_whose_indexed_field_a_raised_revision_changes() {
    let world = World::new(Game::new().indexes::<first::Pet>());
    world.plant(Ref::named("old"), first::Pet { age: 30 });
    world.deploy(Game::new().revision(1).indexes::<second::Pet>());
    assert_eq!(world.run(|tx| Ok(tx.read(Ref::<second::Pet>::named("old"))?.age)), Ok(20));
    let is_found = world.run(|tx| Ok(second::Pet::by_age().prefix(20).first(tx)?.is_some()));
    assert!(is_found.unwrap_err().message.contains("`sweep pet.by_age --again`"));
}

fn pets_of_twenty(world: &World) -> Result<usize, String> {
    let page = world.run(|tx| second::Pet::by_age().prefix(20).page(tx, 9).map(|it| it.entries.len()));
    page.map_err(|it| it.code.into())
}

#[test]
fn an_index_of_a_converted_field_is_whole_again_after_a_sweep_unless_a_lower_revision_has_added_to_it() {
    let (old, new) =
        (|| Game::new().indexes::<first::Pet>(), || Game::new().revision(1).indexes::<second::Pet>());
    let world = World::new(old());
    world.run(|tx| tx.create(Ref::named("a"), first::Pet { age: 30 })).unwrap();
    world.deploy(new());
    world.drop_index("pet.by_age");
    world.sweep("pet.by_age").unwrap();
    assert_eq!(pets_of_twenty(&world), Ok(1));
    world.deploy(old());
    world.run(|tx| tx.create(Ref::named("b"), first::Pet { age: 40 })).unwrap();
    assert_eq!(world.run(|tx| Ok(first::Pet::by_age().prefix(40).first(tx)?.is_some())), Ok(true));
    world.deploy(new());
    assert_eq!(pets_of_twenty(&world), Err("unindexed".into()));
}

#[test]
fn a_lower_revision_that_has_no_function_for_the_field_leaves_the_index_to_be_swept_again() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    #[index(by_age = age)]
    struct Pet {
        age: u8,
    }
    let new = || Game::new().revision(1).indexes::<second::Pet>();
    let world = World::new(new());
    assert_eq!(pets_of_twenty(&world), Ok(0));
    world.deploy(Game::new().indexes::<Pet>());
    world.run(|tx| tx.create(Ref::named("a"), Pet { age: 40 })).unwrap();
    assert_eq!(world.run(|tx| Ok(Pet::by_age().prefix(40).first(tx)?.is_some())), Ok(true));
    world.deploy(new());
    assert_eq!(pets_of_twenty(&world), Err("unindexed".into()));
    world.drop_index("pet.by_age");
    world.sweep("pet.by_age").unwrap();
    assert_eq!(pets_of_twenty(&world), Ok(1));
}

/// A known bug: `journal/bugs/query-misses-a-changed-object.md`.
#[test]
#[should_panic(expected = "the query has missed it")]
fn known_bug_a_query_does_not_miss_an_object_after_a_revision_has_removed_its_fields_function() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    #[index(by_age = age)]
    struct Pet {
        age: u8,
    }
    let world = World::new(Game::new().revision(1).indexes::<second::Pet>());
    world.run(|tx| tx.create(Ref::named("a"), second::Pet { age: 40 })).unwrap();
    world.deploy(Game::new().revision(2).indexes::<Pet>());
    assert_eq!(world.read(Ref::<Pet>::named("a")).age, 40);
    let is_found = world.run(|tx| Ok(Pet::by_age().prefix(40).first(tx)?.is_some()));
    assert_ne!(is_found, Ok(false), "the query has missed it");
}

#[test]
fn after_a_rollback_an_index_answers_unless_the_higher_revision_has_stored_another_value_for_its_field() {
    for (age, found) in [(10, Ok(0)), (30, Err("unindexed".into()))] {
        let (world, pet) = (World::new(Game::new().indexes::<first::Pet>()), Ref::<second::Pet>::named("a"));
        world.plant(Ref::named("a"), first::Pet { age });
        world.deploy(Game::new().revision(1).indexes::<second::Pet>());
        world.run(|tx| tx.write(&pet).map(drop)).unwrap();
        world.deploy(Game::new().indexes::<first::Pet>());
        let count = || world.run(|tx| Ok(first::Pet::by_age().prefix(20).page(tx, 9)?.entries.len()));
        assert_eq!(count().map_err(|it| String::from(it.code)), found);
        world.sweep("pet.by_age").unwrap();
        assert_eq!(count(), Ok(usize::from(age == 30)));
    }
}

#[test]
fn a_raised_revision_stops_only_the_indexes_whose_own_fields_a_function_reads() {
    #[derive(Indexable, Serialize, Deserialize, Clone)]
    #[serde(from = "u8")]
    struct Level(u8);
    impl From<u8> for Level {
        fn from(it: u8) -> Level {
            Level(it.min(50))
        }
    }
    #[derive(Object, Serialize, Deserialize, Clone)]
    #[index(by_gold = gold, by_level = (gold, level))]
    struct Hero {
        gold: u8,
        level: Option<Level>,
    }
    let world = World::new(Game::new().revision(1).indexes::<Hero>());
    assert_eq!(world.run(|tx| Hero::by_level().first(tx).map(drop)), Ok(()));
    world.deploy(Game::new().revision(2).indexes::<Hero>());
    assert_eq!(world.run(|tx| Hero::by_gold().first(tx).map(drop)), Ok(()));
    assert_eq!(code(world.run(|tx| Hero::by_level().first(tx).map(drop))), "unindexed");
}

/// A known bug: `journal/bugs/query-misses-a-changed-object.md`.
#[test]
#[should_panic(expected = "the query misses it in silence")]
fn known_bug_a_query_does_not_miss_an_object_whose_indexed_field_an_upgrade_changes_despite_since() {
    let world = World::new(Game::new().indexes::<RankV1>());
    world.plant(Ref::named("a"), RankV1 { score: 1, level: 200 });
    world.deploy(Game::new().indexes::<Rank>());
    assert_eq!(world.read(Ref::<Rank>::named("a")).level, 100);
    let is_found = world.run(|tx| Ok(Rank::by_level().prefix(100).first(tx)?.is_some()));
    assert!(is_found != Ok(false), "the query misses it in silence");
}

#[test]
fn after_a_recovery_no_index_answers_until_it_is_filled_again() {
    let (world, recovered) = (stocked(), game());
    let before = names(&world, Lot::by_price()).unwrap();
    recovered.enter_world(unzoned::host::Start { restore: 0, recovery: 7 });
    world.deploy(recovered);
    assert!(names(&world, Lot::by_price()).unwrap_err().message.contains("`sweep lot.by_price --again`"));
    world.drop_index("lot.by_price");
    world.sweep("lot.by_price").unwrap();
    assert_eq!(names(&world, Lot::by_price()), Ok(before));
}

#[test]
fn an_object_is_indexed_as_serde_reads_it_back() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    #[index(by_tens = tens)]
    struct Rounded {
        #[serde(serialize_with = "round")]
        tens: u8,
    }
    fn round<S: serde::Serializer>(number: &u8, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u8(number / 10 * 10)
    }
    let world = World::new(Game::new().indexes::<Rounded>());
    world.plant(Ref::named("a"), Rounded { tens: 17 });
    assert_eq!(world.run(|tx| Ok(Rounded::by_tens().prefix(10).first(tx)?.is_some())), Ok(true));
}
