//! Channels and direct messages, from a handler to a listener.

use unzoned::prelude::*;
use unzoned::testing::{Delivery, Ear, World};

fn transcript(ear: &mut Ear) -> String {
    let lines = ear.deliveries().into_iter().map(|delivery| match delivery {
        Delivery::Message { channel, body, .. } => {
            let text: String = rmp_serde::from_slice(&body).unwrap();
            format!("{}: {}", channel.as_deref().unwrap_or("inbox"), text.trim())
        }
        Delivery::Gap { channel, missed, .. } => {
            format!("{} missed {missed}", channel.as_deref().unwrap_or("inbox"))
        }
        Delivery::Joined { channel, .. } => format!("joined {channel}"),
        Delivery::Left { channel, .. } => format!("left {channel}"),
        Delivery::Listening { .. } => "listening".into(),
    });
    Vec::from_iter(lines).join(", ")
}

#[test]
fn a_member_gets_exactly_what_was_sent_between_its_join_and_its_leave() {
    let world = World::new(Game::new());
    let mut ann = world.listen("ann");
    let deeds = world.run(|tx| {
        tx.join("a", "bob")?;
        for text in ["one", "two"] {
            tx.send("a", "before")?;
            tx.join("a", "ann")?;
            tx.send("a", text)?;
            tx.leave("a", "ann")?;
        }
        tx.send("a", "after")?;
        tx.send_to("ann", "bye")
    });
    deeds.unwrap();
    assert_eq!(transcript(&mut ann), "joined a, a: one, left a, joined a, a: two, left a, inbox: bye");
}

#[test]
fn a_rejected_task_sends_nothing() {
    let world = World::new(Game::new());
    let mut ann = world.listen("ann");
    let refused =
        world.run(|tx| tx.join("a", "ann").and(tx.send_to("ann", "hi")).and(Err::<(), _>(reject!("no"))));
    assert!(refused.is_err());
    assert_eq!(transcript(&mut ann), "");
}

#[test]
fn what_has_left_the_window_is_a_gap_that_counts_only_the_members_own_messages() {
    let world = World::new(Game::new());
    let mut ann = world.listen("ann");
    let deeds = world.run(|tx| {
        tx.join("a", "ann").and(tx.join("a", "bob"))?;
        tx.send("a", "one").and(tx.send("a", "two"))?;
        tx.leave("a", "ann")?;
        (0..2000).try_for_each(|_| tx.send("a", "later"))
    });
    deeds.unwrap();
    assert_eq!(transcript(&mut ann), "joined a, a missed 2, left a");
}

#[test]
fn a_gap_in_the_inbox_is_followed_by_the_joins_and_leaves_that_it_hid() {
    let world = World::new(Game::new());
    world.run(|tx| tx.join("old", "ann").and(tx.join("kept", "ann"))).unwrap();
    let mut ann = world.listen("ann");
    let deeds = world.run(|tx| {
        tx.leave("old", "ann").and(tx.join("new", "ann"))?;
        tx.send("kept", "one").and(tx.send("new", "two"))?;
        (0..256).try_for_each(|_| tx.send_to("ann", "spam"))
    });
    deeds.unwrap();
    let heard = transcript(&mut ann).replace("inbox: spam, ", "");
    assert_eq!(heard, "inbox missed 2, left old, joined new, kept: one, new: two");
}
