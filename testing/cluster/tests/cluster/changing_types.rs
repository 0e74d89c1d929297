//! One world, started again and again by older and newer builds of its game.

use std::ops::Range;
use std::time::Duration;

use serde_json::{Value, json};
use unzoned_client::{Client, Error};
use unzoned_e2e::{Cluster, Program, until, within};

use crate::observing::{metrics, sample};
use crate::{ARCHIVE, call, is_unavailable};

async fn start_as(cluster: &Cluster, build: &str) -> Client {
    cluster.up_command(&["--cells-per-node", "2"]).env("ARCHIVE_BUILD", Some(build)).succeeds().await;
    // It finds all running, and claims their ports.
    cluster.up(&[]).await;
    // A player is not told what is outdated.
    Client::open(cluster.options(0, "dev-operator:ann")).await.unwrap()
}

async fn restart_as(cluster: &Cluster, build: &str) -> Client {
    cluster.down().await;
    start_as(cluster, build).await
}

async fn act(client: &Client, task: &str, hero: &str) -> Value {
    call(client, task, json!({"hero": hero})).await
}

async fn assert_outdated(client: &Client, task: &str, hero: &str, mention: &str) {
    loop {
        match within(task, client.call::<Value, _>(task, &json!({"hero": hero}))).await {
            Err(error) if is_unavailable(&error) => {}
            Err(Error::Rejected(it)) if it.code == "outdated" && it.message.contains(mention) => return,
            other => panic!("{task} of {hero} ended with {other:?}"),
        }
    }
}

#[tokio::test]
async fn a_world_goes_back_and_forth_between_builds_and_loses_no_field() {
    let cluster = Cluster::new(ARCHIVE);
    let client = start_as(&cluster, "first").await;
    call::<()>(&client, "enlist", json!({"hero": "ann", "value": {"gold": 1, "sword": {"edge": 1}}})).await;

    let client = restart_as(&cluster, "wider").await;
    let ann = json!({"gold": 1, "sword": {"edge": 1, "rune": 0}, "title": ""});
    assert_eq!(act(&client, "show", "ann").await, ann);
    let bob = json!({"gold": 2, "sword": {"edge": 2, "rune": 7}, "title": "Sir"});
    call::<()>(&client, "enlist", json!({"hero": "bob", "value": bob})).await;

    let client = restart_as(&cluster, "first").await;
    act(&client, "earn", "bob").await;
    assert_eq!(act(&client, "show", "bob").await, json!({"gold": 3, "sword": {"edge": 2}}));
    assert_outdated(&client, "sharpen", "bob", "`rune`").await;

    let client = restart_as(&cluster, "reworked").await;
    act(&client, "earn", "bob").await;
    let bob = json!({"pennies": 301, "sword": {"edge": 2, "rune": 7}, "title": "Sir"});
    assert_eq!(act(&client, "show", "bob").await, bob);
    assert_eq!(act(&client, "show", "ann").await["pennies"], 100);

    let client = restart_as(&cluster, "wider").await;
    assert_outdated(&client, "show", "bob", "version 2").await;
    assert_outdated(&client, "earn", "bob", "version 2").await;
    assert_eq!(act(&client, "show", "ann").await, ann);
}

#[tokio::test]
async fn versions_counts_what_is_stored_and_a_current_export_is_what_the_game_reads() {
    let cluster = Cluster::new(ARCHIVE);
    let client = start_as(&cluster, "first").await;
    for hero in ["ann", "bob", "eve"] {
        call::<()>(&client, "enlist", json!({"hero": hero, "value": {"gold": 1, "sword": {"edge": 1}}}))
            .await;
    }
    let client = restart_as(&cluster, "reworked").await;
    act(&client, "earn", "bob").await;
    let run = |words: &[&str]| cluster.command(words).args(&["--kind", "hero"]);

    let versions = run(&["versions", "--cluster", "DIR"]).succeeds().await;
    assert!(versions.split_whitespace().skip(3).eq(["hero", "1", "2", "hero", "2", "1"]), "{versions}");
    let current = ["export", "--cluster", "DIR", "--current"];
    let exported = run(&current).succeeds().await;
    let pennies = |line| serde_json::from_str::<Value>(line).unwrap()["value"]["pennies"].as_u64();
    assert_eq!(exported.lines().map(pennies).sum::<Option<u64>>(), Some(301), "{exported}");
}

