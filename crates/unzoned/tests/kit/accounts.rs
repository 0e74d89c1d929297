//! Kicks, bans, erasure, and ids that expire.

use std::time::Duration;

use unzoned::Handlers;
use unzoned::prelude::*;
use unzoned::testing::{Delivery, World};
use unzoned_shop::accounts::*;

const SECOND: Duration = Duration::from_secs(1);

fn world() -> World {
    World::new(add_to(Handlers::new()))
}

#[test]
fn a_kick_ends_every_session_of_the_account_once_and_no_other() {
    let world = world();
    let (desk, phone, bob) = (world.player("ann"), world.player("ann"), world.player("bob"));
    phone.disconnect();
    let op = world.operator("op");
    assert_eq!(op.call(kick("ann".into(), "go".into())), Ok(2));
    assert_eq!(op.call(kick("ann".into(), "go".into())), Ok(2));
    world.settle();
    for session in [&desk, &phone] {
        assert_eq!(session.ended_because().as_deref(), Some("go"));
        assert_eq!(session.resume().unwrap_err().code, "unknown_session");
        assert_eq!(op.call(exits(session.session().into())).unwrap(), [Leaving::Ended]);
    }
    assert_eq!(bob.ended_because(), None);
    assert_eq!(op.call(kick("ann".into(), "go".into())), Ok(0));
    assert_eq!(world.player("ann").call(cheat()), Ok(1));
}

#[test]
fn a_guard_stops_a_banned_players_tasks_at_once_and_not_an_operators() {
    let world = world();
    let (ann, op) = (world.player("ann"), world.operator("op"));
    op.call(ban("ann".into())).unwrap();
    assert_eq!(ann.call(note("".into())).unwrap_err().code, "banned");
    assert_eq!(world.try_player("ann").unwrap_err().code, "banned");
    world.plant(Ref::named(op.account()), Ban);
    assert_eq!(op.call(is_being_erased("ann".into())), Ok(false));
}

#[test]
fn a_login_that_ends_the_accounts_sessions_spares_its_own() {
    let newest_wins = |tx: &mut Tx, _: &str| tx.end_sessions(tx.caller(), "elsewhere").map(drop);
    let world = World::new(Game::new().track_accounts().on_login(newest_wins));
    let (first, second) = (world.player("ann"), world.player("ann"));
    world.settle();
    assert_eq!([first.ended_because(), second.ended_because()], [Some("elsewhere".into()), None]);
}

#[test]
fn misuse_is_refused_in_words_that_say_what_to_do() {
    let untracked = World::new(Game::new().task(cheat).task(quit));
    assert!(untracked.player("ann").call(cheat()).unwrap_err().message.contains("`.track_accounts()`"));
    assert!(untracked.player("ann").call(quit()).unwrap_err().message.contains("`.track_accounts()`"));
    let op = world().operator("op");
    for account in ["", "operator#op", &"x".repeat(300)] {
        assert_eq!(op.call(erase(account.into())).unwrap_err().code, "bad_name");
    }
    assert_eq!(op.call(kick("ann".into(), "x".repeat(1025))).unwrap_err().code, "too_large");
}

#[test]
fn an_account_has_no_more_sessions_than_one_task_can_end_and_failed_leaves_do_not_count() {
    let game = Game::new().track_accounts().task(cheat).on_leave(|_, _, _| Err(reject!("no")));
    let world = World::new(game);
    let mut sessions = Vec::from_iter((0..256).map(|_| world.player("ann")));
    assert!(world.try_player("ann").unwrap_err().message.contains("256 sessions"));
    sessions.pop().unwrap().log_out();
    assert_eq!(world.player("ann").call(cheat()), Ok(256));
}

#[test]
fn a_kick_does_not_count_a_session_whose_on_leave_has_rejected_or_panicked() {
    let game = || Game::new().track_accounts();
    for game in [game().on_leave(|_, _, _| Err(reject!("no"))), game().on_leave(|_, _, _| panic!("no"))] {
        let world = World::new(game);
        world.player("ann").log_out();
        assert_eq!(world.run(|tx| tx.end_sessions("ann", "go")), Ok(0));
        assert_eq!(world.take_unheard().len(), 1);
    }
}

#[test]
fn a_kick_does_not_count_a_session_that_an_operator_has_cancelled() {
    let world = World::new(Game::new().track_accounts().on_leave(|_, _, _| Ok(())));
    let ann = world.player("ann");
    let session = serde_json::json!({"session": ann.session()});
    world.deploy(Game::new().track_accounts());
    ann.log_out();
    assert_eq!(world.operator("op").call_by_name("$cancel", &session), Ok(true));
    assert_eq!(world.run(|tx| tx.end_sessions("ann", "go")), Ok(0));
}

#[test]
fn mending_an_account_unlists_only_the_sessions_that_have_gone() {
    let world = World::new(Game::new().track_accounts());
    let ann = world.player("ann");
    world.deploy(Game::new());
    ann.log_out();
    world.deploy(Game::new().track_accounts());
    world.player("ann");
    world.operator("op").call_by_name::<()>("$mend", &serde_json::json!({"keys": ["@account/ann"]})).unwrap();
    world.settle();
    assert_eq!(world.run(|tx| tx.end_sessions("ann", "go")), Ok(1));
}

