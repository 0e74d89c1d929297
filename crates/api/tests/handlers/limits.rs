//! The bounds on a task, each from both sides.

use serde_json::json;
use unzoned_api::Handlers;
use unzoned_api::host::{Call, MAX_OBJECT_BYTES, MAX_OBJECTS, MAX_REPLY_BYTES, Origin, Permit};
use unzoned_api::prelude::*;

use crate::reading_back::{Bag, bag, with_a_cells_stack};
use crate::world::{Player, World, assert_rejected, call, pack, player};

#[derive(Object, Serialize, Deserialize, Clone)]
struct Cargo(Bytes);

/// A value of exactly this size, once the header of a large `bin` is counted.
fn cargo(encoded_bytes: usize) -> Cargo {
    Cargo(vec![0; encoded_bytes - 5].into())
}

#[test]
fn an_object_and_all_of_a_tasks_writes_have_a_largest_size() {
    #[task]
    fn load(tx: &mut Tx, count: usize, bytes: usize) -> Result<()> {
        (0..count).try_for_each(|name| tx.create(Ref::named(name), cargo(bytes)))
    }
    let load = |count, bytes| {
        World::new().send(&Handlers::new().task(load), "load", json!({"count": count, "bytes": bytes}))
    };
    load(8, MAX_OBJECT_BYTES).unwrap();
    assert_rejected(load(1, MAX_OBJECT_BYTES + 1), "too_large", "cargo/0 would take 1048577 bytes");
    assert_rejected(load(9, MAX_OBJECT_BYTES), "too_large", "may write at most");
}

#[test]
fn a_reply_has_a_largest_size() {
    #[task]
    fn unload(_tx: &mut Tx, bytes: usize) -> Result<Cargo> {
        Ok(cargo(bytes))
    }
    let game = Handlers::new().task(unload);
    let unload = |bytes| World::new().attempt(&game, call("unload", &pack(&json!({"bytes": bytes}))));
    unload(MAX_REPLY_BYTES).unwrap();
    assert_rejected(unload(MAX_REPLY_BYTES + 1), "too_large", "the reply of `unload`");
}

#[test]
fn a_reply_a_view_and_a_message_have_a_greatest_depth() {
    #[task]
    fn unpack(_tx: &mut Tx, depth: usize) -> Result<Bag> {
        Ok(bag(depth))
    }
    with_a_cells_stack(|| {
        let game = Handlers::new().task(unpack).watch(watch::anyone, |it: &Player| bag(it.gold as usize));
        let reply = |depth| World::new().attempt(&game, call("unpack", &pack(&json!({"depth": depth}))));
        let message = |depth| World::new().eval(move |tx| tx.send_to("ann", &bag(depth)));
        let view = |depth| {
            let (mut world, about) = (World::new(), |origin| Call { origin, ..call("", b"player/1") });
            world.put("player/1", json!({"gold": depth}));
            let permit = world.attempt(&game, about(Origin::Watcher { operator: false })).unwrap().reply;
            world.attempt(&game, about(Origin::View(Permit::from_reply(&permit).unwrap().view)))
        };
        assert!(reply(1000).is_ok() && message(1000).is_ok() && view(1000).is_ok());
        assert_rejected(reply(1001), "too_large", "the reply of `unpack` would nest 1001 deep");
        assert_rejected(message(1001), "too_large", "the message would nest 1001 deep");
        assert_rejected(view(1001), "too_large", "would nest 1001 deep");
    });
}

#[test]
fn a_list_that_misstates_its_length_is_not_sent() {
    struct Pair(usize);
    impl Serialize for Pair {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            use serde::ser::SerializeSeq;
            let mut list = serializer.serialize_seq(Some(2))?;
            (0..self.0).try_for_each(|number| list.serialize_element(&number))?;
            list.end()
        }
    }
    let send = |length| World::new().eval(move |tx| tx.send_to("ann", &Pair(length)));
    send(2).unwrap();
    assert_rejected(send(1), "bad_value", "length");
    assert_rejected(send(3), "bad_value", "length");
}

#[test]
fn a_task_may_touch_so_many_objects_and_no_more() {
    let mut world = World::default();
    let outcome = world.run(|tx| {
        for name in 0..MAX_OBJECTS as u64 {
            tx.create(player(name), Player { gold: name })?;
        }
        for name in 0..MAX_OBJECTS as u64 {
            assert_eq!(tx.read(player(name))?.gold, name);
        }
        assert_eq!(tx.exists(player(5000)).unwrap_err().code(), "too_large");
        assert_eq!(tx.insert(Player { gold: 0 }).unwrap_err().code(), "too_large");
        Ok(())
    });
    assert_eq!((outcome.unwrap().writes.len(), world.asked.len()), (MAX_OBJECTS, MAX_OBJECTS));
}
