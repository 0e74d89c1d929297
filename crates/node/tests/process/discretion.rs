//! What goes wrong inside a game is told to its log and its operators, and not to its players.

use serde_json::{Value, json};
use unzoned_client::{Client, Error, Options};

use crate::game::{SECRET_OF_THE_GAME, WITH_HOOKS};
use crate::world::{World, within};

async fn open(world: &World, token: &str) -> Result<Client, Error> {
    within(Client::open(Options::new([world.url(0)], token))).await
}

async fn blunder(client: &Client, how: &str) -> (String, String) {
    match within(client.call::<(), _>("blunder", &json!({"how": how}))).await {
        Err(Error::Rejected(why)) => (why.code.into(), why.message),
        other => panic!("expected a rejection, not {other:?}"),
    }
}

/// The message must give nothing away, and lead to the line of the log that does.
async fn assert_withheld(world: &World, message: &str) {
    assert!(!message.contains(SECRET_OF_THE_GAME) && !message.contains(".rs"), "{message}");
    let reference = message.rsplit_once("reference ").expect(message).1;
    let line = world.nodes[0].logged(reference).await;
    assert!(line.contains(SECRET_OF_THE_GAME), "{line}");
}

#[tokio::test]
async fn a_player_gets_a_reference_for_a_panic_a_librarys_error_or_an_object_that_cannot_be_read() {
    let world = World::start(1).await;
    let (player, operator) = (world.player().await, open(&world, "dev-operator:op").await.unwrap());
    within(player.call::<(), _>("hide", &json!({}))).await.unwrap();
    for (how, expected) in [("panic", "panicked"), ("library", "rejected"), ("decode", "wrong_type")] {
        let (code, message) = blunder(&player, how).await;
        assert_eq!(code, expected);
        assert_withheld(&world, &message).await;
        assert!(blunder(&operator, how).await.1.contains(SECRET_OF_THE_GAME), "an operator sees the {how}");
    }
    assert_eq!(blunder(&player, "on purpose").await, ("rejected".into(), SECRET_OF_THE_GAME.into()));
}

#[tokio::test]
async fn a_watcher_gets_a_reference_for_a_rule_or_a_view_that_panics() {
    let world = World::start(1).await;
    let player = world.player().await;
    within(player.call::<(), _>("hide", &json!({}))).await.unwrap();
    for key in ["hidden/rule", "hidden/it"] {
        let sight = within(player.watch(key).unwrap().changed::<Value>()).await;
        let Err(Error::WatchEnded(why)) = sight else { panic!("{key} was shown as {sight:?}") };
        assert_eq!(why.code, "panicked");
        assert_withheld(&world, &why.message).await;
    }
}

#[tokio::test]
async fn a_player_whose_login_hook_fails_gets_a_reference() {
    let world = World::start_with(1, |config| config.cluster_name = WITH_HOOKS.into()).await;
    for token in ["dev:panic", "dev:library"] {
        let Err(Error::Refused(message)) = open(&world, token).await else { panic!("{token} got in") };
        assert_withheld(&world, &message).await;
    }
}

#[tokio::test]
async fn an_operators_tasks_are_logged_with_their_answers_and_with_their_arguments_only_on_request() {
    for (filter, shows_arguments) in [("info", false), ("warn", false), ("warn,operator=debug", true)] {
        let world = World::start_with(1, |config| config.log = filter.into()).await;
        let (node, operator) = (&world.nodes[0], open(&world, "dev-operator:ann").await.unwrap());
        crate::world::count(&world.player().await).await;
        blunder(&operator, "on purpose").await;
        within(operator.call::<(), _>("hide", &json!({}))).await.unwrap();

        assert!(node.logged("an operator's task has committed").await.contains(r#"task="hide""#));
        assert!(node.logged("an operator's task was rejected").await.contains(r#"code="rejected""#));
        let sent = node.logged("an operator has sent a task").await;
        assert!(sent.contains(r#"ann" task="blunder""#), "{sent}");
        assert_eq!(sent.contains("on purpose"), shows_arguments, "{sent}");
        assert_eq!(node.log().matches("an operator has sent").count(), 2);
    }
}
