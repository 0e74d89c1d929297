//! What clients send, well formed and hostile.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use serde_json::json;
use unzoned_api::Handlers;
use unzoned_api::host::Logic;
use unzoned_api::prelude::*;

use crate::world::{Player, World, assert_rejected, call, pack, pay};

#[test]
fn bad_arguments_are_rejected_with_the_name_of_the_one_at_fault() {
    let check = |args, code, message| {
        assert_rejected(World::new().send(&Handlers::new().task(pay), "pay", args), code, message);
    };
    check(json!({"to": 2}), "bad_arguments", "missing field `gold`");
    check(json!({"to": 2, "gold": 1, "tip": 1}), "bad_arguments", "`tip`, expected `to` or `gold`");
    check(json!({"to": 2, "gold": -1}), "bad_arguments", "bad argument `gold` for `pay`");
    check(json!({"to": 2, "gold": "all"}), "bad_arguments", "`gold` for `pay`: a value has the wrong type");
    check(json!({"to": 2.5, "gold": 1}), "bad_arguments", "expected a name of kind `player`");
    check(json!({"to": "x".repeat(257), "gold": 1}), "bad_arguments", "at most 256 bytes");
    check(json!({"to": "ship/2", "gold": 1}), "wrong_type", "kind `player`, but `ship/2` is of kind `ship`");
    check(json!({"to": "$s/2", "gold": 1}), "wrong_type", "expected the kind `player`");
    check(json!([2, 1]), "bad_arguments", "as a map");
}

#[test]
fn the_codec_reads_arguments_in_any_order_and_leaves_all_doubt_to_serde() {
    fn seven() -> Option<u8> {
        Some(7)
    }
    #[task]
    fn hail(
        _tx: &mut Tx,
        to: Ref<Player>,
        x: u8,
        loud: Option<u8>,
        #[serde(default = "seven")] n: Option<u8>,
    ) -> Result<String> {
        Ok(format!("{to} {x} {loud:?} {n:?}"))
    }
    let game = Handlers::new().task(hail);
    let peek = |args: &[u8]| {
        let mut keys = Vec::new();
        game.peek_references("hail", args, &mut keys).then(|| keys[0].to_string())
    };
    for (args, is_quick, reply) in [
        (json!({"loud": 1, "n": 2, "to": 3, "x": 4}), true, Some("player/3 4 Some(1) Some(2)")),
        (json!({"n": null, "to": 3, "x": 4}), true, Some("player/3 4 None None")),
        (json!({"to": 3, "x": 4}), false, Some("player/3 4 None Some(7)")),
        (json!({"n": 2, "to": 3}), false, None),
        (json!({"n": 2, "to": 3, "x": 4, "y": 5}), false, None),
    ] {
        assert_eq!(peek(&pack(&args)).as_deref(), is_quick.then_some("player/3"), "{args}");
        assert_eq!(World::new().send(&game, "hail", args).ok(), reply.map(|it| json!(it)));
    }
    assert_eq!(peek(b"\x84\xa1n\x02\xa2to\x03\xa1x\x04\xa1x\x05"), None, "`x` is given twice");
}

