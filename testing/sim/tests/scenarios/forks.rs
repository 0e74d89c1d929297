//! A leader's machine is resumed from a snapshot, and gives new entries the terms and indexes of those that it has forgotten.

use unzoned_cell::NodeId;
use unzoned_sim::{Cut, Damage, Fault, MS, SECOND, Setup, World};

use crate::branches::move_four_seats;
use crate::catching_up::cramped;
use crate::one_death::{N4, all, must_go_on, reboot, status, with_a_spare};
use crate::restarts::seats;
use crate::rollbacks::must_wait;
use crate::stage::{A, B, C, Stage};

#[derive(Clone, Copy)]
struct Plot {
    /// How many tasks it takes after it is resumed, and how many it has forgotten.
    new: usize,
    forgotten: usize,
    /// The third replica gets no such packets from the snapshot on, until the leader is resumed.
    third_misses: Option<&'static str>,
    /// After how many bytes, and how many of the log are kept.
    checkpoints: Option<(usize, usize)>,
    /// What it forgets is of a later term.
    election: bool,
    /// The other two never elect one of themselves.
    no_heir: bool,
    /// A fourth node may be started.
    has_spare: bool,
    more_nodes: usize,
    seeds: u64,
}

const SHORTER: Plot = Plot {
    new: 1,
    forgotten: 5,
    third_misses: None,
    checkpoints: None,
    election: false,
    no_heir: false,
    has_spare: false,
    more_nodes: 0,
    seeds: 3,
};
const LONGER: Plot = Plot { new: 12, forgotten: 2, ..SHORTER };

/// `then` gets the cell's seats, and the cuts between the first and each of the others.
fn fork(plot: Plot, then: impl Fn(&mut Stage, [NodeId; 3], [u64; 2])) {
    for seed in 0..plot.seeds {
        let [(mut stage, players), (mut twin, _)] = [(); 2].map(|()| {
            let mut setup = if plot.has_spare { with_a_spare(seed) } else { Setup::quiet(seed, 3, 3) };
            setup.nodes += plot.more_nodes;
            if let Some(bytes) = plot.checkpoints {
                (setup.cell.checkpoint_bytes, setup.cell.retained_log_bytes) = bytes;
            }
            let mut stage = Stage::new(setup);
            let players = [(); 5].map(|()| stage.player_in(A));
            stage.run_for(SECOND);
            (stage, players)
        });
        let nodes @ [leader, second, third] = seats(&stage, A);
        let lists = ["new", "a", "b", "c", "d", "e"].map(|family| stage.list_in(A, family));
        let all_lists @ [new, forgotten @ ..] = lists.each_ref().map(String::as_str);
        twin.apply(Fault::Pause(leader));
        twin.run_for(60 * MS);

        let missing =
            plot.third_misses.map(|it| Cut { only: Some(it.into()), ..Cut::one_way(&[leader], &[third]) });
        let missing = missing.map(|cut| stage.cut(cut));
        if plot.no_heir {
            stage.cut(Cut { only: Some("MsgRequestPreVote ".into()), ..Cut::between(&[second], &[third]) });
        }
        if plot.election {
            stage.cut(Cut { only: plot.third_misses.map(Into::into), ..Cut::one_way(&[second], &[third]) });
            let cut = stage.isolate(leader);
            let only = Some("MsgRequestPreVote ".into());
            let gag = stage.cut(Cut { only, ..Cut::one_way(&[third], &[second]) });
            stage.until("an heir", |world| world.cluster.leader(A).is_some_and(|(node, _)| node == second));
            all(&mut stage, [Fault::Heal(cut), Fault::Heal(gag)]);
            stage.run_for(500 * MS);
        }
        forgotten[..plot.forgotten].iter().for_each(|list| stage.commit(players[0], &[], &[list]));
        stage.run_for(60 * MS);
        stage.apply(Fault::Pause(leader));
        stage.run_for(60 * MS);
        stage.cluster.swap_paused(leader, &mut twin.cluster);
        let cuts = [second, third].map(|other| stage.cut(Cut::between(&[leader], &[other])));
        missing.into_iter().for_each(|cut| stage.apply(Fault::Heal(cut)));
        stage.apply(Fault::Resume(leader));
        for &player in players[1..].iter().cycle().take(plot.new) {
            stage.send(player, &[], &[new], None);
            stage.run_for(5 * MS);
        }
        stage.run_for(20 * MS);
        let [new_end, old_end] =
            [leader, second].map(|it| stage.cluster.log_end(it, A).map(|(_, index)| index));
        assert_eq!(new_end > old_end, plot.new > plot.forgotten, "{new_end:?} and {old_end:?}");
        then(&mut stage, nodes, cuts);
        if stage.cluster.leader(A).is_some() {
            let reader = stage.add_player(Some(leader));
            stage.commit(reader, &all_lists, &[]);
        }
        unzoned_check::check(&stage.history()).unwrap_or_else(|anomaly| panic!("{anomaly}"));
    }
}

