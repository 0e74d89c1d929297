//! A ban uses up no timer and no hook.

use serde_json::{Value, json};
use unzoned_client::{Client, Error, Options};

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
    let ann = open(&world, "dev:ann").await;
    for curse in [1, 2, 3, 0] {
        let timer: String = within(ann.call("count_later", &json!({"curse": curse}))).await.unwrap();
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
async fn after_a_restart_a_sound_timer_goes_before_those_that_had_its_task_barred() {
    let mut world = World::start(1).await;
    let ann = open(&world, "dev:ann").await;
    for curse in [1, 2, 3, 0] {
        let timer: String = within(ann.call("count_later", &json!({"curse": curse}))).await.unwrap();
        until(async || world.nodes[0].log().contains(&timer)).await;
    }
    world.nodes[0].signal("TERM");
    world.nodes[0].ending().await;
    world.nodes[0] = world.spawn(&world.configs[0]);
    world.ready().await;
    until(async || counter(&world, "timers_fired").await + counter(&world, "runaways").await > 0).await;
    assert_eq!(counter(&world, "runaways").await, 0);
    assert_eq!(count(&world.player().await).await, 2);
}

#[tokio::test]
async fn a_logout_whose_hook_is_barred_is_told_so_and_its_session_stays_until_an_operator_ends_it() {
    let world = World::start_with(1, |config| config.cluster_name = crate::game::WITH_HOOKS.into()).await;
    let (operator, player) = (open(&world, "dev-operator:op").await, open(&world, "dev:cursed").await);
    let error = within(player.log_out()).await.unwrap_err();
    assert!(matches!(&error, Error::SessionLost { code, .. } if code == "refused"), "{error}");
    let line = world.nodes[0].logged("gets nowhere").await;
    assert!(line.contains("on_leave"), "{line}");
    let session = line.split_once("$s/").and_then(|(_, rest)| rest.split(' ').next()).unwrap();
    assert!(cancel(&operator, json!({"session": session})).await);
    assert!(!cancel(&operator, json!({"session": session})).await);
}

#[tokio::test]
async fn an_operator_cannot_end_a_session_whose_hooks_have_all_run() {
    let world = World::start_with(1, |config| config.cluster_name = crate::game::WITH_HOOKS.into()).await;
    let (operator, player) = (open(&world, "dev-operator:op").await, open(&world, "dev:ann").await);
    let outcome = within(operator.call::<bool, _>("$cancel", &json!({"session": player.session()}))).await;
    assert!(matches!(&outcome, Err(Error::Rejected(why)) if why.code == "rejected"), "{outcome:?}");
    assert_eq!(count(&player).await, 1);
}

#[tokio::test]
async fn a_scheduled_tasks_rejection_puts_no_line_of_a_players_in_the_log() {
    let world = World::start(1).await;
    let args = json!({"text": "no\nFORGED"});
    within(world.player().await.call::<(), _>("grumble_later", &args)).await.unwrap();
    until(async || world.nodes[0].log().contains("FORGED")).await;
    assert!(!world.nodes[0].log().contains("\nFORGED"));
}
