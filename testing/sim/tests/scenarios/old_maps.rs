//! A node, or etcd itself, goes by an old list of holders. Then two disks are emptied, and the cell must stop.
//!
//! See journal/bugs/holder-by-an-old-map.md.

use std::time::Duration;

use unzoned_cell::{Era, NodeId, Role, Status, Wish};
use unzoned_check::Answer;
use unzoned_sim::{Cut, Damage, ETCD, Fault, MS, SECOND, Setup, World};

use crate::one_death::{N1, N2, N3, N4, all, keep_blank, must_go_on, reboot, status, with_a_spare};
use crate::restarts::{await_strike, seats};
use crate::rollbacks::must_wait;
use crate::stage::{A, Stage, play};
use crate::wipes::{put_back, shrink_to_two_voters};

pub fn wish(world: &World) -> Wish {
    world.cluster.map().cells[&A].clone()
}

pub fn cut_only(stage: &mut Stage, packets: &str, from: &[NodeId], to: &[NodeId]) -> u64 {
    stage.cut(Cut { only: Some(packets.into()), ..Cut::one_way(from, to) })
}

/// Sends a task, and says whether it commits.
pub fn commits(stage: &mut Stage, player: usize) -> bool {
    let x = &stage.list_in(A, "x");
    let mark = stage.send(player, &[], &[x], None);
    stage.run_for(3 * SECOND);
    matches!(stage.answer(mark), Some(Answer::Committed(_)))
}

/// The fourth node and the `leader` have the last commit.
fn empty_both_disks(stage: &mut Stage, leader: NodeId, cuts: &[u64]) {
    all(stage, [leader, N4].map(|node| Fault::Damage(node, Damage::Empty)));
    all(stage, cuts.iter().copied().map(Fault::Heal).chain([N1, N2, N4].map(Fault::Start)));
    must_wait(stage, "the cell goes on without a commit that was on both empty disks");
}

/// The first node reboots. The muster gives the fourth a vote, and the second never hears so.
fn muster_the_learner(stage: &mut Stage, from_etcd: u64) {
    let (player, granted) = (stage.add_player(Some(N1)), wish(stage).granted);
    let [found, raft] = ["Found", "Raft"].map(|it| cut_only(stage, it, &[N1, N4], &[N2]));
    reboot(stage, N1);
    stage.until("a muster", |world| wish(world).granted != granted);
    stage.run_for(2 * SECOND);
    let cut = stage.isolate(N2);
    if commits(stage, player) {
        empty_both_disks(stage, N1, &[from_etcd, found, raft, cut]);
    }
    stage.heal_all();
    must_go_on(stage, A, N1);
}

/// The fourth node loses etcd just before that enrols it again.
#[test]
fn a_mustered_newcomer_helps_to_commit_nothing_though_its_map_has_it_off_the_roll() {
    for seed in 0..4 {
        let stage = &mut Stage::new(with_a_spare(seed));
        let slow = keep_blank(stage, N4, A);
        shrink_to_two_voters(stage);
        stage.await_new_layout(N3);
        stage.apply(Fault::Crash(N4));
        await_strike(stage, N4);
        let planner = stage.cut(Cut::between(&[N1, N2], &[ETCD]));
        stage.apply(Fault::Start(N4));
        stage.run_for(500 * MS);
        let from_etcd = stage.cut(Cut::between(&[N4], &[ETCD]));
        all(stage, [planner, slow].map(Fault::Heal));
        stage.until("its data", |world| status(world, N4, A).is_some_and(|it| it.has_data));
        muster_the_learner(stage, from_etcd);
    }
}

/// The cell has two voters and a learner, which is a holder and whose acknowledgements are lost. It and the `ignorant`
/// lose etcd. That is wiped, and the end of the doubt takes the learner off the holders.
///
/// Returns the cuts of the acknowledgements and from etcd.
fn drop_a_holder_unawares(stage: &mut Stage, ignorant: &[NodeId]) -> [u64; 2] {
    shrink_to_two_voters(stage);
    stage.until("its data", |world| status(world, N4, A).is_some_and(|it| it.has_data));
    let acks = stage.cut(Cut::one_way(&[N4], &[N1, N2]));
    stage.until("a new holder", |world| wish(world).holders.contains(&N4));
    stage.run_for(500 * MS);
    let from_etcd = stage.cut(Cut::between(&[ignorant, &[N4]].concat(), &[ETCD]));
    stage.cluster.wipe_etcd();
    stage.until("the end of the doubt", |world| !wish(world).doubted);
    assert!(!wish(stage).holders.contains(&N4));
    [acks, from_etcd]
}

