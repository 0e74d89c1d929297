//! `recover` has left one voter, and the disks with the last commit are emptied just as others get votes. The cell must stop.
//!
//! See journal/bugs/empty-disks-while-regrowing.md.

use std::time::Duration;

use unzoned_cell::{Era, Status};
use unzoned_check::Answer;
use unzoned_sim::{Cut, Damage, ETCD, Fault, Hang, MS, SECOND, World};

use crate::old_maps::{commits, cut_only, wish};
use crate::one_death::{N1, N2, N3, all, keep_blank, must_go_on, reboot, status, with_a_spare};
use crate::rollbacks::must_wait;
use crate::stage::{A, Stage};

/// The second node has caught up, and is a learner until the cut from etcd that this returns is healed. The third is blank.
fn alone_with_a_learner(seed: u64) -> (Stage, u64) {
    let mut setup = with_a_spare(seed);
    setup.policy.replace_after = Duration::from_secs(600);
    let mut stage = Stage::new(setup);
    all(&mut stage, [N2, N3].map(|it| Fault::Damage(it, Damage::Empty)));
    assert!(stage.recovers_in_place(vec![N2, N3]));
    stage.until("the new era", |world| wish(world).era > Era(0));
    let [slow, _] = [N2, N3].map(|node| keep_blank(&mut stage, node, A));
    all(&mut stage, [N2, N3].map(Fault::Start));
    stage.run_for(2 * SECOND);
    let unlisted = stage.cut(Cut::between(&[N2], &[ETCD]));
    stage.apply(Fault::Heal(slow));
    stage.until("its data", |world| status(world, N2, A).is_some_and(|it| it.has_data));
    stage.run_for(SECOND);
    (stage, unlisted)
}

fn learner_has_a_vote(world: &World) -> bool {
    status(world, N2, A).is_some_and(|it: Status| it.voters.contains(&N2))
}

fn empty_the_first_disk(stage: &mut Stage) {
    all(stage, [Fault::Damage(N1, Damage::Empty), Fault::Start(N1)]);
    stage.heal_all();
    must_wait(stage, "the cell goes on without a commit that was only on the empty disk");
}

/// The first disk is slow, so the promotion and a later task are synced together.
#[test]
fn a_lone_voter_commits_no_task_by_itself_behind_a_promotion() {
    for seed in 0..4 {
        let (mut stage, unlisted) = alone_with_a_learner(seed);
        let (player, second) = (stage.player_in(A), stage.player_in(A));
        let x = &stage.list_in(A, "x");
        stage.commit(player, &[], &[x]);
        stage.apply(Fault::Heal(unlisted));
        stage.until("a new holder", |world| wish(world).holders.contains(&N2));
        stage.apply(Fault::DiskHang(N1, Hang::Log, 400 * MS));
        stage.send(player, &[], &[x], None);
        stage.run_for(300 * MS);
        let behind = keep_blank(&mut stage, N2, A);
        let mark = stage.send(second, &[], &[x], None);
        stage.run_for(3 * SECOND);
        let has_committed = matches!(stage.answer(mark), Some(Answer::Committed(_)));
        assert!(learner_has_a_vote(&stage));
        if has_committed {
            empty_the_first_disk(&mut stage);
        }
        stage.apply(Fault::Heal(behind));
        must_go_on(&mut stage, A, N1);
    }
}

/// The second node lacks the last commit. The first reboots, and the muster gives the second a vote.
fn muster_a_learner_that_lags(seed: u64) -> Stage {
    let (mut stage, unlisted) = alone_with_a_learner(seed);
    let player = stage.add_player(Some(N1));
    keep_blank(&mut stage, N2, A);
    assert!(commits(&mut stage, player));
    stage.apply(Fault::Heal(unlisted));
    reboot(&mut stage, N1);
    stage.until("a muster", learner_has_a_vote);
    stage.run_for(SECOND);
    stage
}

#[test]
fn a_lone_voters_disk_is_missed_after_a_muster_until_another_has_caught_up() {
    for rebooted in [&[][..], &[N1], &[N2], &[N1, N2, N3]] {
        let stage = &mut muster_a_learner_that_lags(0);
        rebooted.iter().for_each(|&node| reboot(stage, node));
        stage.run_for(5 * SECOND);
        empty_the_first_disk(stage);
    }
}

#[test]
fn it_is_not_once_they_have() {
    for seed in 0..4 {
        let stage = &mut muster_a_learner_that_lags(seed);
        stage.heal_all();
        must_go_on(stage, A, N1);
        all(stage, [Fault::Damage(N1, Damage::Empty), Fault::Start(N1)]);
        must_go_on(stage, A, N2);
    }
}

/// The survivor is the third node. The others have caught up, and are learners until the cut that this returns is healed.
fn alone_and_cut_off_from_etcd(seed: u64) -> (Stage, u64) {
    let mut setup = with_a_spare(seed);
    setup.policy.replace_after = Duration::from_secs(600);
    let mut stage = Stage::new(setup);
    all(&mut stage, [N1, N2].map(|it| Fault::Damage(it, Damage::Empty)));
    let unheard = stage.cut(Cut::between(&[N3], &[ETCD]));
    assert!(stage.recovers_in_place(vec![N1, N2]));
    all(&mut stage, [N1, N2].map(Fault::Start));
    stage.run_for(5 * SECOND);
    (stage, unheard)
}

/// See journal/bugs/known-loss-served-when-etcd-is-late.md.
#[test]
fn a_muster_waits_until_a_lone_voter_that_has_rebooted_has_heard_from_etcd() {
    let (mut stage, unheard) = alone_and_cut_off_from_etcd(0);
    reboot(&mut stage, N3);
    stage.run_for(20 * SECOND);
    assert!(!learner_has_a_vote(&stage), "it went on from a disk that etcd may know to be old");
    stage.apply(Fault::Heal(unheard));
    must_go_on(&mut stage, A, N1);
}

/// It never hears that a muster has given the other two their votes.
#[test]
fn two_empty_disks_are_noticed_though_the_survivor_still_takes_itself_for_the_only_voter() {
    for seed in 0..4 {
        let (ref mut stage, unheard) = alone_and_cut_off_from_etcd(seed);
        let _cuts = ["Found", "Raft"].map(|it| cut_only(stage, it, &[N1, N2], &[N3]));
        reboot(stage, N3);
        stage.apply(Fault::Heal(unheard));
        stage.until("a muster", learner_has_a_vote);
        stage.cut(Cut::between(&[N3], &[ETCD]));
        stage.run_for(2 * SECOND);
        let player = stage.add_player(Some(N1));
        assert!(commits(stage, player));
        assert_eq!(status(stage, N3, A).unwrap().voters, [N3]);
        all(stage, [N1, N2].map(|it| Fault::Damage(it, Damage::Empty)));
        stage.heal_all();
        all(stage, [N1, N2].map(Fault::Start));
        must_wait(stage, "the cell goes on without a commit that was on both empty disks");
    }
}
