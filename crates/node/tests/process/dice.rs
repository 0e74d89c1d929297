//! The secret behind tasks' random numbers.

use std::hash::Hasher;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::bad_input::Raw;
use crate::sessions::finish;
use crate::world::World;

fn saved_map(world: &World, node: usize) -> Value {
    json!(unzoned_control::saved_map(&world.configs[node].data))
}

/// Whether a player who knows `key` can work a roll out before it is made.
async fn foresees(world: &World, key: [u64; 2]) -> bool {
    let mut player = Raw::connect(world).await;
    let anchor = format!("$s/{}", player.log_in().await["session"].as_str().unwrap());
    let head = [1, 1, anchor.len() as u64, 4].map(u64::to_le_bytes);
    let mut hasher = siphasher::sip::SipHasher13::new_with_keys(key[0], key[1]);
    hasher.write(&[head.as_flattened(), anchor.as_bytes(), b"roll\x80"].concat());
    let answer = finish(&mut player, json!({"type": "task", "seq": 1, "name": "roll", "args": {}})).await;
    answer["reply"].as_u64().unwrap() == SmallRng::seed_from_u64(hasher.finish()).random::<u64>()
}

/// Returns the secret.
async fn assert_dice_are_secret(world: &World) -> [u64; 2] {
    let mut map = saved_map(world, 0);
    assert!(
        !foresees(world, [map["cluster"].as_u64().unwrap(), 0]).await,
        "the cluster's id foretells a roll"
    );
    let secret: [u64; 2] = serde_json::from_value(map["secret"].take()).unwrap();
    assert!(foresees(world, secret).await);
    for page in ["map", "world", "world/version", "status", "metrics"] {
        let shown = world.get(0, page).await.unwrap() + &world.nodes[0].log();
        assert!(secret.iter().all(|half| !shown.contains(&half.to_string())), "/{page} or the log has it");
    }
    secret
}

#[tokio::test]
async fn the_nodes_of_a_world_share_a_secret_for_their_dice_and_show_it_to_nobody() {
    let world = World::start(3).await;
    let secret = json!(assert_dice_are_secret(&world).await);
    assert!((1..3).all(|node| saved_map(&world, node)["secret"] == secret));
}

#[tokio::test]
async fn a_lone_node_keeps_its_secret_and_draws_one_if_its_map_has_none() {
    let mut world = World::start(1).await;
    let first = assert_dice_are_secret(&world).await;
    for is_old in [false, true] {
        world.kill(0).await;
        if is_old {
            let path = world.configs[0].data.join("map.json");
            let mut file: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
            file.as_object_mut().unwrap().remove("crc32");
            file["map"].as_object_mut().unwrap().remove("secret");
            std::fs::write(path, file.to_string()).unwrap();
        }
        world.nodes[0] = world.spawn(&world.configs[0]);
        world.ready().await;
        assert_eq!(assert_dice_are_secret(&world).await != first, is_old);
    }
}