#[test]
fn a_leader_whose_map_is_older_than_its_log_promotes_nobody() {
    for seed in 0..4 {
        let stage = &mut Stage::new(with_a_spare(seed));
        let player = stage.add_player(Some(N2));
        let [acks, from_etcd] = drop_a_holder_unawares(stage, &[N2]);
        stage.apply(Fault::Heal(acks));
        stage.run_for(SECOND);
        let votes = cut_only(stage, "MsgRequestPreVote ", &[N1], &[N2]);
        all(stage, [Fault::Crash(N1), Fault::Start(N1)]);
        stage.until("a new leader", |world| world.cluster.leader(A).is_some_and(|(node, _)| node == N2));
        stage.apply(Fault::Heal(votes));

        let (has_three, end) = (|it: Status| it.voters.len() == 3, stage.now() + 2 * SECOND);
        let is_promoted = |world: &World| status(world, N2, A).is_some_and(has_three);
        stage.run_while(10, |world| (!is_promoted(world) && world.now() < end).then(|| "no vote".into()));
        let cut = stage.isolate(N1);
        if commits(stage, player) {
            empty_both_disks(stage, N2, &[from_etcd, cut]);
        }
        all(stage, [from_etcd, cut].map(Fault::Heal));
        stage.until("its vote", is_promoted);
    }
}

#[test]
fn a_mustered_learner_helps_to_commit_nothing_though_its_map_from_before_a_wipe_names_it_as_a_holder() {
    let stage = &mut Stage::new(with_a_spare(0));
    let [acks, from_etcd] = drop_a_holder_unawares(stage, &[]);
    stage.apply(Fault::Heal(acks));
    muster_the_learner(stage, from_etcd);
}

/// The fourth node is cut off from etcd, and so cannot say again that it has data. The second has not heard that it votes.
#[test]
fn a_voter_is_a_holder_after_a_doubt_though_the_map_that_was_put_back_lacks_it() {
    for seed in 0..4 {
        let stage = &mut Stage::new(with_a_spare(seed));
        let (player, slow) = (stage.add_player(Some(N1)), keep_blank(stage, N4, A));
        shrink_to_two_voters(stage);
        stage.await_new_layout(N3);
        let old = wish(stage);
        stage.apply(Fault::Heal(slow));
        let is_promoted = |it: Status| it.voters.len() == 3;
        stage.run_while(10, |world| {
            (!status(world, N1, A).is_some_and(is_promoted)).then(|| "no vote".into())
        });
        let cuts = [stage.isolate(N2), stage.cut(Cut::between(&[N4], &[ETCD]))];
        put_back(stage, old);
        stage.until("the end of the doubt", |world| !wish(world).doubted);
        assert!(commits(stage, player));
        empty_both_disks(stage, N1, &cuts);
    }
}

/// Its map is older than its log from then on.
fn keep_from_etcd(stage: &mut Stage, node: NodeId) {
    stage.cut(Cut::between(&[node], &[ETCD]));
    stage.until("its lapse", |world| wish(world).away.contains(&node));
    stage.run_for(SECOND);
}

#[test]
fn a_replica_that_may_commit_nothing_leaves_the_lead_to_those_that_may() {
    play(3, 3, |stage| {
        let [first, second, third] = seats(stage, A);
        keep_from_etcd(stage, second);
        all(stage, [first, third].map(Fault::PowerCut));
        let late = cut_only(stage, "MsgRequestPreVote ", &[first, third], &[first, second, third]);
        all(stage, [first, third].map(Fault::Start));
        stage.run_for(5 * SECOND);
        stage.apply(Fault::Heal(late));
        stage.run_for(3 * SECOND);
        assert!(status(stage, first, A).is_some_and(|it| it.role != Role::Recovering), "nothing commits");
        stage.heal_all();
    });
}

