//! A restarted node proves that its disk is current, unless its machine has lost power.
#![cfg(target_os = "linux")]

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::world::{World, count, until};

/// Returns what the new process says of its disk.
async fn restart(world: &mut World, signal: &str, meanwhile: impl FnOnce(&mut World)) -> String {
    world.nodes[0].signal(signal);
    world.nodes[0].ending().await;
    meanwhile(world);
    world.nodes[0] = world.spawn(&world.configs[0]);
    world.ready().await;
    count(&world.player().await).await;
    world.nodes[0].log().rsplit_once("the disk is ").unwrap().1.lines().next().unwrap().into()
}

#[tokio::test]
async fn a_node_says_at_each_start_whether_its_disk_is_proved_and_why_not() {
    let mut world = World::start(1).await;
    for signal in ["KILL", "TERM"] {
        assert_eq!(restart(&mut world, signal, |_| {}).await, "proved to be current");
    }
    let said =
        restart(&mut world, "KILL", |world| unzoned_node::drop_proof(&world.configs[0]).unwrap()).await;
    assert!(said.starts_with("not proved") && said.contains("reboot"), "{said}");
    let said = restart(&mut world, "KILL", |world| world.configs[0].no_proof = true).await;
    assert!(said.starts_with("not proved") && said.contains("turned off"), "{said}");
    assert_eq!(count(&world.player().await).await, 5);
}

/// What etcd has of the second node's disk, as it is stored.
async fn milestone(world: &World) -> serde_json::Value {
    milestone_of(world, 1).await
}

pub async fn milestone_of(world: &World, node: usize) -> serde_json::Value {
    let key = BASE64_STANDARD.encode(format!("/unzoned/disk/{}", world.configs[node].name));
    let request = serde_json::json!({"key": key}).to_string();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let reply = http.post(format!("{}/v3/kv/range", world.configs[0].etcd[0])).body(request).send().await;
    let reply: serde_json::Value = serde_json::from_str(&reply.unwrap().text().await.unwrap()).unwrap();
    reply["kvs"][0]["value"].clone()
}

#[tokio::test]
async fn etcd_tells_a_node_that_has_run_elsewhere_that_its_proof_is_false() {
    let mut world = World::start(3).await;
    let (disk, memory) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let first_machine = world.configs[1].clone();
    (world.configs[1].data, world.configs[1].proof_dir) = (disk.path().into(), memory.path().into());
    world.nodes[1].signal("KILL");
    world.nodes[1].ending().await;
    world.nodes[1] = world.spawn(&world.configs[1]);
    world.ready().await;
    let (player, before) = (world.player().await, milestone(&world).await);
    until(async || count(&player).await > 0 && milestone(&world).await != before).await;

    // With the others dead, only etcd can tell.
    for node in &mut world.nodes {
        node.signal("KILL");
        node.ending().await;
    }
    world.nodes[1] = world.spawn(&first_machine);
    until(async || world.nodes[1].log().contains("this node has been further than its disk")).await;
    assert!(world.nodes[1].log().rsplit_once("the disk is ").unwrap().1.starts_with("proved"));

    (world.nodes[0], world.nodes[2]) = (world.spawn(&world.configs[0]), world.spawn(&world.configs[2]));
    world.ready().await;
    count(&world.player().await).await;
}

/// A process cannot be put back. So etcd is given what a resumed one would find there: a milestone of its own run, which it
/// does not remember. The node is idle, and shares no cell, so only a new connection makes it look.
#[tokio::test]
async fn a_running_node_asks_etcd_whether_it_has_gone_back_when_another_connects() {
    let world = World::start_with(3, |config| config.replicas = Some(1)).await;
    // It also looks 1.5 s after each milestone. If this wait is too short, the test only proves less.
    until(async || {
        let before = milestone(&world).await;
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        !before.is_null() && milestone(&world).await == before
    })
    .await;
    let stored = BASE64_STANDARD.decode(milestone(&world).await.as_str().unwrap()).unwrap();
    let mut forgotten: serde_json::Value = serde_json::from_slice(&stored).unwrap();
    forgotten["write"] = 1_000_000.into();
    let value = BASE64_STANDARD.encode(forgotten.to_string());
    let request = serde_json::json!({"key": "L3Vuem9uZWQvZGlzay9uMg==", "value": value}).to_string();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.post(format!("{}/v3/kv/put", world.configs[0].etcd[0])).body(request).send().await.unwrap();

    // After this long, the third node makes new connections.
    world.nodes[2].signal("STOP");
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    world.nodes[2].signal("CONT");
    until(async || world.nodes[1].log().contains("this node has been further than its disk")).await;
}
