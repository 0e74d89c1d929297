//! Neither an id nor a late acknowledgement makes a small task cost much.

use rand::Rng;
use serde_json::{Value, json};

use crate::bad_input::Raw;
use crate::world::{World, until};

/// Sends the task until it has a final answer.
pub async fn finish(player: &mut Raw, task: Value) -> Value {
    let mut answer = Value::Null;
    until(async || {
        answer = player.ask(task.to_string()).await;
        answer["type"] != "busy"
    })
    .await;
    answer
}

pub async fn log_in(world: &World) -> Raw {
    let mut player = Raw::connect(world).await;
    assert_eq!(player.log_in().await["type"], "opened");
    player
}

#[tokio::test]
async fn an_id_does_not_have_the_arguments_of_a_forbidden_task_decoded() {
    let world = World::start(1).await;
    let task = json!({"type": "task", "seq": 1, "name": "light", "args": {"fuse": 1}, "id": "new"});
    assert_eq!(finish(&mut log_in(&world).await, task).await["code"], "forbidden");
    assert!(!world.nodes[0].log().contains("runaway"));
}

#[tokio::test]
async fn an_id_does_not_make_a_cell_fetch_what_the_handler_refuses_to_touch() {
    let world = World::start(1).await;
    let args = json!({"counters": Vec::from_iter(0..1000)});
    let task = json!({"type": "task", "seq": 1, "name": "refuse_all", "args": args, "id": "new"});
    assert_eq!(finish(&mut log_in(&world).await, task).await["code"], "rejected");
    until(async || world.status(0).await.counters.get("tasks_rejected") == Some(&1)).await;
    let loaded = world.status(0).await.counters["objects_loaded"];
    assert!(loaded < 100, "{loaded} objects were fetched");
}

#[tokio::test]
async fn a_small_task_logs_little_however_many_answers_are_unacknowledged() {
    const KEPT: u64 = 300;
    let world = World::start(1).await;
    let (mut player, mut before) = (log_in(&world).await, 0);
    for seq in 1..=KEPT + 50 {
        if seq == KEPT + 1 {
            before = world.status(0).await.wal_bytes;
        }
        // The rejection quotes it. It differs from the one before in 16 of every 32 bytes.
        let letter = || rand::rng().random_range(if seq % 2 == 0 { 'a'..='z' } else { 'A'..='Z' });
        let text = String::from_iter((0..1024).map(|at| if at % 32 < 16 { '-' } else { letter() }));
        let ack = seq.saturating_sub(KEPT);
        let task = json!({"type": "task", "seq": seq, "ack": ack, "name": "count", "args": {text: 0}});
        assert_eq!(finish(&mut player, task).await["code"], "bad_arguments");
    }
    let logged = (world.status(0).await.wal_bytes - before) / 50;
    assert!(logged < 16 << 10, "each task of 1 KiB logged {logged} bytes");
}

#[tokio::test]
async fn a_session_of_2_mb_counts_against_its_players_rate_at_every_task() {
    const RATE: u32 = 200;
    let world = World::start_with(1, |config| config.session_tasks_per_s = Some(RATE)).await;
    let mut player = log_in(&world).await;
    for seq in 1..=10 {
        assert_eq!(
            finish(&mut player, json!({"type": "task", "seq": seq, "name": "shout"})).await["seq"],
            seq
        );
    }
    let (began, mut served) = (std::time::Instant::now(), 0);
    for seq in 11..=25 {
        let answer = finish(&mut player, json!({"type": "task", "seq": seq, "name": "count"})).await;
        served += u32::from(answer["type"] == "committed");
    }
    // Each but the last has been paid for, at 31 tasks.
    let paid = f64::from(RATE) * (1.0 + began.elapsed().as_secs_f64());
    assert!(served == 15 && paid >= 14.0 * 31.0, "{served} were served for the price of {paid} small tasks");
}
