//! An etcd that has users and roles.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;
use tokio::sync::watch;

use super::server::{MAP, Server};
use super::{CELL, Node, store_a_world, until};
use crate::etcd::client::{Client, Revision};
use crate::{ControlError, Credentials, Trust};

fn credentials(login: &str) -> watch::Receiver<Credentials> {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    watch::channel(Credentials { http, login: Some(login.parse().unwrap()), trust: Ok(Trust::default()) }).1
}

fn client(server: &Server, login: Option<&str>) -> Client {
    Client::new(&[server.url().into()], login.map(credentials)).unwrap()
}

/// `game` may use the cluster's keys, and nothing else.
async fn add_users(server: &Server) {
    let [key, range_end] = ["/c/", "/c0"].map(|key| BASE64_STANDARD.encode(key));
    for (method, request) in [
        ("user/add", json!({"name": "root", "password": "root's"})),
        ("role/add", json!({"name": "root"})),
        ("user/grant", json!({"user": "root", "role": "root"})),
        ("user/add", json!({"name": "game", "password": "word"})),
        ("role/add", json!({"name": "game"})),
        (
            "role/grant",
            json!({"name": "game", "perm": {"permType": "READWRITE", "key": key, "range_end": range_end}}),
        ),
        ("user/grant", json!({"user": "game", "role": "game"})),
        ("enable", json!({})),
    ] {
        server.call(0, &format!("auth/{method}"), request).await.expect(method);
    }
}

/// The node has its login before etcd has users, so those can be brought in while it runs.
#[tokio::test]
async fn a_node_with_a_login_plans_before_etcd_has_users_and_after_and_when_etcd_has_restarted() {
    let mut server = Server::start(1).await;
    store_a_world(&server, 3).await;
    let node =
        Node::join_with(tempfile::tempdir().unwrap(), server.url(), 1, Some(credentials("game:word"))).await;
    add_users(&server).await;
    node.await_a_plan().await;

    let before = node.control.map();
    let copy = server.stop_and_copy();
    server.start_from(&copy).await;
    until("the new term", async || node.control.map().etcd_term() != before.etcd_term()).await;
    assert!(node.control.map().cells[&CELL].doubted);
}

#[tokio::test]
async fn a_client_logs_in_again_at_an_etcd_that_has_gone_back_to_before_its_login() {
    let mut server = Server::start(1).await;
    add_users(&server).await;
    let copy = server.stop_and_copy();
    server.resume().await;
    let (writer, reader) = (client(&server, Some("game:word")), client(&server, Some("game:word")));
    for number in 0..50 {
        writer.put_if(&[], "/c/filler", &number, None).await.unwrap();
    }
    reader.last_changed(MAP).await.unwrap();
    server.start_from(&copy).await;
    until("a read", async || reader.last_changed(MAP).await.is_ok()).await;
}

/// As when a token has expired. A renewal is a stream, whose errors look different.
#[tokio::test]
async fn a_lease_is_renewed_by_a_client_that_has_no_good_token() {
    let server = Server::start(1).await;
    add_users(&server).await;
    let first = client(&server, Some("game:word"));
    let lease = first.grant(Duration::from_secs(600)).await.unwrap();
    assert!(first.put_if(&[], "/c/live/n1", &0, Some(lease)).await.unwrap());
    client(&server, Some("game:word")).renew(lease).await.unwrap();
}

/// etcd says so inside the stream, and leaves that open.
#[tokio::test]
async fn a_watch_that_is_refused_for_its_token_does_not_stay_silent() {
    let server = Server::start(1).await;
    add_users(&server).await;
    let client = client(&server, Some("game:word"));
    let watch = tokio::time::timeout(Duration::from_secs(25), client.watch(MAP, Revision(100)));
    drop(watch.await.expect("it waits for news that cannot come"));
}

#[tokio::test]
async fn a_login_that_is_missing_or_wrong_or_lacks_rights_is_told_what_to_do() {
    let server = Server::start(1).await;
    add_users(&server).await;
    for (login, key, advice) in [
        (None, MAP, "wants a name and its password"),
        (Some("game:hunter2"), MAP, "wants a name and its password"),
        (Some("game:word"), "/other/map", "must be allowed to read and write"),
    ] {
        let refusal = client(&server, login).last_changed(key).await.unwrap_err().to_string();
        assert!(refusal.contains(advice) && !refusal.contains("hunter2"), "{refusal}");
    }
}

#[test]
fn a_password_in_an_address_is_refused_and_not_shown() {
    let refusal = Client::new(&["https://game:hunter2@etcd:2379".into()], None).err().unwrap();
    assert!(matches!(refusal, ControlError::EtcdPassword) && !refusal.to_string().contains("hunter2"));
}