pub fn restart(stage: &mut Stage, node: NodeId) {
    all(stage, [Fault::Crash(node), Fault::Start(node)]);
}

fn keep_other_cells_from_telling(stage: &mut Stage, resumed: NodeId, witnesses: &[NodeId]) {
    for cell in [B, C] {
        let only = Some(format!("cell: {cell:?}, message"));
        stage.cut(Cut { only, ..Cut::between(&[resumed], witnesses) });
    }
}

fn heal_and_go_on(stage: &mut Stage, through: NodeId, cuts: [u64; 2]) {
    all(stage, cuts.map(Fault::Heal));
    must_go_on(stage, A, through);
}

fn restart_the_followers(plot: Plot) {
    fork(plot, |stage, [leader, second, third], cuts| {
        [second, third].into_iter().for_each(|node| restart(stage, node));
        heal_and_go_on(stage, leader, cuts);
    });
}

#[test]
pub fn a_resumed_leader_gives_way_to_followers_that_have_been_restarted() {
    restart_the_followers(SHORTER);
    restart_the_followers(LONGER);
}

#[test]
pub fn a_resumed_leader_gives_way_to_followers_that_have_only_a_checkpoint_of_what_it_has_forgotten() {
    restart_the_followers(Plot { checkpoints: Some((300, 0)), ..SHORTER });
    restart_the_followers(Plot { checkpoints: Some((300, 0)), ..LONGER });
}

/// It no longer knows what it has acknowledged, so their checkpoints must say who led.
#[test]
fn a_resumed_leader_that_has_been_restarted_gives_way_to_followers_that_have_only_a_checkpoint() {
    fork(Plot { checkpoints: Some((300, 0)), ..LONGER }, |stage, nodes @ [leader, second, _], cuts| {
        stage.apply(Fault::Crash(leader));
        stage.run_for(5 * SECOND);
        let (player, list) = (stage.add_player(Some(second)), stage.list_in(A, "later"));
        (0..20).for_each(|_| stage.commit(player, &[], &[&list]));
        nodes.into_iter().for_each(|node| restart(stage, node));
        heal_and_go_on(stage, leader, cuts);
        stage.run_for(5 * SECOND);
        assert!(!is_forked(stage, leader), "it has not given way");
    });
}

/// The others cannot reach each other, so only the resumed one could win.
#[test]
pub fn a_resumed_leader_is_not_elected_again_for_its_longer_log() {
    fork(LONGER, |stage, [leader, second, third], cuts| {
        let apart = stage.cut(Cut::between(&[second], &[third]));
        [second, third].into_iter().for_each(|node| restart(stage, node));
        stage.run_for(SECOND);
        all(stage, cuts.map(Fault::Heal));
        stage.run_for(SECOND);
        stage.apply(Fault::Heal(apart));
        must_go_on(stage, A, leader);
    });
}

#[test]
pub fn a_muster_does_not_take_the_longer_log_of_a_resumed_leader_for_the_best() {
    fork(LONGER, |stage, nodes, cuts| {
        all(stage, nodes.map(Fault::PowerCut));
        all(stage, nodes.map(Fault::Start));
        heal_and_go_on(stage, nodes[0], cuts);
    });
}

/// The third replica has heard heartbeats, but has none of the forgotten entries to compare.
fn meet_a_follower_that_has_only_heard(is_restarted: bool) {
    fork(Plot { third_misses: Some("MsgAppend"), ..LONGER }, |stage, [leader, second, third], cuts| {
        let apart = stage.cut(Cut::between(&[second], &[third]));
        if is_restarted {
            restart(stage, leader);
        }
        stage.apply(Fault::Heal(cuts[1]));
        stage.run_for(SECOND);
        stage.apply(Fault::Heal(apart));
        heal_and_go_on(stage, leader, cuts);
    });
}

#[test]
fn a_follower_that_has_only_heard_of_a_commit_takes_no_entry_over_it() {
    meet_a_follower_that_has_only_heard(false);
}

