//! A process that is resumed from a snapshot counts the same numbers again, and its dice repeat themselves.

use std::collections::BTreeSet;

use unzoned_cell::{CellId, NodeId};
use unzoned_check::Answer;
use unzoned_sim::{Cut, Fault, MS, SECOND, Setup};

use crate::restarts::seats;
use crate::resumes::trail_a_late_resume_twice;
use crate::stage::{A, B, Stage};

/// Two worlds that are the same so far. The second stands for the snapshot.
fn twins<T>(setup: Setup, past: impl Fn(&mut Stage) -> T) -> (Stage, Stage, T) {
    let [(stage, cast), (twin, _)] = [(); 2].map(|()| {
        let mut stage = Stage::new(setup.clone());
        let cast = past(&mut stage);
        stage.run_for(SECOND);
        (stage, cast)
    });
    (stage, twin, cast)
}

fn pause(stage: &mut Stage, node: NodeId) {
    stage.apply(Fault::Pause(node));
    stage.run_for(60 * MS);
}

fn go_back(stage: &mut Stage, twin: &mut Stage, node: NodeId) {
    pause(stage, node);
    stage.cluster.swap_paused(node, &mut twin.cluster);
    stage.apply(Fault::Resume(node));
}

#[test]
fn a_cell_hears_a_gateway_that_has_gone_back_however_many_packets_it_has_forgotten() {
    let (mut stage, mut twin, player) = twins(Setup::quiet(0, 3, 3), |stage| stage.player_in(A));
    let (leader, node) = (stage.leader(A), stage.leader(B));
    pause(&mut twin, node);
    stage.move_player(player, node);
    (0..2000).for_each(|_| stage.commit(player, &[], &[]));
    stage.move_player(player, leader);
    stage.commit(player, &[], &[]);
    go_back(&mut stage, &mut twin, node);
    stage.run_for(SECOND);

    stage.move_player(player, node);
    let mark = stage.send(player, &[], &[], None);
    stage.run_for(20 * SECOND);
    let history = stage.history();
    let answered_by = history.tasks.iter().find(|it| it.mark == mark).and_then(|it| Some(it.outcome()?.node));
    assert_eq!(answered_by, Some(node.0), "the cell takes the gateway's packets for copies");
}

/// The resumes that it forgets have reached no follower, so nothing refutes it.
#[test]
fn a_task_that_trails_a_late_resume_does_not_run_though_its_leader_has_gone_back() {
    let (mut stage, mut twin, [player, forgotten @ ..]) =
        twins(Setup::quiet(0, 3, 3), |stage| [A; 4].map(|cell| stage.player_in(cell)));
    let leader = stage.leader(A);
    pause(&mut twin, leader);
    let others = stage.others(leader);
    let cut = stage.cut(Cut { only: Some("Replication".into()), ..Cut::one_way(&[leader], &others) });
    let resumes = stage.coverage().times("sessions_resumed");
    forgotten.into_iter().for_each(|player| stage.move_player(player, leader));
    stage.until("three resumes", |world| world.coverage().times("sessions_resumed") == resumes + 3);
    go_back(&mut stage, &mut twin, leader);
    stage.apply(Fault::Heal(cut));
    trail_a_late_resume_twice(&mut stage, player);
}

/// The task is in the node's socket at the snapshot. The forgotten process sends it on. The resumed one reads it later,
/// by when the cell counts as out of reach. See journal/bugs/busy-after-going-back.md.
#[test]
#[should_panic(expected = "a task ran after it had got `busy`")]
fn known_bug_a_gateway_that_has_gone_back_says_no_busy_to_a_task_that_it_has_sent_and_forgotten() {
    let [(mut stage, node, mark), (mut twin, ..)] = [(); 2].map(|()| {
        let mut stage = Stage::new(Setup::quiet(0, 3, 3));
        let (node, players @ [player, bystanders @ ..]) =
            (stage.leader(B), [A; 4].map(|cell| stage.player_in(cell)));
        for player in players {
            stage.move_player(player, node);
            stage.commit(player, &[], &[]);
        }
        stage.hold(B, "Tasks {");
        bystanders.into_iter().for_each(|player| _ = stage.send(player, &[], &[], None));
        stage.run_for(1350 * MS);
        stage.apply(Fault::Pause(node));
        let list = stage.list_in(A, "shop");
        let mark = stage.send(player, &[], &[&list], None);
        stage.run_for(60 * MS);
        // It takes `busy` at its word.
        stage.stall_requests(player, 3600 * SECOND);
        (stage, node, mark)
    });
    stage.apply(Fault::Resume(node));
    stage.run_for(60 * MS);
    go_back(&mut stage, &mut twin, node);
    stage.run_for(20 * MS);
    let history = stage.history();
    let mut heard = history.tasks.iter().filter(|it| it.mark == mark).flat_map(|it| &it.heard);
    let was_refused = heard.any(|it| it.answer == Answer::Busy);

    stage.heal_all();
    stage.run_for(SECOND);
    let (reader, list) = (stage.player_in(A), stage.list_in(A, "shop"));
    let read = stage.send(reader, &[&list], &[], None);
    let Answer::Committed(reply) = stage.await_answer(read) else { panic!("the read was refused") };
    assert!(!(was_refused && reply.reads[0].marks.contains(&mark)), "a task ran after it had got `busy`");
}