#[test]
fn a_cell_goes_on_though_every_map_has_gone_back_to_before_its_muster() {
    play(3, 3, |stage| {
        let mut old = stage.cluster.map().clone();
        // The restored etcd counts on by an edition or two.
        for _ in 0..4 {
            [N1, N2, N3].into_iter().for_each(|node| reboot(stage, node));
            stage.run_for(3 * SECOND);
        }
        all(stage, [N1, N2, N3].map(Fault::Crash));
        // So the nodes take it, as if they had lost their own.
        old.version = stage.cluster.map().version + 1;
        stage.cluster.resume_etcd(old);
        let late = cut_only(stage, "Raft", &[N1, N2, N3], &[N1, N2, N3]);
        all(stage, [N1, N2, N3].map(Fault::Start));
        stage.run_for(SECOND);
        stage.apply(Fault::Heal(late));
        must_go_on(stage, A, N1);
    });
}

/// See waits-after-a-wipe.md in journal/bugs.
#[test]
fn a_newcomer_that_was_blank_when_a_doubt_ended_is_not_taken_for_a_lost_disk() {
    let stage = &mut Stage::new(with_a_spare(0));
    let slow = keep_blank(stage, N4, A);
    shrink_to_two_voters(stage);
    stage.await_new_layout(N3);
    stage.run_for(2 * SECOND);
    reboot(stage, N1);
    stage.run_for(5 * SECOND);
    stage.cluster.wipe_etcd();
    stage.until("the end of the doubt", |world| !wish(world).doubted);
    stage.run_for(10 * SECOND);
    all(stage, [Fault::Damage(N1, Damage::Empty), Fault::Start(N1)]);
    stage.run_for(5 * SECOND);
    stage.apply(Fault::Heal(slow));
    must_go_on(stage, A, N2);
}

/// The fourth node has all the data, but only an unfilled vote. Its last map is the doubted one, and names it as a holder.
#[test]
fn a_node_whose_vote_was_unfilled_when_a_doubt_ended_comes_to_no_muster_as_a_sure_holder() {
    let stage = &mut Stage::new(with_a_spare(0));
    let slow = keep_blank(stage, N4, A);
    shrink_to_two_voters(stage);
    stage.await_new_layout(N3);
    stage.run_for(2 * SECOND);
    reboot(stage, N1);
    stage.run_for(5 * SECOND);
    stage.apply(Fault::Heal(slow));
    stage.until("its data", |world| status(world, N4, A).is_some_and(|it| it.has_data));
    let acks = stage.cut(Cut::one_way(&[N4], &[N1, N2]));
    stage.until("a new holder", |world| wish(world).holders.contains(&N4));
    stage.run_for(500 * MS);
    let no_commits = cut_only(stage, "MsgAppendResponse ", &[N1, N2], &[N1, N2]);
    stage.cluster.wipe_etcd();
    stage.run_for(SECOND);
    let from_etcd = stage.cut(Cut::between(&[N4], &[ETCD]));
    all(stage, [no_commits, acks].map(Fault::Heal));
    stage.until("the end of the doubt", |world| !wish(world).doubted);
    stage.run_for(100 * MS);
    assert!(status(stage, N2, A).is_some_and(|it| it.unfilled.len() == 1));
    muster_the_learner(stage, from_etcd);
}

