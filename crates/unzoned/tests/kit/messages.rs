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

#[test]
fn a_channel_is_deleted_a_day_after_it_last_had_a_member() {
    use std::time::Duration;

    use unzoned::testing::Delivery;

    #[task]
    fn visit(tx: &mut Tx) -> Result<()> {
        tx.join("cave", tx.caller())?;
        tx.send("cave", "echo")?;
        tx.leave("cave", tx.caller()).map(drop)
    }
    let world = World::new(Game::new().task(visit));
    let (mut prompt, mut late) = (world.listen("ann"), world.listen("ann"));
    for _ in 0..2 {
        world.player("ann").call(visit()).unwrap();
        world.advance(Duration::from_hours(23));
    }
    assert_eq!(prompt.messages::<String>(), ["echo", "echo"]);
    world.advance(Duration::from_hours(1));
    assert_eq!(late.deliveries().iter().filter(|it| matches!(it, Delivery::Gap { .. })).count(), 2);
    world.player("ann").call(visit()).unwrap();
    assert_eq!(prompt.messages::<String>(), ["echo"]);
}

#[test]
fn an_inbox_that_is_forgotten_leaves_a_gap_and_keeps_its_channels() {
    use unzoned::testing::Delivery;

    #[task]
    fn tidy(tx: &mut Tx) -> Result<Vec<String>> {
        tx.join("cave", "ann")?;
        tx.forget_inbox("ann")?;
        tx.channels_of("ann")
    }
    let world = World::new(Game::new().task(tidy));
    let mut ear = world.listen("ann");
    assert_eq!(world.player("ann").call(tidy()).unwrap(), ["cave"]);
    assert!(matches!(ear.deliveries()[..], [Delivery::Gap { channel: None, .. }, Delivery::Joined { .. }]));
}
