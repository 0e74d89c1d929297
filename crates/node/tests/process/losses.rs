//! A cell does not go on by itself if its disks are known to have lost writes that no other replica is sure to have.
#![cfg(target_os = "linux")]

use std::fs;
use std::path::Path;
use std::process::Command;

use unzoned_node::{accept_loss, drop_proof};

use crate::proof::milestone_of;
use crate::world::{World, count, until};

async fn kill(world: &mut World) {
    for node in 0..world.nodes.len() {
        world.kill(node).await;
    }
}

fn start(world: &mut World) {
    world.nodes = world.configs.iter().map(|config| world.spawn(config)).collect();
}

fn copy(from: &Path, to: &Path) {
    drop(fs::remove_dir_all(to));
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Counts to one, and then to six. The first `losers` nodes lose the last five. All nodes are left stopped.
async fn lose_five_counts(world: &mut World, losers: usize) {
    let stores = Vec::from_iter(world.configs[..losers].iter().map(|config| config.data.join("store")));
    count(&world.player().await).await;
    kill(world).await;
    stores.iter().for_each(|store| copy(store, &store.with_extension("old")));
    start(world);
    world.ready().await;
    let player = world.player().await;
    for expected in 2..=6 {
        assert_eq!(count(&player).await, expected);
    }
    kill(world).await;
    stores.iter().for_each(|store| copy(&store.with_extension("old"), store));
}

/// Waits until a cell refuses to go on, and returns the code that the first node asks for.
async fn refusal(world: &World) -> String {
    until(async || {
        assert!(world.get(0, "readyz").await.is_none(), "it serves without the lost writes");
        world.get(0, "status").await.is_some_and(|it| it.contains("no other replica is sure to have them"))
    })
    .await;
    let advice = world.status(0).await.waiting_for.unwrap();
    advice.rsplit_once("`accept-loss ").unwrap().1.split(' ').next().unwrap().into()
}

#[tokio::test]
async fn an_old_copy_of_a_lone_nodes_folder_is_refused_while_the_node_runs() {
    let (mut world, mut twin) = (World::start(1).await, World::start(1).await);
    count(&world.player().await).await;
    kill(&mut world).await;
    kill(&mut twin).await;
    copy(&world.configs[0].data, &twin.configs[0].data);
    twin.configs[0].proof_dir = world.configs[0].proof_dir.clone();
    for expected in 2..=3 {
        start(&mut world);
        world.ready().await;
        assert_eq!(count(&world.player().await).await, expected);
        start(&mut twin);
        refusal(&twin).await;
        kill(&mut world).await;
        kill(&mut twin).await;
    }
}

#[tokio::test]
async fn a_lone_node_that_has_lost_writes_waits_through_restarts_until_that_very_loss_is_accepted() {
    let mut world = World::start(1).await;
    let data = world.configs[0].data.clone();
    lose_five_counts(&mut world, 1).await;
    start(&mut world);
    let code = refusal(&world).await;
    for reboots in [false, true] {
        kill(&mut world).await;
        if reboots {
            drop_proof(&world.configs[0]).unwrap();
        }
        start(&mut world);
        assert_eq!(refusal(&world).await, code);
    }
    accept_loss(&data, "0").unwrap_err();
    accept_loss(&data, &code).unwrap();
    world.ready().await;
    assert_eq!(count(&world.player().await).await, 2);

    // As if the command had been left in a start script.
    kill(&mut world).await;
    copy(&data.join("store.old"), &data.join("store"));
    start(&mut world);
    let next = refusal(&world).await;
    accept_loss(&data, &code).unwrap_err();
    kill(&mut world).await;
    accept_loss(&data, &next).unwrap();
    start(&mut world);
    world.ready().await;
}

#[tokio::test]
async fn a_lone_node_whose_log_is_short_goes_on_once_that_is_mended_or_accepted() {
    let mut world = World::start(1).await;
    let data = world.configs[0].data.clone();
    let [log, old, right] = [data.join("store/data/log"), data.join("old"), data.join("right")];
    // Before the first checkpoint, which would show the log to be older than the objects.
    count(&world.player().await).await;
    copy(&log, &old);
    count(&world.player().await).await;
    kill(&mut world).await;
    copy(&log, &right);

    for is_mended in [true, false] {
        copy(&old, &log);
        start(&mut world);
        let code = refusal(&world).await;
        if is_mended {
            kill(&mut world).await;
            copy(&right, &log);
            start(&mut world);
        } else {
            accept_loss(&data, &code).unwrap();
        }
        world.ready().await;
        assert_eq!(count(&world.player().await).await, if is_mended { 3 } else { 2 });
        kill(&mut world).await;
    }
}

#[tokio::test]
async fn a_cell_waits_if_two_of_its_three_disks_have_lost_writes() {
    let mut world = World::start(3).await;
    lose_five_counts(&mut world, 2).await;
    start(&mut world);
    let code = refusal(&world).await;
    accept_loss(&world.configs[0].data, &code).unwrap();
    world.ready().await;
}

#[tokio::test]
async fn a_loss_that_other_replicas_have_made_good_is_not_held_against_a_later_one() {
    let mut world = World::start(3).await;
    lose_five_counts(&mut world, 1).await;
    start(&mut world);
    world.ready().await;
    assert_eq!(count(&world.player().await).await, 7);

    kill(&mut world).await;
    fs::remove_dir_all(world.configs[1].data.join("store")).unwrap();
    world.configs.iter().for_each(|config| drop_proof(config).unwrap());
    start(&mut world);
    world.ready().await;
    assert_eq!(count(&world.player().await).await, 8);
}

#[tokio::test]
async fn a_world_goes_on_by_itself_once_the_right_folders_are_put_back() {
    let mut world = World::start(3).await;
    count(&world.player().await).await;
    kill(&mut world).await;
    let stores = [0, 1].map(|node| world.configs[node].data.join("store"));
    stores.iter().for_each(|store| fs::rename(store, store.with_extension("right")).unwrap());
    start(&mut world);
    until(async || world.get(0, "status").await.is_some_and(|it| it.contains("have empty disks"))).await;
    kill(&mut world).await;
    stores.iter().for_each(|store| copy(&store.with_extension("right"), store));
    start(&mut world);
    world.ready().await;
    assert_eq!(count(&world.player().await).await, 2);
}

/// The machines have rebooted, so only etcd knows how far the disks had got.
#[tokio::test]
async fn a_muster_that_was_called_before_etcd_told_of_a_loss_founds_nothing() {
    let mut world = World::start(3).await;
    let stores = Vec::from_iter(world.configs.iter().map(|config| config.data.join("store")));
    kill(&mut world).await;
    stores.iter().for_each(|store| copy(store, &store.with_extension("old")));
    start(&mut world);
    world.ready().await;
    let player = world.player().await;
    for node in 0..3 {
        let before = milestone_of(&world, node).await;
        until(async || count(&player).await > 0 && milestone_of(&world, node).await != before).await;
    }
    kill(&mut world).await;
    stores.iter().for_each(|store| copy(&store.with_extension("old"), store));
    world.configs.iter().for_each(|config| drop_proof(config).unwrap());

    world.etcd.as_ref().unwrap().pause().await;
    // So that a muster waits long enough for its grant.
    world.configs.iter_mut().for_each(|config| config.election_timeout_ms = Some(800));
    start(&mut world);
    until(async || world.get(0, "status").await.is_some_and(|it| it.contains("needs etcd"))).await;
    world.etcd.as_ref().unwrap().signal("CONT");
    until(async || world.nodes[0].log().contains("its disk has lost")).await;
    refusal(&world).await;
    assert!(world.status(0).await.replicas.iter().all(|replica| replica.leader.is_none()));
}

/// Returns once etcd has each node's milestone from after a new count.
async fn count_until_witnessed(world: &World) {
    let player = world.player().await;
    for node in 0..3 {
        for _ in 0..2 {
            let before = milestone_of(world, node).await;
            until(async || count(&player).await > 0 && milestone_of(world, node).await != before).await;
        }
    }
}

/// Stops everything, as a power cut does, and starts it again with a copy of this folder for etcd's.
async fn reboot_with_etcd(world: &mut World, folder: &Path, meanwhile: impl FnOnce()) {
    kill(world).await;
    world.configs.iter().for_each(|config| drop_proof(config).unwrap());
    meanwhile();
    world.replace_etcd(|data| copy(folder, data)).await;
    start(world);
}

#[tokio::test]
async fn new_disks_that_etcd_was_wiped_for_are_served_when_an_earlier_one_is_restored_and_the_old_are_not() {
    let (mut world, kept) = (World::start(3).await, tempfile::tempdir().unwrap());
    let stores = Vec::from_iter(world.configs.iter().map(|config| config.data.join("store")));
    let [earlier, later] = ["earlier", "later"].map(|name| kept.path().join(name));
    count_until_witnessed(&world).await;
    for (node, store) in stores.iter().enumerate() {
        world.kill(node).await;
        drop_proof(&world.configs[node]).unwrap();
        fs::rename(store, store.with_extension("old")).unwrap();
        let wipe = |data: &Path| {
            if node == 0 {
                copy(data, &earlier);
            }
            fs::remove_dir_all(data).unwrap();
        };
        world.replace_etcd(wipe).await;
        world.nodes[node] = world.spawn(&world.configs[node]);
        world.ready().await;
        count_until_witnessed(&world).await;
    }
    let last = count(&world.player().await).await;
    world.replace_etcd(|data| copy(data, &later)).await;

    reboot_with_etcd(&mut world, &earlier, || {}).await;
    world.ready().await;
    assert_eq!(count(&world.player().await).await, last + 1);
    assert!(world.nodes.iter().all(|node| !node.log().contains("its disk has lost")));

    reboot_with_etcd(&mut world, &later, || stores.iter().for_each(|it| copy(&it.with_extension("old"), it)))
        .await;
    refusal(&world).await;
}
