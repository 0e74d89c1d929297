//! A follower's machine goes back unwitnessed, and the cell goes on in a later term without commits that its leader had made.

use unzoned_cell::NodeId;
use unzoned_sim::{Cut, Fault, MS, SECOND, Setup};

use crate::forks::{is_forked, restart};
use crate::one_death::{N4, all, reboot, status, with_a_spare};
use crate::restarts::seats;
use crate::stage::{A, B, C, Stage};

#[derive(Clone, Copy)]
struct Plot {
    /// How many tasks commit on each branch.
    old: usize,
    new: usize,
    /// The leader dies as soon as the last is acknowledged. Otherwise it is cut off.
    dies: bool,
    /// The others drop their logs, so that it is offered a snapshot.
    log_moves_on: bool,
    has_spare: bool,
    more_nodes: usize,
}

const CUT_OFF: Plot =
    Plot { old: 10, new: 20, dies: false, log_moves_on: false, has_spare: false, more_nodes: 0 };
const DEAD: Plot = Plot { dies: true, ..CUT_OFF };

/// `meanwhile` comes before the branches meet. It gets the cell's seats, of which the first has the old branch.
fn branch(plot: Plot, meanwhile: impl Fn(&mut Stage, [NodeId; 3])) {
    for seed in 0..2 {
        let mut setup = if plot.has_spare { with_a_spare(seed) } else { Setup::quiet(seed, 3, 3) };
        setup.nodes += plot.more_nodes;
        if plot.log_moves_on {
            (setup.cell.checkpoint_bytes, setup.cell.retained_log_bytes) = (20_000, 0);
        }
        let stage = &mut Stage::new(setup);
        let nodes @ [keeper, second, behind] = seats(stage, A);
        let (player, x, y) = (stage.player_in(A), &stage.list_in(A, "x"), &stage.list_in(A, "y"));
        stage.run_for(SECOND);
        stage.cluster.expect_a_fork();
        stage.apply(Fault::EtcdDown(true));
        let blind = stage.cut(Cut::between(&[behind], &[keeper, second]));
        stage.run_for(60 * MS);
        let copy = stage.cluster.copy_machine(second);
        (0..plot.old).for_each(|_| stage.commit(player, &[], &[x]));
        stage.lose_players();
        if plot.dies {
            stage.apply(Fault::PowerCut(keeper));
        }
        let old_branch = stage.cluster.log_on_disk(keeper, A);
        let apart = stage.cut(Cut::between(&[keeper], &[second, behind]));
        stage.cluster.go_back_to(second, copy);
        all(stage, [Fault::Heal(blind), Fault::Start(second)]);
        stage.run_for(2 * SECOND);
        let player = stage.add_player(Some(second));
        (0..plot.new).for_each(|_| stage.commit(player, &[], &[y]));
        stage.lose_players();
        let [old_term, new_term] = [keeper, second].map(|it| stage.cluster.log_end(it, A).unwrap().0);
        assert!(old_term < new_term);

        meanwhile(stage, nodes);
        all(stage, [Fault::Heal(apart), Fault::EtcdDown(false), Fault::Start(keeper)]);
        for _ in 0..2 {
            stage.run_for(5 * SECOND);
            let has_it = stage.cluster.log_on_disk(keeper, A).starts_with(&old_branch);
            assert!(has_it, "the branch has been erased");
            assert!(is_forked(stage, keeper), "no fork is reported");
            all(stage, nodes.map(Fault::PowerCut));
            all(stage, nodes.map(Fault::Start));
        }
    }
}

#[test]
pub fn commits_of_an_earlier_term_are_kept_through_a_reboot_of_all() {
    branch(CUT_OFF, |_, _| {});
    branch(Plot { old: 1, ..CUT_OFF }, |_, _| {});
    branch(Plot { old: 30, new: 1, ..CUT_OFF }, |_, _| {});
}

#[test]
pub fn commits_of_an_earlier_term_are_kept_by_a_replica_that_has_rebooted_since() {
    branch(DEAD, |_, _| {});
    branch(Plot { old: 30, new: 1, ..DEAD }, |_, _| {});
    branch(CUT_OFF, |stage, [keeper, ..]| restart(stage, keeper));
}

#[test]
pub fn commits_of_an_earlier_term_are_kept_if_the_branches_first_meet_in_a_muster() {
    branch(DEAD, |stage, [_, others @ ..]| others.into_iter().for_each(|node| reboot(stage, node)));
}

#[test]
pub fn commits_of_an_earlier_term_are_not_replaced_by_a_snapshot() {
    for plot in [CUT_OFF, DEAD] {
        branch(Plot { new: 300, log_moves_on: true, ..plot }, |_, _| {});
    }
}

