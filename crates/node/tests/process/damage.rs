//! A node whose objects were damaged while it was stopped.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;

use crate::world::{World, until, within};

/// Of the first node. No start needs to read the middle of one.
fn large_files(world: &World) -> Vec<PathBuf> {
    let files = fs::read_dir(world.configs[0].data.join("store/data/objects")).unwrap();
    let is_large = |path: &PathBuf| path.metadata().is_ok_and(|it| it.len() > 20_000);
    files.map(|file| file.unwrap().path()).filter(is_large).collect()
}

fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// The first node is left stopped.
async fn world_with_diaries(nodes: u16) -> World {
    let mut world = World::start_with(nodes, |config| {
        config.checkpoint_after = Some("1KiB".parse().unwrap());
        config.cluster_name = crate::game::WITH_HOOKS.into();
    })
    .await;
    let mut account = 0;
    until(async || {
        account += 1;
        let options = unzoned_client::Options::new([world.url(0)], format!("dev:{account}"));
        let player = within(unzoned_client::Client::open(options)).await.unwrap();
        within(player.call::<(), _>("note", &json!({"text": "x".repeat(30_000)}))).await.unwrap();
        large_files(&world).len() > usize::from(nodes)
    })
    .await;
    world.kill(0).await;
    world
}

#[tokio::test]
async fn a_node_with_a_damaged_object_is_not_ready_before_it_has_mended_itself() {
    let mut world = world_with_diaries(3).await;
    large_files(&world).iter().for_each(|path| flip_a_bit(path));
    until(async || {
        if !world.nodes[0].is_running() {
            world.nodes[0] = world.spawn(&world.configs[0]);
        }
        world.get(0, "readyz").await.is_some()
    })
    .await;
    assert!(world.configs[0].data.join("store/damaged").exists(), "it is ready, with its damage");
}

#[tokio::test]
async fn a_lone_node_with_damage_stops_and_moves_nothing_and_goes_on_once_the_file_is_mended() {
    let mut world = world_with_diaries(1).await;
    let store = world.configs[0].data.join("store");
    for is_found_at_once in [true, false] {
        let files =
            if is_found_at_once { vec![store.join("data/objects/manifest")] } else { large_files(&world) };
        let flip = || files.iter().filter(|path| path.exists()).for_each(|path| flip_a_bit(path));
        flip();
        for _ in 0..2 {
            let mut node = world.spawn(&world.configs[0]);
            until(async || {
                assert!(!store.join("damaged").exists(), "the only copy was set aside");
                !node.is_running()
            })
            .await;
            assert!(node.log().rsplit_once("is starting").unwrap().1.contains("no other replica"));
        }
        flip();
        world.nodes[0] = world.spawn(&world.configs[0]);
        world.ready().await;
        let diary: Vec<String> =
            within(world.player().await.call("diary", &json!({"of": "1"}))).await.unwrap();
        assert!(diary.contains(&"x".repeat(30_000)));
        world.kill(0).await;
    }
}
