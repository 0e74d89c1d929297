//! What collections touch, how they grow and shrink, and their limits: `docs/game/collections.md`.

use std::collections::BTreeSet;
use std::ops::{Bound, Range};

use unzoned_api::Key;
use unzoned_api::host::{Access, MAX_REPLY_BYTES};
use unzoned_api::prelude::*;

use crate::world::{World, assert_rejected, player};

fn sorted() -> SortedMap<u32, u32> {
    SortedMap::named("it")
}

fn in_batches(world: &mut World, keys: Range<u32>, each: fn(&Tx, u32) -> Result<()>) {
    for first in keys.clone().step_by(500) {
        world.eval(move |tx| (first..keys.end.min(first + 500)).try_for_each(|key| each(tx, key))).unwrap();
    }
}

fn filled(entries: u32) -> World {
    let mut world = World::default();
    in_batches(&mut world, 0..entries, |tx, key| sorted().insert(tx, &(2 * key), key).map(drop));
    world
}

fn accesses(world: &World) -> Vec<Access> {
    world.asked.iter().map(|(_, access)| *access).collect()
}

/// How many times a task is abandoned if nothing is in its cell.
fn waits(world: &mut World, task: fn(&Tx) -> Result<()>) -> usize {
    world.elsewhere = world.objects.keys().cloned().collect();
    let mut waits = 0;
    while world.eval(task).is_err() {
        world.asked.iter().for_each(|(key, _)| _ = world.elsewhere.remove(key));
        waits += 1;
    }
    world.elsewhere.clear();
    waits
}

#[test]
fn a_change_reads_the_branches_and_writes_one_leaf() {
    let mut world = filled(20_000);
    world.eval(|tx| sorted().insert(tx, &777, 0)).unwrap();
    assert_eq!(accesses(&world), [Access::Read, Access::Read, Access::Write]);
    world.eval(|tx| sorted().remove(tx, &778)).unwrap();
    assert_eq!(accesses(&world), [Access::Read, Access::Read, Access::Write]);
    assert!(world.objects.values().all(|value| value.bytes().len() < 8 << 10));
}

#[test]
fn a_page_or_a_batch_waits_once_for_each_level() {
    let mut world = filled(20_000);
    assert_eq!(waits(&mut world, |tx| sorted().range(..).page(tx, 500).map(drop)), 3);
    let batch = |tx: &Tx| {
        let keys = Vec::from_iter((1..40_000).step_by(1000));
        sorted().prefetch(tx, &keys)?;
        keys.iter().try_for_each(|key| sorted().insert(tx, key, 0).map(drop))
    };
    assert_eq!(waits(&mut world, batch), 3);
}

#[test]
fn keys_in_a_row_land_in_different_objects_of_a_map() {
    let mut world = World::default();
    in_batches(&mut world, 0..10_000, |tx, key| Map::named("it").insert(tx, &key, ()).map(drop));
    in_batches(&mut world, 10_000..10_020, |tx, key| Map::named("it").insert(tx, &key, ()).map(drop));
    assert!(accesses(&world).iter().filter(|access| **access == Access::Write).count() >= 15);
}

#[test]
fn a_map_that_is_thinned_out_shrinks() {
    let mut world = filled(20_000);
    in_batches(&mut world, 0..20_000, |tx, key| {
        if key % 100 == 0 { Ok(()) } else { sorted().remove(tx, &(2 * key)).map(drop) }
    });
    assert!(world.objects.len() <= 1 + 200 / 16, "200 entries are in {} objects", world.objects.len());
}

#[test]
fn a_large_map_is_cleared_in_steps_and_leaves_nothing() {
    let mut world = filled(20_000);
    let steps = (1..).find(|_| world.eval(|tx| sorted().clear(tx)).unwrap()).unwrap();
    assert!((2..20).contains(&steps) && world.objects.is_empty(), "{steps} steps");
}

