//! The market on real nodes: its indexes under load, and added to a world that had none.

use std::time::Duration;

use market::load::record::{self, Deed, Span};
use market::load::{Market, Plan};
use serde_json::{Value, json};
use unzoned::indexes::Found;
use unzoned_client::{Client, Error};
use unzoned_e2e::{Cluster, Program, until, within};

use crate::{ARCHIVE, call, is_unavailable};

const INDEXES: [&str; 3] = ["listing.by_price", "listing.by_seller", "listing.by_end"];

fn built_as(build: &str, program: Program) -> Program {
    program.env("ARCHIVE_BUILD", Some(build))
}

async fn start(cluster: &Cluster, build: &str, flags: &[&str]) {
    built_as(build, cluster.up_command(flags)).succeeds().await;
}

fn operate(cluster: &Cluster, words: &[&str]) -> Program {
    cluster.command(words).args(&["--as", "op", "--cluster", cluster.dir().to_str().unwrap()])
}

/// The reply, or the code of the rejection.
async fn answer(client: &Client, task: &str, args: Value) -> Result<Value, String> {
    loop {
        match within(task, client.call(task, &args)).await {
            Err(error) if is_unavailable(&error) => {}
            Err(Error::Rejected(it)) => return Err(it.code.into()),
            other => return Ok(other.unwrap()),
        }
    }
}

async fn sell(client: &Client, price: u64) -> Result<(), String> {
    answer(client, "sell", json!({"kind": 1, "price": price, "lasts_ms": 3_600_000})).await.map(drop)
}

async fn prices(client: &Client) -> Result<Vec<u64>, String> {
    let found = answer(client, "search", json!({"kind": 1, "at_most": 999, "limit": 200})).await?;
    let found: Found<market::Listing> = serde_json::from_value(found).unwrap();
    Ok(found.entries.iter().map(|(_, it)| it.price).collect())
}

#[tokio::test]
async fn every_answer_of_the_market_is_right_and_its_indexes_equal_a_scan_though_nodes_are_killed() {
    let cluster = Cluster::new(ARCHIVE);
    start(&cluster, "market", &[]).await;
    let plan = Plan { players: 12, listings: 600, per_s: Vec::new(), seconds: 0, ending: 120, seed: 1 };
    let log_in = async |player| Client::open(cluster.options(player % 3, &format!("dev:{player}"))).await;
    let mut market = within("the seeding", Market::seed(&plan, log_in)).await.unwrap();
    let faults = async {
        for node in 0..3 {
            cluster.kill(node).await;
            start(&cluster, "market", &[]).await;
        }
    };
    assert!(!market.play(200, faults).await.unwrap().latencies.is_empty());
    let mut found = within("the audit", market.audit()).await.unwrap();
    found.sort();
    let list = cluster.command(&["list", "--cluster", "DIR", "--kind", "listing", "--limit", "1000000"]);
    assert!(list.succeeds().await.lines().eq(found.iter().map(|it| it.key().as_str())));
}

#[tokio::test]
async fn watchers_of_the_markets_live_queries_are_shown_only_right_pages_though_nodes_are_killed() {
    let cluster = Cluster::new(ARCHIVE);
    start(&cluster, "market", &["--", "--gateways", "2"]).await;
    let plan = Plan { players: 12, listings: 300, per_s: Vec::new(), seconds: 0, ending: 0, seed: 2 };
    let options = |player| cluster.options(player % 3, &format!("dev:{player}"));
    let log_in = async |player| Client::open(options(player)).await;
    let mut market = within("the seeding", Market::seed(&plan, log_in)).await.unwrap();
    let watchers = within("the first pages", market.watch(12, |it| options(12 + it))).await.unwrap();
    let faults = async {
        for node in 0..3 {
            cluster.kill(node).await;
            start(&cluster, "market", &["--", "--gateways", "2"]).await;
        }
    };
    market.play(200, faults).await.unwrap();
    within("the audit", market.audit_watchers(&watchers)).await.unwrap();

    let ann = Client::open(options(0)).await.unwrap();
    let lots =
        |seller: u64| ann.live::<Found<market::Listing>, _>("lots_of", &json!({"seller": seller})).unwrap();
    assert!(!within("her lots", lots(0).changed()).await.unwrap().entries.is_empty());
    let refusal = within("a refusal", lots(1).changed()).await;
    assert!(matches!(&refusal, Err(Error::WatchEnded(why)) if why.code == "forbidden"), "{refusal:?}");
}

