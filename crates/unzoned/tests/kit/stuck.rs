//! Timers and hooks that the runtime refuses, which wait until they can run.

use std::time::Duration;

use unzoned::prelude::*;
use unzoned::testing::World;

const MINUTE: Duration = Duration::from_secs(60);
const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Object, Serialize, Deserialize, Clone)]
struct Ledger {
    gold: u32,
    lines: Vec<String>,
}

fn ledger() -> Ref<Ledger> {
    Ref::named("all")
}

#[task]
fn note(tx: &mut Tx, text: String) -> Result<()> {
    tx.write(ledger())?.lines.push(text);
    Ok(())
}

fn plain() -> Game {
    Game::new().scheduled(note).on_new_world(|tx| tx.create(ledger(), Ledger { gold: 0, lines: Vec::new() }))
}

fn with_hooks() -> Game {
    (plain().grace_period(MINUTE))
        .on_login(|tx, _| note("login".into()).run(tx))
        .on_drop(|tx, _| note("drop".into()).run(tx))
        .on_resume(|tx, _| note("resume".into()).run(tx))
        .on_leave(|tx, _, why| note(format!("{why:?}")).run(tx))
}

/// Meanwhile the ledger has a number that only a newer build can read.
fn with_a_wider_number(world: &World, meanwhile: impl FnOnce()) {
    let before = world.read(ledger());
    world.plant_raw("ledger/all", &serde_json::json!({"gold": 1u64 << 40, "lines": before.lines}));
    meanwhile();
    world.plant(ledger(), before);
}

fn lines(world: &World) -> Vec<String> {
    world.read(ledger()).lines
}

#[test]
fn a_timer_that_meets_a_wider_number_runs_once_it_can() {
    let world = World::new(plain());
    world.run(|tx| tx.schedule_after(MINUTE, note("due".into()))).unwrap();
    with_a_wider_number(&world, || world.advance(2 * MINUTE));
    assert_eq!(Vec::from_iter(world.take_unheard().iter().map(|it| &*it.rejection.code)), ["wrong_type"]);
    world.advance(MINUTE);
    assert_eq!(lines(&world), ["due"]);
}

#[test]
fn timers_wait_a_week_for_their_task_and_a_periodic_one_makes_up_its_runs() {
    let world = World::new(plain());
    world.run(|tx| tx.schedule_after(MINUTE, note("once".into()))).unwrap();
    world.run(|tx| tx.schedule_every(WEEK / 2, note("again".into()))).unwrap();
    world.deploy(Game::new());
    world.advance(WEEK);
    world.deploy(plain());
    world.advance(MINUTE);
    assert_eq!(lines(&world), ["once", "again", "again"]);
}

#[test]
fn a_timer_that_would_make_an_object_too_large_waits_for_room_unless_it_is_cancelled() {
    let world = World::new(plain());
    world.plant(ledger(), Ledger { gold: 0, lines: vec!["a".repeat(1_040_000)] });
    let [_, second] = ["b", "c"].map(|it| world.run(|tx| tx.schedule(note(it.repeat(10_000)))).unwrap());
    world.settle();
    assert_eq!(world.run(|tx| tx.cancel(&second)), Ok(true));
    world.plant(ledger(), Ledger { gold: 0, lines: Vec::new() });
    world.advance(MINUTE);
    assert!(lines(&world) == ["b".repeat(10_000)]);
}

#[test]
fn hooks_that_meet_a_wider_number_run_later_and_in_order() {
    let world = World::new(with_hooks());
    let ann = world.player("ann");
    with_a_wider_number(&world, || {
        ann.disconnect();
        world.advance(WEEK);
        assert_eq!(ann.resume().unwrap_err().code, "unavailable");
        assert_eq!(world.try_player("bob").unwrap_err().code, "unavailable");
    });
    ann.resume().unwrap();
    with_a_wider_number(&world, || ann.log_out());
    world.advance(MINUTE);
    assert_eq!(lines(&world), ["login", "drop", "resume", "LoggedOut"]);
}

#[test]
fn a_session_waits_for_a_build_that_has_the_hooks_with_which_it_logged_in() {
    for older in [plain(), plain().on_drop(|tx, _| note("drop".into()).run(tx))] {
        let world = World::new(with_hooks());
        let ann = world.player("ann");
        world.deploy(older);
        ann.disconnect();
        world.advance(WEEK);
        world.deploy(with_hooks());
        world.advance(WEEK);
        assert_eq!(lines(&world), ["login", "drop", "Expired"]);
    }
}

fn purses() -> Map<String, u32> {
    Map::named("purses")
}

/// Does not pass on the runtime's errors.
#[task]
fn note_carelessly(tx: &mut Tx, how: String) -> Result<()> {
    match &*how {
        "unwrap" => tx.write(ledger()).unwrap().lines.push(how),
        "reject" => tx.write(ledger()).map_err(|_| reject!("there is no ledger"))?.lines.push(how),
        _ => note(format!("{:?}", purses().get(tx, &how).unwrap())).run(tx)?,
    }
    Ok(())
}

#[test]
fn a_timer_or_a_hook_that_hides_why_it_could_not_read_an_object_runs_once_it_can() {
    let game = plain().scheduled(note_carelessly);
    let world = World::new(game.on_leave(|tx, _, _| note_carelessly("unwrap".into()).run(tx)));
    let ann = world.player("ann");
    world.run(|tx| tx.schedule_after(MINUTE, note_carelessly("reject".into()))).unwrap();
    with_a_wider_number(&world, || world.advance(2 * MINUTE));
    world.advance(MINUTE);
    assert_eq!(lines(&world), ["reject"]);
    with_a_wider_number(&world, || ann.log_out());
    world.advance(MINUTE);
    assert_eq!(lines(&world), ["reject", "unwrap"]);
}

#[test]
fn a_timer_that_hides_why_it_could_not_read_a_maps_value_runs_once_it_can() {
    let world = World::new(plain().scheduled(note_carelessly));
    let (wider, ann) = (Map::<String, u64>::named("purses"), String::from("ann"));
    world.run(|tx| wider.insert(tx, &ann, 1 << 40)).unwrap();
    world.run(|tx| tx.schedule(note_carelessly(ann.clone()))).unwrap();
    world.advance(MINUTE);
    world.run(|tx| wider.insert(tx, &ann, 5)).unwrap();
    world.advance(MINUTE);
    assert_eq!(lines(&world), ["Some(5)"]);
}

#[task]
fn count_tolls_carelessly(tx: &mut Tx) -> Result<()> {
    let tolls = Map::<u32, u32>::named("tolls").page(tx, None, 10).unwrap();
    note(format!("{} tolls", tolls.entries.len())).run(tx)
}

#[test]
fn a_timer_that_hides_why_it_could_not_read_a_maps_key_runs_once_it_can() {
    let world = World::new(plain().scheduled(count_tolls_carelessly));
    let wider = Map::<u64, u32>::named("tolls");
    world.run(|tx| wider.insert(tx, &(1 << 40), 5)).unwrap();
    world.run(|tx| tx.schedule(count_tolls_carelessly())).unwrap();
    world.advance(MINUTE);
    world.run(|tx| wider.remove(tx, &(1 << 40))).unwrap();
    world.advance(MINUTE);
    assert_eq!(lines(&world), ["0 tolls"]);
}