#[test]
fn producers_and_consumers_share_no_object_while_there_is_a_backlog() {
    let (mut world, queue) = (World::default(), || Queue::<u32>::named("it"));
    in_batches(&mut world, 0..1000, |tx, value| Queue::named("it").push(tx, value));
    assert_eq!(world.eval(move |tx| queue().pop(tx)), Ok(Some(0)));
    let (mut producers, mut consumers) = (BTreeSet::<Key>::new(), BTreeSet::new());
    for value in 1..900 {
        world.eval(move |tx| queue().push(tx, value)).unwrap();
        producers.extend(world.asked.drain(..).map(|(key, _)| key));
        assert_eq!(world.eval(move |tx| queue().pop(tx)), Ok(Some(value)));
        consumers.extend(world.asked.drain(..).map(|(key, _)| key));
    }
    assert!(producers.is_disjoint(&consumers));
}

#[test]
fn a_collection_lives_in_an_object_until_it_is_deleted() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Guild {
        dues: Map<String, u8>,
        mail: Queue<String>,
    }
    let (mut world, guild) = (World::default(), Ref::<Guild>::singleton);
    let found = move |tx: &Tx| {
        let (dues, mail) = (Map::new(tx)?, Queue::new(tx)?);
        dues.insert(tx, &"ann".into(), 3)?;
        tx.create(guild(), Guild { dues, mail })
    };
    world.eval(found).unwrap();
    assert_eq!(world.asked.len(), 1, "making a collection needs nothing fetched");
    assert_eq!(world.eval(move |tx| tx.read(guild())?.dues.get(tx, &"ann".into())), Ok(Some(3)));
    for _ in 0..2 {
        let delete =
            move |tx: &Tx| Ok(tx.read(guild())?.dues.delete(tx)? && tx.read(guild())?.mail.delete(tx)?);
        assert_eq!((world.eval(delete), world.objects.len()), (Ok(true), 1));
    }
    assert_rejected(world.eval(move |tx| tx.read(guild())?.dues.is_empty(tx)), "not_found", "deleted");
    assert_rejected(world.eval(move |tx| tx.read(guild())?.mail.push(tx, "".into())), "not_found", "deleted");
}

#[test]
fn collections_of_different_sorts_may_share_a_name_but_not_a_handle() {
    let mut world = filled(1);
    assert_eq!(world.eval(|tx| Map::<u32, u32>::named("it").is_empty(tx)), Ok(true));
    assert!(serde_json::from_str::<Map<u8, u8>>("\"@node/~5.0\"").is_err());
    let mistaken = world.eval(|tx| SortedMap::<u32, String>::named("it").get(tx, &0));
    assert_rejected(mistaken, "wrong_type", "a value of @sorted/it");
}

#[test]
fn keys_values_and_pages_have_limits() {
    let (mut world, map) = (World::default(), || SortedMap::<String, String>::named("it"));
    let insert = move |key: String, bytes| move |tx: &Tx| map().insert(tx, &key, "v".repeat(bytes));
    assert_rejected(world.eval(insert("k".repeat(510), 0)), "too_large", "a key of @sorted/it");
    assert_rejected(world.eval(insert("k".into(), 65_534)), "too_large", "a value of @sorted/it");
    for key in 0..40 {
        world.eval(insert(format!("{key:0509}"), 65_533)).unwrap();
    }
    let page = world.eval(move |tx| map().range(..).page(tx, 40)).unwrap();
    assert!(page.entries.len() == 2 && page.next.is_some());
    assert_rejected(world.eval(move |tx| map().range(..).page(tx, 0)), "bad_arguments", "1 or more");
    assert_eq!(filled(2000).eval(|tx| Ok(sorted().range(..).page(tx, usize::MAX)?.entries.len())), Ok(1000));
}