#[test]
pub fn a_follower_that_has_only_heard_of_a_commit_elects_no_leader_over_it() {
    meet_a_follower_that_has_only_heard(true);
}

/// Its log is longer than the third has ever seen it, and ends in an earlier term.
#[test]
pub fn a_follower_that_has_only_heard_of_a_later_term_does_not_elect_a_leader_that_has_forgotten_it() {
    let plot = Plot { third_misses: Some("MsgAppend"), election: true, ..LONGER };
    fork(plot, |stage, [leader, second, third], cuts| {
        keep_other_cells_from_telling(stage, leader, &[third]);
        restart(stage, leader);
        all(stage, [Fault::Crash(second), Fault::Heal(cuts[1])]);
        must_wait(stage, "a log that lacks a commit was elected");
    });
}

/// The third replica has seen nothing, and takes the new entries. For all that it knows, they have committed.
#[test]
pub fn two_followers_on_different_branches_stop_and_say_so_until_one_is_emptied() {
    fork(Plot { third_misses: Some("Raft"), new: 0, ..LONGER }, |stage, [leader, second, third], cuts| {
        let apart = stage.cut(Cut::between(&[second], &[third]));
        let acks =
            stage.cut(Cut { only: Some("MsgAppendResponse".into()), ..Cut::one_way(&[third], &[leader]) });
        let unsent = stage.cluster.log_end(third, A);
        stage.apply(Fault::Heal(cuts[1]));
        (0..12).for_each(|_| _ = stage.add_player(Some(leader)));
        stage.until("the new entries", |world| world.cluster.log_end(third, A) > unsent);
        all(stage, [Fault::Heal(cuts[0]), Fault::Heal(apart)]);
        stage.run_for(SECOND);
        stage.apply(Fault::Heal(acks));
        must_wait(stage, "a branch was chosen");
        for node in [second, third] {
            let trouble = status(stage, node, A).and_then(|it| it.trouble).unwrap_or_default();
            assert!(trouble.contains("differ at entry"), "{trouble}");
        }
        all(stage, [Fault::Damage(third, Damage::Empty), Fault::Start(third)]);
        must_go_on(stage, A, leader);
    });
}

/// The third replica has seen nothing, so the cell goes on with the new branch, and commits are lost. They are still on one disk.
#[test]
fn the_last_copy_of_a_forgotten_branch_is_not_replaced_by_a_snapshot() {
    let plot = Plot { third_misses: Some("Raft"), checkpoints: Some((300, 20_000)), no_heir: true, ..LONGER };
    fork(plot, |stage, [leader, second, third], cuts| {
        stage.cluster.expect_a_fork();
        keep_other_cells_from_telling(stage, leader, &[second, third]);
        let apart = stage.cut(Cut::between(&[second], &[third]));
        stage.apply(Fault::Heal(cuts[1]));
        let (player, list) = (stage.add_player(Some(leader)), stage.list_in(A, "later"));
        (0..10).for_each(|_| stage.commit(player, &[], &[&list]));
        let (_, old_end) = stage.cluster.log_end(second, A).unwrap();
        all(stage, [Fault::Heal(cuts[0]), Fault::Heal(apart)]);
        stage.run_for(SECOND);
        assert!(is_forked(stage, second));

        stage.apply(Fault::Crash(second));
        stage.run_for(SECOND);
        (0..400).for_each(|_| stage.commit(player, &[], &[&list]));
        stage.apply(Fault::Start(second));
        stage.run_for(10 * SECOND);
        assert!(status(stage, second, A).unwrap().applied <= old_end, "the branch has been erased");
        assert!(is_forked(stage, second));

        // The operator keeps the old branch.
        all(stage, [leader, third].map(|node| Fault::Damage(node, Damage::Empty)));
        all(stage, [leader, third].map(Fault::Start));
        must_wait(stage, "a minority went on without `recover`");
        let trouble = status(stage, second, A).and_then(|it| it.trouble).unwrap_or_default();
        assert!(trouble.contains("have empty disks"), "{trouble}");
    });
}

