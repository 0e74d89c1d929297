//! Joining, leaving and sending. What a gateway makes of the result is tested with the gateway.

use unzoned_api::channels::{Channel, Inbox, Membership};
use unzoned_api::prelude::*;

use crate::world::{World, assert_rejected};

fn stored<T: Object>(world: &World, name: &str) -> T {
    rmp_serde::from_slice(
        unzoned_api::host::Stored::of(world.objects[Ref::<T>::named(name).key()].bytes()).body,
    )
    .unwrap()
}

#[test]
fn joining_and_leaving_say_whether_they_changed_anything() {
    let outcome = World::new().run(|tx| {
        assert!(!tx.leave("a", 1)?);
        assert!(tx.join("a", 1)? && tx.join("a", "ann")? && tx.join("b", "1")?);
        assert!(!tx.join("a", 1)?);
        assert_eq!(tx.members("a")?, ["1", "ann"]);
        assert_eq!(tx.channels_of(1)?, ["a", "b"]);
        assert!(tx.leave("a", 1)? && !tx.leave("a", 1)?);
        assert_eq!(tx.members("a")?, ["ann"]);
        assert_eq!(tx.channels_of(1)?, ["b"]);
        Ok(())
    });
    outcome.unwrap();
}

#[test]
fn a_message_for_nobody_is_not_stored() {
    let mut world = World::new();
    assert!(world.run(|tx| tx.send("a", "hello")).unwrap().writes.is_empty());
    world.run(|tx| tx.join("a", 1).and(tx.leave("a", 1)).map(drop)).unwrap();
    assert!(world.run(|tx| tx.send("a", "hello")).unwrap().writes.is_empty());
}

#[test]
fn a_channel_keeps_a_window_and_never_uses_a_number_twice() {
    let mut world = World::new();
    let window = |world: &World| {
        let log = stored::<Channel>(world, "a").log.window().unwrap();
        (log.forgotten(), log.last())
    };
    world.run(|tx| tx.join("a", 1).and((0..1030).try_for_each(|n| tx.send("a", &n)))).unwrap();
    assert_eq!(window(&world), (6, 1030));
    world.run(|tx| (0..5).try_for_each(|_| tx.send("a", &"x".repeat(16_000)))).unwrap();
    assert_eq!(window(&world), (1031, 1035));
    world.run(|tx| tx.leave("a", 1).and(tx.forget_messages("a"))).unwrap();
    assert!(!world.objects.contains_key(&"@channel/a".into()));
    world.run(|tx| tx.join("a", 1).map(drop)).unwrap();
    assert_eq!(stored::<Inbox>(&world, "1").channels["a"], Membership { joined: 3, after: 1035 });
}

#[test]
fn a_join_that_is_over_a_limit_changes_nothing() {
    let mut world = World::new();
    world.run(|tx| (0..64).try_for_each(|n| tx.join(n, 1).map(drop))).unwrap();
    assert_rejected(world.run(|tx| tx.join("a", 1).map(drop)), "too_large", "in 64 channels already");

    let roster = Vec::from_iter((10_000..20_000).map(|n| (n.to_string(), 1)));
    let full = Channel { members: rmp_serde::to_vec(&roster).unwrap().into(), ..Channel::default() };
    let full = unzoned_api::host::Value::new(rmp_serde::to_vec_named(&full).unwrap().into());
    world.objects.insert("@channel/full".into(), full);
    let caught = world.run(|tx| {
        assert_eq!(tx.join("full", 2).unwrap_err().code(), "too_large");
        Ok(())
    });
    assert!(caught.unwrap().writes.is_empty());
}

#[test]
fn bad_names_and_long_messages_are_refused() {
    let mut world = World::new();
    assert_rejected(world.run(|tx| tx.send("", "hello")), "bad_name", "1 to 128 bytes");
    assert_rejected(world.run(|tx| tx.send_to("", "hello")), "bad_name", "cannot be empty");
    assert_rejected(world.run(|tx| tx.send_to(1, &"x".repeat(17_000))), "too_large", "the message");
}

#[test]
fn a_join_asks_for_the_inbox_and_the_channel_at_once() {
    let mut world = World::new();
    world.elsewhere.extend(["@inbox/1".into(), "@channel/a".into()]);
    assert!(world.run(|tx| tx.join("a", 1).map(drop)).is_err());
    assert_eq!(world.asked.len(), 2);
}

#[test]
fn a_channel_that_empties_again_and_again_has_one_timer() {
    let mut world = World::new();
    let mut visit = || world.run(|tx| tx.join("a", 1).and(tx.leave("a", 1)).map(drop)).unwrap().alarms.len();
    assert_eq!([visit(), visit(), visit()], [1, 0, 0]);
}