#[tokio::test]
async fn after_a_rollback_status_shows_the_rejections_and_dropping_the_field_ends_them() {
    let cluster = Cluster::new(ARCHIVE);
    let client = start_as(&cluster, "wider").await;
    let bob = json!({"gold": 2, "sword": {"edge": 2, "rune": 7}, "title": "Sir"});
    call::<()>(&client, "enlist", json!({"hero": "bob", "value": bob})).await;
    let status = async || {
        Program::new([ARCHIVE, "status", "--cluster", cluster.dir().to_str().unwrap()]).succeeds().await
    };

    let client = restart_as(&cluster, "first").await;
    assert!(!status().await.contains("OUTDATED"));
    assert_outdated(&client, "sharpen", "bob", "`rune`").await;
    let said = status().await;
    assert!(said.contains("OUTDATED") && said.contains("`rune`"), "{said}");

    cluster.down().await;
    let dropping =
        |path| cluster.up_command(&["--", "--drop-fields", path]).env("ARCHIVE_BUILD", Some("first"));
    dropping("hero.sword.rune").succeeds().await;
    cluster.up(&[]).await;
    until("word that the last node has the flag", async || {
        (0..3).all(|node| flags_known_to(&cluster, node) == 3)
    })
    .await;
    let client = Client::open(cluster.options(0, "dev-operator:ann")).await.unwrap();
    sharpen_in_touch_with_etcd(&cluster, 0..3, &client).await;
    cluster.kill(0).await;
    sharpen_in_touch_with_etcd(&cluster, 1..3, &client).await;

    cluster.down().await;
    dropping("").env("ARCHIVE_BUILD", Some("wider")).succeeds().await;
    let client = start_as(&cluster, "wider").await;
    assert_eq!(
        act(&client, "show", "bob").await,
        json!({"gold": 2, "sword": {"edge": 4, "rune": 0}, "title": "Sir"})
    );
}