/// The third replica has seen nothing, commits the new branch, and then loses its disk.
#[test]
fn a_restarted_leader_does_not_give_way_with_the_last_copy_of_what_its_log_says_has_committed() {
    let plot = Plot { third_misses: Some("Raft"), no_heir: true, ..LONGER };
    fork(plot, |stage, nodes @ [leader, second, third], cuts| {
        stage.cluster.expect_a_fork();
        keep_other_cells_from_telling(stage, leader, &[second, third]);
        keep_other_cells_from_telling(stage, second, &[third]);
        all(stage, [Fault::Crash(second), Fault::Heal(cuts[0]), Fault::Heal(cuts[1])]);
        let (player, list) = (stage.add_player(Some(leader)), stage.list_in(A, "later"));
        (0..10).for_each(|_| stage.commit(player, &[], &[&list]));
        stage.lose_players();
        all(stage, [Fault::Crash(leader), Fault::Damage(third, Damage::Empty)]);
        let new_branch = stage.cluster.log_on_disk(leader, A);
        all(stage, nodes.map(Fault::Start));
        stage.run_for(10 * SECOND);
        assert!(stage.cluster.log_on_disk(leader, A).starts_with(&new_branch), "the branch has been erased");
        assert!(is_forked(stage, leader));
        all(stage, nodes.map(Fault::Crash));
    });
}

pub fn is_forked(stage: &Stage, node: NodeId) -> bool {
    status(stage, node, A).and_then(|it| it.trouble).is_some_and(|it| it.contains("differ at entry"))
}

/// The second replica has the only copy of the old branch, and is down until the others' logs have moved on.
fn return_after_the_log_has_moved_on(meanwhile: impl Fn(&mut Stage, [NodeId; 3])) {
    let checkpoints = Some((300, 2000));
    let plot = Plot { third_misses: Some("Raft"), checkpoints, no_heir: true, ..LONGER };
    fork(plot, |stage, nodes @ [leader, second, third], cuts| {
        stage.cluster.expect_a_fork();
        keep_other_cells_from_telling(stage, leader, &[second, third]);
        keep_other_cells_from_telling(stage, second, &[third]);
        stage.lose_players();
        all(stage, [Fault::Crash(second), Fault::Heal(cuts[0]), Fault::Heal(cuts[1])]);
        let (_, old_end) = stage.cluster.log_end(second, A).unwrap();
        let (player, list) = (stage.add_player(Some(leader)), stage.list_in(A, "later"));
        (0..200).for_each(|_| stage.commit(player, &[], &[&list]));
        stage.run_for(SECOND);
        meanwhile(stage, nodes);
        for _ in 0..2 {
            restart(stage, second);
            stage.run_for(10 * SECOND);
            let has_it = status(stage, second, A).is_some_and(|it| it.has_data && it.applied <= old_end);
            assert!(has_it && is_forked(stage, second), "the branch has been erased");
            // From now on it knows by itself.
            [leader, third].into_iter().for_each(|node| restart(stage, node));
        }
        all(stage, [leader, third].map(Fault::Crash));
    });
}

#[test]
fn a_forgotten_branch_is_kept_though_its_replica_returns_after_the_log_has_moved_on() {
    return_after_the_log_has_moved_on(|_, _| {});
    return_after_the_log_has_moved_on(|stage, [_, second, _]| reboot(stage, second));
    return_after_the_log_has_moved_on(|stage, [leader, ..]| {
        stage.apply(Fault::Stop(leader));
        restart(stage, leader);
        stage.run_for(10 * SECOND);
    });
}

#[test]
fn a_forgotten_branch_is_kept_though_all_who_could_compare_it_have_been_restarted() {
    return_after_the_log_has_moved_on(|stage, [leader, _, third]| {
        [leader, third].into_iter().for_each(|node| restart(stage, node));
    });
}

#[test]
fn a_forgotten_branch_is_kept_though_every_answer_to_its_mark_is_lost() {
    return_after_the_log_has_moved_on(|stage, [leader, second, third]| {
        stage.cut(Cut { only: Some("Compare(".into()), ..Cut::one_way(&[leader, third], &[second]) });
    });
}

