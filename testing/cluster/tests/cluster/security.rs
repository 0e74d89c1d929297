//! A cluster with every lock on: mutual TLS, admin tokens, signed logins, and an etcd that wants certificates.

use std::fs;
use std::time::{Duration, SystemTime};

use reqwest::StatusCode;
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use unzoned_e2e::{Cluster, PATIENCE, Program, until};

use crate::load::Load;
use crate::{TESTBED, cluster};

async fn certs(cluster: &Cluster, words: &str) {
    cluster.command(&Vec::from_iter(["certs"].into_iter().chain(words.split(' ')))).succeeds().await;
}

fn secret(cluster: &Cluster, path: &str) -> String {
    fs::read_to_string(cluster.dir().join(path)).unwrap()
}

fn replace(cluster: &Cluster, path: &str, text: &str) {
    let path = cluster.dir().join(path);
    fs::write(path.with_extension("draft"), text).unwrap();
    fs::rename(path.with_extension("draft"), path).unwrap();
}

fn flag(command: &[String], name: &str) -> String {
    command.windows(2).find(|pair| pair[0] == name).unwrap()[1].clone()
}

/// A node `n9`, with the files of `name` in `folder`. To etcd it shows n1's, from `etcd_folder`.
fn newcomer(cluster: &Cluster, folder: &str, name: &str, etcd_folder: &str) -> Program {
    let words = format!(
        "node --name n9 --data DIR/n9 --etcd {} --listen 127.0.0.1:0 --admin-listen 127.0.0.1:0 \
         --peer-listen 127.0.0.1:0 --cluster-ca-file DIR/{folder}/ca.pem --node-cert-file DIR/{folder}/{name}.pem \
         --node-key-file DIR/{folder}/{name}.key --etcd-ca-file DIR/secrets/ca.pem \
         --etcd-cert-file DIR/{etcd_folder}/n1.pem --etcd-key-file DIR/{etcd_folder}/n1.key",
        cluster.etcd().url
    );
    cluster.command(&Vec::from_iter(words.split_whitespace()))
}

fn members(cluster: &Cluster) -> Vec<Value> {
    cluster.saved_map(0)["nodes"].as_array().unwrap().clone()
}

#[tokio::test]
async fn the_admin_port_gives_each_caller_only_what_its_token_is_for() {
    let cluster = cluster(&["--secure", "--nodes", "1"]).await;
    let admin = cluster.node(0).admin;
    let authority = reqwest::Certificate::from_pem(secret(&cluster, "secrets/ca.pem").as_bytes()).unwrap();
    let http = reqwest::Client::builder().no_proxy().add_root_certificate(authority).build().unwrap();
    let ask = async |url: &str, page: &str, token: &str| {
        http.get(format!("{url}/{page}")).basic_auth("me", Some(token.trim())).send().await.unwrap().status()
    };
    let [full, metrics] = ["admin", "metrics"].map(|name| secret(&cluster, &format!("secrets/{name}.token")));
    let plain = admin.replace("https", "http");
    for (url, page, token, status) in [
        (&admin, "readyz", "", StatusCode::OK),
        (&plain, "readyz", "", StatusCode::OK),
        (&admin, "metrics", "", StatusCode::UNAUTHORIZED),
        (&admin, "metrics", &metrics, StatusCode::OK),
        (&admin, "status", &metrics, StatusCode::FORBIDDEN),
        (&admin, "status", &full, StatusCode::OK),
        (&plain, "status", &full, StatusCode::FORBIDDEN),
    ] {
        assert_eq!(ask(url, page, token).await, status, "{url}/{page}");
    }
    let status = |flags| cluster.command(&["status", "--cluster", &admin]).args(flags);
    status(&[]).fails_saying(&["--cluster-ca-file"]).await;
    let ca = cluster.dir().join("secrets/ca.pem").display().to_string();
    status(&["--cluster-ca-file", &ca]).fails_saying(&["--admin-token-file"]).await;

    replace(&cluster, "secrets/admin.token", "a-new-token-5d1e9c04f7a36b283b9f6e0d");
    until("the old token to stop working", async || ask(&admin, "status", &full).await != StatusCode::OK)
        .await;
    assert_eq!(cluster.status().await["nodes"][0]["state"], "ready");
    cluster
        .command(&["call", "--cluster", "DIR", "--as", "1", "append", "list=l", "entry=1"])
        .succeeds()
        .await;
}

