//! How an attempt ends early, and what it knows of its caller, the time and chance.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use serde_json::json;
use unzoned_api::host::{Access, Call, Host, Logic, MAX_DECODED_BYTES, Missing, Origin, Value};
use unzoned_api::prelude::*;
use unzoned_api::{Handlers, Key};

use crate::world::{NOW_MS, Player, World, assert_rejected, call, pack, pay, player};

#[test]
fn a_games_own_rejection_as_missing_is_not_the_error_that_ends_an_attempt() {
    let mut world = World::new();
    world.elsewhere.insert("player/2".into());
    static ARE_APART: AtomicBool = AtomicBool::new(false);
    let outcome = world.run(|tx| {
        let ending = tx.read(player(2)).map(drop);
        ARE_APART.store(ending != Err(reject!(code = "missing", "")), Relaxed);
        ending
    });
    assert_rejected(outcome, "missing", "");
    assert!(ARE_APART.load(Relaxed));
    assert_eq!(reject!(code = "missing", "").to_string(), "");
}

#[test]
fn an_attempt_is_over_once_an_object_is_missing_even_if_the_handler_carries_on() {
    let mut world = World::new();
    world.elsewhere.insert("player/2".into());
    let outcome = world.run(|tx| {
        tx.write(player(1))?.gold = 0;
        let _ = tx.read(player(2));
        let _ = tx.create(player(2), Player { gold: 0 });
        let _ = tx.read(player(3));
        let _ = tx.prefetch([player(4).for_read()]);
        Ok(())
    });
    assert_rejected(outcome, "missing", "");
    assert_eq!(world.asked, [("player/1".into(), Access::Write), ("player/2".into(), Access::Read)]);
}

#[test]
fn a_handler_is_never_told_that_a_name_is_free_before_that_is_known() {
    static WAS_TOLD: AtomicBool = AtomicBool::new(false);
    let create = |tx: &mut Tx| {
        tx.create(player(2), Player { gold: 0 })?;
        WAS_TOLD.store(true, Relaxed);
        Ok(())
    };
    let mut world = World::new();
    world.elsewhere.insert("player/2".into());
    assert_rejected(world.run(create), "missing", "");
    world.elsewhere.clear();
    assert_rejected(world.run(create), "already_exists", "player/2");
    assert!(!WAS_TOLD.load(Relaxed), "the handler ran on in a world without player/2");
}

#[test]
fn a_handler_that_keeps_trying_after_an_object_is_missing_is_stopped() {
    static TRIES: AtomicU64 = AtomicU64::new(0);
    let take_a_free_name = |tx: &mut Tx| {
        let is_free = |&name: &u64| {
            TRIES.fetch_add(1, Relaxed);
            tx.exists(player(name)).is_ok_and(|exists| !exists)
        };
        tx.create(player((1..1_000_000).find(is_free).unwrap_or(0)), Player { gold: 7 })
    };
    let mut world = World::new();
    world.elsewhere.insert("player/2".into());
    assert_rejected(world.run(take_a_free_name), "missing", "");
    assert!(TRIES.load(Relaxed) < 5000, "it would have gone on for ever");
    world.elsewhere.clear();
    world.run(take_a_free_name).unwrap();
    assert_eq!(world.gold(3), Some(7));
}

#[test]
fn unwrapping_a_missing_object_is_not_reported_as_a_panic() {
    let mut world = World::new();
    world.elsewhere.insert("player/2".into());
    let outcome = world.run(|tx| {
        tx.read(player(2)).unwrap();
        Ok(())
    });
    assert_rejected(outcome, "missing", "");
}