/// All three have joined by snapshot since.
#[test]
fn a_forgotten_branch_is_kept_though_none_of_the_cells_disks_has_seen_the_fork() {
    let checkpoints = Some((300, 2000));
    let plot = Plot { third_misses: Some("Raft"), checkpoints, no_heir: true, has_spare: true, ..LONGER };
    fork(plot, |stage, [leader, second, third], cuts| {
        stage.cluster.expect_a_fork();
        keep_other_cells_from_telling(stage, leader, &[second, third]);
        stage.lose_players();
        all(stage, [Fault::Crash(second), Fault::Heal(cuts[0]), Fault::Heal(cuts[1])]);
        let (_, old_end) = stage.cluster.log_end(second, A).unwrap();
        let (player, list) = (stage.add_player(Some(leader)), stage.list_in(A, "later"));
        (0..200).for_each(|_| stage.commit(player, &[], &[&list]));
        stage.apply(Fault::Start(N4));
        stage.until("its leave", |world| !world.cluster.map().cells[&A].needs(second));
        for node in [third, leader] {
            all(stage, [Fault::Damage(node, Damage::Empty), Fault::Start(node)]);
            stage.run_for(5 * SECOND);
            assert!(status(stage, node, A).is_some_and(|it| it.is_counted));
        }
        stage.apply(Fault::Start(second));
        stage.run_for(10 * SECOND);
        let has_it = status(stage, second, A).is_some_and(|it| it.has_data && it.applied <= old_end);
        assert!(has_it && is_forked(stage, second), "the branch has been erased");
        all(stage, [leader, third, N4].map(Fault::Crash));
    });
}

/// The second replica is elected by the first, and commits with it. The first then goes back, and on with the third. Their
/// entries are of a later term, so Raft would replace the old ones, as it does any that a deposed leader has left.
#[test]
fn a_forgotten_branch_is_kept_though_it_is_all_of_a_term_of_its_own() {
    let stage = &mut Stage::new(Setup::quiet(0, 3, 3));
    stage.run_for(SECOND);
    stage.cluster.expect_a_fork();
    stage.cluster.expect_two_leaders_in_a_term();
    let ([voter, second, third], x) = (seats(stage, A), &stage.list_in(A, "x"));
    all(stage, [voter, third].map(Fault::Crash));
    let copy = stage.cluster.copy_machine(voter);
    let gag = stage.cut(Cut { only: Some("MsgRequestPreVote ".into()), ..Cut::one_way(&[voter], &[second]) });
    stage.apply(Fault::Start(voter));
    stage.until("an heir", |world| world.cluster.leader(A).is_some_and(|it| it.0 == second));
    let player = stage.player_in(A);
    stage.commit(player, &[], &[x]);
    stage.lose_players();
    all(stage, [Fault::Crash(second), Fault::Crash(voter), Fault::Heal(gag)]);
    let (old_term, _) = stage.cluster.log_end(second, A).unwrap();
    let old_branch = stage.cluster.log_on_disk(second, A);

    stage.cluster.go_back_to(voter, copy);
    let mute = stage.cut(Cut { only: Some("MsgAppend ".into()), ..Cut::between(&[voter], &[third]) });
    all(stage, [voter, third].map(Fault::Start));
    stage.run_for(SECOND);
    [voter, third].into_iter().for_each(|node| restart(stage, node));
    stage.apply(Fault::Heal(mute));
    stage.until("a later leader", |world| world.cluster.leader(A).is_some_and(|it| it.1.term > old_term));
    let (player, y) = (stage.player_in(A), &stage.list_in(A, "y"));
    (0..20).for_each(|_| stage.commit(player, &[], &[y]));
    stage.apply(Fault::Start(second));
    stage.run_for(10 * SECOND);
    assert!(stage.cluster.log_on_disk(second, A).starts_with(&old_branch), "the branch has been erased");
}

/// Its node has been down for so long that its seat has gone to another.
#[test]
fn a_forgotten_branch_is_kept_though_its_replica_is_no_longer_needed() {
    let checkpoints = Some((300, 2000));
    let plot = Plot { third_misses: Some("Raft"), checkpoints, no_heir: true, has_spare: true, ..LONGER };
    for has_seen_the_fork in [true, false] {
        fork(plot, |stage, [leader, second, third], cuts| {
            stage.cluster.expect_a_fork();
            keep_other_cells_from_telling(stage, leader, &[second, third]);
            keep_other_cells_from_telling(stage, second, &[third, N4]);
            all(stage, [Fault::Pause(second), Fault::Heal(cuts[1])]);
            let (_, old_end) = stage.cluster.log_end(second, A).unwrap();
            let (player, list) = (stage.add_player(Some(leader)), stage.list_in(A, "later"));
            stage.commit(player, &[], &[&list]);
            stage.apply(Fault::Heal(cuts[0]));
            if has_seen_the_fork {
                restart(stage, second);
                stage.run_for(SECOND);
                assert!(is_forked(stage, second));
            }
            all(stage, [Fault::Crash(second), Fault::Start(N4)]);
            stage.until("its leave", |world| !world.cluster.map().cells[&A].needs(second));
            stage.apply(Fault::Start(second));
            stage.run_for(10 * SECOND);
            let has_it = status(stage, second, A).is_some_and(|it| it.has_data && it.applied <= old_end);
            assert!(has_it && is_forked(stage, second), "the branch has been erased");
            all(stage, [leader, third, N4].map(Fault::Crash));
        });
    }
}

