//! A process has one secret for its tables, so this test has a process of its own.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use unzoned_api::host::salt_tables;
use unzoned_api::prelude::*;

#[derive(Object, Serialize, Deserialize, Clone)]
struct Player;

/// A known bug: `journal/bugs/salted-references.md`.
#[test]
#[should_panic(expected = "a game's hash of a key depends on the node's secret")]
fn the_key_of_a_reference_has_the_same_hash_as_the_reference() {
    assert!(salt_tables(7));
    let (hasher, player) = (BuildHasherDefault::<DefaultHasher>::new(), Ref::<Player>::named(1));
    let is_same = hasher.hash_one(player.key()) == hasher.hash_one(&player);
    assert!(is_same, "a game's hash of a key depends on the node's secret");
}
