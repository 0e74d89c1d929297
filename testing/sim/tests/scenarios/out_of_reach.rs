//! Known bugs in which those who know better are dead or out of reach. Each test first plays its scenario without the trigger.

use unzoned_cell::NodeId;
use unzoned_check::{Answer, Mark};
use unzoned_sim::{Cut, Damage, ETCD, Fault, MS, SECOND, Setup};

use crate::one_death::{N1, N2, N3, all};
use crate::restarts::seats;
use crate::stage::{A, D, Stage};

/// The end of a list before a task that reads it or appends to it.
fn found_by(stage: &mut Stage, task: Mark) -> Vec<Mark> {
    match stage.await_answer(task) {
        Answer::Committed(reply) => reply.reads[0].marks.clone(),
        other => panic!("{other:?}"),
    }
}

fn append(stage: &mut Stage, through: NodeId, list: &str) -> Mark {
    let player = stage.add_player(Some(through));
    let task = stage.send(player, &[], &[list], None);
    found_by(stage, task);
    task
}

fn contents(stage: &mut Stage, through: NodeId, list: &str) -> Vec<Mark> {
    let reader = stage.add_player(Some(through));
    let task = stage.send(reader, &[list], &[], None);
    found_by(stage, task)
}

/// Two nodes of three are cut off, and commit a task. A pause keeps them from the operator too.
fn outlasts_a_split(is_given_up: bool) -> bool {
    let stage = &mut Stage::new(Setup::quiet(0, 3, 3));
    let x = &stage.list_in(A, "x");
    stage.cluster.expect_two_leaders_in_a_term();
    stage.cut(Cut::between(&[N2, N3], &[N1, ETCD]));
    all(stage, [N2, N3].map(Fault::Pause));
    assert!(!is_given_up || stage.recovers_in_place(vec![N2, N3]));
    all(stage, [N2, N3].map(Fault::Resume));
    stage.run_for(5 * SECOND);
    let task = append(stage, N2, x);
    stage.lose_players();
    stage.heal_all();
    stage.run_for(10 * SECOND);
    contents(stage, N1, x) == [task]
}

/// See journal/bugs/given-up-majority-runs-on.md.
#[test]
#[should_panic(expected = "a task of the majority is lost")]
fn known_bug_a_majority_that_recover_has_given_up_acknowledges_nothing_that_is_then_lost() {
    assert!(outlasts_a_split(false));
    assert!(outlasts_a_split(true), "a task of the majority is lost");
}

/// Three nodes commit a task and lose power. These come back with disks from before it, and so does etcd.
fn outlasts_old_copies(old: &[NodeId]) -> bool {
    let stage = &mut Stage::new(Setup::quiet(0, 3, 3));
    let x = &stage.list_in(A, "x");
    stage.cluster.expect_two_leaders_in_a_term();
    stage.run_for(SECOND);
    let map = stage.cluster.map().clone();
    all(stage, old.iter().copied().map(Fault::BackUp));
    let task = append(stage, N1, x);
    stage.run_for(SECOND);
    stage.lose_players();
    all(stage, [N1, N2, N3].map(Fault::PowerCut));
    all(stage, old.iter().map(|&node| Fault::Damage(node, Damage::OldCopy)));
    stage.cluster.restore_etcd(map);
    all(stage, [N1, N2, N3].map(Fault::Start));
    stage.run_for(10 * SECOND);
    contents(stage, N1, x) == [task]
}

/// See journal/bugs/silently-old-majority.md.
#[test]
#[should_panic(expected = "the old state is served")]
fn known_bug_disks_that_go_back_with_every_witness_are_not_served() {
    assert!(outlasts_old_copies(&[N1]));
    assert!(outlasts_old_copies(&[N1, N2, N3]), "the old state is served");
}

