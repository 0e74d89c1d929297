//! A process has one secret for its tables, so this test has a process of its own.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rustc_hash::FxBuildHasher;
use unzoned_api::host::{Salted, salt_tables};
use unzoned_api::prelude::*;

#[derive(Object, Serialize, Deserialize, Clone)]
struct Player;

#[test]
fn the_key_of_a_reference_has_the_same_hash_as_the_reference() {
    let (hasher, player) = (BuildHasherDefault::<DefaultHasher>::new(), Ref::<Player>::named(1));
    let hashes = || [hasher.hash_one(player.key()), FxBuildHasher.hash_one(player.key())];
    let before = hashes();
    assert!(salt_tables(7), "a game's hash of a key left the node without a secret");
    assert_eq!(hashes(), before, "a game's hash of a key depends on the node's secret");
    assert_eq!(before, [hasher.hash_one(&player), FxBuildHasher.hash_one(&player)]);
    assert_ne!(Salted.hash_one(player.key()), before[1], "the node's own tables have no secret");
}
