//! A key that has been removed from a map stays in none of its objects, since it may name an erased account.

use serde_json::json;
use unzoned_api::prelude::*;

use crate::world::World;

const PLAYERS: usize = 150;

fn name(number: usize) -> String {
    format!("player{number:03}")
}

fn sorted() -> SortedMap<String, String> {
    SortedMap::named("it").with_tiny_objects()
}

fn is_stored(world: &World, name: &str) -> bool {
    world.objects.values().any(|it| it.bytes().windows(name.len()).any(|part| part == name.as_bytes()))
}

#[test]
fn a_removed_key_is_in_no_object_of_any_sort_of_map() {
    let hashed = || Map::<String, String>::named("it").with_tiny_objects();
    let ranked = || RankedMap::<String, String>::named("ranked").with_tiny_objects();
    // A large value has a leaf to itself, which goes without a merge.
    for (value_bytes, stride) in [0, 1000].into_iter().flat_map(|it| [1, 7, 49, 149].map(|by| (it, by))) {
        let mut world = World::default();
        let set = move |number: usize, value: Option<String>| {
            move |tx: &Tx| {
                sorted().update(tx, &name(number), |slot| slot.clone_from(&value))?;
                hashed().update(tx, &name(number), |slot| slot.clone_from(&value))?;
                ranked().update(tx, &name(number), |slot| std::mem::replace(slot, value.clone()).is_some())
            }
        };
        for number in 0..PLAYERS {
            assert_eq!(world.eval(set(number, Some("v".repeat(value_bytes)))), Ok(false));
        }
        for number in (0..PLAYERS).map(|step| (60 + step * stride) % PLAYERS) {
            assert!(is_stored(&world, &name(number)));
            assert_eq!(world.eval(set(number, None)), Ok(true));
            assert!(!is_stored(&world, &name(number)), "{number} is left, with a stride of {stride}");
        }
    }
}

#[test]
fn a_key_that_an_earlier_release_left_in_a_branch_goes_when_its_leaf_is_next_used_for_a_change() {
    let uses: [fn(&Tx) -> Result<()>; 4] = [
        |tx| sorted().remove(tx, &"erased".into()).map(drop),
        |tx| sorted().discard(tx, &"erased".into()).map(drop),
        |tx| sorted().insert(tx, &"fay".into(), String::new()).map(drop),
        |tx| sorted().update(tx, &"zoe".into(), |_| ()),
    ];
    for change in uses {
        let mut world = World::default().at_revision(1);
        let children = ["~1.1", "~1.2"];
        world.put("@sorted/it", json!({"height": 1, "keys": ["erased"], "values": [], "children": children}));
        for (leaf, key) in children.into_iter().zip(["ann", "zoe"]) {
            world.put(
                &format!("@node/{leaf}"),
                json!({"height": 0, "keys": [key], "values": [[0xa0]], "children": []}),
            );
        }
        world.eval(change).unwrap();
        assert!(!is_stored(&world, "erased"));
        for key in ["ann", "zoe"] {
            assert_eq!(world.eval(move |tx| sorted().contains_key(tx, &key.into())), Ok(true));
        }
    }
}
