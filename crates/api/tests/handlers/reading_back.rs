//! What commits can be read back. The rest is refused, in every kind of build.

use serde_json::json;
use unzoned_api::host::{Rejection, Value};
use unzoned_api::prelude::*;

use crate::world::{World, assert_rejected};

/// As many lists, one in another, as it is deep.
#[derive(Object, Serialize, Deserialize, Clone, Default)]
pub struct Bag(Vec<Bag>);

pub fn bag(depth: usize) -> Bag {
    (1..depth).fold(Bag::default(), |bag, _| Bag(vec![bag]))
}

/// The decoder's own limit does not count these.
#[derive(Object, Serialize, Deserialize, Clone)]
enum Doll {
    In(Box<Doll>),
    End,
}

fn doll(depth: usize) -> Doll {
    (0..depth).fold(Doll::End, |doll, _| Doll::In(Box::new(doll)))
}

/// Serde writes this, and cannot read it.
#[derive(Object, Serialize, Deserialize, Clone)]
#[serde(tag = "is")]
enum Letter {
    Gift { gold: u128 },
}

pub fn with_a_cells_stack(test: fn()) {
    let thread = std::thread::Builder::new().stack_size(32 << 20).spawn(test).unwrap();
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}

/// Leaves only the bytes, as a change of leader does.
fn forget_decoded(world: &mut World) {
    world.objects.values_mut().for_each(|value| *value = Value::new(value.bytes().clone()));
}

fn store<T: Object>(object: T) -> Result<World, Rejection> {
    let mut world = World::default();
    world.eval(move |tx| tx.create(Ref::singleton(), object.clone()))?;
    forget_decoded(&mut world);
    Ok(world)
}

#[test]
fn an_object_has_a_greatest_depth() {
    with_a_cells_stack(|| {
        store(bag(1000)).unwrap().run(|tx| tx.read(Ref::<Bag>::singleton()).map(drop)).unwrap();
        store(doll(1000)).unwrap().run(|tx| tx.read(Ref::<Doll>::singleton()).map(drop)).unwrap();
        assert_rejected(store(bag(1001)), "too_large", "bag would nest 1001 deep");
        assert_rejected(store(doll(1001)), "too_large", "doll would nest 1001 deep");
    });
}

#[test]
fn a_value_in_a_collection_has_a_greatest_depth() {
    with_a_cells_stack(|| {
        let (mut world, bags) = (World::default(), || Map::<u8, Bag>::named("bags"));
        world.eval(move |tx| bags().insert(tx, &1, bag(1000))).unwrap();
        assert_rejected(world.eval(move |tx| bags().insert(tx, &2, bag(1030))), "too_large", "nest");
        assert_rejected(world.run(|tx| Queue::named("bags").push(tx, bag(1030))), "too_large", "nest");
        assert_eq!(world.eval(move |tx| Ok(bags().page(tx, None, 10)?.entries.len())), Ok(1));
    });
}

#[test]
fn an_object_that_was_stored_deeper_can_be_changed_but_not_deepened() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Vault(u8, Doll);
    with_a_cells_stack(|| {
        let (mut world, stored) = (World::default(), rmp_serde::to_vec(&Vault(1, doll(1500))).unwrap());
        world.objects.insert("vault".into(), Value::new(stored.into()));
        world.run(|tx| tx.write(Ref::<Vault>::singleton()).map(|mut vault| vault.0 += 1)).unwrap();
        let deeper =
            world.run(|tx| tx.write(Ref::<Vault>::singleton()).map(|mut vault| vault.1 = doll(1501)));
        assert_rejected(deeper, "too_large", "nest");
    });
}

#[test]
fn an_older_build_can_read_and_change_the_deepest_object() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    #[object(kind = "vault")]
    struct Newer {
        gold: u8,
        bag: Bag,
    }
    #[derive(Object, Serialize, Deserialize, Clone)]
    #[object(keep_unknown_fields)]
    struct Vault {
        gold: u8,
    }
    with_a_cells_stack(|| {
        let mut world = store(Newer { gold: 1, bag: bag(999) }).unwrap();
        world.run(|tx| tx.write(Ref::<Vault>::singleton()).map(|mut vault| vault.gold += 1)).unwrap();
        assert_eq!(world.eval(|tx| Ok(tx.read(Ref::<Newer>::singleton())?.gold)), Ok(2));
    });
}

#[test]
fn what_serde_cannot_read_back_is_not_stored() {
    const GIFT: Letter = Letter::Gift { gold: 5 };
    let mut world = World::default();
    assert_rejected(store(GIFT), "bad_value", "letter could not be read back");
    assert_rejected(world.run(|tx| Queue::named("mail").push(tx, GIFT)), "bad_value", "a value of @queue");
    assert_rejected(world.eval(|tx| Map::named("mail").insert(tx, &1, GIFT)), "bad_value", "a value of @map");
    #[map_key]
    enum Lopsided {
        #[serde(rename(serialize = "Written"))]
        Read,
    }
    assert_rejected(
        world.eval(|tx| Map::named("mail").insert(tx, &Lopsided::Read, 1)),
        "bad_value",
        "a key of @map",
    );
}

#[test]
fn a_key_that_would_come_back_as_another_is_not_stored() {
    let mut world = World::default();
    let insert = |key: Option<Option<u8>>| move |tx: &Tx| SortedMap::named("it").insert(tx, &key, ());
    world.eval(insert(None)).unwrap();
    assert_rejected(world.eval(insert(Some(None))), "bad_value", "a key of @sorted/it");
}

#[test]
fn a_task_sees_the_same_whether_or_not_its_object_was_cached() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Wish(Option<Option<u8>>);
    let mut world = World::default();
    world.put("wish", json!(1));
    world.run(|tx| tx.write(Ref::<Wish>::singleton()).map(|mut wish| wish.0 = Some(None))).unwrap();
    let read = |tx: &Tx| Ok(tx.read(Ref::<Wish>::singleton())?.0);
    let cached = world.eval(read);
    forget_decoded(&mut world);
    assert_eq!(cached, world.eval(read));
}