/// The survivor's map is of the era before, and names the lost disks as holders.
#[test]
fn a_leader_whose_map_is_from_before_recover_promotes_nobody() {
    for seed in 0..4 {
        let stage = &mut Stage::new(with_a_spare(seed));
        all(stage, [N2, N3].map(|it| Fault::Damage(it, Damage::Empty)));
        let first = stage.cut(Cut::between(&[N1], &[ETCD]));
        assert!(stage.recovers_in_place(vec![N2, N3]));
        let slow = keep_blank(stage, N3, A);
        all(stage, [N2, N3].map(Fault::Start));
        stage.run_for(2 * SECOND);
        let third = stage.cut(Cut::between(&[N3], &[ETCD]));
        stage.apply(Fault::Heal(slow));

        let (has_three, end) = (|it: Status| it.voters.len() == 3, stage.now() + 2 * SECOND);
        let is_promoted = |world: &World| status(world, N1, A).is_some_and(has_three);
        stage.run_while(10, |world| (!is_promoted(world) && world.now() < end).then(|| "no vote".into()));
        let (was_promoted, cut) = (is_promoted(stage), stage.isolate(N2));
        stage.apply(Fault::Heal(first));
        stage.until("the new era", |world| wish(world).era > Era(0));
        let player = stage.add_player(Some(N1));
        if was_promoted && commits(stage, player) {
            all(stage, [N1, N3].map(|node| Fault::Damage(node, Damage::Empty)));
            stage.heal_all();
            all(stage, [N1, N3].map(Fault::Start));
            must_wait(stage, "the cell goes on without a commit that was on both empty disks");
        }
        all(stage, [third, cut].map(Fault::Heal));
        stage.until("its vote", is_promoted);
    }
}

/// The second node survives beside the first, and cannot say again that it has data. The third never hears of the move.
#[test]
fn a_survivor_is_a_holder_though_it_has_had_no_etcd_since_before_recover() {
    for seed in 0..4 {
        let mut setup = with_a_spare(seed);
        setup.policy.replace_after = Duration::from_secs(600);
        let stage = &mut Stage::new(setup);
        let slow = keep_blank(stage, N4, A);
        stage.apply(Fault::Start(N4));
        stage.run_for(SECOND);
        all(stage, [Fault::Resize(N4, 1), Fault::Drain(N1, true)]);
        stage.until("a new seat", |world| !wish(world).seats.contains(&N1));
        stage.run_for(SECOND);
        let from_etcd = stage.cut(Cut::between(&[N2], &[ETCD]));
        all(stage, [Fault::PowerCut(N1), Fault::PowerCut(N2), Fault::Damage(N3, Damage::Empty)]);
        all(stage, [N1, N2].map(Fault::Start));
        let votes = cut_only(stage, "MsgRequestPreVote ", &[N2, N3], &[N1, N2, N3]);
        let handover = cut_only(stage, "MsgTimeoutNow ", &[N1], &[N2, N3]);
        stage.run_for(2 * SECOND);
        assert!(stage.recovers_in_place(vec![N3]));
        stage.apply(Fault::Start(N3));
        stage.until("its vote", |world| status(world, N3, A).is_some_and(|it| it.role == Role::Follower));
        stage.run_for(SECOND);

        let behind = stage.cut(Cut::between(&[N3], &[N1, N2, N4]));
        all(stage, [votes, slow].map(Fault::Heal));
        stage.until("its vote", |world| status(world, N2, A).is_some_and(|it| it.voters.contains(&N4)));
        stage.apply(Fault::Heal(handover));
        stage.until("the move", |world| status(world, N2, A).is_some_and(|it| !it.voters.contains(&N1)));
        let player = stage.add_player(Some(N4));
        stage.run_for(3 * SECOND);
        assert!(commits(stage, player));
        empty_both_disks(stage, N2, &[from_etcd, behind]);
    }
}