#[tokio::test]
async fn a_world_gains_indexes_and_no_build_without_them_leaves_them_stale() {
    let cluster = Cluster::new(ARCHIVE);
    start(&cluster, "unindexed", &[]).await;
    let ann = cluster.client(0, "ann").await;
    call::<Value>(&ann, "enter", json!({})).await;
    for price in (1..=70).rev() {
        sell(&ann, price).await.unwrap();
    }

    // The third node is down, and may come back with the build that it had.
    cluster.down().await;
    let etcd = Program::new(cluster.etcd().command).start(&cluster.log("etcd"));
    let by_hand = |node, build| built_as(build, Program::new(cluster.node(node).command));
    let mut nodes =
        Vec::from_iter((0..2).map(|it| by_hand(it, "market").start(&cluster.log(&format!("new{it}")))));
    let ann = cluster.client(0, "ann").await;
    sell(&ann, 71).await.unwrap();
    assert_eq!(prices(&ann).await, Err("unindexed".into()));
    operate(&cluster, &["sweep", INDEXES[0]]).fails_saying(&["cannot be filled yet"]).await;

    nodes.push(by_hand(2, "market").start(&cluster.log("new2")));
    let has_heard = |node| cluster.saved_map(node)["nodes"].to_string().matches("saved_kinds").count() == 3;
    until("word that all nodes have indexes", async || (0..3).all(has_heard)).await;
    assert!(operate(&cluster, &["sweep", INDEXES[0]]).succeeds().await.contains("done, after 71 objects"));
    assert!(operate(&cluster, &["sweep"]).succeeds().await.contains("not begun"));
    let status = built_as("market", cluster.command(&["status", "--cluster", "DIR"]));
    let status = status.succeeds().await;
    assert_eq!(INDEXES.map(|name| status.contains(name)), [false, true, true], "{status}");
    assert_eq!(prices(&ann).await, Ok(Vec::from_iter(1..=71)));

    for mut process in nodes.into_iter().chain([etcd]) {
        process.kill().await.unwrap();
    }
    by_hand(0, "unindexed").fails_saying(&["--had-indexes listing"]).await;
    start(&cluster, "unindexed", &["--", "--had-indexes", "listing"]).await;
    let ann = cluster.client(0, "ann").await;
    assert_eq!(sell(&ann, 72).await, Err("outdated".into()));
    operate(&cluster, &["drop-index", INDEXES[0]]).succeeds().await;
    assert_eq!(sell(&ann, 72).await, Ok(()));
}

#[tokio::test]
async fn a_folder_and_a_build_from_before_the_indexes_get_no_link_without_etcd_and_stop_with_it() {
    let cluster = Cluster::new(ARCHIVE);
    start(&cluster, "unindexed", &[]).await;
    cluster.down().await;
    let (folder, image) = (cluster.node(2).data, cluster.dir().join("image"));
    Program::new(["cp".as_ref(), "-a".as_ref(), folder.as_os_str(), image.as_os_str()]).succeeds().await;
    start(&cluster, "market", &[]).await;
    let has_heard = |node| cluster.saved_map(node)["nodes"].to_string().matches("saved_kinds").count() == 3;
    until("word that all nodes have indexes", async || (0..3).all(has_heard)).await;

    cluster.kill(2).await;
    cluster.kill_etcd().await;
    std::fs::remove_dir_all(&folder).unwrap();
    std::fs::rename(&image, &folder).unwrap();
    let mut old = built_as("unindexed", Program::new(cluster.node(2).command)).start(&cluster.log("old"));
    let is_refused = || std::fs::read_to_string(cluster.log("n1")).unwrap().contains("--had-indexes listing");
    until("its link to be refused", async || is_refused()).await;

    let _etcd = Program::new(cluster.etcd().command).start(&cluster.log("etcd"));
    assert!(!within("it to stop", old.wait()).await.unwrap().success());
    cluster.until_logged("old", "this build cannot run the cluster in etcd").await;
}

