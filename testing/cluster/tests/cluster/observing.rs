//! Metrics, the log as JSON, `top` and `inspect`. The console has its own tests, in a browser.

use serde_json::{Value, json};
use unzoned_e2e::{Cluster, Socket, until};

use crate::{append, cluster};

pub async fn metrics(cluster: &Cluster, node: usize) -> String {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.get(cluster.node(node).admin + "/metrics").send().await.unwrap().text().await.unwrap()
}

pub fn sample(metrics: &str, name: &str) -> Option<f64> {
    metrics
        .lines()
        .find_map(|line| line.strip_prefix("unzoned_")?.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

async fn ask(cluster: &Cluster, words: &[&str]) -> Value {
    serde_json::from_str(
        &cluster.command(&[words, &["--cluster", "DIR", "--json"]].concat()).succeeds().await,
    )
    .unwrap()
}

#[tokio::test]
async fn a_repeat_under_a_made_up_name_is_answered_and_leaves_no_name_behind() {
    let cluster = cluster(&["--nodes", "1", "--", "--gateways", "1"]).await;
    let (mut player, _) = Socket::open(&cluster.node(0).url, "dev:1").await;
    for (seq, name) in [(1, "recite"), (1, "same_seq"), (2, "same_id")] {
        let task = json!({"type": "task", "seq": seq, "name": name, "args": {"bytes": 1}, "id": 7});
        player.send(task.to_string()).await;
        assert_eq!(player.receive().await["type"], "committed");
    }
    player.task(3, "append", json!({"list": "l", "entry": 0})).await;
    let paths = async || cluster.node_statuses().await[0]["paths"].take();
    until("the last task's path", async || paths().await.get("append").is_some()).await;
    assert_eq!(Vec::from_iter(paths().await.as_object().unwrap().keys()), ["append", "recite"]);
}

#[tokio::test]
async fn every_documented_metric_is_served_and_made_up_names_add_none() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let client = cluster.client(0, 1).await;
    for n in 0..20 {
        append(&client, "l", n).await;
        client.call::<Value, _>(&format!("made_up_{n}"), &json!({})).await.unwrap_err();
    }
    let expected = [
        (r#"task_runs_total{task="append",outcome="committed"}"#, 20.0),
        (r#"task_runs_total{task="(other)",outcome="rejected"}"#, 20.0),
        (r#"task_latency_seconds_bucket{le="+Inf"}"#, 40.0),
        ("runaways_total", 0.0),
        ("etcd_reachable", 1.0),
    ];
    let are_counted = |text: String| expected.iter().all(|&(name, count)| sample(&text, name) == Some(count));
    until("the tasks to be counted", async || are_counted(metrics(&cluster, 0).await)).await;

    let text = metrics(&cluster, 0).await;
    assert!(!text.contains("made_up"));
    for name in ["commit_latency_seconds_count", "sync_latency_seconds_count", "disk_free_bytes"] {
        assert!(sample(&text, name) > Some(0.0), "{name}");
    }
    let documented =
        include_str!("../../../../docs/operate/monitoring.md").split("## Metrics").nth(1).unwrap();
    let rows = documented.split("\n## ").next().unwrap().lines().filter(|line| line.starts_with("| `"));
    for name in rows.flat_map(|row| row.split('|').nth(1).unwrap().split('`').skip(1).step_by(2)) {
        let name = name.split('{').next().unwrap().trim_end_matches("_total");
        assert!(text.contains(&format!("# HELP unzoned_{name} ")), "{name}");
    }

    cluster.kill_etcd().await;
    until("etcd to be missed", async || sample(&metrics(&cluster, 0).await, "etcd_reachable") == Some(0.0))
        .await;
}

#[tokio::test]
async fn a_slow_handler_is_named_by_top_by_the_metrics_and_by_the_tasks_behind_it() {
    let cluster = Cluster::new(crate::TESTBED);
    cluster.up(&["--nodes", "1", "--cells-per-node", "1"]).await;
    let (eve, ann) = (cluster.client(0, "eve").await, cluster.client(0, "ann").await);
    until("a task to wait behind the slow one", async || {
        let toil = crate::call::<i64>(&eve, "toil", json!({"wallet": 1, "micros": 200_000}));
        let victims = async {
            for entry in 0..5 {
                append(&ann, "l", entry).await;
            }
        };
        tokio::join!(toil, victims);
        let all = ask(&cluster, &["top", "tasks"]).await;
        all["slowest"]
            .as_array()
            .unwrap()
            .iter()
            .any(|it| it["task"] == "append" && it["why"] == "behind toil")
    })
    .await;
    let longest = ask(&cluster, &["top", "tasks"]).await["longest_runs"][0].take();
    assert_eq!([&longest["task"], &longest["caller"]], ["toil", "eve"]);
    let table = cluster.command(&["top", "tasks", "--cluster", "DIR"]).succeeds().await;
    assert!(table.lines().nth(2).unwrap().trim_start().starts_with("toil"), "{table}");
    let text = metrics(&cluster, 0).await;
    let seconds = |task| sample(&text, &format!(r#"task_run_seconds_total{{task="{task}"}}"#)).unwrap();
    assert!(seconds("toil") > seconds("append"));
}

#[tokio::test]
async fn top_inspect_and_status_name_a_dead_node_and_go_on_without_it() {
    let cluster = cluster(&[]).await;
    append(&cluster.client(1, 1).await, "l", 7).await;
    cluster.kill(0).await;
    until("new leaders", async || {
        let cells = ask(&cluster, &["top", "cells"]).await;
        cells["cells"].as_array().unwrap().iter().all(|cell| cell["leader"] == "n2" || cell["leader"] == "n3")
    })
    .await;

    for command in ["top", "status"] {
        let text = cluster.command(&[command, "--cluster", "DIR"]).succeeds().await;
        assert!(text.contains("no word from n1") && text.contains("2 of 3 nodes are ready"), "{text}");
    }
    assert!(ask(&cluster, &["inspect", "list/l"]).await["stored"]["value"].to_string().contains("[7]"));
    assert_eq!(ask(&cluster, &["inspect", "list/none"]).await["stored"], Value::Null);
    cluster.command(&["inspect", "list/none", "--cluster", "DIR"]).fails_saying(&["no such object"]).await;
    cluster.command(&["inspect", "", "--cluster", "DIR"]).fails_saying(&["ship/7"]).await;

    cluster.kill(1).await;
    cluster.command(&["inspect", "list/l", "--cluster", "DIR"]).fails_saying(&["no leader"]).await;
    cluster.down().await;
    cluster.command(&["top", "--cluster", "DIR"]).fails_saying(&["no node answers"]).await;
}

#[tokio::test]
async fn a_log_in_json_has_nothing_else_in_it_even_when_the_node_fails() {
    let cluster = cluster(&["--nodes", "1", "--", "--log-format", "json"]).await;
    cluster.until_logged("n1", "\"leading\"").await;
    assert!(!cluster.start_by_hand(0).wait().await.unwrap().success());
    let log = std::fs::read_to_string(cluster.log("n1")).unwrap();
    let lines = Vec::from_iter(log.lines().map(|line| serde_json::from_str::<Value>(line).expect(line)));
    assert!(lines.iter().any(|line| line["message"] == "leading" && line["span"]["name"] == "cell"), "{log}");
    assert!(
        lines.iter().any(|line| line["level"] == "ERROR" && line.to_string().contains("in use")),
        "{log}"
    );
}