/// The third node is a learner that etcd has forgotten as a holder. The second never hears that the muster gave it a vote.
#[test]
fn a_mustered_learner_helps_to_commit_nothing_though_its_map_is_from_before_recover() {
    for seed in 0..4 {
        let mut setup = with_a_spare(seed);
        setup.policy.replace_after = Duration::from_secs(600);
        let stage = &mut Stage::new(setup);
        all(stage, [N2, N3].map(|it| Fault::Damage(it, Damage::Empty)));
        let first = stage.cut(Cut::between(&[N1], &[ETCD]));
        assert!(stage.recovers_in_place(vec![N2, N3]));
        all(stage, [N2, N3].map(Fault::Start));
        stage.run_for(2 * SECOND);
        let unaware = stage.cut(Cut::between(&[N3], &[ETCD]));
        stage.apply(Fault::Heal(first));
        stage.until("two voters", |world| status(world, N1, A).is_some_and(|it| it.voters.len() == 2));
        stage.until("its data", |world| status(world, N3, A).is_some_and(|it| it.has_data));
        stage.run_for(SECOND);
        assert!(!wish(stage).holders.contains(&N3));

        let (player, granted) = (stage.add_player(Some(N1)), wish(stage).granted);
        let [found, raft] = ["Found", "Raft"].map(|it| cut_only(stage, it, &[N1, N3], &[N2]));
        reboot(stage, N1);
        stage.until("a muster", |world| wish(world).granted != granted);
        stage.run_for(2 * SECOND);
        let cut = stage.isolate(N2);
        if commits(stage, player) {
            all(stage, [N1, N3].map(|node| Fault::Damage(node, Damage::Empty)));
            stage.heal_all();
            all(stage, [N1, N3].map(Fault::Start));
            must_wait(stage, "the cell goes on without a commit that was on both empty disks");
        }
        all(stage, [unaware, found, raft, cut].map(Fault::Heal));
        must_go_on(stage, A, N1);
    }
}

/// Only the first node sees the grant, and it dies. The second need not wait, but the third has restarted, and must.
#[test]
fn a_leader_that_can_commit_nothing_tells_etcd_of_the_muster_that_it_has_lost() {
    play(3, 3, |stage| {
        let saved = stage.cluster.map().clone();
        stage.cut(Cut::between(&[N2, N3], &[ETCD]));
        all(stage, [N1, N3].map(Fault::PowerCut));
        cut_only(stage, "Raft", &[N1, N2, N3], &[N1, N2, N3]);
        let found = cut_only(stage, "Found", &[N1], &[N2, N3]);
        all(stage, [N1, N3].map(Fault::Start));
        // The restored etcd counts on by an edition or two, so some musters must come to nothing first.
        stage.until("musters", |world| wish(world).mustered > saved.cells[&A].roll.edition + 5);
        stage.apply(Fault::Heal(found));
        stage.run_for(10 * SECOND);
        all(stage, [Fault::PowerCut(N1), Fault::Crash(N3), Fault::Start(N3)]);
        stage.cluster.resume_etcd(saved);
        stage.heal_all();
        must_go_on(stage, A, N2);
    });
}

/// See waits-for-a-map.md in journal/bugs, as for the next three.
#[test]
fn a_leader_that_lost_etcd_before_the_others_gives_a_rebooted_node_its_vote() {
    let stage = &mut Stage::new(Setup::quiet(0, 3, 3));
    let [first, second, third] = seats(stage, A);
    keep_from_etcd(stage, second);
    stage.apply(Fault::EtcdDown(true));
    let votes = cut_only(stage, "MsgRequestPreVote ", &[third], &[second]);
    stage.apply(Fault::PowerCut(first));
    stage.until("a new leader", |world| world.cluster.leader(A).is_some_and(|(node, _)| node == second));
    all(stage, [Fault::Heal(votes), Fault::Start(first)]);
    stage.run_for(20 * SECOND);
    let role = status(stage, first, A).map(|it| it.role);
    assert!(matches!(role, Some(Role::Follower | Role::Leader)), "the rebooted node gets no vote");
    reboot(stage, third);
    must_go_on(stage, A, second);
}

#[test]
fn a_node_that_has_had_no_map_since_a_muster_helps_its_cell_to_outlive_a_death() {
    let stage = &mut Stage::new(Setup::quiet(0, 3, 3));
    let [first, second, third] = seats(stage, A);
    keep_from_etcd(stage, second);
    [first, third].into_iter().for_each(|node| reboot(stage, node));
    must_go_on(stage, A, third);
    all(stage, [Fault::EtcdDown(true), Fault::PowerCut(first)]);
    stage.run_for(20 * SECOND);
    let player = stage.add_player(Some(third));
    assert!(commits(stage, player), "two nodes of three commit nothing");
}