/// The leader's log is too short to be compared with its hello.
#[test]
fn the_longer_branch_is_not_erased_for_having_lost_its_seat() {
    branch(Plot { old: 30, new: 1, has_spare: true, ..DEAD }, |stage, [keeper, second, _]| {
        all(stage, [Fault::EtcdDown(false), Fault::Start(N4)]);
        stage.until("a replacement", |world| !world.cluster.map().cells[&A].needs(keeper));
        stage.run_for(5 * SECOND);
        assert!(stage.cluster.log_end(second, A).unwrap().1 < 30);
    });
}

#[test]
fn recover_does_not_choose_between_survivors_of_two_branches() {
    branch(DEAD, |stage, [keeper, _, behind]| {
        stage.apply(Fault::PowerCut(behind));
        stage.heal_all();
        all(stage, [Fault::EtcdDown(false), Fault::Start(keeper)]);
        stage.run_for(5 * SECOND);
        let outcome = stage.tries_to_recover(vec![behind]);
        assert!(outcome.as_ref().is_err_and(|it| it.contains("see `status`")), "{outcome:?}");
        stage.apply(Fault::Start(behind));
    });
}

/// While one is down, the other sees no fork, and the muster that was called still stands.
#[test]
fn nor_does_it_choose_if_one_of_them_is_restarted_while_it_waits() {
    for (old, new) in [(10, 20), (30, 1)] {
        branch(Plot { old, new, ..DEAD }, |stage, [keeper, second, behind]| {
            stage.apply(Fault::PowerCut(behind));
            stage.heal_all();
            all(stage, [Fault::EtcdDown(false), Fault::Start(keeper)]);
            stage.run_for(5 * SECOND);
            let outcome = stage.tries_to_recover_while(vec![behind], |world| {
                for fault in [Fault::Crash(second), Fault::Start(second)] {
                    world.run_for(SECOND);
                    world.cluster.apply(fault);
                }
            });
            assert!(outcome.as_ref().is_err_and(|it| it.contains("see `status`")), "{outcome:?}");
            stage.apply(Fault::Start(behind));
        });
    }
}

/// Neither remembers the fork. Only the longer branch could see it, and the muster comes before the other's hello.
#[test]
fn nor_does_it_choose_if_both_are_restarted_while_it_waits() {
    branch(DEAD, |stage, [keeper, second, behind]| {
        let (player, z) = (stage.player_in(A), &stage.list_in(A, "z"));
        (0..30).for_each(|_| stage.commit(player, &[], &[z]));
        stage.lose_players();
        stage.apply(Fault::PowerCut(behind));
        stage.heal_all();
        all(stage, [Fault::EtcdDown(false), Fault::Start(keeper)]);
        stage.run_for(5 * SECOND);
        let outcome = stage.tries_to_recover_while(vec![behind], |world| {
            world.run_for(SECOND);
            let slow = Cut { only: Some("Hello(".into()), ..Cut::one_way(&[keeper], &[second]) };
            world.cluster.apply(Fault::Cut(u64::MAX, slow));
            let restarts = [Fault::Crash, Fault::Start].map(|fault| [keeper, second].map(fault));
            restarts.concat().into_iter().for_each(|fault| world.cluster.apply(fault));
            world.run_for(SECOND);
            world.cluster.apply(Fault::Heal(u64::MAX));
        });
        assert!(outcome.as_ref().is_err_and(|it| it.contains("see `status`")), "{outcome:?}");
        stage.apply(Fault::Start(behind));
    });
}

/// No checkpoint is written while it has a seat.
#[test]
fn a_branch_is_not_erased_though_the_log_moves_on_only_after_it_has_lost_its_seat() {
    for old in [10, 30] {
        branch(
            Plot { old, new: 1, has_spare: true, log_moves_on: true, ..DEAD },
            |stage, [keeper, second, _]| {
                all(stage, [Fault::EtcdDown(false), Fault::Start(N4)]);
                stage.until("a replacement", |world| !world.cluster.map().cells[&A].needs(keeper));
                let (player, z) = (stage.player_in(A), &stage.list_in(A, "z"));
                (0..600).for_each(|_| stage.commit(player, &[], &[z]));
                stage.lose_players();
                assert!(stage.cluster.log_on_disk(second, A)[0].0 > 100);
            },
        );
    }
}

/// The marks for the later moves push out those for the branch, but for the first of each term.
#[test]
fn a_branch_is_kept_though_three_more_seats_move_while_its_replica_is_away() {
    let plot = Plot { new: 300, has_spare: true, more_nodes: 1, log_moves_on: true, ..DEAD };
    branch(plot, |stage, [keeper, second, _]| {
        all(stage, [Fault::EtcdDown(false), Fault::Start(N4), Fault::Start(NodeId(5))]);
        move_four_seats(stage, keeper, second);
    });
}