#[tokio::test]
async fn a_backup_has_the_indexes_and_opens_only_with_a_build_that_heeds_them() {
    let [old, new] = [(); 2].map(|()| Cluster::new(ARCHIVE));
    start(&old, "market", &["--nodes", "1"]).await;
    let ann = old.client(0, "ann").await;
    call::<Value>(&ann, "enter", json!({})).await;
    sell(&ann, 5).await.unwrap();
    let backup = old.dir().join("backup").display().to_string();
    old.command(&["backup", "--cluster", "DIR", "--to", &backup]).succeeds().await;
    old.down().await;

    let restore = ["--nodes", "1", "--restore", &backup];
    let mut refused = built_as("unindexed", new.up_command(&restore)).start(&new.log("up"));
    new.until_logged("n1", "the backup has indexes").await;
    refused.kill().await.unwrap();
    new.down().await;
    start(&new, "market", &restore).await;
    assert_eq!(prices(&new.client(0, "ann").await).await, Ok(vec![5]));
}

#[tokio::test]
async fn check_release_lists_the_steps_that_new_indexes_take() {
    let cluster = Cluster::new(ARCHIVE);
    let print = built_as("unindexed", cluster.command(&["check-release", "--print"]));
    std::fs::write(cluster.dir().join("old.json"), print.succeeds().await).unwrap();
    let check = || built_as("market", cluster.command(&["check-release", "--from", "DIR/old.json"]));
    check().fails_saying(&["changes the indexes"]).await;
    let said = check().prints().await;
    let steps = ["after the rollout: sweep", "before a rollback: drop-index"];
    assert!(
        INDEXES.iter().all(|name| steps.iter().all(|step| said.contains(&format!("{step} {name}")))),
        "{said}"
    );
    assert!(said.contains("--had-indexes listing"), "{said}");
}

#[test]
fn the_markets_load_finds_each_kind_of_wrong_answer() {
    let at = |second| Span { sent: Duration::from_secs(second), answered: Duration::from_secs(second + 1) };
    let saw = |lots: &[(u64, u64)]| Deed::Saw { kind: 1, whole_below: 100, lots: lots.into() };
    let verdict = |second, deed| {
        let sold = Deed::Sold { lot: 7, kind: 1, price: 50 };
        let story = vec![(at(0), sold), (at(10), Deed::Took { lot: 7, paid: Some(50) })];
        record::check(&[&story, &vec![(at(second), deed)]]).map(drop).map_err(|error| error.to_string())
    };
    for (second, deed) in [(0, saw(&[])), (5, saw(&[(7, 50)])), (10, saw(&[])), (10, saw(&[(7, 50)]))] {
        assert_eq!(verdict(second, deed), Ok(()));
    }
    for (second, deed, complaint) in [
        (5, saw(&[]), "is missing"),
        (5, saw(&[(7, 49)]), "not on offer"),
        (20, saw(&[(7, 50)]), "not on offer"),
        (5, Deed::Missed { lot: 7, price: None }, "there throughout"),
        (10, Deed::Took { lot: 7, paid: Some(50) }, "gone twice"),
    ] {
        assert!(verdict(second, deed).unwrap_err().contains(complaint));
    }
}
