//! A node whose machine is resumed from a snapshot. A file stands in for the hypervisor's page, and a process that is
//! stopped and continued for the machine. See journal/bugs/memory-goes-back.md.
#![cfg(target_os = "linux")]

use std::os::unix::fs::FileExt;

use futures_util::{SinkExt, StreamExt};
use serde_json::json;
use tempfile::NamedTempFile;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::world::{World, count, until, within};

fn vmclock() -> NamedTempFile {
    let page = NamedTempFile::new().unwrap();
    page.as_file().set_len(4096).unwrap();
    for (at, word) in [(0, 0x1000_4b4c_4356_u64), (24, 1 << 8), (104, 5)] {
        page.as_file().write_all_at(&word.to_le_bytes(), at).unwrap();
    }
    page
}

fn resume(page: &NamedTempFile) {
    page.as_file().write_all_at(&6_u64.to_le_bytes(), 104).unwrap();
}

/// Only the first node has the page.
async fn start(nodes: u16, page: &NamedTempFile) -> World {
    World::start_with(nodes, |config| config.vmclock = (config.name == "n1").then(|| page.path().into()))
        .await
}

async fn restart(world: &mut World) -> String {
    world.nodes[0].ending().await;
    let earlier = world.nodes[0].log().len();
    world.nodes[0] = world.spawn(&world.configs[0]);
    world.ready().await;
    until(async || world.nodes[0].log()[earlier..].contains("is ready")).await;
    world.nodes[0].log().rsplit_once("the disk is ").unwrap().1.lines().next().unwrap().into()
}

#[tokio::test]
async fn a_resumed_node_answers_neither_a_player_nor_an_operator() {
    let page = vmclock();
    let mut world = start(1, &page).await;
    let (mut player, _) = tokio_tungstenite::connect_async(world.url(0)).await.unwrap();
    player.send(json!({"type": "open", "token": "dev:1"}).to_string().into()).await.unwrap();
    assert!(player.next().await.unwrap().unwrap().to_string().contains("opened"));
    let mut operator = TcpStream::connect(world.configs[0].admin_listen).await.unwrap();

    world.nodes[0].pause().await;
    resume(&page);
    player.send(json!({"type": "ping"}).to_string().into()).await.unwrap();
    operator.write_all(b"GET /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
    world.nodes[0].signal("CONT");

    assert!(within(player.next()).await.is_none_or(|heard| heard.is_err()), "a player is answered");
    assert_eq!(within(operator.read(&mut [0])).await.unwrap_or(0), 0, "an operator is answered");
    assert_eq!(world.nodes[0].ending().await.code(), Some(1));
    assert!(world.nodes[0].log().contains("resumed from a snapshot, so the node stops"));
}

#[tokio::test]
async fn the_restart_of_a_resumed_node_counts_as_a_reboot_and_its_cells_go_on() {
    let page = vmclock();
    let mut world = start(3, &page).await;
    assert_eq!([world.status(0).await.vm_generation, world.status(1).await.vm_generation], [Some(5), None]);
    let player = world.player().await;
    assert_eq!(count(&player).await, 1);
    world.nodes[0].signal("KILL");
    assert_eq!(restart(&mut world).await, "proved to be current");

    resume(&page);
    let said = restart(&mut world).await;
    assert!(said.starts_with("not proved") && said.contains("snapshot"), "{said}");
    until(async || player.call::<u64, _>("count", &()).await.is_ok_and(|count| count == 2)).await;
}

/// A snapshot may also be taken between two processes.
#[tokio::test]
async fn a_machine_that_is_resumed_while_no_node_runs_proves_no_disk() {
    let page = vmclock();
    let mut world = start(1, &page).await;
    world.nodes[0].signal("KILL");
    world.nodes[0].ending().await;
    resume(&page);
    assert!(restart(&mut world).await.starts_with("not proved"));
}

#[tokio::test]
async fn a_node_does_not_start_without_the_page_that_it_was_given() {
    let page = vmclock();
    let mut world = start(1, &page).await;
    world.nodes.clear();
    drop(page);
    let mut node = world.spawn(&world.configs[0]);
    assert_eq!(node.ending().await.code(), Some(1));
    assert!(node.log().contains("cannot use --vmclock"));
}