/// Both branches are of one term, and the marks for three later moves push out all that would show the fork.
fn return_after_three_more_moves(gets_a_seat: bool) {
    let checkpoints = Some((20_000, 0));
    let plot = Plot { third_misses: Some("Raft"), checkpoints, no_heir: true, has_spare: true, ..LONGER };
    fork(Plot { more_nodes: 1, seeds: 1, ..plot }, |stage, [leader, second, third], cuts| {
        stage.cluster.expect_a_fork();
        keep_other_cells_from_telling(stage, leader, &[second, third]);
        stage.lose_players();
        all(stage, [Fault::Crash(second), Fault::Heal(cuts[0]), Fault::Heal(cuts[1])]);
        let old_branch = stage.cluster.log_on_disk(second, A);
        let (player, list) = (stage.add_player(Some(leader)), stage.list_in(A, "later"));
        stage.commit(player, &[], &[&list]);
        stage.lose_players();
        all(stage, [Fault::Start(N4), Fault::Start(NodeId(5))]);
        stage.heal_all();
        move_four_seats(stage, second, leader);
        stage.apply(Fault::Start(second));
        stage.until("its replica", |world| status(world, second, A).is_some());
        // Its map is on its way, and may be slower than the planner, which would give it a seat again.
        stage.until("its report", |world| world.cluster.is_registered(second));
        stage.apply(Fault::EtcdDown(true));
        stage.until("its dismissal", |world| status(world, second, A).is_none());
        stage.apply(Fault::EtcdDown(false));
        assert!(stage.cluster.log_on_disk(second, A) == old_branch, "the branch has been erased");
        if gets_a_seat {
            stage.until("a seat", |world| world.cluster.map().cells[&A].needs(second));
            stage.run_for(20 * SECOND);
            must_have_preserved(stage, second, old_branch);
        }
        let nodes = stage.cluster.node_ids();
        all(stage, nodes.into_iter().map(Fault::Crash));
    });
}

#[test]
fn a_replica_that_the_cell_cannot_compare_with_its_own_past_is_dismissed_and_keeps_its_data() {
    return_after_three_more_moves(false);
}

/// The node needs no operator, and the one copy outlasts a power cut.
fn must_have_preserved(stage: &mut Stage, node: NodeId, branch: Vec<(u64, Vec<u8>)>) {
    assert!(status(stage, node, A).is_some_and(|it| it.is_counted), "it has not caught up");
    reboot(stage, node);
    stage.run_for(5 * SECOND);
    assert!(stage.cluster.preserved_logs(node, A) == [branch], "a snapshot has replaced the branch");
}

/// It looks like any old disk, and takes a snapshot.
#[test]
fn a_branch_that_nobody_can_compare_is_kept_though_its_node_gets_a_seat_again() {
    return_after_three_more_moves(true);
}

/// After each restart the others keep more marks for the absent voter, and those push out the ones that show the fork.
#[test]
fn so_it_is_though_four_restarts_have_pushed_out_its_marks() {
    let checkpoints = Some((20_000, 0));
    let plot = Plot { third_misses: Some("Raft"), checkpoints, no_heir: true, seeds: 1, ..LONGER };
    fork(plot, |stage, nodes @ [leader, second, third], cuts| {
        stage.cluster.expect_a_fork();
        keep_other_cells_from_telling(stage, leader, &[second, third]);
        stage.lose_players();
        all(stage, [Fault::Crash(second), Fault::Heal(cuts[0]), Fault::Heal(cuts[1])]);
        let old_branch = stage.cluster.log_on_disk(second, A);
        for restarts in 0..=4 {
            if restarts > 0 {
                [leader, third].into_iter().for_each(|node| restart(stage, node));
                stage.run_for(2 * SECOND);
            }
            let player = stage.add_player(Some(leader));
            for round in 0..170 {
                let list = stage.list_in(A, &format!("z{restarts}-{round}"));
                (0..100).for_each(|_| stage.commit(player, &[], &[&list]));
            }
            stage.lose_players();
        }
        stage.heal_all();
        stage.apply(Fault::Start(second));
        stage.run_for(20 * SECOND);
        must_have_preserved(stage, second, old_branch);
        all(stage, nodes.map(Fault::Crash));
    });
}

