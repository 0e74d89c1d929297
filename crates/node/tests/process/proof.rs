//! A restarted node proves that its disk is current, unless its machine has lost power.
#![cfg(target_os = "linux")]

use crate::world::{World, count};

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
