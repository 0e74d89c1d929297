//! Fields that a build has been told to forget.

use serde_json::{Value as Json, json};
use unzoned_api::Handlers;
use unzoned_api::host::Stored;

use crate::world::{World, player};

#[test]
fn a_field_is_kept_during_a_rollout_though_its_object_was_read_without_it_before() {
    let (mut world, game) = (World::default(), || Handlers::new().drop_field("player.gems"));
    world.put("player/1", json!({"gold": 1, "gems": 5}));
    world.run_in(game(), |tx| tx.read(player(1)).map(drop)).unwrap();
    let stored = [true, false].map(|has_other_builds| {
        world.has_other_builds = has_other_builds;
        world.run_in(game(), |tx| tx.write(player(1)).map(|mut it| it.gold += 1)).unwrap();
        rmp_serde::from_slice::<Json>(Stored::of(world.objects[player(1).key()].bytes()).body).unwrap()
    });
    assert_eq!(stored, [json!({"gold": 2, "gems": 5}), json!({"gold": 3})]);
}