#[tokio::test]
async fn secured_nodes_can_ask_each_other() {
    let cluster = cluster(&["--secure"]).await;
    until("one node to gather from all", async || {
        let overview = cluster.admin().fetch::<Value>(&cluster.node(0).admin, "api/overview", PATIENCE).await;
        overview.unwrap()["nodes"].as_array().unwrap().iter().filter(|it| it["state"] == "ready").count() == 3
    })
    .await;
}

#[tokio::test]
async fn a_secured_cluster_grows_restarts_and_drains() {
    let cluster = cluster(&["--secure"]).await;
    let load = Load::start(&cluster).await;
    for words in [&["add"][..], &["restart"], &["drain", "n4"]] {
        cluster
            .command(&["cluster"])
            .args(words)
            .args(&["--dir", cluster.dir().to_str().unwrap()])
            .succeeds()
            .await;
    }
    load.audit(&cluster).await;
}

#[tokio::test]
async fn a_node_with_the_wrong_certificate_is_told_why_and_never_joins() {
    let cluster = cluster(&["--secure"]).await;
    certs(&cluster, "init --dir DIR/other").await;
    certs(&cluster, "node --dir DIR/other n1").await;
    certs(&cluster, "node --dir DIR/secrets old --days 0.000001").await;
    // A certificate is good until the end of its last second.
    let expired_by = SystemTime::now() + Duration::from_millis(1100);
    newcomer(&cluster, "other", "n1", "secrets").fails_saying(&["may not join", "another cluster's"]).await;
    newcomer(&cluster, "secrets", "etcd", "secrets")
        .fails_saying(&["not for unzoned.unzoned.internal"])
        .await;
    let knocking = newcomer(&cluster, "other", "n1", "other").start(&cluster.log("n9"));
    cluster.until_logged("n9", "--etcd-cert-file").await;
    cluster.signal(knocking.id().unwrap(), "KILL").await;
    knocking.wait_with_output().await.unwrap();
    until("the certificate to expire", async || SystemTime::now() > expired_by).await;
    newcomer(&cluster, "secrets", "old", "secrets").fails_saying(&["expired at"]).await;
    assert_eq!(members(&cluster).len(), 3);
    assert!(!cluster.dir().join("n9/store").exists());

    // With etcd down, a member starts by the map in its folder, and it is the others who refuse it.
    cluster.kill_etcd().await;
    cluster.kill(2).await;
    let load = Load::start(&cluster).await;
    let command = cluster.node(2).command.into_iter().map(|word| match () {
        () if word.ends_with("ca.pem") => word.replace("secrets", "other"),
        () => word.replace("secrets/n3", "other/n1"),
    });
    let _mistaken = Program::new(command).start(&cluster.log("n3"));
    for name in ["n1", "n2", "n3"] {
        cluster.until_logged(name, "authority").await;
    }
    load.audit(&cluster).await;
}

#[tokio::test]
async fn files_that_a_running_node_refuses_are_not_taken_up_by_its_clients() {
    let cluster = cluster(&["--secure"]).await;
    certs(&cluster, "init --dir DIR/other").await;
    replace(&cluster, "secrets/ca.pem", &secret(&cluster, "other/ca.pem"));
    cluster.until_logged("n1", "ignoring the change").await;
    // The admin client reads this file together with the authority's.
    replace(&cluster, "secrets/admin.token", &(secret(&cluster, "secrets/admin.token") + "\n# Looked at.\n"));
    let taken = || {
        let log = fs::read_to_string(cluster.log("n1")).unwrap();
        Vec::from_iter(log.lines().filter(|it| it.contains("took up the change")).map(String::from))
    };
    until("the port and the client to have read it", async || taken().len() >= 2).await;
    assert!(taken().iter().all(|it| it.contains("admin.token") && !it.contains("ca.pem")), "{:?}", taken());
}

