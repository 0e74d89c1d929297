//! An operator's commands, on a mock of a node that runs another release.

use axum::routing::{get, post};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use unzoned_e2e::Cluster;

use crate::cluster;

/// Returns the address of a world's only node, whose replies to queries make no sense.
async fn foreign_node(edit_build: impl FnOnce(&mut Value)) -> (Cluster, String) {
    let cluster = cluster(&["--nodes", "1"]).await;
    cluster.down().await;
    let mut map = cluster.saved_map(0);
    edit_build(&mut map["nodes"][0]["profile"]["build"]);
    let routes = axum::Router::new()
        .route("/world", get(json!({"node": map["nodes"][0]["id"], "map": map}).to_string()))
        .route("/world/version", get(json!([map["cluster"], map["version"]]).to_string()))
        .route("/query/{*whom}", post([0xff_u8; 16]));
    let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = format!("http://{}", port.local_addr().unwrap());
    tokio::spawn(axum::serve(port, routes).into_future());
    (cluster, address)
}

#[tokio::test]
async fn commands_that_question_replicas_refuse_a_node_of_another_wire_version() {
    let (cluster, node) = foreign_node(|build| build["wire"] = json!([10, 10])).await;
    let recover = ["recover", "--lost", "n1", "--accept-data-loss"];
    for words in
        [&["stuck"][..], &recover, &["backup", "--to", "DIR/b"], &["export"], &["list", "--kind", "list"]]
    {
        cluster.command(words).args(&["--cluster", &node]).fails_saying(&["speaks wire version 10"]).await;
    }
}

#[tokio::test]
async fn a_node_whose_replies_make_no_sense_is_not_taken_for_lost() {
    let (cluster, node) = foreign_node(|_| {}).await;
    let recover = cluster.command(&["recover", "--cluster", &node, "--lost", "n1", "--accept-data-loss"]);
    recover.fails_saying(&["n1 answers", "use the same build"]).await;
}
