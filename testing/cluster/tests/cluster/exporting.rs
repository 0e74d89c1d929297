//! `list` and `export`, and what they show of objects that are on disk, in the log, and on their way.

use serde_json::{Value, json};
use unzoned_e2e::Cluster;

use crate::load::Load;
use crate::{append, call, cluster};

async fn run(cluster: &Cluster, command: &str, flags: &[&str]) -> Vec<String> {
    let printed = cluster.command(&[command, "--cluster", "DIR"]).args(flags).succeeds().await;
    printed.lines().map(String::from).collect()
}

fn parse(lines: Vec<String>) -> Vec<Value> {
    lines.iter().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test]
async fn keys_are_listed_in_order_and_in_pages_by_kind_and_prefix() {
    let cluster = cluster(&["--", "--checkpoint-after", "64KiB"]).await;
    let client = cluster.client(0, 1).await;
    for number in 0..30 {
        append(&client, &format!("a{number:02}"), number).await;
        // The earlier lists reach the stores.
        call::<Value>(
            &client,
            "fill",
            json!({"blob": number, "bytes": if number < 20 { 70_000 } else { 1 }}),
        )
        .await;
    }
    append(&client, "b\u{202e}é", 1).await;

    let all = Vec::from_iter((0..30).map(|number| format!("list/a{number:02}")));
    assert_eq!(run(&cluster, "list", &["--kind", "list", "--prefix", "a"]).await, all);
    assert_eq!(run(&cluster, "list", &["--prefix", "list/a1"]).await, all[10..20]);
    assert_eq!(run(&cluster, "list", &["--prefix", "list/b"]).await, ["list/b\\u202eé"]);
    assert!(run(&cluster, "list", &["--kind", "lis"]).await.is_empty());
    for (after, page, more) in [("list/a04", &all[5..15], true), ("list/a19", &all[20..], false)] {
        let listed =
            run(&cluster, "list", &["--prefix", "list/a", "--after", after, "--limit", "10", "--json"]).await;
        assert_eq!(parse(listed), [json!({"keys": page, "total": 30, "more": more})]);
    }
    let exported = parse(run(&cluster, "export", &["--prefix", "list/b"]).await);
    assert_eq!(
        exported,
        [json!({"key": "list/b\u{202e}é", "version": 1, "value": {"entries": [1], "timer": null}})]
    );
    cluster
        .command(&["list", "--cluster", "DIR", "--kind", "list/a"])
        .fails_saying(&["before a key's slash"])
        .await;
}

#[tokio::test]
async fn a_kind_includes_its_singleton() {
    let cluster = cluster(&["--nodes", "1"]).await;
    append(&cluster.client(0, 1).await, "", 1).await;
    assert_eq!(run(&cluster, "list", &["--kind", "list"]).await, ["list", "list/foundings"]);
    assert_eq!(run(&cluster, "export", &["--kind", "list"]).await.len(), 2);
    assert_eq!(run(&cluster, "list", &["--kind", "list", "--prefix", "f"]).await, ["list/foundings"]);
}

#[tokio::test]
async fn each_key_that_is_printed_names_its_object_and_the_page_after_it() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let (client, names) =
        (cluster.client(0, 1).await, ["a\n", "a0", "a\\", "a\\u000a", "a\u{202e}", "a\u{3000}"]);
    for name in names {
        append(&client, name, 1).await;
    }
    let printed = run(&cluster, "list", &["--prefix", "list/a"]).await;
    assert_eq!(printed.len(), names.len());
    for (at, key) in printed.iter().enumerate() {
        assert_eq!(run(&cluster, "list", &["--prefix", "list/a", "--after", key]).await, printed[at + 1..]);
        let found = parse(vec![run(&cluster, "inspect", &[key, "--json"]).await.concat()]);
        assert_eq!(found[0]["key"], format!("list/{}", names[at]));
    }
}

#[tokio::test]
async fn an_export_under_load_is_one_moment_of_the_world() {
    let cluster = cluster(&["--", "--checkpoint-after", "64KiB"]).await;
    let load = Load::start(&cluster).await;
    for _ in 0..5 {
        let wallets = parse(run(&cluster, "export", &["--kind", "wallet"]).await);
        let gold = Vec::from_iter(wallets.iter().map(|wallet| wallet["value"]["gold"].as_i64().unwrap()));
        assert!(gold.len() > 1);
        assert_eq!(gold.iter().sum::<i64>(), 0, "payments only move gold about");
    }
    load.audit(&cluster).await;
}

#[tokio::test]
async fn the_console_refuses_an_export_that_is_too_large_for_it() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let (client, admin) = (cluster.client(0, 1).await, cluster.admin());
    for blob in 0..40 {
        call::<Value>(&client, "fill", json!({"blob": blob, "bytes": 512 << 10})).await;
    }
    let export =
        |prefix| admin.send(admin.post(&cluster.node(0).admin, "api/export").query(&[("prefix", prefix)]));
    assert!(export("blob/").await.unwrap_err().to_string().contains("more than 16 MiB"));
    assert_eq!(export("blob/7").await.unwrap().text().await.unwrap().lines().count(), 1);
}