#[test]
fn an_object_that_may_be_read_but_not_written_here_ends_the_attempt_at_the_write() {
    struct Copies(World);
    impl Host for Copies {
        fn get(&mut self, key: &Key, access: Access) -> Result<Option<Value>, Missing> {
            if access == Access::Write { Err(Missing) } else { self.0.get(key, access) }
        }
        fn mint(&mut self, kind: &str) -> Key {
            self.0.mint(kind)
        }
    }
    let game = Handlers::new().on_new_world(|tx| {
        tx.write(player(1))?.gold = tx.read(player(1))?.gold + 1;
        Ok(())
    });
    let call = Call { origin: Origin::NewWorld, ..call("", &[]) };
    assert_rejected(game.run(&call, &mut Copies(World::new())), "missing", "");
}

#[test]
fn abandoning_an_attempt_allocates_nothing() {
    let (mut world, game) = (World::new(), Handlers::new().task(pay));
    let args = pack(&json!({"to": 2, "gold": 1}));
    world.elsewhere.insert("player/1".into());
    let mut attempt = || assert!(world.attempt(&game, call("pay", &args)).is_err());
    attempt();
    assert_eq!(allocation_counter::measure(attempt).count_total, 0);
}

#[test]
fn prefetching_asks_for_everything_before_it_gives_up() {
    let mut world = World::new();
    world.elsewhere.extend(["player/1".into(), "player/2".into()]);
    let outcome = world.run(|tx| tx.prefetch([player(1).for_read(), player(2).for_write()]));
    assert_rejected(outcome, "missing", "");
    assert_eq!(world.asked, [("player/1".into(), Access::Read), ("player/2".into(), Access::Write)]);
}

#[test]
fn a_panic_rejects_its_task_and_says_where_it_was() {
    #[task]
    fn explode(tx: &mut Tx) -> Result<()> {
        let mut me = tx.write(player(1))?;
        me.gold = 0;
        panic!("gold is {}", me.gold)
    }
    let (mut world, game) = (World::new(), Handlers::new().task(explode).task(pay));
    assert_rejected(world.send(&game, "explode", json!({})), "panicked", "gold is 0");
    assert_rejected(world.send(&game, "explode", json!({})), "panicked", "attempts.rs:");
    assert_eq!(world.send(&game, "pay", json!({"to": 2, "gold": 1})), Ok(json!(99)));
}

/// Gold must be paid out, and never just dropped.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Escrow(u64);

impl Drop for Escrow {
    fn drop(&mut self) {
        assert!(self.0 == 0, "gold was dropped");
    }
}

#[test]
fn a_panic_while_a_tasks_objects_are_dropped_costs_only_that_task() {
    let hold = |tx: &Tx| tx.insert(Escrow(5)).and_then(|_| tx.insert(Escrow(6)));
    let mut world = World::new();
    assert_rejected(world.eval(move |tx| hold(tx).and(Err::<(), _>(reject!("no")))), "rejected", "no");
    assert_rejected(world.eval(hold), "panicked", "gold was dropped");
    assert_rejected(world.run(|tx| Queue::named(1).push(tx, Escrow(5))), "panicked", "gold was dropped");
}

#[test]
fn a_panic_while_a_cached_object_is_dropped_goes_no_further() {
    let mut world = World::new();
    world.put("escrow", json!(5));
    assert_eq!(world.eval(|tx| Ok(tx.read(Ref::<Escrow>::singleton())?.0)), Ok(5));
    world.objects.clear();
}