/// The second node restarts, and so must ask again. It alone has the best log, so there is no leader to ask.
#[test]
fn nor_does_it_need_a_leader_to_learn_that_it_is_a_holder() {
    let stage = &mut Stage::new(Setup::quiet(0, 3, 3));
    let [first, second, third] = seats(stage, A);
    keep_from_etcd(stage, second);
    [first, third].into_iter().for_each(|node| reboot(stage, node));
    must_go_on(stage, A, third);
    stage.apply(Fault::EtcdDown(true));
    let (player, behind) = (stage.add_player(Some(first)), stage.isolate(third));
    assert!(commits(stage, player), "two nodes of three commit nothing");
    all(stage, [Fault::PowerCut(first), Fault::Crash(second), Fault::Start(second), Fault::Heal(behind)]);
    must_go_on(stage, A, second);
}

/// Only the first node sees the grant. It dies before any change of membership, and the third forgets what it was told.
fn lose_the_only_node_with_the_musters_map(stage: &mut Stage) {
    stage.cut(Cut::between(&[N2, N3], &[ETCD]));
    [N1, N3].into_iter().for_each(|node| reboot(stage, node));
    stage.until("a leader", |world| world.cluster.leader(A).is_some());
    all(stage, [Fault::PowerCut(N1), Fault::Crash(N3), Fault::Start(N3)]);
    stage.run_for(20 * SECOND);
}

#[test]
#[should_panic(expected = "no replica that is left has the muster's map")]
fn known_bug_two_nodes_that_have_had_no_map_since_a_muster_outlive_a_death_and_a_restart() {
    let stage = &mut Stage::new(Setup::quiet(0, 3, 3));
    lose_the_only_node_with_the_musters_map(stage);
    let player = stage.add_player(Some(N2));
    assert!(commits(stage, player), "no replica that is left has the muster's map");
}

#[test]
fn a_replica_that_waits_for_a_map_says_so_and_goes_on_once_it_has_etcd() {
    let stage = &mut Stage::new(Setup::quiet(0, 3, 3));
    lose_the_only_node_with_the_musters_map(stage);
    let trouble = |stage: &Stage| status(stage, N3, A).unwrap().trouble;
    assert!(trouble(stage).is_some_and(|it| it.contains("needs etcd")), "{:?}", trouble(stage));
    stage.heal_all();
    must_go_on(stage, A, N2);
    stage.until("the trouble to pass", |world| status(world, N3, A).unwrap().trouble.is_none());
}

/// A muster comes before etcd has heard of the era, and keeps a vote vacant for the blank third node. Then one disk is
/// emptied. See refused-again-after-recover.md in journal/bugs.
#[test]
fn a_disk_that_was_given_up_is_not_missed_again_though_a_muster_has_kept_a_vote_for_it() {
    let mut setup = with_a_spare(0);
    setup.policy.replace_after = Duration::from_secs(600);
    let stage = &mut Stage::new(setup);
    all(stage, [N2, N3].map(|it| Fault::Damage(it, Damage::Empty)));
    stage.apply(Fault::EtcdDown(true));
    assert!(stage.recovers_in_place(vec![N2, N3]));
    let first = stage.cut(Cut::between(&[N1], &[ETCD]));
    let slow = keep_blank(stage, N3, A);
    all(stage, [Fault::EtcdDown(false), Fault::Start(N2), Fault::Start(N3)]);
    stage.until("its data", |world| status(world, N2, A).is_some_and(|it| it.has_data));
    stage.run_for(2 * SECOND);
    all(stage, [Fault::PowerCut(N1), Fault::Heal(first), Fault::Start(N1)]);
    stage.until("the new era", |world| wish(world).era > Era(0));
    stage.run_for(5 * SECOND);
    all(stage, [Fault::Damage(N2, Damage::Empty), Fault::Start(N2)]);
    stage.run_for(5 * SECOND);
    stage.apply(Fault::Heal(slow));
    must_go_on(stage, A, N1);
}

