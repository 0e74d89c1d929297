//! What a live query may do, and who may watch it.

use std::collections::BTreeMap;

use serde_json::json;
use unzoned::host::{Access, Call, Host, Logic, Missing, Origin, Value, ViewId};
use unzoned::prelude::*;
use unzoned::testing::World;
use unzoned::{Handlers, Key};

#[derive(Object, Codec, Clone)]
#[index(by_owner = (owner, worth))]
struct Gem {
    owner: String,
    worth: u64,
}

#[task]
fn dig(tx: &mut Tx, worth: u64) -> Result<()> {
    tx.insert(Gem { owner: tx.caller().into(), worth }).map(drop)
}

#[task]
fn best_of(tx: &Tx, owner: String, count: usize) -> Result<Vec<u64>> {
    Ok(Gem::by_owner().prefix(owner).rev().page(tx, count)?.entries.iter().map(|(_, it)| it.worth).collect())
}

#[task]
fn misbehave(tx: &Tx, how: u8) -> Result<()> {
    match how {
        0 => _ = tx.caller(),
        1 => _ = tx.is_operator(),
        2 => _ = tx.now_ms(),
        3 => _ = tx.rng(),
        4 => _ = tx.insert(Gem { owner: "nobody".into(), worth: 1 })?,
        _ => return Err(reject!(code = "closed", "come back tomorrow")),
    }
    Ok(())
}

#[task]
fn length(tx: &Tx, queue: Queue<u8>) -> Result<bool> {
    queue.is_empty(tx)
}

/// It reads each gem twice.
#[task]
fn search(tx: &Tx, gems: u32) -> Result<()> {
    (0..2 * gems).try_for_each(|it| tx.exists(Ref::<Gem>::named(it % gems)).map(drop))
}

#[task]
fn echo(_: &Tx, counts: BTreeMap<u32, u32>, small: f32, large: f64) -> Result<String> {
    Ok(format!("{counts:?} {small:?} {large:?}"))
}

fn world() -> World {
    let game = Game::new().indexes::<Gem>().task(dig).live_query(live::anyone, search);
    let game = game.task(echo).live_query(live::anyone, echo);
    let game = game.live_query(|tx, (owner, _)| Ok(owner == tx.caller()), best_of);
    World::new(game.live_query(live::anyone, misbehave).live_query(live::anyone, length))
}

#[test]
fn a_live_query_is_shown_to_those_whom_its_rule_lets_have_these_arguments() {
    let world = world();
    let [ann, bob] = ["ann", "bob"].map(|name| world.player(name));
    assert_eq!(ann.live(best_of("ann".into(), 2)), Ok(vec![]));
    [5, 9, 7].into_iter().for_each(|worth| ann.call(dig(worth)).unwrap());
    assert_eq!(ann.live(best_of("ann".into(), 2)), Ok(vec![9, 7]));
    assert_eq!(bob.live(best_of("ann".into(), 2)).unwrap_err().code, "forbidden");
}

#[test]
fn a_live_query_is_no_task_and_a_task_is_no_live_query() {
    let ann = world().player("ann");
    assert_eq!(ann.call(best_of("bob".into(), 2)).unwrap_err().code, "unknown_task");
    assert!(ann.live(dig(1)).unwrap_err().message.contains("no live query `dig`"));
}

#[test]
fn a_live_query_that_writes_or_depends_on_more_than_the_world_is_refused_with_the_reason() {
    let ann = world().player("ann");
    for (how, reason) in (0..).zip(["share one run"; 4].into_iter().chain(["may only read", "tomorrow"])) {
        let why = ann.live(misbehave(how)).unwrap_err();
        assert!(why.message.contains(reason), "{how}: {why}");
    }
}

#[test]
fn a_live_querys_arguments_are_checked_as_a_tasks_are() {
    let ann = world().player("ann");
    let code = |name, args| ann.live_by_name::<()>(name, &args).unwrap_err().code;
    assert_eq!(code("best_of", json!({"owner": "ann"})), "bad_arguments");
    assert_eq!(code("best_of", json!(["ann", 2])), "bad_arguments");
    assert_eq!(code("best_of", json!({"owner": "ann", "count": 999})), "too_large");
    assert_eq!(code("length", json!({"queue": Queue::<u8>::named("secret")})), "forbidden");
}

#[test]
fn a_live_query_gets_the_arguments_that_a_task_would_though_json_cannot_say_them() {
    let ann = world().player("ann");
    for (counts, small, large) in
        [(0, 0.1, -0.0), (2, 0.1, 1.0), (0, 7.038531e-26, 1.0), (0, f32::NAN, 1.0), (0, 0.1, f64::INFINITY)]
    {
        let task = || echo((0..counts).map(|it| (it, 7)).collect(), small, large);
        assert_eq!(ann.live(task()).unwrap(), ann.call(task()).unwrap());
    }
    for bytes in [&[][..], &[0x81], &[0x80, 0x80], &[0xdf, 0xff, 0xff, 0xff, 0xff], &[0xc1]] {
        let key = format!("@live:echo/{}", json!({ "$msgpack": bytes }));
        let game = Handlers::new().live_query(live::anyone, echo);
        let origin = Origin::Watcher { operator: false };
        let call = Call { name: "watch", args: key.as_bytes(), caller: "", origin, now_ms: 0, seed: &0 };
        assert_eq!(game.run(&call, &mut Nameless).unwrap_err().code, "bad_arguments");
    }
}

#[test]
fn a_live_query_may_read_512_objects_and_no_more() {
    let ann = world().player("ann");
    assert_eq!(ann.live(search(512)), Ok(()));
    assert_eq!(ann.live(search(513)).unwrap_err().code, "too_large");
}

/// A cell that has handed all of its slots over.
struct Nameless;

impl Host for Nameless {
    fn get(&mut self, _: &Key, _: Access) -> Result<Option<Value>, Missing> {
        Ok(None)
    }

    fn mint(&mut self, kind: &str) -> Key {
        panic!("it has no name for a `{kind}`")
    }
}

#[test]
fn neither_a_live_query_nor_a_rule_asks_its_cell_for_a_name() {
    let rule = |tx: &Tx, _: &(u8,)| tx.insert(Gem { owner: "nobody".into(), worth: 1 }).map(|_| true);
    let game = Handlers::new().indexes::<Gem>().live_query(rule, misbehave).number_views_from_zero();
    for origin in [Origin::Watcher { operator: false }, Origin::View(ViewId(0))] {
        let args = br#"@live:misbehave/{"how":4}"#;
        let call = Call { name: "watch", args, caller: "", origin, now_ms: 0, seed: &0 };
        let why = game.run(&call, &mut Nameless).unwrap_err();
        assert!(why.code == "forbidden" && why.message.contains("may only read"), "{why}");
    }
}