/// The first is that of `keeper`, which stays down. After each move come more commits than marks are kept for it.
pub fn move_four_seats(stage: &mut Stage, keeper: NodeId, staying: NodeId) {
    let mut leaving = keeper;
    for _ in 0..4 {
        stage.apply(Fault::Crash(leaving));
        stage.until("a replacement", |world| !world.cluster.map().cells[&A].needs(leaving));
        if leaving != keeper {
            stage.apply(Fault::Start(leaving));
        }
        stage.run_for(2 * SECOND);
        let player = stage.player_in(A);
        for round in 0..170 {
            let list = stage.list_in(A, &format!("z{leaving}-{round}"));
            (0..100).for_each(|_| stage.commit(player, &[], &[&list]));
        }
        stage.lose_players();
        leaving = *stage.cluster.map().cells[&A].seats.iter().find(|&&it| it != staying).unwrap();
    }
}

/// The copy has a deposed leader's tail. Its node then acknowledges other entries in that place, and the new leader drops them.
#[test]
fn a_heartbeat_commits_no_tail_that_has_come_back_with_a_machines_memory() {
    let mut setup = Setup::quiet(0, 3, 3);
    (setup.cell.checkpoint_bytes, setup.cell.retained_log_bytes) = (20_000, 0);
    let stage = &mut Stage::new(setup);
    let [deposed, second, third] = seats(stage, A);
    let (players, x) = ([(); 12].map(|()| stage.player_in(A)), &stage.list_in(A, "x"));
    stage.run_for(SECOND);
    stage.apply(Fault::EtcdDown(true));
    let apart = stage.cut(Cut::between(&[deposed], &[second, third]));
    for cell in [B, C] {
        let only = Some(format!("cell: {cell:?}, message"));
        stage.cut(Cut { only, ..Cut::between(&[deposed], &[second, third]) });
    }
    let (_, shared) = stage.cluster.log_end(deposed, A).unwrap();
    for player in players {
        stage.send(player, &[], &[x], None);
        stage.run_for(5 * MS);
    }
    stage.lose_players();
    stage.run_for(2 * SECOND);
    let (copy, (_, tail)) = (stage.cluster.copy_machine(deposed), stage.cluster.log_end(deposed, A).unwrap());
    stage.apply(Fault::Heal(apart));
    let heir = stage.leader(A);
    stage.until("the new entries", |world| {
        world.cluster.log_end(deposed, A) == world.cluster.log_end(heir, A)
    });
    stage.run_for(20 * MS);
    assert!((shared + 1..=tail).contains(&stage.cluster.log_end(deposed, A).unwrap().1));

    stage.apply(Fault::Crash(deposed));
    stage.run_for(SECOND);
    let player = stage.player_in(A);
    (0..600).for_each(|_| stage.commit(player, &[], &[x]));
    assert!(stage.leader(A) == heir && stage.cluster.log_on_disk(heir, A)[0].0 > tail);
    let snapshots = stage.cut(Cut { only: Some("MsgSnapshot".into()), ..Cut::one_way(&[heir], &[deposed]) });
    stage.cluster.go_back_to(deposed, copy);
    stage.apply(Fault::Start(deposed));
    stage.run_for(2 * SECOND);
    assert!(status(stage, deposed, A).unwrap().applied <= shared, "it has applied what never committed");
    all(stage, [Fault::Heal(snapshots), Fault::EtcdDown(false)]);
    stage.until("it to catch up", |world| status(world, deposed, A).is_some_and(|it| it.applied > tail));
    assert!(!is_forked(stage, deposed));
}

/// Nothing on its disk says that the entry has committed. See journal/bugs/fork-across-terms.md.
#[test]
#[should_panic(expected = "the branch has been erased")]
fn known_bug_a_branch_of_one_commit_is_kept_though_its_replica_died_as_it_committed() {
    branch(Plot { old: 1, ..DEAD }, |_, _| {});
}

/// To `recover` too it looks like the tail of any deposed leader, so the survivors see no fork.
#[test]
#[should_panic(expected = "recover has chosen a branch")]
fn known_bug_recover_keeps_a_branch_of_one_commit_whose_replica_died_as_it_committed() {
    branch(Plot { old: 1, ..DEAD }, |stage, [keeper, _, behind]| {
        stage.apply(Fault::PowerCut(behind));
        stage.heal_all();
        all(stage, [Fault::EtcdDown(false), Fault::Start(keeper)]);
        stage.run_for(5 * SECOND);
        assert!(stage.tries_to_recover(vec![behind]).is_err(), "recover has chosen a branch");
        stage.apply(Fault::Start(behind));
    });
}
