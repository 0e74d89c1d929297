//! Players who come and go, and what they may watch.

use std::time::Duration;

use unzoned::prelude::*;
use unzoned::testing::{Options, World};

const GRACE: Duration = Duration::from_secs(30);

#[derive(Object, Serialize, Deserialize, Clone, Default)]
struct Diary(Vec<String>);

#[task]
fn note(tx: &mut Tx, what: String) -> Result<()> {
    tx.write(Ref::<Diary>::singleton())?.0.push(format!("{} {what} {}", tx.caller(), tx.now_ms() / 1000));
    if tx.caller() == "eve" { Err(reject!("you are banned")) } else { Ok(()) }
}

fn world() -> World {
    let game = Game::new()
        .task(note)
        .on_new_world(|tx| tx.create(Ref::singleton(), Diary::default()))
        .on_login(|tx, _| note("logs in".into()).run(tx))
        .on_drop(|tx, _| note("drops".into()).run(tx))
        .on_resume(|tx, _| note("resumes".into()).run(tx))
        .on_leave(|tx, _, why| note(format!("{why:?}")).run(tx))
        .grace_period(GRACE);
    World::with_options(game, Options { now_ms: 0, ..Options::default() })
}

fn diary(world: &World) -> String {
    world.read(Ref::<Diary>::singleton()).0.join(", ")
}

#[test]
fn a_player_who_resumes_within_the_grace_period_has_not_left() {
    let world = world();
    let ann = world.player("ann");
    ann.disconnect();
    world.advance(GRACE - Duration::from_millis(1));
    ann.resume().unwrap();
    world.advance(GRACE);
    ann.log_out();
    assert_eq!(diary(&world), "ann logs in 0, ann drops 0, ann resumes 29, ann LoggedOut 59");
}

#[test]
fn a_session_expires_in_its_turn_among_the_timers() {
    let world = world();
    let ann = world.player("ann");
    for seconds in [20, 40] {
        world.run(|tx| tx.schedule_after(Duration::from_secs(seconds), note("timer".into()))).unwrap();
    }
    ann.disconnect();
    world.advance(2 * GRACE);
    assert_eq!(diary(&world), "ann logs in 0, ann drops 0,  timer 20, ann Expired 30,  timer 40");
    assert_eq!(ann.resume().unwrap_err().code, "unknown_session");
}

#[test]
fn a_resume_before_the_drop_was_noticed_runs_both_hooks() {
    let world = world();
    world.player("ann").resume().unwrap();
    assert_eq!(diary(&world), "ann logs in 0, ann drops 0, ann resumes 0");
}

#[test]
fn a_refused_login_and_an_operator_leave_no_trace() {
    let world = world();
    assert_eq!(world.try_player("eve").unwrap_err().message, "you are banned");
    world.operator("root").log_out();
    assert_eq!(diary(&world), "");
}

#[test]
#[should_panic(expected = "call `resume` first")]
fn a_disconnected_player_can_send_nothing() {
    let ann = world().player("ann");
    ann.disconnect();
    let _ = ann.call(note("speaks".into()));
}

#[test]
fn a_watcher_gets_the_first_view_whose_rule_lets_it_in() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Hand(Vec<u8>);
    let game = Game::new()
        .watch(watch::owner, |hand: &Hand| format!("{:?}", hand.0))
        .watch(watch::operators, |hand: &Hand| format!("{} cards", hand.0.len()));
    let (world, hand) = (World::new(game), Ref::named("ann"));
    assert_eq!(world.player("ann").watch::<String>(&hand), Ok(None));

    world.plant(&hand, Hand(vec![3, 9]));
    assert_eq!(world.player("ann").watch(&hand), Ok(Some("[3, 9]".to_owned())));
    assert_eq!(world.operator("root").watch(&hand), Ok(Some("2 cards".to_owned())));
    assert_eq!(world.player("bob").watch::<String>(&hand).unwrap_err().code, "forbidden");
}