#[tokio::test]
async fn the_authority_is_replaced_under_load_without_a_restart() {
    let cluster = cluster(&["--secure"]).await;
    certs(&cluster, "init --dir DIR/next").await;
    let [old, new] = ["secrets", "next"].map(|folder| secret(&cluster, &format!("{folder}/ca.pem")));
    let all_say = async |holds: &dyn Fn(&Value) -> bool| {
        let is_done = async || members(&cluster).iter().all(|it| holds(&it["profile"]["trust"]));
        until("the map to show the change", is_done).await;
    };
    // This etcd believes only the old authority, so the nodes go on showing it their old certificates.
    fs::create_dir(cluster.dir().join("kept")).unwrap();
    for name in ["ca.pem", "n1.pem", "n1.key"] {
        replace(&cluster, &format!("kept/{name}"), &secret(&cluster, &format!("secrets/{name}")));
    }
    cluster.down().await;
    let kept = |name| cluster.dir().join("kept").join(name).display().to_string();
    #[rustfmt::skip]
    cluster.up(&[
        "--", "--etcd-ca-file", &kept("ca.pem"), "--etcd-cert-file", &kept("n1.pem"), "--etcd-key-file", &kept("n1.key"),
    ]).await;

    replace(&cluster, "secrets/ca.pem", &(old + &new));
    all_say(&|trust| trust["believes"].as_array().unwrap().len() == 2).await;
    let load = Load::start(&cluster).await;
    replace(&cluster, "secrets/ca.key", &secret(&cluster, "next/ca.key"));
    for name in ["n1", "n2", "n3"] {
        certs(&cluster, &format!("node --dir DIR/secrets {name}")).await;
    }
    all_say(&|trust| trust["signer"] == trust["believes"][1]).await;
    replace(&cluster, "secrets/ca.pem", &new);
    all_say(&|trust| trust["believes"].as_array().unwrap().len() == 1).await;
    // Of each two nodes, the first to read the file ends their links. So the last of all may have none left to end.
    let has_ended_one =
        |name: &str| fs::read_to_string(cluster.log(name)).unwrap().contains("signed by no authority");
    let all_are_ended =
        async || ["n1", "n2", "n3"].into_iter().filter(|name| has_ended_one(name)).count() >= 2;
    until("the old links to be ended", all_are_ended).await;
    load.goes_on().await;
    cluster.kill(0).await;
    load.audit(&cluster).await;
}

#[tokio::test]
async fn strangers_who_stall_at_every_port_keep_nobody_out() {
    let cluster = cluster(&["--secure"]).await;
    let load = Load::start(&cluster).await;
    let command = cluster.node(0).command;
    let mut strangers = Vec::new();
    for port in ["--admin-listen", "--peer-listen"] {
        for start in [&b""[..], b"\x16\x03\x01\x02", b"GET /status HT"].into_iter().cycle().take(400) {
            let mut stranger = TcpStream::connect(flag(&command, port)).await.unwrap();
            drop(stranger.write_all(start).await);
            strangers.push(stranger);
        }
    }
    // The node that comes back needs new links to the first, and the cells then need that node.
    cluster.kill(1).await;
    cluster.up(&[]).await;
    cluster.kill(2).await;
    load.audit(&cluster).await;
}

#[tokio::test]
async fn a_node_does_not_listen_beyond_loopback_unlocked() {
    let node = Cluster::new(TESTBED).command(&["node", "--name", "n1", "--data", "DIR/n1"]);
    let node =
        node.args(&["--listen", "0.0.0.0:0", "--admin-listen", "0.0.0.0:0", "--peer-listen", "0.0.0.0:0"]);
    node.fails_saying(&["--tls-cert-file", "--admin-token-file", "--insecure-ports peers"]).await;
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_secret_whose_stat_fails_is_not_written_over() {
    let dir = tempfile::tempdir().unwrap();
    let secret = unzoned_control::local::SecretsFolder(dir.path().into()).login_secret();
    std::fs::write(&secret, "ours").unwrap();
    let strace = ["strace", "-f", "-P", secret.to_str().unwrap(), "--inject=statx:error=EIO"];
    let init = Program::new(strace).args(&[TESTBED, "certs", "init", "--dir", dir.path().to_str().unwrap()]);
    init.fails_saying(&["cannot look for"]).await;
    assert_eq!(std::fs::read_to_string(secret).unwrap(), "ours");
}

#[tokio::test]
async fn a_secured_cluster_may_have_a_name_of_its_own() {
    let cluster = cluster(&["--secure", "--nodes", "1", "--", "--cluster-name", "beta"]).await;
    assert_eq!(secret(&cluster, "secrets/cluster-name"), "beta\n");
    cluster.command(&["status", "--cluster", "DIR"]).succeeds().await;
}