#[tokio::test]
async fn no_field_is_dropped_until_the_last_node_of_another_build_has_gone_back() {
    let cluster = Cluster::new(ARCHIVE);
    let client = start_as(&cluster, "wider").await;
    let bob = json!({"gold": 2, "sword": {"edge": 2, "rune": 7}, "title": "Sir"});
    call::<()>(&client, "enlist", json!({"hero": "bob", "value": bob})).await;
    let newer =
        Program::new(cluster.node(2).command).args(&["--build", "next"]).env("ARCHIVE_BUILD", Some("wider"));

    cluster.down().await;
    cluster.up(&["--", "--drop-fields", "hero.sword.rune"]).await;
    cluster.kill(2).await;
    let mut newer = newer.start(&cluster.log("n3"));
    let knows_of_it = |node| cluster.saved_map(node)["nodes"].to_string().contains(r#""id":"next""#);
    until("word of the rollout", async || (0..2).all(knows_of_it)).await;
    // So only the older build is left to run the task.
    newer.kill().await.unwrap();
    let client = Client::open(cluster.options(0, "dev-operator:ann")).await.unwrap();
    assert_outdated(&client, "sharpen", "bob", "`rune`").await;

    let _older = cluster.start_by_hand(2);
    until("word of the rollback", async || !(0..3).any(knows_of_it)).await;
    // The rejections may last for this long after the last node is done, and no longer.
    tokio::time::sleep(Duration::from_secs(10)).await;
    sharpen_in_touch_with_etcd(&cluster, 0..3, &client).await;
}

/// How many nodes drop fields, by this node's map.
fn flags_known_to(cluster: &Cluster, node: usize) -> usize {
    cluster.saved_map(node)["nodes"].to_string().matches("drops_fields").count()
}

/// The command of the third node, with the newer build, and with `etcd` in the place of the cluster's.
fn newer_node(cluster: &Cluster, etcd: &str) -> Program {
    let mut command = cluster.node(2).command;
    let at = command.iter().position(|word| word == "--etcd").unwrap() + 1;
    command[at] = etcd.into();
    Program::new(command).args(&["--build", "next"]).env("ARCHIVE_BUILD", Some("wider"))
}

async fn log_in_at_the_third_node(cluster: &Cluster) {
    let mut options = cluster.options(2, "dev:bob");
    options.urls.truncate(1);
    until("the third node", async || Client::open(options.clone()).await.is_ok()).await;
}

/// Bob's sword has a rune. The listener stands for an etcd that never answers.
async fn cluster_with_a_rune() -> (Cluster, std::net::TcpListener, String) {
    let cluster = Cluster::new(ARCHIVE);
    let client = start_as(&cluster, "wider").await;
    let bob = json!({"gold": 2, "sword": {"edge": 2, "rune": 7}, "title": "Sir"});
    call::<()>(&client, "enlist", json!({"hero": "bob", "value": bob})).await;
    cluster.down().await;
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", silent.local_addr().unwrap());
    (cluster, silent, url)
}

#[tokio::test]
async fn a_newer_node_does_not_serve_without_etcd_while_the_others_drop_fields() {
    let (cluster, _silent, url) = cluster_with_a_rune().await;
    let (cut_off, in_touch) = (newer_node(&cluster, &url), newer_node(&cluster, &cluster.etcd().url));
    cluster.up(&["--", "--drop-fields", "hero.sword.rune"]).await;
    let client = Client::open(cluster.options(0, "dev-operator:ann")).await.unwrap();
    until("the field to be dropped", async || sharpens(&client).await).await;
    cluster.kill(2).await;
    let mut newer = cut_off.start(&cluster.log("newer"));
    cluster.until_logged("newer", "out of touch with etcd").await;
    let serving = tokio::time::timeout(Duration::from_secs(5), log_in_at_the_third_node(&cluster)).await;
    assert!(serving.is_err(), "it can store a field that the others drop");
    cluster.until_logged("newer", "the nodes which drop fields").await;

    newer.kill().await.unwrap();
    let _newer = in_touch.start(&cluster.log("newer"));
    log_in_at_the_third_node(&cluster).await;
}

/// The third node has no flag, so nothing keeps it from starting another build without etcd.
#[tokio::test]
async fn no_field_is_dropped_after_a_newer_node_has_served_without_etcd() {
    let (cluster, _silent, url) = cluster_with_a_rune().await;
    let newer = newer_node(&cluster, &url);
    cluster.up(&[]).await;
    let mut older = Vec::new();
    for node in [2, 0, 1] {
        cluster.kill(node).await;
    }
    for node in 0..2 {
        let program = Program::new(cluster.node(node).command).args(&["--drop-fields", "hero.sword.rune"]);
        older.push(program.start(&cluster.log(&cluster.node(node).name)));
    }
    let mut newer = newer.start(&cluster.log("n3"));
    log_in_at_the_third_node(&cluster).await;
    newer.kill().await.unwrap();
    // By now the others have forgotten its last frame.
    tokio::time::sleep(Duration::from_secs(11)).await;
    let client = Client::open(cluster.options(0, "dev-operator:ann")).await.unwrap();
    assert!(!sharpens(&client).await, "the field was dropped, though the newer node has not gone back");
}

/// False if the task is rejected for the rune.
async fn sharpens(client: &Client) -> bool {
    within("sharpen", async {
        loop {
            match client.call::<Value, _>("sharpen", &json!({"hero": "bob"})).await {
                Err(error) if is_unavailable(&error) => {}
                Err(Error::Rejected(it)) if it.code == "outdated" && it.message.contains("`rune`") => {
                    return false;
                }
                other => return other.map(|_| true).unwrap(),
            }
        }
    })
    .await
}

/// The first try must commit, unless a node shows that it lost touch meanwhile, as it may on a slow machine.
async fn sharpen_in_touch_with_etcd(cluster: &Cluster, nodes: Range<usize>, client: &Client) {
    let log = |node| std::fs::read_to_string(cluster.log(&cluster.node(node).name)).unwrap();
    let spells = || nodes.clone().map(|node| log(node).matches("registered in etcd").count()).sum::<usize>();
    let are_in_touch = async || {
        let pages = futures_util::future::join_all(nodes.clone().map(|node| metrics(cluster, node))).await;
        pages.iter().all(|page| sample(page, "etcd_reachable") == Some(1.0))
    };
    until("a task to commit while all nodes are in touch with etcd", async || {
        let before = spells();
        if !are_in_touch().await {
            return false;
        }
        let has_committed = sharpens(client).await;
        let is_explained = async || has_committed || !are_in_touch().await || spells() > before;
        until("a loss of touch with etcd, which alone excuses `outdated`", is_explained).await;
        has_committed
    })
    .await;
}

#[tokio::test]
async fn a_timer_that_an_older_build_cannot_run_waits_for_the_newer_one() {
    let cluster = Cluster::new(ARCHIVE);
    let client = start_as(&cluster, "reworked").await;
    let bob = json!({"pennies": 1, "sword": {"edge": 2, "rune": 7}, "title": "Sir"});
    call::<()>(&client, "enlist", json!({"hero": "bob", "value": bob})).await;

    let client = restart_as(&cluster, "wider").await;
    act(&client, "earn_later", "bob").await;
    let has_tried = |node| std::fs::read_to_string(cluster.log(node)).unwrap().contains("is put off");
    until("the timer to be tried", async || ["n1", "n2", "n3"].into_iter().any(has_tried)).await;

    let client = restart_as(&cluster, "reworked").await;
    until("the timer to fire", async || act(&client, "show", "bob").await["pennies"] == 2).await;
}