#[test]
fn an_erasure_ends_a_session_from_before_tracking_though_its_on_resume_has_rejected() {
    let refuse = |tx: &mut Tx, _: &str| tx.create(Ref::named("undone"), Ban).and(Err(reject!("no")));
    let world = World::new(Game::new().on_resume(refuse));
    let ann = world.player("ann");
    world.deploy(Game::new().on_resume(refuse).track_accounts());
    ann.resume().unwrap();
    world.run(|tx| tx.erase_account("ann")).unwrap();
    world.advance(SECOND);
    assert_eq!(ann.ended_because().as_deref(), Some("the account has been erased"));
    assert_eq!(world.traces_of("undone"), [""; 0]);
}

#[test]
fn an_erased_account_leaves_no_trace_and_its_next_owner_gets_none_of_its_replies() {
    let world = World::new(forgetful(Handlers::new()));
    let (annabel, bob) = (world.player("annabel"), world.player("bob"));
    for n in 0..300 {
        annabel.call_with_id(n, note("secret".into())).unwrap();
    }
    for n in 0..20 {
        bob.call(say(format!("room{n}"), "hello".into())).unwrap();
        annabel.call(say(format!("room{n}"), "secret".into())).unwrap();
        annabel.call(whisper(format!("friend{n}"), "secret".into())).unwrap();
    }
    bob.call(whisper("annabel".into(), "secret".into())).unwrap();
    annabel.call(quit()).unwrap();
    assert!(world.try_player("annabel").unwrap_err().message.contains("being erased"));
    world.advance(SECOND);

    assert_eq!([world.traces_of("annabel"), world.traces_of("secret")].concat(), [""; 0]);
    assert_eq!(world.player("annabel").call_with_id(7, note("new".into())), Ok(("new".into(), 1)));
    assert_eq!(world.take_unheard(), []);
}

#[test]
fn whoever_catches_up_gets_a_gap_for_each_message_of_an_erased_account_and_all_the_others() {
    let world = world();
    let (ann, bob, op) = (world.player("ann"), world.player("bob"), world.operator("op"));
    bob.call(say("inn".into(), "".into())).unwrap();
    (0..1100).for_each(|n| [&ann, &bob, &op][n % 3].call(say("inn".into(), "".into())).unwrap());
    let mut ear = bob.listen();
    for speaker in [&ann, &op, &ann, &bob] {
        speaker.call(say("inn".into(), "".into())).unwrap();
    }
    ann.call(whisper("bob".into(), "".into())).unwrap();
    ann.call(quit()).unwrap();
    world.advance(SECOND);
    let heard = ear.deliveries().into_iter().map(|delivery| match delivery {
        Delivery::Message { body, .. } => rmp_serde::from_slice::<String>(&body).unwrap(),
        Delivery::Gap { missed: 1, .. } => "gap".into(),
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(heard), ["gap", "gap", "operator#op: ", "gap", "bob: "]);
}

#[test]
fn an_erasure_whose_handler_fails_waits_for_a_build_that_mends_it() {
    let world = World::new(Game::new().task(quit).on_erase(|_, _| Err(reject!("a bug"))));
    world.player("annabel").call(quit()).unwrap();
    world.advance(60 * SECOND);
    assert!(world.take_unheard()[0].rejection.message.contains("a bug"));
    assert_eq!(world.run(|tx| tx.is_being_erased("annabel")), Ok(true));
    world.deploy(Game::new().on_erase(|_, _| Ok(true)));
    world.settle();
    assert_eq!(world.traces_of("annabel"), [""; 0]);
}

#[test]
fn an_erasure_outlasts_a_handler_that_rejects_with_the_code_missing() {
    let world = World::new(Game::new().task(quit).on_erase(|_, _| Err(reject!(code = "missing", ""))));
    world.player("annabel").call(quit()).unwrap();
    world.advance(60 * SECOND);
    assert!(!world.take_unheard().is_empty());
    world.deploy(Game::new().on_erase(|_, _| Ok(true)));
    world.settle();
    assert_eq!(world.run(|tx| tx.is_being_erased("annabel")), Ok(false));
}

#[test]
fn an_id_holds_for_its_whole_period_and_is_gone_an_eighth_later() {
    let world = World::new(forgetful(Handlers::new()));
    let ann = world.player("ann");
    let notes = |id: &str| ann.call_with_id(id, note("".into())).unwrap().1;
    (0..200).for_each(|n| _ = notes(&format!("early{n}")));
    world.advance(40 * SECOND);
    assert_eq!(notes("late"), 201);
    world.advance(40 * SECOND);
    assert_eq!(notes("early0"), 1);
    world.advance(10 * SECOND);
    assert_eq!((world.traces_of("early"), notes("late")), (vec![], 201));
    world.advance(40 * SECOND);
    assert_eq!(notes("late"), 202);
}

#[test]
fn ids_from_before_tracking_are_erased_once_an_operator_has_listed_them() {
    let world = World::new(Game::new().task(say));
    world.player("anna:bel").call_with_id("a:1", say("inn".into(), "".into())).unwrap();
    world.deploy(add_to(Handlers::new()));
    let track = |keys: Vec<String>| {
        world.operator("op").call_by_name::<()>("$track_ids", &serde_json::json!({"keys": keys}))
    };
    assert_eq!(track(vec!["customer/1:a:b".into()]).unwrap_err().code, "bad_arguments");
    world.track_accounts(unzoned::Unsigned::Keep);
    world.player("anna:bel").call(quit()).unwrap();
    world.advance(SECOND);
    assert_eq!(world.traces_of("bel:a:1"), [""; 0]);
}
