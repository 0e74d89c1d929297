//! Topics of events.

use std::time::Duration;

use unzoned::events::{Batch, Event, READ, Read};
use unzoned::outside::Service;
use unzoned::testing::World;
use unzoned_shop::purchases::report;

const SECOND: Duration = Duration::from_secs(1);

fn world() -> World {
    World::new(unzoned_shop::game(Service::at("https://payments.invalid")))
}

#[test]
fn each_reader_gets_every_committed_event_in_its_keys_order_and_then_none_is_kept() {
    let world = world();
    let (ann, keys) = (world.player("ann"), ["market-a", "market-b", "~0.market", ""]);
    for (round, key) in (0..3).flat_map(|round| keys.map(|key| (round, key))) {
        ann.call(report(key.into(), 300 * round, 300, true)).unwrap();
        ann.call(report(key.into(), -1, 1, false)).unwrap_err();
        world.advance(SECOND / 50);
    }
    world.advance(SECOND);
    let events = world.read_events::<i64>("sales", "warehouse");
    for key in keys {
        assert!(events.iter().filter(|event| event.key == key).map(|event| event.body).eq(0..900));
    }
    assert_eq!(world.read_events::<i64>("sales", "warehouse"), []);
    assert_eq!(world.read_events("sales", "audit"), events);
    // Until then, the account lists its keys.
    world.advance(5 * SECOND);
    assert_eq!(world.traces_of("market"), [""; 0]);
}

#[test]
fn events_come_again_until_they_are_done_and_a_bad_read_moves_no_cursor() {
    let world = world();
    let (ann, op) = (world.player("ann"), world.operator("op"));
    ann.call(report("a".into(), 0, 3, true)).unwrap();
    world.advance(SECOND);
    let Event { part, .. } = world.read_events::<i64>("sales", "audit")[0];
    let read = |done| Read { topic: "sales".into(), reader: "warehouse".into(), part, done };
    let count = |read: Read| {
        op.call_by_name::<Batch<i64>>(READ, &read).map(|it| it.events.len()).map_err(|it| it.code)
    };

    assert_eq!(count(read(4)), Err("bad_arguments".into()));
    assert_eq!(count(Read { part: 16, ..read(0) }), Err("bad_arguments".into()));
    assert_eq!(count(Read { reader: "other".into(), ..read(3) }), Err("bad_name".into()));
    assert_eq!(count(Read { topic: "other".into(), ..read(3) }), Err("bad_name".into()));
    assert_eq!(ann.call_by_name::<()>(READ, &read(3)).unwrap_err().code, "forbidden");
    assert_eq!([0, 0, 2, 1, 3].map(|done| count(read(done)).unwrap()), [3, 3, 1, 1, 0]);
}

#[test]
fn whatever_can_be_emitted_can_be_read() {
    let nested = |levels| (0..levels).fold(rmpv::Value::Nil, |inner, _| vec![inner].into());
    let test = move || {
        let world = world();
        let emit = |event: rmpv::Value| world.run(|tx| tx.emit("sales", 1, &event)).is_ok();
        assert_eq!([997, 998].map(|levels| emit(nested(levels))), [true, false]);
        assert!((0..40).all(|_| emit("x".repeat(16_000).into())) && !emit("x".repeat(17_000).into()));
        world.advance(SECOND);
        assert_eq!(world.read_events::<rmpv::Value>("sales", "audit").len(), 41);
    };
    std::thread::Builder::new().stack_size(8 << 20).spawn(test).unwrap().join().unwrap();
}

#[test]
fn an_event_may_have_all_of_its_16_kib_and_no_more() {
    let world = world();
    // A long text's header takes three bytes.
    let text = |bytes: usize| "x".repeat(bytes - 3);
    world.run(|tx| tx.emit("sales", "key", &text(16_384))).unwrap();
    let refusal = world.run(|tx| tx.emit("sales", "key", &text(16_385))).unwrap_err();
    assert!(refusal.message.contains("16385 bytes, and the limit is 16384"), "{refusal}");
    world.advance(SECOND);
    assert_eq!(world.read_events::<String>("sales", "audit")[0].body, text(16_384));
}