#[test]
fn every_page_fits_in_a_reply_however_long_its_keys_are() {
    for value_bytes in [0, 150, 60_000] {
        let (mut world, map) = (World::default(), || SortedMap::<String, String>::named("it"));
        let keys = Vec::from_iter((0..1100).map(|key| format!("{key:0509}")));
        for (place, key) in keys.iter().cloned().enumerate() {
            let value = "v".repeat(if value_bytes < 1000 || place % 450 == 449 { value_bytes } else { 0 });
            world.eval(move |tx| map().insert(tx, &key, value.clone())).unwrap();
        }
        let (mut seen, mut after) = (Vec::new(), Some(String::new()));
        while let Some(last) = after {
            let span = (Bound::Excluded(last), Bound::Unbounded);
            let page = world.eval(move |tx| map().range(span.clone()).page(tx, 1000)).unwrap();
            assert!(rmp_serde::to_vec_named(&page).unwrap().len() <= MAX_REPLY_BYTES);
            seen.extend(page.entries.into_iter().map(|(key, _)| key));
            after = page.next;
        }
        assert!(seen == keys);
    }
}

#[test]
fn a_change_that_meets_the_limit_on_objects_has_changed_nothing() {
    for others in 1000..1024 {
        let (mut world, map) = (World::default(), || sorted().with_tiny_objects());
        let fill = move |tx: &Tx| {
            (0..others).try_for_each(|name| tx.exists(player(name)).map(drop))?;
            Ok((0..).take_while(|key| map().insert(tx, key, 0).is_ok()).count())
        };
        let inserted = world.eval(fill).unwrap();
        assert_eq!(world.eval(move |tx| Ok(map().range(..).page(tx, 999)?.entries.len())), Ok(inserted));
    }
}

/// What `inner` makes of `filled(3)` while its entry 2 is being raised by one.
fn within_an_update(inner: fn(&Tx) -> Result<()>) -> Result<(), &'static str> {
    let mut world = filled(3);
    let outcome = world.eval(move |tx| {
        sorted().update(tx, &2, |slot| {
            *slot.as_mut().unwrap() += 1;
            inner(tx).map_err(|error| error.code())
        })
    });
    assert_eq!(world.eval(|tx| sorted().get(tx, &2)), Ok(Some(2)));
    outcome.unwrap()
}

#[test]
fn an_entry_that_is_being_updated_is_in_use() {
    let uses: [fn(&Tx) -> Result<()>; 10] = [
        |tx| sorted().update(tx, &2, |slot| *slot = Some(9)),
        |tx| sorted().insert(tx, &2, 9).map(drop),
        |tx| sorted().remove(tx, &2).map(drop),
        |tx| sorted().discard(tx, &2).map(drop),
        |tx| sorted().get(tx, &2).map(drop),
        |tx| sorted().contains_key(tx, &2).map(drop),
        |tx| sorted().is_empty(tx).map(drop),
        |tx| sorted().range(..).page(tx, 10).map(drop),
        |tx| sorted().clear(tx).map(drop),
        |tx| sorted().delete(tx).map(drop),
    ];
    assert_eq!(uses.map(within_an_update), [Err("in_use"); 10]);
}

#[test]
fn other_entries_and_other_maps_can_be_used_within_an_update() {
    let uses: [fn(&Tx) -> Result<()>; 3] = [
        |tx| (3..500).try_for_each(|key| sorted().insert(tx, &key, 0).map(drop)),
        |tx| sorted().range(3..).page(tx, 10).map(|page| assert_eq!(page.entries, [(4, 2)])),
        |tx| SortedMap::named("other").insert(tx, &2u32, 0u32).map(drop),
    ];
    assert_eq!(uses.map(within_an_update), [Ok(()); 3]);
}

