//! Hooks on real nodes, one of which is killed.

use serde_json::json;
use unzoned_client::{Client, Error, Options};

use crate::world::{World, until, within};

pub async fn open(world: &World, nodes: &[usize], token: &str) -> Result<Client, Error> {
    within(Client::open(Options::new(nodes.iter().map(|&node| world.url(node)), token))).await
}

/// Waits until the account's diary ends as `expected` does, and demands that all of it is as expected.
pub async fn expect(operator: &Client, account: &str, expected: &[&str]) {
    let mut diary = Vec::new();
    until(async || {
        diary = operator.call::<Vec<String>, _>("diary", &json!({"of": account})).await.unwrap_or_default();
        diary.last().map(String::as_str) == expected.last().copied()
    })
    .await;
    assert_eq!(diary, expected);
}

#[tokio::test]
async fn players_whose_node_is_killed_drop_and_then_resume_or_expire() {
    let world = World::start_with(3, |config| config.cluster_name = crate::game::WITH_HOOKS.into()).await;
    let operator = open(&world, &[1], "dev-operator:op").await.unwrap();
    let ann = open(&world, &[0, 1, 2], "dev:ann").await.unwrap();
    let _bob = open(&world, &[0], "dev:bob").await.unwrap();
    within(ann.call::<(), _>("note", &json!({"text": "before"}))).await.unwrap();

    world.nodes[0].signal("KILL");
    until(async || ann.call::<(), _>("note", &json!({"text": "after"})).await.is_ok()).await;
    within(ann.log_out()).await.unwrap();
    expect(&operator, "ann", &["login", "before", "drop", "resume", "after", "LoggedOut"]).await;
    expect(&operator, "bob", &["login", "drop", "Expired"]).await;
}

#[tokio::test]
async fn a_refused_login_leaves_no_trace_and_a_hook_that_panics_stops_nothing() {
    let world = World::start_with(1, |config| config.cluster_name = crate::game::WITH_HOOKS.into()).await;
    let operator = open(&world, &[0], "dev-operator:outlaw").await.unwrap();
    let refusal = open(&world, &[0], "dev:outlaw").await.unwrap_err();
    assert_eq!(refusal, Error::Refused("you are banned".into()));
    expect(&operator, "outlaw", &[]).await;

    drop(open(&world, &[0], "dev:jinx").await.unwrap());
    expect(&operator, "jinx", &["login", "Expired"]).await;
    world.nodes[0].logged("a hook failed").await;
}
