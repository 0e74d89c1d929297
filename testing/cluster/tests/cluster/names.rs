//! Tasks that make up names commit. Those that can never settle on any are shown, and can be cancelled.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use unzoned_e2e::{Cluster, Program, until};

use crate::{call, cluster, entries, rejection};

#[tokio::test]
async fn objects_can_be_named_after_a_minted_key_a_random_number_or_the_time() {
    let cluster = cluster(&[]).await;
    let witness = cluster.client(0, "witness").await;
    for after in ["channel", "map", "dice", "time"] {
        for (account, task) in ["found_club", "found_club_later"].repeat(3).into_iter().enumerate() {
            let () = call(&cluster.client(account % 3, account).await, task, json!({"after": after})).await;
        }
        until(&format!("the clubs of {after}"), async || entries(&witness, after).await.len() == 6).await;
    }
}

#[tokio::test]
async fn one_task_creates_a_thousand_named_objects_in_a_few_attempts() {
    let cluster = cluster(&[]).await;
    let client = cluster.client(0, 1).await;
    let () = call(&client, "found_clubs", json!({"from": 0, "to": 1000})).await;
    let again = client.call::<(), _>("found_clubs", &json!({"from": 999, "to": 1001}));
    assert_eq!(rejection(again).await.code, "already_exists");

    let mut counts = Value::Null;
    until("the task to be counted", async || {
        counts = print(&cluster, &["top", "tasks"]).await["tasks"]["found_clubs"].take();
        counts["committed"] == 1
    })
    .await;
    assert!(counts["retries"].as_u64().unwrap() < 100, "{counts}");
}

#[tokio::test]
async fn a_players_task_that_never_settles_is_rejected() {
    let cluster = cluster(&[]).await;
    let rejection = rejection(cluster.client(0, 1).await.call::<(), _>("roam", &())).await;
    assert_eq!(rejection.code, "unsettled", "{rejection}");
}

#[tokio::test]
async fn a_scheduled_task_that_never_settles_is_shown_through_a_restart_until_it_is_cancelled() {
    let cluster = cluster(&["--secure"]).await;
    let mut timers = Vec::new();
    for node in 0..3 {
        let name: String = call(&cluster.client(node, "ann").await, "roam_later", json!({})).await;
        timers.push(format!("$timer/{name}"));
    }
    until_shown(&cluster, &timers).await;
    let logs = ["n1", "n2", "n3"].map(|node| std::fs::read_to_string(cluster.log(node)).unwrap()).concat();
    for timer in &timers {
        let words = ["gets nowhere", "roam", timer];
        assert!(logs.lines().any(|line| words.iter().all(|word| line.contains(word))), "{timer}");
    }
    let table = tool(&cluster, &["stuck"]).succeeds().await;
    assert!([&timers[0], "roam", "ann", "other objects"].iter().all(|it| table.contains(it)), "{table}");

    cluster.down().await;
    cluster.up(&[]).await;
    until_shown(&cluster, &timers).await;

    let cancel = |words| tool(&cluster, &["cancel", "--as", "op"]).args(words);
    let (first, with_hook) = ([&*timers[0]], [&*timers[0], "$s/any"]);
    cancel(&with_hook).fails_saying(&["hook cannot be cancelled"]).await;
    let ending = tool(&cluster, &["cancel", "--as", "op", "--end-sessions", "$s/any"]).succeeds().await;
    assert!(ending.contains("no such session"), "{ending}");
    let token = cluster.options(0, "dev:ann").token;
    tool(&cluster, &["cancel", "--token", &token, &timers[0]]).fails_saying(&["operator"]).await;
    assert!(cancel(&first).succeeds().await.contains(": cancelled"));
    assert!(cancel(&first).succeeds().await.contains("no such timer"));
    cancel(&["--task", "stamp"]).fails_saying(&["no stuck task"]).await;
    until_shown(&cluster, &timers[1..]).await;
    assert_eq!(cancel(&["--task", "roam"]).succeeds().await.matches(": cancelled").count(), 2);
    until_shown(&cluster, &[]).await;
}

#[tokio::test]
async fn the_list_of_stuck_tasks_names_the_cells_that_did_not_answer() {
    let cluster = cluster(&[]).await;
    tokio::join!(cluster.kill(1), cluster.kill(2));
    let is_leaderless = |cell: &Value| cell["leader"].is_null();
    let cells = async || print(&cluster, &["top", "cells"]).await["cells"].take();
    until("the leaders to go", async || cells().await.as_array().unwrap().iter().all(is_leaderless)).await;
    tool(&cluster, &["stuck"]).fails_saying(&["no leader answered", "0, 1, 2, 3, 4, 5"]).await;
}

fn tool(cluster: &Cluster, words: &[&str]) -> Program {
    cluster.command(words).args(&["--cluster", cluster.dir().to_str().unwrap()])
}

/// `stuck` prints what it has even if it fails, as it does while a cell elects a leader.
async fn print(cluster: &Cluster, words: &[&str]) -> Value {
    serde_json::from_str(&tool(cluster, words).args(&["--json"]).prints().await).unwrap_or_default()
}

/// Waits until the list, and the overview that the console shows, have just these.
async fn until_shown(cluster: &Cluster, timers: &[String]) {
    let expected = BTreeSet::from_iter(timers.iter().map(String::as_str));
    for command in [&["stuck"][..], &["top", "stuck"]] {
        until(&format!("{command:?} to show {timers:?}"), async || {
            let shown = print(cluster, command).await;
            let anchors =
                shown["stuck"].as_array().map(|all| all.iter().flat_map(|it| it["anchor"].as_str()));
            anchors.is_some_and(|anchors| BTreeSet::from_iter(anchors) == expected)
        })
        .await;
    }
}
