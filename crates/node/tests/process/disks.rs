//! A node's disk: when it hangs, and who may read it.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;
use unzoned_cell::Role;
use unzoned_client::{Client, Options};

use crate::world::{World, count, until, within};

async fn leads(world: &World, node: usize) -> bool {
    world.status(node).await.replicas.iter().any(|replica| replica.role == Role::Leader)
}

/// Restarts the first node under `hang.c`. Returns the file whose existence makes this part hang.
async fn prepare_hang(world: &mut World, dir: &TempDir, part: &str) -> PathBuf {
    let [source, library, flag] = ["hang.c", "hang.so", "hanging"].map(|name| dir.path().join(name));
    fs::write(&source, include_str!("hang.c")).unwrap();
    let mut compiler = Command::new("cc");
    assert!(
        compiler
            .args(["-shared", "-fPIC", "-o"])
            .args([&library, &source])
            .arg("-ldl")
            .status()
            .unwrap()
            .success()
    );
    world.kill(0).await;
    let environment = [("LD_PRELOAD", library), ("HANG_WHILE", flag.clone()), ("HANG_PATH", part.into())];
    world.nodes[0] = world.spawn_with(&world.configs[0], &environment);
    world.ready().await;
    flag
}

/// `part` is for `hang.c`, and `duty` is the node's name for it.
async fn a_node_steps_aside_while_it_hangs(part: &str, duty: &str) {
    let mut world =
        World::start_with(3, |config| config.checkpoint_after = Some("1KiB".parse().unwrap())).await;
    let dir = tempfile::tempdir().unwrap();
    let flag = prepare_hang(&mut world, &dir, part).await;
    until(async || leads(&world, 0).await).await;
    let player = within(Client::open(Options::new([world.url(1)], "dev:1"))).await.unwrap();

    fs::write(&flag, "").unwrap();
    let mut counted = 0;
    until(async || {
        counted += 1;
        assert_eq!(count(&player).await, counted);
        !leads(&world, 0).await && world.status(0).await.waiting_for.is_some_and(|it| it.contains(duty))
    })
    .await;
    assert!(world.get(0, "readyz").await.is_none());

    fs::remove_file(&flag).unwrap();
    world.ready().await;
    until(async || leads(&world, 0).await).await;
    assert_eq!(count(&player).await, counted + 1);
}

#[tokio::test]
async fn a_node_whose_log_hangs_is_not_ready_and_leads_nothing_until_it_moves() {
    a_node_steps_aside_while_it_hangs("/data/log/", "writing the log").await;
}

#[tokio::test]
async fn a_node_whose_checkpoints_hang_is_not_ready_and_leads_nothing_until_they_move() {
    a_node_steps_aside_while_it_hangs("/data/objects/", "writing objects").await;
}

#[tokio::test]
async fn a_node_whose_gateway_hangs_is_not_ready_and_leads_nothing_until_it_moves() {
    a_node_steps_aside_while_it_hangs("gateway", "gateway 0").await;
}

/// The third node moves to another zone.
async fn change_the_map(world: &mut World) {
    world.kill(2).await;
    world.configs[2].zone = "elsewhere".into();
    world.nodes[2] = world.spawn(&world.configs[2]);
}

#[tokio::test]
async fn a_node_whose_save_of_the_map_hangs_is_not_ready_until_it_moves() {
    let (mut world, dir) = (World::start(3).await, tempfile::tempdir().unwrap());
    let flag = prepare_hang(&mut world, &dir, "/map.").await;
    fs::write(&flag, "").unwrap();
    change_the_map(&mut world).await;
    until(async || world.status(0).await.waiting_for.is_some_and(|it| it.contains("saving the cluster map")))
        .await;
    fs::remove_file(&flag).unwrap();
    world.ready().await;
}

#[tokio::test]
async fn a_node_that_cannot_save_the_map_stops_and_says_why() {
    let mut world = World::start(3).await;
    until(async || fs::create_dir(world.configs[0].data.join("map.new")).is_ok()).await;
    change_the_map(&mut world).await;
    assert!(!world.nodes[0].ending().await.success());
    assert!(world.nodes[0].log().contains("map.copy"));
}

#[tokio::test]
async fn only_its_owner_can_enter_a_nodes_folder_whoever_made_it() {
    for is_given in [false, true] {
        let world = World::start_with(1, |config| {
            if is_given {
                fs::create_dir(&config.data).unwrap();
                fs::set_permissions(&config.data, fs::Permissions::from_mode(0o755)).unwrap();
            }
        })
        .await;
        assert_eq!(fs::metadata(&world.configs[0].data).unwrap().permissions().mode() & 0o777, 0o700);
    }
}