#[test]
fn an_update_is_stored_however_its_closure_reshapes_the_tree() {
    let map = || sorted().with_tiny_objects();
    for (key, kept) in [0, 37, 99].into_iter().flat_map(|key| [None, Some(7)].map(|kept| (key, kept))) {
        let (mut world, others) = (World::default(), move || (0..100).filter(move |other| *other != key));
        let entries = |world: &mut World| world.eval(move |tx| Ok(map().range(..).page(tx, 999)?.entries));
        let grow = move |tx: &Tx| others().try_for_each(|other| map().insert(tx, &other, 1).map(drop));
        world.eval(move |tx| map().update(tx, &key, |slot| grow(tx).map(|()| *slot = Some(1)))?).unwrap();
        assert_eq!(entries(&mut world), Ok((0..100).map(|key| (key, 1)).collect()));
        let shrink = move |tx: &Tx| others().try_for_each(|other| map().remove(tx, &other).map(drop));
        world.eval(move |tx| map().update(tx, &key, |slot| shrink(tx).map(|()| *slot = kept))?).unwrap();
        assert_eq!(entries(&mut world), Ok(Vec::from_iter(kept.map(|value| (key, value)))));
    }
}

#[test]
fn paying_oneself_within_an_update_makes_no_gold() {
    let (mut world, purses) = (World::default(), || Map::<u8, u64>::named("purses"));
    world.eval(move |tx| purses().insert(tx, &1, 100)).unwrap();
    let paid = world.eval(move |tx| {
        purses().update(tx, &1, |theirs| {
            *theirs.get_or_insert(0) += 100;
            purses().update(tx, &1, |mine| *mine.get_or_insert(0) -= 100)
        })?
    });
    assert_eq!(world.eval(move |tx| purses().get(tx, &1)), Ok(Some(100)));
    assert_rejected(paid, "in_use", "@map/purses");
}

#[test]
fn a_client_that_turns_pages_gets_past_a_key_that_is_none() {
    type Clan = Option<u8>;
    let (sorted, hashed) = (|| SortedMap::<Clan, u8>::named("it"), || Map::<Clan, u8>::named("it"));
    let (mut world, clans) = (World::default(), BTreeSet::from_iter((0..9).map(Some).chain([None])));
    for clan in clans.clone() {
        world.eval(move |tx| sorted().insert(tx, &clan, 0).and(hashed().insert(tx, &clan, 0))).unwrap();
    }
    for (way, limit) in (0..3).flat_map(|way| (1..=10).map(move |limit| (way, limit))) {
        let (mut seen, mut after) = (Vec::new(), None);
        loop {
            let reply = world.eval(move |tx| match way {
                0 => sorted().range(..).after(after).page(tx, limit),
                1 => sorted().range(..).rev().after(after).page(tx, limit),
                _ => hashed().page(tx, after, limit),
            });
            let page: Page<Clan, u8> =
                rmp_serde::from_slice(&rmp_serde::to_vec(&reply.unwrap()).unwrap()).unwrap();
            assert!(page.entries.len() <= limit.max(2));
            seen.extend(page.entries.iter().map(|(clan, _)| *clan));
            let Some(next) = page.next else { break };
            after = Some(next);
        }
        seen.sort();
        assert!(seen.iter().eq(&clans), "way {way} with {limit} at a time gave {seen:?}");
    }
}

#[test]
fn every_minted_part_of_a_collection_names_it() {
    let mut world = World::default();
    for n in 0..50u64 {
        let add = move |tx: &Tx| {
            Queue::named("mail").with_tiny_objects().push(tx, n)?;
            SortedMap::named("scores").with_tiny_objects().insert(tx, &n, n)
        };
        world.eval(add).unwrap();
    }
    let named = |(key, value): (&unzoned_api::Key, _)| {
        (key.kind().to_owned(), unzoned_api::host::collection_of(key, value).map(|it| it.to_string()))
    };
    let found = std::collections::BTreeSet::from_iter(world.objects.iter().map(named));
    let expected = [
        ("@node", Some("@sorted/scores")),
        ("@queue", None),
        ("@segment", Some("@queue/mail")),
        ("@sorted", None),
    ];
    assert_eq!(found, expected.map(|(kind, of)| (kind.to_owned(), of.map(String::from))).into());
}
