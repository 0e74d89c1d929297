//! A node's log is a pipe that nobody reads, as when a container runtime hangs.

use std::io::{BufRead, BufReader, PipeReader, Write};

use serde_json::json;
use unzoned_client::Client;

use crate::world::{World, count, until, within};

/// The node has started again, and its pipe was full from the first line.
async fn unheard_world() -> (World, PipeReader) {
    let mut world = World::start_with(1, |config| config.cluster_name = crate::game::BREAKABLE.into()).await;
    let (reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b"\n").is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    world.nodes.clear();
    world.nodes.push(world.spawn_logging_to(&world.configs[0], writer));
    world.ready().await;
    (world, reader)
}

async fn chatter(player: &Client, lines: u32) {
    within(player.call::<(), _>("chatter", &json!({"lines": lines}))).await.unwrap()
}

#[tokio::test]
async fn a_node_serves_while_nobody_reads_its_log_and_later_says_what_it_has_dropped() {
    let (world, reader) = unheard_world().await;
    let player = world.player().await;
    let has_dropped = async || {
        chatter(&player, 100).await;
        world.status(0).await.counters["log_lines_dropped"] > 0
    };
    until(has_dropped).await;
    assert_eq!(count(&player).await, 1);

    let lines = BufReader::new(reader).lines().map(Result::unwrap);
    let read =
        move || Vec::from_iter(lines.take_while(|line| !line.contains("lines of this log were dropped")));
    let lines = within(tokio::task::spawn_blocking(read)).await.unwrap();
    assert!(lines.iter().any(|line| line.contains("is starting")), "the first lines were kept");
}

#[tokio::test]
async fn a_node_whose_log_nobody_reads_still_stops_on_a_bug_or_a_signal() {
    let (mut world, _reader) = unheard_world().await;
    let player = world.player().await;
    let _unanswered = player.call::<(), _>("misbehave", &json!({"how": "break the node"}));
    until(async || world.get(0, "status").await.is_none()).await;
    assert_eq!(world.nodes[0].ending().await.code(), Some(101));

    let (mut world, _reader) = unheard_world().await;
    world.nodes[0].signal("TERM");
    assert!(world.nodes[0].ending().await.success());
}

#[tokio::test]
async fn a_mistyped_filter_is_refused() {
    let mut world = World::start(1).await;
    world.configs[0].log = "warning".into();
    world.nodes[0] = world.spawn(&world.configs[0]);
    assert!(!world.nodes[0].ending().await.success());
    assert!(world.nodes[0].log().contains("`warning` is not a level"));
}