/// A leader logs a task as it is cut off. The others run it again behind another task, answer it, and are lost.
fn remains_as_answered(survivor_catches_up: bool) -> bool {
    let stage = &mut Stage::new(Setup::quiet(0, 3, 3));
    let ([survivor, second, third], x) = (seats(stage, A), &stage.list_in(A, "x"));
    let player = stage.player_in(A);
    stage.cluster.expect_two_leaders_in_a_term();
    append(stage, survivor, x);
    stage.run_for(SECOND);
    stage.isolate(survivor);
    let task = stage.send(player, &[], &[x], None);
    stage.run_for(20 * MS);
    stage.apply(Fault::Pause(survivor));
    stage.run_for(3 * SECOND);
    append(stage, second, x);
    stage.move_player(player, second);
    let told = found_by(stage, task);
    stage.lose_players();
    stage.apply(Fault::Resume(survivor));
    if survivor_catches_up {
        stage.heal_all();
        stage.run_for(3 * SECOND);
    }
    all(stage, [second, third].map(|node| Fault::Damage(node, Damage::Empty)));
    assert!(stage.recovers_in_place(vec![second, third]));
    let list = contents(stage, survivor, x);
    list[..list.iter().position(|&it| it == task).expect("the task remains")].last() == told.last()
}

/// See journal/bugs/recover-keeps-another-outcome.md.
#[test]
#[should_panic(expected = "it remains with another outcome")]
fn known_bug_a_task_that_remains_after_recover_has_the_outcome_that_its_player_was_told() {
    assert!(remains_as_answered(true));
    assert!(remains_as_answered(false), "it remains with another outcome");
}

/// One cell's player writes an object of that cell, after another cell has lost all its nodes.
fn write_beside_a_dead_cell(has_a_copy: bool) -> Answer {
    let stage = &mut Stage::new(Setup::quiet(0, 6, 3));
    let x = &stage.list_in(A, "x");
    let [writer, reader] = [A, D].map(|cell| stage.player_in(cell));
    stage.commit(writer, &[], &[x]);
    if has_a_copy {
        let copy = stage.hold(A, "Copy {");
        stage.provoke(copy, reader, &[x], &[]);
        stage.apply(Fault::Heal(copy));
        stage.commit(reader, &[x], &[]);
    }
    let dead = stage.cluster.layout().replicas(D).to_vec();
    all(stage, dead.into_iter().map(Fault::PowerCut));
    stage.run_for(15 * SECOND);
    let task = stage.send(writer, &[], &[x], None);
    stage.await_answer(task)
}

/// See journal/bugs/dead-cells-copy-stops-writers.md.
#[test]
#[should_panic(expected = "a dead cell's copy stops a writer")]
fn known_bug_an_object_of_a_sound_cell_is_written_though_a_dead_cell_has_a_copy() {
    assert!(matches!(write_beside_a_dead_cell(false), Answer::Committed(_)));
    let answer = write_beside_a_dead_cell(true);
    let is_refused = matches!(&answer, Answer::Rejected { code, .. } if code == "unavailable");
    assert!(!is_refused, "a dead cell's copy stops a writer");
    assert!(matches!(answer, Answer::Committed(_)), "{answer:?}");
}

/// Whether a spare's players all commit within two seconds, once a node has been drained.
fn spare_serves_after_a_drain(reaches_etcd: bool) -> bool {
    let mut setup = Setup { nodes: 5, ..Setup::quiet(0, 4, 3) };
    setup.policy.reshape_after = std::time::Duration::from_millis(100);
    let stage = &mut Stage::new(setup);
    let (spare, x) = (NodeId(5), &stage.list_in(D, "x"));
    stage.apply(Fault::Start(spare));
    stage.run_for(SECOND);
    if !reaches_etcd {
        stage.cut(Cut::between(&[spare], &[ETCD]));
    }
    let players = [(); 30].map(|()| stage.add_player(Some(spare)));
    players.into_iter().for_each(|player| stage.commit(player, &[], &[x]));
    stage.apply(Fault::Resize(stage.leader(D), 0));
    stage.until("the cell to go", |world| world.cluster.layout().is_gone(D));
    stage.run_for(SECOND);
    let tasks = players.map(|player| stage.send(player, &[], &[x], None));
    stage.run_for(2 * SECOND);
    tasks.into_iter().all(|task| matches!(stage.answer(task), Some(Answer::Committed(_))))
}

/// See journal/bugs/spare-misses-a-drain.md.
#[test]
#[should_panic(expected = "the spare does not serve its players")]
fn known_bug_a_spare_that_cannot_reach_etcd_serves_its_players_after_a_drain() {
    assert!(spare_serves_after_a_drain(true));
    assert!(spare_serves_after_a_drain(false), "the spare does not serve its players");
}