fn retire_a_forked_cell(has_seen_the_fork: bool) {
    fork(
        Plot { third_misses: Some("Raft"), no_heir: true, has_spare: true, ..LONGER },
        |stage, nodes, cuts| {
            let [leader, second, third] = nodes;
            stage.cluster.expect_a_fork();
            keep_other_cells_from_telling(stage, leader, &[second, third]);
            keep_other_cells_from_telling(stage, second, &[third, N4]);
            stage.lose_players();
            all(stage, [Fault::Crash(second), Fault::Heal(cuts[0]), Fault::Heal(cuts[1])]);
            let (player, list) = (stage.add_player(Some(leader)), stage.list_in(A, "later"));
            stage.commit(player, &[], &[&list]);
            if has_seen_the_fork {
                restart(stage, second);
                stage.run_for(SECOND);
                assert!(is_forked(stage, second));
            }
            all(stage, [Fault::Crash(second), Fault::Start(N4)]);
            stage.heal_all();
            stage.await_new_layout(second);
            all(stage, [leader, second].map(|it| Fault::Resize(it, 0)));
            stage.until("the cell's end", |world| world.cluster.layout().is_gone(A));
            stage.run_for(if has_seen_the_fork { 0 } else { 5 * SECOND });
            let old_branch = stage.cluster.log_on_disk(second, A);
            assert!(!old_branch.is_empty());
            for _ in 0..2 {
                restart(stage, second);
                stage.run_for(10 * SECOND);
                assert!(stage.cluster.log_on_disk(second, A) == old_branch, "the branch has been erased");
                assert_eq!(is_forked(stage, second), has_seen_the_fork);
                assert_eq!(
                    status(stage, second, A).is_some(),
                    has_seen_the_fork,
                    "it runs only to report a fork"
                );
            }
            assert!(!stage.cluster.has_data(third, A), "a replica that saw the cell's end has kept its data");
        },
    );
}

#[test]
fn a_forgotten_branch_is_kept_though_its_cell_is_retired() {
    retire_a_forked_cell(true);
}

/// Nobody is left to compare it with.
#[test]
fn a_forgotten_branch_is_kept_though_its_replica_is_away_until_its_cell_is_retired() {
    retire_a_forked_cell(false);
}

/// A voter goes back unwitnessed, and votes twice in one term. The first of its two leaders has the only copy of a commit.
fn two_leaders_in_one_term(before_they_meet: impl Fn(&mut Stage, [NodeId; 3])) {
    two_leaders_on(|seed| Setup::quiet(seed, 3, 3), before_they_meet);
}

fn two_leaders_on(setup: fn(u64) -> Setup, before_they_meet: impl Fn(&mut Stage, [NodeId; 3])) {
    for seed in 0..3 {
        let stage = &mut Stage::new(setup(seed));
        let (nodes @ [voter, first, second], x) = (seats(stage, A), &stage.list_in(A, "x"));
        stage.cluster.expect_two_leaders_in_a_term();
        let only = |text: &str| {
            Some(format!("cell: {A:?}, message: CellMessage(Replication(Raft(msg_type: {text} "))
        };
        let apart = stage.cut(Cut::between(&[first], &[second]));
        let [to_first, to_second] = [first, second].map(|candidate| {
            stage.cut(Cut {
                holds: true,
                only: only("MsgRequestVote"),
                ..Cut::one_way(&[candidate], &[voter])
            })
        });
        let from_voter = Cut::one_way(&[voter], &[first, second]);
        let pre_votes =
            stage.cut(Cut { holds: true, only: only("MsgRequestPreVoteResponse"), ..from_voter.clone() });
        let gag = stage.cut(Cut { only: only("MsgRequestPreVote"), ..from_voter });
        restart(stage, voter);
        stage.run_for(2 * SECOND);
        stage.apply(Fault::Heal(pre_votes));
        stage.run_for(5 * MS);
        assert!(stage.held(to_first) > 0 && stage.held(to_second) > 0);

        let copy = stage.cluster.copy_machine(voter);
        all(stage, [Fault::Pause(second), Fault::Heal(to_first)]);
        let leads = |node| move |world: &World| world.cluster.leader(A).is_some_and(|it| it.0 == node);
        stage.until("the first leader", leads(first));
        let player = stage.player_in(A);
        stage.commit(player, &[], &[x]);
        let term = status(stage, first, A).unwrap().term;
        stage.lose_players();
        stage.apply(Fault::Crash(first));
        let old_branch = stage.cluster.log_on_disk(first, A);

        stage.cluster.go_back_to(voter, copy);
        keep_other_cells_from_telling(stage, first, &[voter, second]);
        keep_other_cells_from_telling(stage, voter, &[second]);
        stage.apply(Fault::Start(voter));
        stage.run_for(20 * MS);
        all(stage, [Fault::Resume(second), Fault::Heal(to_second), Fault::Heal(gag)]);
        stage.until("the second leader", leads(second));
        assert_eq!(status(stage, second, A).unwrap().term, term);
        let (player, y) = (stage.player_in(A), &stage.list_in(A, "y"));
        (0..20).for_each(|_| stage.commit(player, &[], &[y]));

        before_they_meet(stage, nodes);
        all(stage, [Fault::Heal(apart), Fault::Start(first)]);
        stage.run_for(10 * SECOND);
        // A checkpoint may have all of it. Any entry of the other branch would have taken it further.
        let is_applied = status(stage, first, A).map(|it| it.applied) == old_branch.last().map(|it| it.0);
        let log = stage.cluster.log_on_disk(first, A);
        let has_it = log.starts_with(&old_branch) || log.is_empty() && is_applied;
        assert!(has_it && is_forked(stage, first), "the first leader has dropped a commit");
        assert!(stage.cluster.leader(A).is_some(), "the second has dropped its own");
    }
}

