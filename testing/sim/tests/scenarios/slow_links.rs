//! Catching up over a link on which data takes long to arrive, while heartbeats overtake it.

use unzoned_cell::{Event, NodeId};
use unzoned_sim::{Cut, Damage, Fault, SECOND};

use crate::catching_up::{cramped, fill, is_counted};
use crate::stage::{A, Stage, play, play_with};

/// Holds back the packets to `node` that mention each text, in one queue. Returns a cut for each.
fn clog<const N: usize>(stage: &mut Stage, node: NodeId, texts: [&str; N]) -> [u64; N] {
    let link = Cut::one_way(&[stage.leader(A)], &[node]);
    texts.map(|text| stage.cut(Cut { holds: true, only: Some(text.into()), ..link.clone() }))
}

#[test]
fn a_piece_of_a_snapshot_that_takes_a_minute_to_arrive_is_sent_once_and_is_of_use() {
    for piece in ["Books {", "Chunk {"] {
        play_with(cramped(), 3, 3, |stage| {
            let (_, _, node) = fill(stage);
            stage.apply(Fault::Damage(node, Damage::Empty));
            let [pieces, _] = clog(stage, node, [piece, "Sent {"]);
            stage.apply(Fault::Start(node));
            stage.run_for(60 * SECOND);
            // Its leader may lead another cell too.
            assert!((1..=2).contains(&stage.held(pieces)), "{} are on their way", stage.held(pieces));
            stage.heal_all();
            stage.until("it to catch up", |world| is_counted(world, node));
            assert_eq!(stage.cluster.count(node, A, Event::SnapshotsStarted), 1);
        });
    }
}

#[test]
fn a_piece_of_a_snapshot_that_was_lost_is_sent_again() {
    for piece in ["Books {", "Chunk {"] {
        play_with(cramped(), 3, 3, |stage| {
            let (_, _, node) = fill(stage);
            stage.apply(Fault::Damage(node, Damage::Empty));
            stage.cut(Cut { only: Some(piece.into()), ..Cut::one_way(&[stage.leader(A)], &[node]) });
            stage.apply(Fault::Start(node));
            stage.run_for(15 * SECOND);
            stage.heal_all();
            stage.until("it to catch up", |world| is_counted(world, node));
            assert_eq!(stage.cluster.count(node, A, Event::SnapshotsStarted), 1);
        });
    }
}

#[test]
fn the_entries_that_a_replica_has_missed_are_not_sent_again_while_they_are_on_their_way() {
    play(3, 3, |stage| {
        let node = stage.others(stage.leader(A))[0];
        let player = stage.player_in(A);
        stage.apply(Fault::Crash(node));
        for n in 0..100 {
            let list = stage.list_in(A, &format!("missed-{n:x<100}"));
            stage.commit(player, &[], &[&list]);
        }
        // The first answer tells the leader where its log ends. Whatever follows the entries is as late as they are.
        let [entries] = clog(stage, node, ["missed-0x"]);
        stage.apply(Fault::Start(node));
        stage.until("the entries to be sent", |world| world.held(entries) > 0);
        clog(stage, node, ["MsgAppend"]);
        stage.run_for(5 * SECOND);
        assert_eq!(stage.held(entries), 1);
        stage.heal_all();
        stage.until("it to catch up", |world| is_counted(world, node));
    });
}