/// Has the node lead the cell, and returns the random numbers of some tasks there.
fn rolls_under(stage: &mut Stage, cell: CellId, node: NodeId, player: usize) -> BTreeSet<usize> {
    let gag = stage.cut(Cut {
        only: Some("MsgRequestPreVote ".into()),
        ..Cut::one_way(&stage.others(node), &stage.cluster.node_ids())
    });
    let cut = stage.isolate(stage.leader(cell));
    stage.until("an heir", |world| world.cluster.leader(cell).is_some_and(|(leader, _)| leader == node));
    stage.move_player(player, node);
    let rolls = (0..20).map(|_| {
        let mark = stage.roll(player);
        let Answer::Committed(reply) = stage.await_answer(mark) else { panic!("a roll was refused") };
        reply.reads[0].skipped
    });
    let rolls = rolls.collect();
    [gag, cut].into_iter().for_each(|cut| stage.apply(Fault::Heal(cut)));
    rolls
}

#[test]
fn a_replica_that_has_gone_back_and_leads_again_gives_handlers_other_random_numbers() {
    let (mut stage, mut twin, player) = twins(Setup::quiet(0, 3, 3), |stage| stage.player_in(A));
    let [first, node, _] = seats(&stage, A);
    let is_led_by_first = |world: &unzoned_sim::World| {
        world.cluster.leader(A).is_some_and(|(leader, _)| leader == first)
            && world.cluster.unhealthy().is_none()
    };
    pause(&mut twin, node);
    let forgotten = rolls_under(&mut stage, A, node, player);
    stage.move_player(player, first);
    stage.until("the first leader", is_led_by_first);
    go_back(&mut stage, &mut twin, node);
    stage.run_for(SECOND);
    stage.until("all to be well", is_led_by_first);
    assert!(forgotten.is_disjoint(&rolls_under(&mut stage, A, node, player)), "the dice repeat themselves");
}

/// See journal/bugs/memory-goes-back.md.
#[test]
fn a_leader_that_has_gone_back_lends_no_old_value() {
    let setup = Setup::quiet(0, 4, 3);
    let (mut stage, mut twin, (owner, borrower)) = twins(setup, |stage| {
        let [owner, borrower] = [A, B].map(|cell| stage.player_in(cell));
        stage.commit(owner, &[], &[&stage.list_in(A, "x")]);
        for family in ["first", "second", "third"] {
            stage.commit(borrower, &[], &[&stage.list_in(A, family)]);
            stage.run_for(100 * MS);
        }
        (owner, borrower)
    });
    let (leader, x) = (stage.leader(A), stage.list_in(A, "x"));
    pause(&mut twin, leader);
    let since = stage.now();
    stage.commit(owner, &[], &[&x]);
    stage.run_for(20 * MS);
    // The recording may lack that write: see journal/bugs/resumed-recording.md.
    stage.note_going_back(leader, since, since + MS);
    go_back(&mut stage, &mut twin, leader);
    // For a moment, it is not told that it has gone back.
    let cut =
        stage.cut(Cut { only: Some("Replication".into()), ..Cut::between(&[leader], &stage.others(leader)) });
    let mark = stage.send(borrower, &[], &[&x], None);
    stage.run_for(50 * MS);
    if let Some(Answer::Committed(reply)) = stage.answer(mark) {
        assert_eq!(reply.reads[0].skipped + reply.reads[0].marks.len(), 2, "a committed write was not seen");
    }
    stage.apply(Fault::Heal(cut));
    stage.finish();
}

/// See journal/bugs/advance-numbered-twice.md.
#[test]
fn a_leader_that_has_gone_back_gives_no_loan_the_number_of_one_that_it_has_forgotten() {
    let setup = Setup::quiet(0, 4, 3);
    let (mut stage, mut twin, [first, second]) = twins(setup, |stage| {
        let (owner, borrowers) = (stage.player_in(A), [B, B].map(|cell| stage.player_in(cell)));
        stage.commit(owner, &[], &[&stage.list_in(A, "x"), &stage.list_in(A, "y")]);
        for family in ["first", "second", "third"] {
            stage.commit(borrowers[0], &[], &[&stage.list_in(A, family)]);
            stage.run_for(100 * MS);
        }
        borrowers
    });
    let (leader, x, y) = (stage.leader(A), stage.list_in(A, "x"), stage.list_in(A, "y"));
    pause(&mut twin, leader);
    let others = stage.others(leader);
    let mail = stage.cut(Cut { only: Some("Mail".into()), ..Cut::one_way(&[leader], &others) });
    stage.send(first, &[], &[&x], None);
    stage.run_for(20 * MS);
    go_back(&mut stage, &mut twin, leader);
    stage.apply(Fault::Heal(mail));
    let wants = stage.cut(Cut { only: Some(format!("list/{x}")), ..Cut::one_way(&others, &[leader]) });
    let cut = stage.cut(Cut { only: Some("Replication".into()), ..Cut::between(&[leader], &others) });
    stage.send(second, &[], &[&y], None);
    stage.run_for(50 * MS);
    [cut, wants].into_iter().for_each(|it| stage.apply(Fault::Heal(it)));
    stage.run_for(2 * SECOND);
    stage.finish();
}
