//! A ban uses up no timer and no hook.

use serde_json::{Value, json};
use unzoned_client::{Client, Options};

use crate::world::{World, count, until, within};

async fn open(world: &World, token: &str) -> Client {
    within(Client::open(Options::new([world.url(0)], token))).await.unwrap()
}

async fn cancel(operator: &Client, what: Value) -> bool {
    within(operator.call("$cancel", &what)).await.unwrap()
}

async fn counter(world: &World, name: &str) -> u64 {
    world.status(0).await.counters.get(name).copied().unwrap_or(0)
}

#[tokio::test]
async fn timers_outlive_a_ban_on_their_task() {
    let world = World::start(1).await;
    let (operator, mut timers) = (open(&world, "dev-operator:op").await, Vec::new());
    for account in ["cursed1", "cursed2", "cursed3", "ann"] {
        let player = open(&world, &format!("dev:{account}")).await;
        let timer: String = within(player.call("count_later", &json!({}))).await.unwrap();
        until(async || world.nodes[0].log().contains(&timer) || counter(&world, "timers_fired").await > 0)
            .await;
        timers.push(timer);
    }
    let sound = timers.pop().unwrap();
    let is_pending = cancel(&operator, json!({"timer": sound})).await;
    assert!(is_pending || count(&operator).await == 2, "ann's timer is gone, and has not run");
    for timer in timers {
        assert!(cancel(&operator, json!({"timer": timer})).await);
    }
}

#[tokio::test]
async fn a_logout_waits_for_its_barred_hook_until_an_operator_ends_the_session() {
    let world = World::start_with(1, |config| config.cluster_name = crate::game::WITH_HOOKS.into()).await;
    let (operator, player) = (open(&world, "dev-operator:op").await, open(&world, "dev:cursed").await);
    let end_it = async {
        let mut session = None;
        until(async || {
            let log = world.nodes[0].log();
            let line = log.lines().find(|line| line.contains("gets nowhere") && line.contains("on_leave"));
            session = line.and_then(|line| Some(line.split_once("$s/")?.1.split_once(' ')?.0.to_owned()));
            session.is_some()
        })
        .await;
        assert!(cancel(&operator, json!({"session": session})).await);
    };
    tokio::join!(within(player.log_out()), end_it).0.unwrap();
}

#[tokio::test]
async fn a_scheduled_tasks_rejection_puts_no_line_of_a_players_in_the_log() {
    let world = World::start(1).await;
    let args = json!({"text": "no\nFORGED"});
    within(world.player().await.call::<(), _>("grumble_later", &args)).await.unwrap();
    until(async || world.nodes[0].log().contains("FORGED")).await;
    assert!(!world.nodes[0].log().contains("\nFORGED"));
}