/// etcd has not heard of the era. It grants a muster, and the survivor reboots again before it learns of that.
#[test]
#[should_panic(expected = "2 of its 3 replicas have empty disks")]
fn known_bug_disks_that_were_given_up_are_not_missed_again_after_a_muster_that_came_to_nothing() {
    let stage = &mut Stage::new(Setup::quiet(0, 3, 3));
    all(stage, [N2, N3].map(|it| Fault::Damage(it, Damage::Empty)));
    stage.apply(Fault::EtcdDown(true));
    assert!(stage.recovers_in_place(vec![N2, N3]));
    let granted = wish(stage).granted;
    all(stage, [Fault::PowerCut(N1), Fault::EtcdDown(false)]);
    all(stage, [N1, N2, N3].map(Fault::Start));
    stage.run_while(10, |world| (wish(world).granted == granted).then(|| "no muster".into()));
    reboot(stage, N1);
    must_go_on(stage, A, N1);
}

/// In the second round etcd has either heard of the first era, and lists only its voters, or it has not.
#[test]
fn recover_needs_no_etcd_the_second_time_either() {
    for has_heard in [false, true] {
        let stage = &mut Stage::new(Setup::quiet(0, 3, 3));
        stage.apply(Fault::EtcdDown(!has_heard));
        all(stage, [N2, N3].map(|it| Fault::Damage(it, Damage::Empty)));
        assert!(stage.recovers_in_place(vec![N2, N3]));
        must_go_on(stage, A, N1);
        stage.apply(Fault::EtcdDown(true));
        reboot(stage, N1);
        stage.run_for(2 * SECOND);
        assert!(stage.recovers_in_place(vec![N2, N3]));
        must_go_on(stage, A, N1);
    }
}

/// A muster has given the third node a vote, and its map is from before the first `recover`.
#[test]
fn a_voter_that_waits_for_a_map_can_be_the_survivor_of_a_second_recover() {
    let mut setup = with_a_spare(0);
    setup.policy.replace_after = Duration::from_secs(600);
    let stage = &mut Stage::new(setup);
    all(stage, [N2, N3].map(|it| Fault::Damage(it, Damage::Empty)));
    let first = stage.cut(Cut::between(&[N1], &[ETCD]));
    assert!(stage.recovers_in_place(vec![N2, N3]));
    all(stage, [N2, N3].map(Fault::Start));
    stage.run_for(2 * SECOND);
    stage.cut(Cut::between(&[N3], &[ETCD]));
    stage.apply(Fault::Heal(first));
    stage.until("two voters", |world| status(world, N1, A).is_some_and(|it| it.voters.len() == 2));
    stage.run_for(2 * SECOND);
    let granted = wish(stage).granted;
    reboot(stage, N1);
    stage.until("a muster", |world| wish(world).granted != granted);
    stage.run_for(2 * SECOND);
    stage.apply(Fault::EtcdDown(true));
    all(stage, [N1, N2].map(|it| Fault::Damage(it, Damage::Empty)));
    stage.run_for(2 * SECOND);
    assert!(stage.recovers_in_place(vec![N1, N2]));
    must_go_on(stage, A, N3);
}

/// Its objection is to an edition that etcd has left behind.
#[test]
fn a_new_leader_whose_map_is_merely_old_casts_no_doubt_on_etcd() {
    let stage = &mut Stage::new(Setup::quiet(0, 3, 3));
    let [first, second, third] = seats(stage, A);
    let from_etcd = stage.cut(Cut::between(&[second], &[ETCD]));
    stage.until("its lapse", |world| wish(world).away.contains(&second));
    stage.run_for(SECOND);
    cut_only(stage, "MsgRequestPreVote ", &[first, third], &[first, second, third]);
    let acks = cut_only(stage, "MsgAppendResponse ", &[first, third], &[second]);
    all(stage, [Fault::Crash(first), Fault::Start(first)]);
    let objects = |it: Status| it.leader == Some(second) && it.objection.is_some();
    stage.until("an objection", |world| status(world, second, A).is_some_and(objects));
    let (old, end) = (wish(stage), stage.now() + 5 * SECOND);
    stage.apply(Fault::Heal(from_etcd));
    stage.run_while(10, |world| {
        let new = wish(world);
        assert!(!new.doubted && new.holders == old.holders, "etcd has believed it");
        (world.now() < end).then(|| "time".into())
    });
    stage.apply(Fault::Heal(acks));
    stage.heal_all();
    must_go_on(stage, A, second);
}