#[test]
fn neither_of_two_leaders_in_one_term_takes_the_fork_for_its_own_doing() {
    two_leaders_in_one_term(|_, _| {});
    two_leaders_in_one_term(|stage, [voter, _, second]| {
        [voter, second].into_iter().for_each(|node| restart(stage, node));
    });
    two_leaders_in_one_term(|stage, [voter, _, second]| {
        [voter, second].into_iter().for_each(|node| restart(stage, node));
        stage.run_for(5 * SECOND);
    });
}

#[test]
fn the_first_of_two_leaders_keeps_its_commit_though_the_others_have_no_entry_of_that_term_left() {
    let setup = |seed| Setup { cell: cramped(), ..Setup::quiet(seed, 3, 3) };
    two_leaders_on(setup, |stage, [voter, _, second]| {
        [voter, second].into_iter().for_each(|node| restart(stage, node));
        stage.run_for(5 * SECOND);
        let (player, z) = (stage.player_in(A), &stage.list_in(A, "z"));
        (0..200).for_each(|_| stage.commit(player, &[], &[z]));
    });
}

/// A remote read makes an empty entry, as the first that it has forgotten was. So its log does not fork: it is only shorter.
#[test]
pub fn a_resumed_leader_answers_no_read_with_an_entry_that_its_followers_already_have() {
    for seed in 0..10 {
        let [(mut stage, [reader, writer], list), (mut twin, ..)] = [(); 2].map(|()| {
            let mut stage = Stage::new(Setup::quiet(seed, 3, 3));
            let (players, list) = ([B, A].map(|cell| stage.player_in(cell)), stage.list_in(A, "a"));
            for _ in 0..3 {
                let read = stage.look(players[0], &list);
                stage.await_answer(read);
                stage.commit(players[1], &[], &[&list]);
            }
            stage.run_for(20 * MS);
            (stage, players, list)
        });
        let [leader, others @ ..] = seats(&stage, A);
        twin.apply(Fault::Pause(leader));
        twin.run_for(10 * MS);

        let only = Some("MsgHeartbeat ".into());
        let unheard = stage.cut(Cut { only, ..Cut::one_way(&[leader], &others) });
        let read = stage.look(reader, &list);
        stage.await_answer(read);
        stage.commit(writer, &[], &[&list]);
        stage.apply(Fault::Pause(leader));
        stage.run_for(10 * MS);
        stage.cluster.swap_paused(leader, &mut twin.cluster);
        for cell in [B, C] {
            let only = Some(format!("cell: {cell:?}, message: CellMessage(Replication"));
            stage.cut(Cut { only, ..Cut::between(&[leader], &others) });
        }
        all(&mut stage, [Fault::Heal(unheard), Fault::Resume(leader)]);
        let read = stage.look(reader, &list);
        stage.await_answer(read);
        unzoned_check::check(&stage.history()).unwrap_or_else(|anomaly| panic!("{anomaly}"));
    }
}
