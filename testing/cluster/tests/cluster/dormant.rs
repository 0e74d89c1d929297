//! A replica that is dismissed without proof keeps its data. See erased-without-proof.md in journal/bugs.

use serde_json::{Value, json};
use unzoned_e2e::{Cluster, PATIENCE, Running, until};

use crate::backups::back_up;
use crate::load::Load;
use crate::recovery::await_trouble;
use crate::{TESTBED, append, entries};

const KEPT: &str = "nothing shows that it had all of this replica's commits";

async fn cluster(nodes: &str, flags: &[&str]) -> Cluster {
    let cluster = Cluster::new(TESTBED);
    let common = ["--nodes", nodes, "--cells-per-node", "1", "--", "--replace-after-ms", "3000"];
    cluster.up(&[&common, flags].concat()).await;
    cluster
}

/// By the map of the node `at`. The leader is first, and a cell that is gone has none.
fn seats(cluster: &Cluster, at: usize, cell: u64) -> Vec<usize> {
    let map = cluster.saved_map(at);
    let node = |id: &Value| {
        let member = map["nodes"].as_array()?.iter().find(|it| it["id"] == *id)?;
        cluster.file().nodes.iter().position(|it| member["profile"]["name"] == it.name)
    };
    map["cells"][cell.to_string()]["seats"].as_array().into_iter().flatten().filter_map(node).collect()
}

fn times_kept(cluster: &Cluster, node: usize, cell: u64) -> usize {
    let log = std::fs::read_to_string(cluster.log(&cluster.node(node).name)).unwrap();
    log.lines().filter(|it| it.contains(KEPT) && it.contains(&format!("cell{{id={cell}}}"))).count()
}

async fn await_replacement(cluster: &Cluster, at: usize, node: usize) {
    let name = cluster.node(node).name;
    until("a replacement", async || {
        let map = cluster.saved_map(at);
        let member =
            map["nodes"].as_array().unwrap().iter().find(|it| it["profile"]["name"] == name).unwrap();
        let has_it = |nodes: &Value| nodes.as_array().unwrap().contains(&member["id"]);
        !map["cells"]
            .as_object()
            .unwrap()
            .values()
            .any(|it| has_it(&it["seats"]) || has_it(&it["roll"]["nodes"]))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_waits_for_the_replica_of_a_node_that_was_down_when_its_cell_was_retired() {
    let cluster = cluster("5", &[]).await;
    let [leader, away, other] = seats(&cluster, 0, 0)[..] else { panic!("{}", cluster.saved_map(0)) };
    let held = Vec::from_iter((0..5).filter(|&cell| seats(&cluster, 0, cell).contains(&away)));
    let drain = |node| cluster.command(&["drain", "--cluster", "DIR", &cluster.node(node).name]).succeeds();
    let load = Load::start(&cluster).await;
    cluster.kill(away).await;
    await_replacement(&cluster, other, away).await;
    drain(leader).await;
    let gone = || held.iter().copied().find(|&cell| seats(&cluster, other, cell).is_empty());
    until("a cell's end", async || gone().is_some()).await;
    let cell = gone().unwrap();

    let mut back = cluster.start_by_hand(away);
    until("its data to be kept", async || times_kept(&cluster, away, cell) > 0).await;
    back.kill().await.unwrap();
    let _back = cluster.start_by_hand(away);
    until("its data to be found again", async || times_kept(&cluster, away, cell) > 1).await;
    await_ready(&cluster, away).await;
    back_up(&cluster, &[]).await;
    drain(away).await;
    cluster.until_logged(&cluster.node(away).name, "has been drained, and has left").await;
    assert_eq!(times_kept(&cluster, away, cell), 2, "it is started once by each process");
    load.audit(&cluster).await;
}

async fn await_ready(cluster: &Cluster, node: usize) {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let url = cluster.node(node).admin + "/readyz";
    until("readiness", async || http.get(&url).send().await.is_ok_and(|it| it.status().is_success())).await;
}

/// The first cell's leader dies with entries that nobody else has, and is replaced. Returns that cell's old seats, and the
/// processes of the last two.
async fn lose_a_leader() -> (Cluster, [usize; 3], [Running; 2]) {
    // The leader must still be in office when the tasks come, whose entries then reach nobody.
    let cluster = cluster("4", &["--election-timeout-ms", "1500"]).await;
    let [leader, second, third] = seats(&cluster, 0, 0)[..] else { panic!("{}", cluster.saved_map(0)) };
    let clients = futures_util::future::join_all((100..124).map(|it| cluster.client(leader, it))).await;
    tokio::join!(cluster.kill(second), cluster.kill(third));
    let task = json!({"list": "l", "entry": 1});
    let _sent = Vec::from_iter(clients.iter().map(|it| it.call::<u64, _>("append", &task)));
    await_trouble(&cluster, 1).await;
    cluster.kill(leader).await;
    let others = [second, third].map(|it| cluster.start_by_hand(it));
    await_replacement(&cluster, third, leader).await;
    (cluster, [leader, second, third], others)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_kept_in_doubt_catches_up_when_it_gets_a_seat_again() {
    let (cluster, [leader, second, third], [mut doomed, mut last]) = lose_a_leader().await;
    let load = Load::start(&cluster).await;
    let _back = cluster.start_by_hand(leader);
    until("its data to be kept", async || times_kept(&cluster, leader, 0) > 0).await;
    doomed.kill().await.unwrap();
    await_replacement(&cluster, third, second).await;
    assert!(seats(&cluster, third, 0).contains(&leader));
    for node in (0..4).filter(|&it| it != second) {
        await_ready(&cluster, node).await;
    }
    // From now on no task commits without it.
    last.kill().await.unwrap();
    load.audit(&cluster).await;
    assert_eq!(times_kept(&cluster, leader, 0), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn recover_does_not_wait_for_a_replica_that_is_kept_in_doubt() {
    let (cluster, [leader, second, third], others) = lose_a_leader().await;
    let _back = cluster.start_by_hand(leader);
    until("its data to be kept", async || times_kept(&cluster, leader, 0) > 0).await;
    // Otherwise it would get the seat of one of them, and start.
    cluster.kill_etcd().await;
    for mut node in others {
        node.kill().await.unwrap();
    }
    // With so long an election timeout, that can take more time than `recover` allows for it.
    let spare = cluster.node((0..4).find(|it| ![leader, second, third].contains(it)).unwrap());
    until("the survivor to step down", async || {
        let status: Value = cluster.admin().fetch(&spare.admin, "status", PATIENCE).await.unwrap();
        status["replicas"].as_array().unwrap().iter().all(|it| it["role"] != "leader")
    })
    .await;
    let lost = [second, third].map(|it| cluster.node(it).name).join(",");
    cluster.command(&["recover", "--cluster", "DIR", "--lost", &lost, "--accept-data-loss"]).succeeds().await;
    let client = cluster.client(leader, 1).await;
    append(&client, "later", 1).await;
    assert_eq!(entries(&client, "later").await, [1]);
}