#[test]
fn optional_arguments_may_be_left_out_and_may_share_the_tasks_name() {
    #[task]
    fn quest(_tx: &mut Tx, quest: Option<u8>, #[serde(default)] mut r#type: u8) -> Result<u8> {
        r#type += quest.unwrap_or(1);
        Ok(r#type)
    }
    let send = |args| World::new().send(&Handlers::new().task(quest), "quest", args);
    assert_eq!(send(json!({})), Ok(json!(1)));
    assert_eq!(send(json!(null)), Ok(json!(1)));
    assert_eq!(send(json!({"quest": 2, "type": 3})), Ok(json!(5)));
}

#[test]
fn no_cut_or_altered_byte_makes_decoding_panic() {
    let (game, good) = (Handlers::new().task(pay), pack(&json!({"to": "player/2", "gold": 10})));
    for at in 0..good.len() {
        assert_rejected(World::new().attempt(&game, call("pay", &good[..at])), "bad_arguments", "");
        for byte in 0..=u8::MAX {
            let mut altered = good.clone();
            altered[at] = byte;
            let outcome = World::new().attempt(&game, call("pay", &altered));
            assert!(outcome.err().is_none_or(|rejection| rejection.code != "panicked"), "{altered:?}");
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Doll {
    In(Box<Doll>),
    End,
}

#[task]
fn unpack(_tx: &mut Tx, _doll: Doll) -> Result<()> {
    Ok(())
}

#[test]
fn deep_arguments_are_refused_before_they_can_overflow_the_stack() {
    let game = Handlers::new().task(unpack);
    let nested =
        |depth: usize| [&b"\x81\xa5_doll"[..], &b"\x81\xa2In".repeat(depth - 2), b"\xa3End"].concat();
    World::new().attempt(&game, call("unpack", &nested(64))).unwrap();
    for args in [nested(65), nested(1_000_000)] {
        assert_rejected(World::new().attempt(&game, call("unpack", &args)), "bad_arguments", "64 deep");
        assert!(game.references("unpack", &args).is_empty());
    }
}

#[test]
fn decoding_stops_after_some_thousands_of_values() {
    static DECODED: AtomicUsize = AtomicUsize::new(0);
    #[derive(Serialize, Deserialize, Clone)]
    #[serde(from = "Ref<Player>")]
    struct Target(Ref<Player>);
    impl From<Ref<Player>> for Target {
        fn from(player: Ref<Player>) -> Target {
            DECODED.fetch_add(1, Relaxed);
            Target(player)
        }
    }
    #[task]
    fn broadside(_tx: &mut Tx, targets: Vec<Target>) -> Result<usize> {
        Ok(targets.len())
    }
    let (mut world, game) = (World::new(), Handlers::new().task(broadside));
    assert_eq!(world.send(&game, "broadside", json!({"targets": vec![1; 8000]})), Ok(json!(8000)));

    let flood = json!({"targets": vec![1; 260_000]});
    DECODED.store(0, Relaxed);
    assert_rejected(world.send(&game, "broadside", flood.clone()), "bad_arguments", "at most 8192 values");
    assert!(game.references("broadside", &pack(&flood)).is_empty());
    assert!(DECODED.load(Relaxed) <= 2 * 8192);

    let last_is_wrong = [vec![json!(1); 8000], vec![json!("ship/1")]].concat();
    DECODED.store(0, Relaxed);
    assert_rejected(
        world.send(&game, "broadside", json!({"targets": last_is_wrong})),
        "wrong_type",
        "ship/1",
    );
    assert_eq!(DECODED.load(Relaxed), 8000);
}

#[test]
fn plain_numbers_and_the_arguments_of_a_scheduled_task_are_not_counted() {
    #[task]
    fn chart(_tx: &mut Tx, ink: Bytes, names: Vec<String>) -> Result<usize> {
        Ok(ink.len() + names.len())
    }
    let (mut world, game) = (World::new(), || Handlers::new().task(chart));
    assert_eq!(
        world.send(&game(), "chart", json!({"ink": vec![1; 100_000], "names": []})),
        Ok(json!(100_000))
    );
    let many = |tx: &mut Tx| tx.schedule(chart(Bytes::new(), vec![String::new(); 20_000])).map(drop);
    world.run_in(game(), many).unwrap();
}

#[test]
fn a_type_that_recurses_without_reading_a_byte_cannot_overflow_the_stack() {
    #[derive(Serialize, Deserialize)]
    struct Chain(Option<Box<Chain>>);
    #[task]
    fn pull(_tx: &mut Tx, _chain: Chain) -> Result<()> {
        Ok(())
    }
    let outcome = World::new().send(&Handlers::new().task(pull), "pull", json!({"_chain": 1}));
    assert_rejected(outcome, "bad_arguments", "64 deep");
}

#[test]
fn a_task_whose_arguments_could_not_be_read_back_is_not_scheduled() {
    let outcome = World::new().run_in(Handlers::new().scheduled(unpack), |tx| {
        tx.schedule(unpack((0..100).fold(Doll::End, |doll, _| Doll::In(Box::new(doll))))).map(drop)
    });
    assert_rejected(outcome, "bad_arguments", "64 deep");
}

#[test]
fn a_panic_in_a_games_own_decoder_is_contained() {
    #[derive(Serialize, Deserialize)]
    #[serde(from = "u8")]
    struct Trap;
    impl From<u8> for Trap {
        fn from(_: u8) -> Trap {
            panic!("sprung")
        }
    }
    #[task]
    fn step(_tx: &mut Tx, _on: Trap) -> Result<()> {
        Ok(())
    }
    let (game, args) = (Handlers::new().task(step), json!({"_on": 1}));
    assert!(game.references("step", &pack(&args)).is_empty());
    assert_rejected(World::new().send(&game, "step", args), "panicked", "sprung");
}

#[test]
fn a_rejection_never_echoes_much_of_what_was_sent() {
    let args = json!({"to": 2, "gold": "é".repeat(100_000)});
    assert!(World::new().send(&Handlers::new().task(pay), "pay", args).unwrap_err().message.len() <= 1024);
}

#[test]
fn a_number_beyond_its_parameters_range_is_rejected_and_not_cast() {
    #[task]
    fn grant(_tx: &mut Tx, gold: u128, debt: i128, rate: f32) -> Result<String> {
        Ok(format!("{gold} {debt} {rate}"))
    }
    let game = Handlers::new().task(grant);
    let send = |args| World::new().send(&game, "grant", args);
    assert_rejected(send(json!({"gold": -1, "debt": 0, "rate": 0})), "bad_arguments", "`gold`");
    assert_rejected(send(json!({"gold": 1, "debt": 0, "rate": -1e39})), "bad_arguments", "`rate`");
    assert_eq!(
        send(json!({"gold": u64::MAX, "debt": -1, "rate": 0.1})).unwrap(),
        "18446744073709551615 -1 0.1"
    );
    let widest = rmp_serde::to_vec_named(&grant(u128::MAX, i128::MIN, f32::INFINITY)).unwrap();
    let reply = World::new().attempt(&game, call("grant", &widest)).unwrap().reply;
    assert_eq!(reply, pack(&json!(format!("{} {} inf", u128::MAX, i128::MIN))));
}

#[test]
fn a_number_too_large_for_an_f32_is_rejected_beside_an_ignored_infinity() {
    #[derive(Clone, serde::Serialize, serde::Deserialize)]
    #[serde(tag = "is")]
    enum Order {
        Sail { speed: f32 },
    }
    #[derive(serde::Serialize)]
    struct Sent {
        is: &'static str,
        speed: f64,
        spare: f64,
    }
    #[task]
    fn obey(_tx: &mut Tx, order: Order) -> Result<Order> {
        Ok(order)
    }
    let order = Sent { is: "Sail", speed: 1e39, spare: f64::INFINITY };
    let args = rmp_serde::to_vec_named(&std::collections::BTreeMap::from([("order", order)])).unwrap();
    let outcome = World::new().attempt(&Handlers::new().task(obey), crate::world::call("obey", &args));
    assert!(outcome.is_err(), "it has become infinite");
}

#[test]
fn a_large_f64_is_taken_beside_infinities_and_an_f32_that_would_be_left_out_is_not() {
    fn endless() -> f32 {
        f32::INFINITY
    }
    fn is_endless(it: &f32) -> bool {
        *it == endless()
    }
    fn huge<'de, D: serde::Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
        let mass: f64 = serde::Deserialize::deserialize(from)?;
        assert!(mass > 1e30, "that is no star");
        Ok(mass)
    }
    #[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
    #[serde(tag = "is")]
    enum Order {
        Sail {
            far: f64,
            #[serde(default = "endless")]
            speed: f32,
        },
        Wait {
            #[serde(default = "endless", skip_serializing_if = "is_endless")]
            time: f32,
        },
        Orbit {
            #[serde(deserialize_with = "huge")]
            mass: f64,
            speed: f32,
        },
    }
    #[task]
    fn obey(_tx: &mut Tx, order: Order) -> Result<String> {
        Ok(format!("{order:?}"))
    }
    let send = |order| World::new().send(&Handlers::new().task(obey), "obey", json!({"order": order}));
    assert_eq!(send(json!({"is": "Sail", "far": 1e39})).unwrap(), "Sail { far: 1e39, speed: inf }");
    assert_eq!(send(json!({"is": "Wait", "time": 1, "spare": 1e39})).unwrap(), "Wait { time: 1.0 }");
    assert_rejected(send(json!({"is": "Wait", "time": 1e39})), "bad_arguments", "too large");
    let orbit = |speed: f64| send(json!({"is": "Orbit", "mass": 1e39, "speed": speed}));
    assert_eq!(orbit(1.0).unwrap(), "Orbit { mass: 1e39, speed: 1.0 }");
    assert_rejected(orbit(1e39), "bad_arguments", "too large");
}

#[test]
fn a_number_too_large_for_an_f32_is_rejected_also_in_a_tagged_untagged_or_flattened_part() {
    #[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
    #[serde(tag = "is")]
    enum Order {
        Sail { speed: f32, far: f64 },
        Pay(Price),
    }
    #[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
    struct Price {
        #[serde(flatten)]
        amount: Amount,
    }
    #[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
    #[serde(untagged)]
    enum Amount {
        Gold { gold: f32 },
    }
    #[task]
    fn obey(_tx: &mut Tx, order: Order) -> Result<String> {
        Ok(format!("{order:?}"))
    }
    let send = |order| World::new().send(&Handlers::new().task(obey), "obey", json!({"order": order}));
    assert_rejected(send(json!({"is": "Sail", "speed": 3.5e38, "far": 0})), "bad_arguments", "too large");
    assert_rejected(send(json!({"is": "Pay", "gold": -1e300})), "bad_arguments", "too large");
    let fitting = json!({"is": "Sail", "speed": 0.1, "far": 1e39});
    assert_eq!(send(fitting).unwrap(), "Sail { speed: 0.1, far: 1e39 }");
}

#[test]
fn an_integer_of_128_bits_is_taken_as_json_shows_it_which_is_sixteen_numbers() {
    #[task]
    fn owe(_tx: &mut Tx, debt: i128) -> Result<String> {
        Ok(debt.to_string())
    }
    let send = |bytes: &[u8]| World::new().send(&Handlers::new().task(owe), "owe", json!({"debt": bytes}));
    assert_eq!(send(&[255; 16]).unwrap(), "-1");
    for length in [0, 15, 17] {
        assert_rejected(send(&vec![0; length]), "bad_arguments", "`debt`");
    }
}