/// A known bug: `journal/bugs/two-panics-in-drop.md`. The test starts itself again, as the process that may end.
#[test]
#[should_panic(expected = "dropping a cached object has ended the process")]
fn known_bug_two_panics_that_only_the_cached_copy_of_a_written_object_has_go_no_further() {
    const IS_CHILD: &str = "UNZONED_TEST_DROPS_TWO_ESCROWS";
    fn unpaid() -> Escrow {
        Escrow(5)
    }
    #[derive(Serialize, Deserialize, Clone)]
    struct Side {
        #[serde(skip, default = "unpaid")]
        _held: Escrow,
    }
    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Deal([Side; 2]);
    if std::env::var_os(IS_CHILD).is_some() {
        let mut world = World::new();
        world
            .run(|tx| tx.create(Ref::singleton(), Deal([0; 2].map(|gold| Side { _held: Escrow(gold) }))))
            .unwrap();
        return world.objects.clear();
    }
    let mut child = Command::new("sh");
    child.args(["-c", r#"ulimit -c 0; exec "$0" two_panics_that_only_the_cached_copy"#]);
    let ending = child.arg(std::env::current_exe().unwrap()).env(IS_CHILD, "").output().unwrap().status;
    assert!(ending.code().is_some(), "dropping a cached object has ended the process");
}

#[test]
fn a_panic_in_the_host_is_not_blamed_on_the_handler() {
    struct Broken;
    impl Host for Broken {
        fn get(&mut self, _: &Key, _: Access) -> Result<Option<Value>, Missing> {
            panic!("a broken invariant")
        }
        fn mint(&mut self, _: &str) -> Key {
            panic!("a broken invariant")
        }
    }
    let (game, args) = (Handlers::new().task(pay), pack(&json!({"to": 2, "gold": 1})));
    assert!(catch_unwind(AssertUnwindSafe(|| game.run(&call("pay", &args), &mut Broken))).is_err());
}

#[test]
fn other_errors_and_codes_of_the_games_own_become_rejections() {
    assert_rejected(World::new().run(|_| Ok("x".parse::<u8>().map(drop)?)), "rejected", "invalid digit");
    assert_rejected(World::new().run(|_| Err(reject!(code = "sunk", "{} holes", 3))), "sunk", "3 holes");
}

#[test]
fn a_task_can_run_another_as_part_of_itself() {
    let mut world = World::new();
    world.run(|tx| pay(player(2), 10).run(tx).map(drop)).unwrap();
    assert_eq!((world.gold(1), world.gold(2)), (Some(90), Some(110)));
}

#[test]
fn the_caller_the_time_and_chance_all_come_from_the_call() {
    #[task]
    fn look(tx: &mut Tx) -> Result<(String, u64, [u64; 2])> {
        Ok((tx.caller().into(), tx.now_ms(), [tx.rng().random(), tx.rng().random()]))
    }
    let look = |seed: u64| -> (String, u64, [u64; 2]) {
        let effects =
            World::new().attempt(&Handlers::new().task(look), Call { seed: &seed, ..call("look", &[]) });
        rmp_serde::from_slice(&effects.unwrap().reply).unwrap()
    };
    let (caller, now_ms, draws) = look(1);
    assert_eq!((caller.as_str(), now_ms), ("1", NOW_MS));
    assert_ne!(draws[0], draws[1]);
    assert_eq!(look(1).2, draws);
    assert_ne!(look(2).2, draws);
}

#[test]
fn an_attempt_offers_to_pause_by_what_it_has_decoded_though_that_is_each_object_twice() {
    static DECODINGS: AtomicU64 = AtomicU64::new(0);
    fn count<'de, D: serde::Deserializer<'de>>(from: D) -> Result<String, D::Error> {
        DECODINGS.fetch_add(1, Relaxed);
        String::deserialize(from)
    }
    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Tome(#[serde(deserialize_with = "count")] String);
    struct Library;
    impl Host for Library {
        fn get(&mut self, _: &Key, _: Access) -> Result<Option<Value>, Missing> {
            Ok(Some(Value::new(pack(&json!("a".repeat(MAX_DECODED_BYTES / 8))).into())))
        }
        fn mint(&mut self, _: &str) -> Key {
            unreachable!("nothing is created")
        }
        fn pause(&mut self) -> Result<(), Missing> {
            Err(Missing)
        }
    }
    let game = Handlers::new()
        .on_new_world(|tx| (0..20u64).try_for_each(|n| tx.read(Ref::<Tome>::named(n)).map(drop)));
    assert!(game.run(&Call { origin: Origin::NewWorld, ..call("", &[]) }, &mut Library).is_err());
    assert_eq!(DECODINGS.load(Relaxed), 8);
}
