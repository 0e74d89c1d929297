//! Each of these scenarios must fail with its rule taken out, and in the right words. Otherwise a change of timing could
//! leave it passing without reaching its point.

use unzoned_cell::planted::{Bug, plant};
use unzoned_sim::{LEFT_TO_SCENARIOS, trace};

use crate::{broken_drafts, lanes, restarts, single_rules};

/// The failure must have one of these.
type Words = &'static [&'static str];

/// A checker's verdict on what the players heard.
const VERDICT: Words =
    &["\nDurability: ", "\nSerializability: ", "\nAtMostOnce: ", "\nSessionOrder: ", "\nBusy: "];
/// A player may miss its commit before the leader has reported its roll.
const STRUCK: Words = &["counts a node that etcd has struck off", "was told to go on from"];
/// The same, before the logs have been compared.
const FORKED: Words = &["has forked", "only posted letters", "found it gone", "was told to go on from"];

const GUARDS: &[(Bug, fn(), Words)] = &[
    (
        Bug::KeepUnsettled,
        broken_drafts::a_slow_notice_of_a_keep_does_not_let_the_object_come_round_to_its_old_owner,
        &["its books cannot explain"],
    ),
    (
        Bug::BelieveOldNews,
        broken_drafts::a_slow_notice_of_a_keep_does_not_leave_the_home_pointing_at_a_former_owner,
        &["was unavailable after the faults"],
    ),
    (
        Bug::SkipFloor,
        broken_drafts::an_entry_outlives_a_replica_that_acknowledged_it_late_and_then_lost_it,
        &["was told to go on from"],
    ),
    (
        Bug::CountOffRoll,
        restarts::a_node_that_is_back_counts_for_nothing_until_etcd_has_it_on_the_roll_again,
        &["was told to go on from", "differ at entry"],
    ),
    (
        Bug::TrustOldRoll,
        restarts::a_caller_with_an_old_disk_and_an_old_roll_is_not_granted_its_muster,
        STRUCK,
    ),
    (
        Bug::TrustOldRoll,
        restarts::a_muster_on_an_old_roll_costs_no_vote_of_a_replica_that_knows_better,
        STRUCK,
    ),
    (
        Bug::GrantOldPetition,
        restarts::a_caller_with_an_old_roll_does_not_grant_its_own_muster_when_etcd_returns,
        &["\nDurability: ", "\nSerializability: ", "was told to go on from"],
    ),
    (
        Bug::HeedOldWish,
        restarts::a_new_leader_with_an_old_wish_does_not_count_a_node_that_has_been_struck_off,
        STRUCK,
    ),
    (
        Bug::StrikeOnOldReport,
        restarts::a_report_from_before_a_node_came_back_does_not_strike_it_off_again,
        STRUCK,
    ),
    (Bug::TrustTermAndIndex, crate::forks::a_resumed_leader_gives_way_to_followers_that_have_been_restarted, FORKED),
    (Bug::TrustTermAndIndex, crate::forks::a_resumed_leader_gives_way_to_followers_that_have_only_a_checkpoint_of_what_it_has_forgotten, FORKED),
    (Bug::TrustTermAndIndex, crate::forks::a_resumed_leader_is_not_elected_again_for_its_longer_log, FORKED),
    (Bug::TrustTermAndIndex, crate::forks::a_muster_does_not_take_the_longer_log_of_a_resumed_leader_for_the_best, FORKED),
    (Bug::TrustTermAndIndex, crate::forks::a_follower_that_has_only_heard_of_a_commit_elects_no_leader_over_it, FORKED),
    (Bug::TrustTermAndIndex, crate::forks::a_follower_that_has_only_heard_of_a_later_term_does_not_elect_a_leader_that_has_forgotten_it, &["a log that lacks a commit was elected"]),
    (Bug::TrustTermAndIndex, crate::forks::a_resumed_leader_answers_no_read_with_an_entry_that_its_followers_already_have, &["without seeing"]),
    (Bug::TrustTermAndIndex, crate::forks::two_followers_on_different_branches_stop_and_say_so_until_one_is_emptied, FORKED),
    (Bug::TrustTermAndIndex, crate::branches::commits_of_an_earlier_term_are_kept_through_a_reboot_of_all, &["the branch has been erased", "no fork is reported"]),
    (Bug::TrustTermAndIndex, crate::branches::commits_of_an_earlier_term_are_kept_by_a_replica_that_has_rebooted_since, &["the branch has been erased", "no fork is reported"]),
    (Bug::TrustTermAndIndex, crate::branches::commits_of_an_earlier_term_are_kept_if_the_branches_first_meet_in_a_muster, &["the branch has been erased", "no fork is reported"]),
    (Bug::TrustTermAndIndex, crate::branches::commits_of_an_earlier_term_are_not_replaced_by_a_snapshot, &["the branch has been erased", "no fork is reported"]),
    (
        Bug::ForgetVote,
        restarts::a_replica_that_restarts_does_not_vote_twice_in_one_term,
        &["both led in one term"],
    ),
    (
        Bug::TaskAfterResume,
        single_rules::a_task_that_was_under_way_on_the_old_connection_does_not_run_after_a_resume,
        VERDICT,
    ),
    (
        Bug::CutBeforeWrites,
        single_rules::a_backup_that_is_cut_in_the_middle_of_an_entry_has_all_of_a_hot_objects_writes,
        &["is before the cut, but its hot"],
    ),
    (Bug::TaskOutOfTurn, single_rules::a_task_does_not_overtake_one_that_was_refused, VERDICT),
    (Bug::ForgetIds, single_rules::an_id_that_comes_again_in_another_session_does_not_run_again, VERDICT),
    (
        Bug::ReceiptBeforeCommit,
        single_rules::a_deposed_leader_cannot_give_the_receipt_for_a_copy_that_its_successor_holds,
        VERDICT,
    ),
    (Bug::ReadRemotelyWithoutConfirming, single_rules::a_deposed_leader_cannot_answer_a_remote_read, VERDICT),
    (
        Bug::CheckpointWhileListing,
        single_rules::objects_that_are_on_their_way_to_the_store_go_with_their_slots,
        VERDICT,
    ),
    (Bug::IgnorePostmarks, single_rules::a_task_that_was_told_busy_does_not_run_when_its_packet_comes_again, &["Busy: "]),
    (Bug::LastLaneWins, lanes::an_object_that_many_lanes_write_ends_as_the_last_turn_has_left_it, VERDICT),
    (Bug::AbsenceHasNoMark, lanes::of_the_lanes_that_find_an_object_absent_only_one_creates_it, VERDICT),
    (Bug::ForgetIds, lanes::an_id_that_two_sessions_send_in_one_instant_commits_once, VERDICT),
];

#[test]
fn without_its_rule_each_scenario_fails_for_the_right_reason() {
    let amiss = GUARDS.iter().filter_map(|&(bug, scenario, words)| {
        plant(Some(bug));
        let failure = trace::catch(scenario).err().unwrap_or_else(|| "it passes".into());
        plant(None);
        (!words.iter().any(|it| failure.contains(it))).then(|| format!("with {bug}: {failure}\n"))
    });
    let amiss: String = amiss.collect();
    assert!(amiss.is_empty(), "{amiss}");
}

#[test]
fn every_bug_that_no_seed_has_to_catch_has_a_scenario() {
    for bug in LEFT_TO_SCENARIOS {
        assert!(GUARDS.iter().any(|(guarded, ..)| guarded == bug), "nothing catches {bug}");
    }
}
