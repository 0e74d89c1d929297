//! etcd is started from an old copy of its folder, while the only node that has the last commit is down.
#![cfg(target_os = "linux")]

use std::net::TcpListener;
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use unzoned_e2e::{Cluster, Crash, Program, Running, until};

use crate::control_plane::{ask_etcd, map_key, start_etcd};
use crate::{append, cluster, entries};

const LISTS: u64 = 12;

/// Takes the place of the etcd of `cluster up`. The nodes call the first member.
struct Members<'a> {
    cluster: &'a Cluster,
    /// For each, where it listens to clients and to the others.
    urls: Vec<[String; 2]>,
    running: Vec<Running>,
}

impl<'a> Members<'a> {
    async fn replace_etcd(cluster: &'a Cluster, count: usize) -> Members<'a> {
        cluster.kill_etcd().await;
        let ports = Vec::from_iter((0..count).map(|_| [(); 2].map(|()| TcpListener::bind("127.0.0.1:0"))));
        let url =
            |port: std::io::Result<TcpListener>| format!("http://{}", port.unwrap().local_addr().unwrap());
        let mut urls = Vec::from_iter(ports.into_iter().map(|pair| pair.map(url)));
        urls[0][0] = cluster.etcd().url;
        let mut members = Members { cluster, urls, running: Vec::new() };
        members.start_from("members").await;
        members
    }

    async fn start_from(&mut self, folder: &str) {
        for mut member in self.running.drain(..) {
            member.kill().await.unwrap();
        }
        let peers =
            Vec::from_iter(self.urls.iter().enumerate().map(|(at, [_, peer])| format!("e{at}={peer}")));
        for (at, [client, peer]) in self.urls.iter().enumerate() {
            let data = self.cluster.dir().join(format!("{folder}/e{at}"));
            let member = Program::new([&self.cluster.etcd().command[0]])
                .args(&["--name", &format!("e{at}"), "--data-dir", data.to_str().unwrap()])
                .args(&["--listen-client-urls", client, "--advertise-client-urls", client])
                .args(&["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer])
                .args(&["--initial-cluster", &peers.join(",")]);
            self.running.push(member.start(&self.cluster.log("etcd")));
        }
        until("etcd", async || ask_etcd(self.cluster, "kv/range", map_key()).await.is_some()).await;
    }

    /// Of one moment.
    async fn copy_to(&self, folder: &str) {
        let signal = async |name| {
            for member in &self.running {
                self.cluster.signal(member.id().unwrap(), name).await;
            }
        };
        signal("STOP").await;
        copy(&self.cluster.dir().join("members"), &self.cluster.dir().join(folder)).await;
        signal("CONT").await;
    }
}

async fn copy(from: &Path, to: &Path) {
    Program::new(["cp".as_ref(), "-a".as_ref(), from.as_os_str(), to.as_os_str()]).succeeds().await;
}

async fn await_rolls(cluster: &Cluster, nodes: Value) {
    let is_so = |wish: &Value| wish["roll"]["nodes"] == nodes && wish["doubted"] == false;
    until("the rolls", async || cluster.saved_map(0)["cells"].as_object().unwrap().values().all(is_so)).await;
}

async fn await_a_wait_for(cluster: &Cluster, words: &str) {
    until("the cells to wait for a node", async || {
        let (admin, url) = (cluster.admin(), cluster.node(0).admin);
        let status: Value = admin.fetch(&url, "status", unzoned_e2e::PATIENCE).await.unwrap_or_default();
        let replicas = status["replicas"].as_array().cloned().unwrap_or_default();
        assert!(replicas.iter().all(|it| it["leader"].is_null()), "a cell goes on without its last commit");
        let waits = |it: &Value| it["trouble"].as_str().is_some_and(|it| it.contains(words));
        !replicas.is_empty() && replicas.iter().all(waits)
    })
    .await;
}

/// In the copy n3 is off the roll. It then returns, and commits with n1 while n2 is down. n1 gets its disk from before.
async fn lose_nothing_to_a_copy_of_etcd(members: usize) {
    let cluster = cluster(&[]).await;
    let mut etcd = Members::replace_etcd(&cluster, members).await;
    cluster.kill(2).await;
    await_rolls(&cluster, json!([1, 2])).await;
    let (disk, old_disk) = (cluster.node(0).data, cluster.dir().join("n1-copy"));
    tokio::join!(cluster.kill(0), cluster.kill(1));
    tokio::join!(copy(&disk, &old_disk), etcd.copy_to("copy"));

    let [mut first, mut third] = [0, 2].map(|node| cluster.start_by_hand(node));
    let client = cluster.client(0, 1).await;
    for list in 0..LISTS {
        append(&client, &list.to_string(), list).await;
    }
    drop(client);
    for node in [&mut first, &mut third] {
        node.kill().await.unwrap();
    }
    std::fs::remove_dir_all(&disk).unwrap();
    std::fs::rename(old_disk, disk).unwrap();
    etcd.start_from("copy").await;

    let _old = [0, 1].map(|node| cluster.start_by_hand(node));
    await_a_wait_for(&cluster, "nodes with ids [3]").await;
    let _third = cluster.start_by_hand(2);
    let client = cluster.client(1, 2).await;
    for list in 0..LISTS {
        assert_eq!(entries(&client, &list.to_string()).await, [list]);
    }
}

#[tokio::test]
async fn an_old_disk_and_an_old_copy_of_etcd_lose_no_commit() {
    lose_nothing_to_a_copy_of_etcd(1).await;
}

#[tokio::test]
async fn an_old_disk_and_old_copies_of_three_etcd_members_lose_no_commit() {
    lose_nothing_to_a_copy_of_etcd(3).await;
}

/// Its name has no number, so it gets the lowest id that is free.
fn start_spare(cluster: &Cluster, name: &str) -> Running {
    let (mut command, data) = (cluster.node(0).command, cluster.dir().join(name));
    let ports = ["--listen", "--admin-listen", "--peer-listen"].map(|flag| (flag, "127.0.0.1:0"));
    let own = [("--name", name), ("--data", data.to_str().unwrap()), ("--cells-per-node", "0")];
    for (flag, value) in own.into_iter().chain(ports) {
        let at = command.iter().position(|word| word == flag).unwrap();
        command[at + 1] = value.into();
    }
    Program::new(command).start(&cluster.log(name))
}

/// A spare takes n3's seats, and commits with n1. Then n1 gets its disk from before, and etcd and all other maps forget the spare.
#[tokio::test]
async fn a_node_that_is_given_a_forgotten_nodes_id_does_not_answer_for_its_disk() {
    let cluster = cluster(&["--", "--replace-after-ms", "3000"]).await;
    let mut etcd = Members::replace_etcd(&cluster, 1).await;
    cluster.kill(2).await;
    await_rolls(&cluster, json!([1, 2])).await;
    etcd.copy_to("copy").await;
    let maps = [0, 1].map(|node| cluster.node(node).data.join("map.json"));
    let old_maps = maps.clone().map(|path| std::fs::read(path).unwrap());

    let mut forgotten = start_spare(&cluster, "first");
    until("the spare to vote", async || {
        let (admin, url) = (cluster.admin(), cluster.node(0).admin);
        let status: Value = admin.fetch(&url, "status", unzoned_e2e::PATIENCE).await.unwrap_or_default();
        let votes =
            |it: &Value| it["voters"].as_array().is_some_and(|all| all.len() == 3 && all.contains(&json!(4)));
        status["replicas"].as_array().is_some_and(|all| all.iter().all(votes))
    })
    .await;
    let (disk, old_disk) = (cluster.node(0).data, cluster.dir().join("n1-copy"));
    tokio::join!(cluster.kill(0), cluster.kill(1));
    copy(&disk, &old_disk).await;
    let mut first = cluster.start_by_hand(0);
    append(&cluster.client(0, 1).await, "l", 7).await;
    for node in [&mut first, &mut forgotten] {
        node.kill().await.unwrap();
    }
    std::fs::remove_dir_all(&disk).unwrap();
    std::fs::rename(old_disk, disk).unwrap();
    for (path, old) in maps.iter().zip(old_maps) {
        std::fs::write(path, &old).and_then(|()| std::fs::write(path.with_extension("copy"), &old)).unwrap();
        let data = path.parent().unwrap().into();
        unzoned_node::drop_proof(&unzoned_node::NodeConfig { data, ..Default::default() }).unwrap();
    }
    etcd.start_from("copy").await;

    let _second = start_spare(&cluster, "second");
    cluster.until_logged("second", "registered in etcd").await;
    let _old = [0, 1, 2].map(|node| cluster.start_by_hand(node));
    await_a_wait_for(&cluster, "the node with id 4 has none of this cell").await;
}

#[tokio::test]
async fn old_copies_that_have_served_and_rebooted_one_by_one_are_all_marked_by_a_later_etcd() {
    let cluster = cluster(&[]).await;
    cluster.down().await;
    let etcd = cluster.etcd().data;
    let folders = Vec::from_iter((0..3).map(|node| cluster.node(node).data).chain([etcd.clone()]));
    for folder in &folders {
        copy(folder, &folder.with_extension("old")).await;
    }
    let later = async |node| {
        let key = BASE64_STANDARD.decode(map_key()["key"].as_str().unwrap()).unwrap();
        let key = String::from_utf8(key).unwrap().replace("/map", &format!("/disk/n{}", node + 1));
        let found = ask_etcd(&cluster, "kv/range", json!({"key": BASE64_STANDARD.encode(key)})).await?;
        let milestone = BASE64_STANDARD.decode(found["kvs"][0]["value"].as_str()?).unwrap();
        Some(serde_json::from_slice::<Value>(&milestone).unwrap()["records"].take())
    };
    cluster.up(&[]).await;
    for node in 0..3 {
        let before = later(node).await;
        until("etcd to hear of a later entry", async || {
            append(&cluster.client(0, 1).await, "l", 1).await;
            later(node).await.is_some_and(|it| Some(it) != before)
        })
        .await;
    }
    cluster.crash(&[0, 1, 2], Crash::PowerCut).await;
    cluster.kill_etcd().await;
    for folder in &folders {
        std::fs::rename(folder, folder.with_extension("later")).unwrap();
        std::fs::rename(folder.with_extension("old"), folder).unwrap();
    }
    cluster.up(&[]).await;
    for node in 0..3 {
        cluster.crash(&[node], Crash::PowerCut).await;
        cluster.up(&[]).await;
    }
    cluster.down().await;
    std::fs::remove_dir_all(&etcd).unwrap();
    std::fs::rename(etcd.with_extension("later"), etcd).unwrap();
    let _etcd = start_etcd(&cluster).await;
    for node in 0..3 {
        // Alone, so that no other can mend it first.
        let mut running = cluster.start_by_hand(node);
        cluster.until_logged(&format!("n{}", node + 1), "`accept-loss ").await;
        running.kill().await.unwrap();
    }
}

/// Leaves all stopped, with the first node's folder and etcd's as they were before the world grew.
async fn go_back_to_before_the_growth() -> Cluster {
    let cluster = Cluster::new(crate::TESTBED);
    cluster.up(&["--nodes", "1", "--cells-per-node", "1"]).await;
    append(&cluster.client(0, 1).await, "l", 1).await;
    cluster.down().await;
    let folders = [cluster.node(0).data, cluster.etcd().data];
    for folder in &folders {
        copy(folder, &folder.with_extension("old")).await;
    }
    cluster.up(&[]).await;
    cluster.command(&["cluster", "add", "--dir", "DIR", "--nodes", "2"]).succeeds().await;
    // That returns before the new nodes have replicas.
    await_rolls(&cluster, json!([1, 2, 3])).await;
    cluster.up(&[]).await;
    append(&cluster.client(1, 1).await, "l", 2).await;

    cluster.crash(&[0, 1, 2], Crash::PowerCut).await;
    cluster.kill_etcd().await;
    for folder in &folders {
        std::fs::remove_dir_all(folder).unwrap();
        copy(&folder.with_extension("old"), folder).await;
    }
    cluster
}

#[tokio::test]
async fn a_founder_that_goes_back_with_etcd_to_before_the_world_grew_waits_for_the_others() {
    let cluster = go_back_to_before_the_growth().await;
    let _running = (start_etcd(&cluster).await, cluster.start_by_hand(0));
    await_a_wait_for(&cluster, "`go-on-alone`").await;
    let _others = [1, 2].map(|node| cluster.start_by_hand(node));
    // The cells that were born later have one blank disk and two that have rebooted, on a doubted roll.
    cluster.until_logged("n2", "the node with id 1 has none of this cell").await;
    cluster.command(&["recover", "--cluster", "DIR", "--accept-data-loss"]).succeeds().await;
    assert_eq!(entries(&cluster.client(0, 1).await, "l").await, [1, 2]);
}

#[tokio::test]
async fn up_does_not_let_such_a_founder_go_on_while_another_of_its_nodes_is_unheard() {
    let cluster = go_back_to_before_the_growth().await;
    // They cannot reach etcd, as `up` finds them.
    let mut file = cluster.file();
    let closed = TcpListener::bind("127.0.0.1:0").unwrap();
    let (url, silent) = (cluster.etcd().url, format!("http://{}", closed.local_addr().unwrap()));
    for word in file.nodes[1..].iter_mut().flat_map(|node| &mut node.command).filter(|it| **it == url) {
        word.clone_from(&silent);
    }
    file.save(cluster.dir()).unwrap();
    std::fs::remove_file(cluster.log("n1")).unwrap();
    cluster
        .command(&["cluster", "up", "--dir", "DIR", "--timeout-s", "12"])
        .fails_saying(&["does not serve"])
        .await;
    let log = std::fs::read_to_string(cluster.log("n1")).unwrap();
    assert!(log.contains("`go-on-alone`") && !log.contains("may go on alone"), "{log}");
}

/// A world of one node that has committed, and has then lost power with its etcd.
async fn cut_off_a_world_of_one(flags: &[&str]) -> Cluster {
    let cluster = cluster(&[&["--nodes", "1"], flags].concat()).await;
    append(&cluster.client(0, 1).await, "l", 1).await;
    cluster.crash(&[0], Crash::PowerCut).await;
    cluster.kill_etcd().await;
    cluster
}

#[tokio::test]
async fn a_world_of_one_needs_an_operators_word_after_each_power_cut_with_etcd() {
    let cluster = cut_off_a_world_of_one(&[]).await;
    let word = || cluster.command(&["go-on-alone", "--data", "DIR/n1"]);
    word().fails_saying(&["nothing was changed"]).await;
    for count in 2..=3 {
        let (mut etcd, mut node) = (start_etcd(&cluster).await, cluster.start_by_hand(0));
        await_a_wait_for(&cluster, "`go-on-alone`").await;
        word().succeeds().await;
        assert_eq!(append(&cluster.client(0, 1).await, "l", 1).await, count);
        await_rolls(&cluster, json!([1])).await;
        node.kill().await.unwrap();
        etcd.kill().await.unwrap();
        let data = cluster.node(0).data;
        unzoned_node::drop_proof(&unzoned_node::NodeConfig { data, ..Default::default() }).unwrap();
    }
    cluster.up(&[]).await;
    assert_eq!(entries(&cluster.client(0, 1).await, "l").await, [1, 1, 1]);
}

#[tokio::test]
async fn a_world_that_asked_for_one_replica_goes_on_by_itself_after_a_power_cut_with_etcd() {
    let cluster = cut_off_a_world_of_one(&["--replicas", "1"]).await;
    let _running = (start_etcd(&cluster).await, cluster.start_by_hand(0));
    assert_eq!(entries(&cluster.client(0, 1).await, "l").await, [1]);
}
