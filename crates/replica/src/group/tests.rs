//! Where the `raft` crate would go wrong if it were used plainly.

use super::*;

#[test]
fn a_late_rejection_does_not_send_a_leader_back_behind_what_was_acknowledged() {
    let (leader, learner, mut log) = (ReplicaId(1), ReplicaId(2), Log::default());
    (log.state.membership.voters, log.state.membership.learners) = (vec![leader], vec![learner]);
    log.state.identity = Some(Identity::new(leader, 0));
    let mut group = Group::new(leader.node(), 0, log, 0).unwrap();
    group.raft.campaign().unwrap();
    (0..9).for_each(|_| _ = group.propose(vec![0]));
    // The second answer has the leader probe from entry 5. The third was sent before the first.
    for (index, reject) in [(5, false), (8, true), (5, true)] {
        let (from, to, term) = (learner.0, leader.0, group.term());
        let msg_type = MessageType::MsgAppendResponse;
        let answer = eraftpb::Message { msg_type, from, to, term, index, reject, ..Default::default() };
        group.step(Time(0), answer, &Annex::default());
    }
    assert_eq!(group.progress(learner).map(|it| (it.matched, it.next)), Some((5, 6)));
}

/// Runs Raft, and a disk that syncs at once.
fn settle(group: &mut Group) {
    for _ in 0..8 {
        group.advance(&mut Vec::new()).unwrap();
        while group.writer.poll_request(Time(0)).is_some() {
            group.writer.handle_synced(Time(0));
        }
    }
}

fn group_of(id: ReplicaId, membership: Membership) -> Group {
    let mut log = Log::default();
    (log.state.membership, log.state.identity) = (membership, Some(Identity::new(id, 0)));
    Group::new(id.node(), 0, log, 0).unwrap()
}

fn from_learner(group: &mut Group, msg_type: MessageType, term: u64) {
    let message = eraftpb::Message { msg_type, from: 2, to: group.id.0, term, ..Default::default() };
    group.step(Time(0), message, &Annex::default());
}

/// A lone voter that has heard of a later term, while its last entry is on the way to its disk.
fn deposed_during_a_write() -> Group {
    let (voters, learners) = (vec![ReplicaId(1)], vec![ReplicaId(2)]);
    let mut group = group_of(ReplicaId(1), Membership { voters, learners, ..Membership::default() });
    group.raft.campaign().unwrap();
    settle(&mut group);
    group.propose(vec![0]);
    group.advance(&mut Vec::new()).unwrap();
    assert!(group.writer.poll_request(Time(0)).is_some());
    let later = group.term() + 1;
    from_learner(&mut group, MessageType::MsgAppendResponse, later);
    group
}

fn tick(group: &mut Group, ticks: std::ops::Range<u64>) {
    for tick in ticks {
        group.advance(&mut Vec::new()).unwrap();
        group.tick(Time(tick * 25_000), Duration::from_millis(25), 0);
    }
}

#[test]
fn a_lone_voter_that_is_deposed_waits_for_its_disk_before_it_stands_again() {
    let mut group = deposed_during_a_write();
    tick(&mut group, 1..100);
    assert!(!group.is_leader());
    group.writer.handle_synced(Time(0));
    settle(&mut group);
    tick(&mut group, 100..200);
    assert!(group.is_leader());
}

#[test]
fn a_lone_voter_that_is_told_to_stand_waits_for_its_disk_too() {
    let mut group = deposed_during_a_write();
    let term = group.term();
    from_learner(&mut group, MessageType::MsgTimeoutNow, term);
    assert!(!group.is_leader());
}

/// Every way in which these replicas can vote, have voted, learn or be absent. The first always votes.
fn memberships(ids: [ReplicaId; 4]) -> Vec<Membership> {
    let of = |roles: u32| {
        let with = |wanted: &[u32]| {
            let role = |nth: usize| roles / 5_u32.pow(nth as u32) % 5;
            Vec::from_iter((0..ids.len()).filter(|&nth| wanted.contains(&role(nth))).map(|nth| ids[nth]))
        };
        Membership {
            voters: with(&[0, 1]),
            outgoing: with(&[1, 2]),
            learners: with(&[3]),
            ..Membership::default()
        }
    };
    (0..625).map(of).filter(|it| it.voters.contains(&ids[0])).collect()
}

#[test]
fn raft_counts_the_voters_of_a_muster_whatever_it_counted_before() {
    let ids = [1, 2, 3, 4].map(ReplicaId);
    let sorted =
        |ids: Vec<u64>| Vec::from_iter(std::collections::BTreeSet::from_iter(ids).into_iter().map(ReplicaId));
    let all = memberships(ids);
    for (before, after) in all.iter().flat_map(|before| all.iter().map(move |after| (before, after))) {
        let mut group = group_of(ids[0], before.clone());
        group.hear_of(&Membership { version: Position { term: 9, index: 0 }, ..after.clone() });
        let has = group.raft.raft.prs().conf().to_conf_state();
        let (voters, outgoing, learners) =
            (sorted(has.voters), sorted(has.voters_outgoing), sorted(has.learners));
        assert_eq!(
            Membership { voters, outgoing, learners, ..Membership::default() },
            *after,
            "from {before:?}"
        );
    }
}

#[test]
fn a_replica_that_has_installed_an_earlier_offer_gets_the_log_from_there() {
    let (learner, voters) = (ReplicaId(2), vec![ReplicaId(1)]);
    let mut group =
        group_of(voters[0], Membership { voters, learners: vec![learner], ..Membership::default() });
    group.raft.campaign().unwrap();
    (0..20).for_each(|_| _ = group.propose(vec![0]));
    settle(&mut group);
    let term = group.term();
    let checkpoint = |index| Some(Checkpoint { index, term, books: Default::default() });
    group.log_mut().checkpoint = checkpoint(5);
    group.log_mut().truncate(5, 0, &mut Vec::new());
    from_learner(&mut group, MessageType::MsgHeartbeatResponse, term);
    group.log_mut().checkpoint = checkpoint(15);
    group.snapshot_failed(learner);
    from_learner(&mut group, MessageType::MsgHeartbeatResponse, term);
    assert_eq!(group.progress(learner).unwrap().snapshot, Some(15));
    let (msg_type, from, to) = (MessageType::MsgAppendResponse, learner.0, group.id.0);
    let answer = eraftpb::Message { msg_type, from, to, term, index: 5, ..Default::default() };
    group.step(Time(0), answer, &Annex::default());
    assert_eq!(group.progress(learner).map(|it| (it.matched, it.snapshot)), Some((5, None)));
}
