# Bugs found in the runtime

## Open

Each is in the [known issues](../docs/limits.md). Its test runs with all the others, is expected to fail, and fails the build once it passes. A script that is [marked `timing`](../testing/open-bugs/README.md) only reports that.

| bug | its test |
|---|---|
| [memory-goes-back](bugs/memory-goes-back.md) | `known_bug_a_machine_that_goes_back_loses_no_commit_though_nobody_has_seen_it_further_on`, `known_bug_no_node_stands_in_beside_a_resumed_process_that_has_never_lost_etcd`, `known_bug_an_etcd_that_is_resumed_with_its_memory_and_one_bad_disk_lose_a_commit` |
| [return-to-left-folders](bugs/return-to-left-folders.md) | `known_bug_two_nodes_that_return_together_to_folders_that_they_had_left_serve_no_old_state` |
| [resumed-leader-forks-its-log](bugs/resumed-leader-forks-its-log.md#what-is-left) | `known_bug_a_branch_of_one_commit_is_kept_though_its_replica_died_as_it_committed` and `known_bug_recover_keeps_a_branch_of_one_commit_whose_replica_died_as_it_committed`, of [fork-across-terms](bugs/fork-across-terms.md#what-is-left) |
| [small-edits-fill-a-disk](bugs/small-edits-fill-a-disk.md#what-is-left) | `known_bug_checkpoints_of_equally_small_edits_take_about_equal_room` |
| [busy-after-going-back](bugs/busy-after-going-back.md) | `known_bug_a_gateway_that_has_gone_back_says_no_busy_to_a_task_that_it_has_sent_and_forgotten` |
| [resumed-recording](bugs/resumed-recording.md) | `known_bug_a_node_that_has_gone_back_is_reported_though_its_clock_has_run_on` |
| [death-and-reboot](bugs/death-and-reboot.md) | `known_bug_a_cell_outlives_a_death_and_a_reboot_at_once`, `known_bug_a_cell_outlives_the_death_of_its_stand_in_in_the_middle_of_their_muster`, `known_bug_a_cell_outlives_a_death_though_the_stand_in_restarts_before_word_of_the_founding`, `known_bug_five_replicas_outlive_two_deaths_though_only_some_join_a_second_muster` |
| [old-majority-excuses-itself](bugs/old-majority-excuses-itself.md#what-is-left) | `known_bug_a_node_of_an_old_majority_is_marked_when_a_witness_returns_though_it_has_got_an_empty_disk`, `known_bug_a_node_of_an_old_majority_is_marked_when_a_witness_returns_though_it_has_caught_up_without_etcd`, `known_bug_an_old_folder_that_joins_its_like_on_their_old_notes_is_marked_when_a_witness_returns` |
| [waits-after-a-wipe](bugs/waits-after-a-wipe.md) | `known_bug_a_cell_with_two_whole_disks_of_three_needs_no_operator_after_a_wipe` |
| [old-etcd-condemns-upgraded-disks](bugs/old-etcd-condemns-upgraded-disks.md#what-remains) | `known_bug_a_folder_is_served_if_it_is_upgraded_on_a_machine_that_it_had_left`, `known_bug_a_folder_is_served_if_it_returns_after_its_upgrade_to_a_machine_that_it_had_left` |
| [map-misleads-an-upgrade](bugs/map-misleads-an-upgrade.md#what-is-left) | `known_bug_a_folder_that_has_lost_its_earlier_map_is_served_when_an_earlier_etcd_is_restored` |
| [upgrade-condemns-disks-without-a-proof](bugs/upgrade-condemns-disks-without-a-proof.md) | `known_bug_a_new_disk_that_never_had_a_proof_is_served_after_the_upgrade` |
| [upgrade-after-two-wrong-folders](bugs/upgrade-after-two-wrong-folders.md) | `known_bug_the_right_folder_is_served_though_its_note_and_etcd_are_of_two_wrong_ones` |
| [waits-for-a-map](bugs/waits-for-a-map.md#what-is-left) | `known_bug_two_nodes_that_have_had_no_map_since_a_muster_outlive_a_death_and_a_restart` |
| [refused-again-after-recover](bugs/refused-again-after-recover.md#what-is-left) | `known_bug_disks_that_were_given_up_are_not_missed_again_after_a_muster_that_came_to_nothing` |
| [not-rejected-at-once](bugs/not-rejected-at-once.md) | `known_bug_the_first_task_to_need_a_lost_cell_is_rejected_at_once_though_its_nodes_shared_no_cell_with_the_living`, `known_bug_the_first_task_to_need_a_lost_cell_is_rejected_at_once_though_its_neighbours_keep_their_majority`, `known_bug_the_first_task_to_need_a_lost_cell_is_rejected_at_once_though_its_neighbours_were_lost_earlier`, `known_bug_a_lost_cell_in_the_midst_of_many_dead_nodes_is_known_after_a_second_and_a_half_in_a_large_world` |
| [blip-still-freezes-ticks](bugs/blip-still-freezes-ticks.md#what-is-left) | `known_bug_a_timer_comes_back_from_six_steps_that_no_node_has_seen` |
| [innocent-killer](bugs/innocent-killer.md) | `known_bug_a_call_during_which_its_node_is_killed_twice_from_outside_is_not_barred` |
| [accounts-bar-a-task](bugs/accounts-bar-a-task.md) | `known_bug_thirty_five_accounts_take_a_task_from_nobody_else` |
| [others-charged-for-spoilt-objects](bugs/others-charged-for-spoilt-objects.md) | `known_bug_a_player_is_not_barred_for_watching_objects_that_another_spoilt_long_ago` |
| [jumps-forget-ids](bugs/jumps-forget-ids.md#what-is-left) | `known_bug_an_id_goes_on_time_though_nearly_every_tick_has_a_failover`, `known_bug_the_time_for_which_all_machines_were_off_ages_an_id` |
| [two-panics-in-drop](bugs/two-panics-in-drop.md) | `known_bug_two_panics_that_only_the_cached_copy_of_a_written_object_has_go_no_further` |
| [awaits-leave-a-loop-that-waits-first](bugs/awaits-leave-a-loop-that-waits-first.md#what-remains) | `known_bug_a_loops_call_is_a_workers_if_the_loop_leaves_that_thread_without_a_poll`, in C# |
| [workers-await-freezes-the-game](bugs/workers-await-freezes-the-game.md#what-remains) | `known_bug_a_thread_that_has_handed_the_loop_over_is_still_the_games`, `known_bug_a_worker_on_the_pool_is_taken_for_a_loop_that_awaits` and `known_bug_a_workers_await_of_the_end_goes_on_inside_a_poll`, in C# |
| [left-out-tagged-struct](bugs/left-out-tagged-struct.md#what-is-left) | `known_bug_a_tagged_struct_that_would_be_left_out_gains_a_field_that_takes_no_sample` |
| [one-slow-cell-holds-all-down](bugs/one-slow-cell-holds-all-down.md#what-is-left) | `known_bug_no_bid_hears_nothing_for_a_second_though_some_who_are_outbid_are_in_a_cell_that_is_full` |
| [prefetch-stalls-on-a-shared-link](bugs/prefetch-stalls-on-a-shared-link.md) | [`prefetch-stalls-on-a-shared-link.py`](../testing/open-bugs/cases/prefetch-stalls-on-a-shared-link.py) |
| [power-cut-with-etcd](bugs/power-cut-with-etcd.md) | [`power-cut-with-etcd.py`](../testing/open-bugs/cases/power-cut-with-etcd.py) |
| [dead-cell-stops-others-calls](bugs/dead-cell-stops-others-calls.md#what-is-left) | `known_bug_a_call_is_tried_again_though_a_cell_dies_that_has_borrowed_it_with_others_for_an_operator` |
| [snapshot-run-mints-other-names](bugs/snapshot-run-mints-other-names.md#what-is-left) | `known_bug_a_task_that_is_refused_after_an_attempt_gets_the_same_minted_names_when_it_is_sent_again` |
| [quota-cancels-a-bound-task](bugs/quota-cancels-a-bound-task.md) | `known_bug_a_bound_task_runs_though_another_session_uses_up_the_days_ids` |
| [id-binds-a-careful-task](bugs/id-binds-a-careful-task.md#what-is-left) | `known_bug_a_task_with_an_id_that_needs_nothing_after_its_draw_is_not_bound_where_accounts_are_tracked` |
| [players-crowd-an-heir](bugs/players-crowd-an-heir.md#what-is-left) | `known_bug_a_node_whose_one_cell_has_most_of_the_load_is_not_sent_most_of_the_players` |
| [some-sick-nodes-are-not-shunned](bugs/some-sick-nodes-are-not-shunned.md) | `known_bug_a_node_that_dies_whenever_it_leads_is_soon_left_without_a_lead`, `known_bug_a_node_whose_link_is_still_broken_is_not_tried_again_at_the_players_cost`, `known_bug_a_leader_whose_processor_is_evenly_slow_hands_over` |
| [waiting-tasks-swell-a-leader](bugs/waiting-tasks-swell-a-leader.md), memory-cap-kills-each-heir | [`waiting-tasks-swell-a-leader.py`](../testing/open-bugs/cases/waiting-tasks-swell-a-leader.py) |
| [channels-swell-a-node](bugs/channels-swell-a-node.md) | [`channels-swell-a-node.py`](../testing/open-bugs/cases/channels-swell-a-node.py) |
| [live-queries-stop-all-tasks](bugs/live-queries-stop-all-tasks.md) | [`live-queries-stop-all-tasks.py`](../testing/open-bugs/cases/live-queries-stop-all-tasks.py) |
| [one-reader-stops-its-players](bugs/one-reader-stops-its-players.md) | [`one-reader-stops-its-players.py`](../testing/open-bugs/cases/one-reader-stops-its-players.py) |
| [one-search-reserves-all-it-has-read](bugs/one-search-reserves-all-it-has-read.md) | [`one-search-reserves-all-it-has-read.py`](../testing/open-bugs/cases/one-search-reserves-all-it-has-read.py) |
| [piled-timers-starve-a-task](bugs/piled-timers-starve-a-task.md) | [`piled-timers-starve-a-task.py`](../testing/open-bugs/cases/piled-timers-starve-a-task.py) |
| [writes-get-sound-disks-shunned](bugs/writes-get-sound-disks-shunned.md) | [`writes-get-sound-disks-shunned.py`](../testing/open-bugs/cases/writes-get-sound-disks-shunned.py) |
| [cut-zone-freezes-its-watchers](bugs/cut-zone-freezes-its-watchers.md) | [`cut-zone-freezes-its-watchers.py`](../testing/open-bugs/cases/cut-zone-freezes-its-watchers.py) |
| [guess-makes-a-task-unavailable](bugs/guess-makes-a-task-unavailable.md) | [`guess-makes-a-task-unavailable.py`](../testing/open-bugs/cases/guess-makes-a-task-unavailable.py) |
| [ticks-stay-in-a-resting-cell](bugs/ticks-stay-in-a-resting-cell.md) | [`ticks-stay-in-a-resting-cell.py`](../testing/open-bugs/cases/ticks-stay-in-a-resting-cell.py) |
| [one-account-bars-a-live-query](bugs/one-account-bars-a-live-query.md) | [`one-account-bars-a-live-query.py`](../testing/open-bugs/cases/one-account-bars-a-live-query.py) |
| [live-runaway-bars-its-watchers](bugs/live-runaway-bars-its-watchers.md) | [`live-runaway-bars-its-watchers.py`](../testing/open-bugs/cases/live-runaway-bars-its-watchers.py) |
| [runaways-restart-all-nodes-at-once](bugs/runaways-restart-all-nodes-at-once.md) | [`runaways-restart-all-nodes-at-once.py`](../testing/open-bugs/cases/runaways-restart-all-nodes-at-once.py) |
| [slow-sweep-bars-all-sweeps](bugs/slow-sweep-bars-all-sweeps.md) | [`slow-sweep-bars-all-sweeps.py`](../testing/open-bugs/cases/slow-sweep-bars-all-sweeps.py) |
| [second-exit-holds-its-cell](bugs/second-exit-holds-its-cell.md) | [`second-exit-holds-its-cell.py`](../testing/open-bugs/cases/second-exit-holds-its-cell.py) |
| [kept-field-stops-the-auction-house](bugs/kept-field-stops-the-auction-house.md) | `known_bug_a_type_that_keeps_newer_fields_is_deleted_after_it_has_been_read` |
| [narrow-leader-keeps-its-lead](bugs/narrow-leader-keeps-its-lead.md) | [`narrow-leader-keeps-its-lead.py`](../testing/open-bugs/cases/narrow-leader-keeps-its-lead.py) |
| [paused-node-holds-a-restore](bugs/paused-node-holds-a-restore.md) | [`paused-node-holds-a-restore.py`](../testing/open-bugs/cases/paused-node-holds-a-restore.py) |
| [far-storm-refuses-bystanders](bugs/far-storm-refuses-bystanders.md) | `known_bug_a_player_whose_answers_take_only_a_long_round_trip_is_a_bystander` |
| [given-up-majority-runs-on](bugs/given-up-majority-runs-on.md) | `known_bug_a_majority_that_recover_has_given_up_acknowledges_nothing_that_is_then_lost` |
| [silently-old-majority](bugs/silently-old-majority.md) | `known_bug_disks_that_go_back_with_every_witness_are_not_served` |
| [recover-keeps-another-outcome](bugs/recover-keeps-another-outcome.md) | `known_bug_a_task_that_remains_after_recover_has_the_outcome_that_its_player_was_told` |
| [cast-cuts-a-number](bugs/cast-cuts-a-number.md) | `known_bug_a_task_whose_cast_overflows_is_rejected` |
| [csharp-rounds-a-widened-float](bugs/csharp-rounds-a-widened-float.md#what-is-left) | `known_bug_a_hidden_float_rounds_no_number_in_a_list_of_untagged_enums` |
| [kit-lacks-two-limits](bugs/kit-lacks-two-limits.md#what-is-left) | `known_bug_an_account_has_its_quota_of_timers` |
| [query-misses-a-changed-object](bugs/query-misses-a-changed-object.md) | `known_bug_a_query_does_not_miss_an_object_whose_indexed_field_an_upgrade_changes_despite_since`, `known_bug_a_query_does_not_miss_an_object_after_a_revision_has_removed_its_fields_function` |
| [slow-disk-is-not-shunned](bugs/slow-disk-is-not-shunned.md#what-is-left) | `known_bug_a_leader_whose_syncs_are_far_slower_hands_over_though_its_followers_are_always_writing_too` |
| [dead-cells-copy-stops-writers](bugs/dead-cells-copy-stops-writers.md) | `known_bug_an_object_of_a_sound_cell_is_written_though_a_dead_cell_has_a_copy` |
| [spare-misses-a-drain](bugs/spare-misses-a-drain.md) | `known_bug_a_spare_that_cannot_reach_etcd_serves_its_players_after_a_drain` |
| [no-third-node](bugs/no-third-node.md) | [`no-third-node.py`](../testing/open-bugs/cases/no-third-node.py) |
| [erased-read-gets-another-reply](bugs/erased-read-gets-another-reply.md) | `known_bug_a_repeated_read_gets_its_first_batch_or_is_told_that_it_was_withdrawn` |
| [second-world](bugs/second-world.md#what-is-left) | [`second-world.py`](../testing/open-bugs/cases/second-world.py) |
| [await-restore-joins-a-live-world](bugs/await-restore-joins-a-live-world.md#what-is-left) | [`await-restore-joins-a-live-world.py`](../testing/open-bugs/cases/await-restore-joins-a-live-world.py) |
| [number-given-twice](bugs/number-given-twice.md#why-it-stays) | [`number-given-twice.py`](../testing/open-bugs/cases/number-given-twice.py) |
| [copy-takes-the-originals-folder](bugs/copy-takes-the-originals-folder.md#what-is-left) | [`copy-takes-the-originals-folder.py`](../testing/open-bugs/cases/copy-takes-the-originals-folder.py) |
| [diff-lists-unchanged-objects](bugs/diff-lists-unchanged-objects.md#what-is-left) | [`diff-lists-unchanged-objects.py`](../testing/open-bugs/cases/diff-lists-unchanged-objects.py) |
| [console-misleads](bugs/console-misleads.md#what-is-left) | `known_bug_the_time_before_a_nodes_restart_has_its_tasks_or_a_gap`, `known_bug_the_last_minute_keeps_the_tasks_of_a_node_that_has_just_died`, `known_bug_a_task_that_waits_300_ms_in_a_queue_and_6_for_an_object_blames_the_queue`, `known_bug_a_nodes_health_can_be_read_in_a_window_of_1280_px` and [`console-misleads.py`](../testing/open-bugs/cases/console-misleads.py) |

## Suspected, or without a test

| what | why it has no test |
|---|---|
| A stolen node key, or the right to write to etcd, breaks every promise | [Nodes trust each other fully](../docs/limits.md#for-a-cluster). No check exists that could fail, and to add one takes another design |
| [travelled-tasks-wait-for-a-paused-leader](bugs/travelled-tasks-wait-for-a-paused-leader.md): a pause can cost some tasks 2.4 s | It repeats on real nodes, in one pause of five, but its cause is not traced |
| [overload-is-called-unavailable](bugs/overload-is-called-unavailable.md): a task that has stood in a queue for 5 s is `unavailable`, with no node down | The manual promises just that. The cure that we tried let players starve |
| 150 servers commit under two thirds of 1.5 million tasks a second, and [less for a second or two at times](701-full-size-again.md#what-stands-in-the-way) | It takes [those servers](../docs/reference/scale.md#on-separate-machines) |
| Some things are slower than in 0.3: `busy` can take 800 ms, readers yield for 250 ms, piled-up timers trickle, hot objects queue apart later, logins spread a small world, and a task takes [5 or 6% more CPU](711-what-a-packed-task-costs.md). `check-release` refuses old outlines | The manual now describes these as the design, and no test here asserts a speed |
| [Four blemishes of the console](bugs/console-misleads.md#what-is-left), such as a button's label | They mislead nobody about the world, and each test takes a browser and a cluster |
| An older node may [drop a fresh field](bugs/drop-fields-left-on.md) if it hears late of a newer build | Suspected by reading |
| The [generation counter](bugs/memory-goes-back.md) may not fire | It has never run on a hypervisor |
| A packed world that spread after a failover never caught up, and cheap tasks commit less under overload | Not reproduced. [The cure for the collapse](bugs/collapse-at-full-size.md#what-is-left) may not reach either |
| A newcomer never caught up in one seed, in which [heartbeats kept passing an append](bugs/overtaken-appends-are-dropped.md#the-simulators-jitter-did-the-same) | By reading, a real link keeps their order |
| With other seeds, one scenario's cell of four replicas waited though three ran, and another's slow replica did not catch up | [Neither was traced](325-tests-that-hang-on-luck.md#all-scenarios) |
| 3,241 tasks never ended in `chaos`, seed 5810008, on a starved machine | [Not traced](580-the-whole-check-a-fourth-time.md). It may have been a backlog or a hang |
| Three elections at half load, and three stalls of some seconds | Each was seen once, and [never explained](111-suspicions.md#not-settled) |
| Bursts of refusals, one of them 50 s after a lost zone, and 6,000 players who were never gathered | Not traced. Most were on forty servers |
| 1,000 real nodes may not work | They have never run. With mimics on a real etcd, changes of the map [cost no lease](111-suspicions.md#leases-at-1000-nodes) |
| The audit of `disks_while_growing`, a second founding and 23 promises may hide bugs | The last checks did not judge them |

## Fixed since ac1c0aa7

| bug | how it showed |
|---|---|
| [any-new-leader-resends-all](bugs/any-new-leader-resends-all.md) | Any cell's new leader had every waiting request sent again |
| [shunned-players-are-sent-to-a-dead-node](bugs/shunned-players-are-sent-to-a-dead-node.md) | A shunned node kept sending some players to a dead one |
| [quiet-node-thinks-it-is-overloaded](bugs/quiet-node-thinks-it-is-overloaded.md) | After a quiet time, a node refused part of a burst |
| [revisions, side-by-side](bugs/query-misses-a-changed-object.md#a-lower-revision-without-a-function) | A query missed objects that a lower revision without a function had listed |
| [text-key-becomes-a-reference](bugs/changed-key-hides-entries.md#an-integer-that-becomes-a-reference) | A sorted map's lookup missed, after its key had changed from an integer to a reference |
| [exact-number-is-refused](bugs/csharp-rounds-a-widened-float.md#a-sound-reply-was-refused) | The Rust client gave `BadReply` for a number that an untagged enum had read exactly |
| [query-misses-a-changed-object](bugs/query-misses-a-changed-object.md#a-raised-revision), in part | A query missed an object whose indexed field a function read in another way, under a raised revision |
| [changed-key-hides-entries](bugs/changed-key-hides-entries.md#the-compiler-proves-the-order) | A range missed a key that a written `Ord` had moved into it |
| [erasure-misses-format-7](bugs/erasure-misses-format-7.md) | An erasure ended, and the reply to a read that 0.2 had stored still held the account's events |
| [csharp-rounds-a-widened-float](bugs/csharp-rounds-a-widened-float.md#in-floats-that-are-never-serialized) | The Rust client read 1000000031 as 1e9, in a tagged enum that did not serialize that field |
| [starved-leader-is-excused](bugs/starved-leader-is-excused.md) | A slow leader, or a slow election, made other cells' tasks `unavailable` with every node up |
| [shared-queries-count-at-each-gateway](bugs/shared-queries-count-at-each-gateway.md) | With eight gateways, honest players lost watches at an eighth of the limit |
| [left-flag-drops-a-live-field](bugs/left-flag-drops-a-live-field.md) | With `--drop-fields` left on, a build lost a field that it had |
| [check-release-misses-a-variant](bugs/check-release-misses-a-variant.md) | A new variant of an enum that is stored as a number passed as no change |
| [dropped-field-stops-a-set](bugs/dropped-field-stops-a-set.md) | The printed rollback left a set unreadable, whose items differed only in the dropped field |
| [drop-fields-blames-the-game](bugs/drop-fields-blames-the-game.md) | With backtraces on, a node with `--drop-fields` did not start |
| [raised revision](650-checking-a-revision-and-since.md) | A raised revision dropped a field that the build missed inside a tagged enum |
| [index misses an object](650-checking-a-revision-and-since.md), in part | Queries were short after a change of a default or a recovery |
| [interrupted-restore-leaves-its-copy](bugs/interrupted-restore-leaves-its-copy.md) | Ctrl-C left a copy of the world in `TMPDIR` |
| [pin-leaves-a-silent-gap](bugs/pin-leaves-a-silent-gap.md) | Beside a pinned cut, a deleted time gave an older state, also if the next cut that stayed began a new chain |
| [dense-fast-cuts-hide-the-later](bugs/dense-fast-cuts-hide-the-later.md) | After a fast clock, `--at` gave the earlier command's state |
| [refused-deletion-hides-the-erased](bugs/refused-deletion-hides-the-erased.md) | A spell of refusals left erased accounts in a bucket for good |
| [long-base-voids-a-fresh-pin](bugs/long-base-voids-a-fresh-pin.md) | A running restore's cut was deleted after a slow base |
| [bad-sector-spoils-all-later-cuts](bugs/bad-sector-spoils-all-later-cuts.md) | A base that could not be read never ended its chain |
| [copy-loses-its-name](bugs/copy-loses-its-name.md) | A copy became its original again at the next change of flags |
| [drain-believes-another-world](bugs/drain-believes-another-world.md) | `drain` said that a node had left, while it held replicas |
| [keep-deletes-young-cuts](bugs/keep-deletes-young-cuts.md) | `--keep` deleted cuts that were seconds old |
| [fast-clock-deletes-every-cut](bugs/fast-clock-deletes-every-cut.md) | A clock that was ahead for three seconds deleted every earlier cut |
| [fast-clock-misdates-later-cuts](bugs/fast-clock-misdates-later-cuts.md) | One run with a fast clock misdated all later cuts |
| [two-followers-spoil-a-folder](bugs/two-followers-spoil-a-folder.md) | Two followers that started together deleted each other's files |
| [bucket-outage-spoils-a-base](bugs/bucket-outage-spoils-a-base.md) | An outage left a folded base with a manifest and no parts |
| [plain-backup-hides-the-cuts](bugs/plain-backup-hides-the-cuts.md) | A plain backup and a follower both succeeded in one folder |
| [pruning-pulls-a-restore-away](bugs/pruning-pulls-a-restore-away.md) | A follower deleted the cut that a restore was loading |
| [versioned-bucket-keeps-the-erased](bugs/versioned-bucket-keeps-the-erased.md) | A bucket with versions kept every deleted cut |
| [full-backup-disk-stays-full](bugs/full-backup-disk-stays-full.md) | A follower could free nothing on a disk that its first chain had filled |
| [damaged-copy-hides-sound-cuts](bugs/damaged-copy-hides-sound-cuts.md) | One bad bit in a fold hid cuts that did not need it |
| [pruning-stops-the-cuts](bugs/pruning-stops-the-cuts.md) | No cut was stored while old ones were deleted from a slow disk |
| [empty-folder-is-refused](bugs/empty-folder-is-refused.md) | A new disk or a bucket's new folder did not count as empty |
| [local-restore-cannot-be-run-again](bugs/local-restore-cannot-be-run-again.md) | `cluster up --restore` took a later cut when it was run again |
| [accepted-loss-is-not-held](bugs/accepted-loss-is-not-held.md) | After two `accept-loss` in a row, a cell went on without being compared with the others |
| [restore-after-recover-repeats-messages](bugs/restore-after-recover-repeats-messages.md) | Direct messages came twice if a recovered world was given up for a backup |
| [console-misleads](bugs/console-misleads.md#what-was-fixed), in part | The console showed a lead as moving to a shunned node, and resting cells as idle |
| [quota-refuses-the-answer](bugs/quota-refuses-the-answer.md) | A paid purchase was stuck because its account was at its quota of timers |
| [growth-brings-erased-names-back](bugs/growth-brings-erased-names-back.md) | After a node was added or drained, a cut had the names of accounts that had been erased |
| [drain-fills-every-disk](bugs/drain-fills-every-disk.md), [drain-fills-the-other-disks](bugs/drain-fills-every-disk.md) | A drain filled the disks of the nodes that were to stay, and stopped them |
| [inserts-fill-three-disks](bugs/inserts-fill-three-disks.md) | All objects with minted names lay on three disks of twelve, and filled them |
| [added-nodes-relieve-no-full-disk](bugs/added-nodes-relieve-no-full-disk.md) | New nodes got no data when the old disks were two thirds full, and nothing said why |
| [live-query-misses-a-split](bugs/live-query-misses-a-split.md) | A live query on an index stopped for good when a leaf split and kept just the keys that it had |
| [live-query-outlasts-its-build](bugs/live-query-outlasts-its-build.md), live-query-keeps-the-old-build | After a rollout, a quiet live query kept the old build's reply and rule |
| [live-error-reaches-ex-members](bugs/live-error-reaches-ex-members.md) | A live query's rejection, with the game's words, went to watchers whose right had lapsed |
| [live-watchers-bounce](bugs/live-watchers-bounce.md) | A live query's watchers were sent to and fro between two cells, and shown nothing |
| [watched-views-swell-a-node](bugs/watched-views-swell-a-node.md), live-replies-outgrow-the-memory, few-accounts-fill-the-live-queries | Watches and live queries held memory outside any budget, and a few accounts could leave no room for others' |
| [live-queries-fill-the-link](bugs/live-queries-fill-the-link.md) | One account's live queries filled the link between two nodes, and held up all players of one |
| [csharp-live-changes-its-arguments](bugs/csharp-live-changes-its-arguments.md) | A live query got an integer for C#'s whole float, and could not be sent a map with integer keys |
| [csharp-sends-other-defaults](bugs/csharp-sends-other-defaults.md) | A field that a C# game had not set was sent as its enum's first variant, or empty, and not as its default |
| [kit-lacks-two-limits](bugs/kit-lacks-two-limits.md), but for quotas | The test kit took a service's oversized answer, or a redirect, for an answer |
| [kit-passes-a-large-live-query](bugs/kit-passes-a-large-live-query.md) | The test kit let a live query read over 512 objects |
| [salvage-has-keys-twice](bugs/salvage-has-keys-twice.md) | A salvage had stale second values for the objects of slots that had moved |
| [duplicate-uses-up-a-purchase, duplicate-uses-up-a-timer](bugs/duplicate-uses-up-a-purchase.md) | A paid purchase, a timer or a hook that broke a unique index was deleted |
| [timers-unsettle-a-sound-task](bugs/timers-unsettle-a-sound-task.md) | A sound task was rejected for good while many timers were due |
| [unavailable-rolls-again](bugs/unavailable-rolls-again.md) | Under overload a chance of 10% was 7.5%, and players could give up the rolls that waited |
| [id-cancels-a-bound-task](bugs/id-cancels-a-bound-task.md) | A player gave up a bound task by using its id in a second session |
| [id-binds-a-careful-task](bugs/id-binds-a-careful-task.md) | A task was bound, and its session hung, because its id's cell was down. A part is still open |
| [full-lender-binds-a-careful-task](bugs/full-lender-binds-a-careful-task.md) | A task that drew and grew a full cell's object hung until there was room |
| [swapped-folder-accepts-the-loss](bugs/swapped-folder-accepts-the-loss.md) | A waiting node served an old state when its folder was swapped |
| [full-disk-start-deletes-the-only-copy](bugs/full-disk-start-deletes-the-only-copy.md) | A refused start on a full disk deleted most objects |
| [bad-bit-erases-the-last-write](bugs/bad-bit-erases-the-last-write.md) | A start cut off an answered write that had one bad bit |
| [mended-log-still-counts-as-lost](bugs/mended-log-still-counts-as-lost.md) | A log file that came late could not be put back |
| [second-restore-skips-a-leavers-messages, message-comes-twice-after-restores](bugs/second-restore-skips-a-leavers-messages.md) | After two restores, a leave came without the messages before it |
| [return-to-the-first-world-mutes-listeners](bugs/return-to-the-first-world-mutes-listeners.md) | Back from a restored world, a channel stayed silent |
| [late-map-drops-a-fresh-field](bugs/late-map-drops-a-fresh-field.md) | A node with `--drop-fields`, whose watch of etcd had gone silent, dropped a field that a newer build had just stored |
| [old-image-leaves-an-index-stale](bugs/old-image-leaves-an-index-stale.md) | A machine that came back with an old folder and an old build, while etcd was down, left indexes stale and accounts untracked |
| [copy-takes-the-originals-folder](bugs/copy-takes-the-originals-folder.md) | The follower of a copy took over the original's folder of cuts |
| [follower-loses-a-moved-node](bugs/follower-loses-a-moved-node.md) | A follower stored no cut once the node that it had been given came back at another address |
| [sweep-lists-another-world, tracking-lists-another-world](bugs/sweep-lists-another-world.md) | With the addresses of two worlds, `sweep` and `track-accounts` listed one and marked the other as done |
| [diff-lists-unchanged-objects](bugs/diff-lists-unchanged-objects.md) | `diff` and `history` printed objects whose sets or maps only had another order |
| [store-outage-swells-the-nodes](bugs/store-outage-swells-the-nodes.md) | While a follower could store no cut, every node's memory grew without bound |
| [line-end-makes-another-zone](bugs/line-end-makes-another-zone.md) | A carriage return in `UNZONED_ZONE` made another zone, so a cell had two voters in one |
| [new-events-file-is-not-synced](bugs/new-events-file-is-not-synced.md) | By reading, a power cut could take away a file that `events` had just made, after the cluster had deleted its events |
| [slow-follower-fills-the-leaders-disk](bugs/slow-follower-fills-the-leaders-disk.md), [overload-fills-the-leaders-disk](bugs/slow-follower-fills-the-leaders-disk.md) | Under heavy writes, the log that a leader kept for a slow follower filled its disk and stopped it |
| [growth-fills-a-disk](bugs/growth-fills-a-disk.md) | A world or a restore that outgrew its disks stopped their nodes |
| [reads-with-ids-wedge-a-full-world](bugs/reads-with-ids-wedge-a-full-world.md) | In a full world, tasks' ids and logins used up the reserve, and then nothing could be read or deleted. Never released |
| [small-edits-fill-a-disk](bugs/small-edits-fill-a-disk.md), in part | Checkpoints of small edits were not foreseen, and with under half of its reserve left a disk collected no garbage. Never released |
| [full-voter-never-catches-up](bugs/full-voter-never-catches-up.md), [half-full-disk-never-catches-up](bugs/full-voter-never-catches-up.md) | A replica refused a snapshot that fitted, or pulled one again and again that did not |
| [replica-goes-to-and-fro](bugs/replica-goes-to-and-fro.md) | A node was given a replica and turned it down, three times a second |
| [copying-replica-is-called-stalled](bugs/copying-replica-is-called-stalled.md) | A replica was replaced while it copied at full speed, after its leader had changed |
| [slow-disk-is-not-shunned](bugs/slow-disk-is-not-shunned.md) | A leader with far slower syncs was not shunned while its followers' disks were busy too. No release had this |

## Fixed since 92b0118b

| bug | how it showed |
|---|---|
| [changed-key-hides-entries](bugs/changed-key-hides-entries.md#a-page-could-skip-entries) | A page that ended on a key which a new `Ord` had moved skipped entries |
| [erasure-misses-an-unsigned-batch](bugs/erasure-misses-an-unsigned-batch.md) | An erasure ended, though a read's id still held an event from before tracking |
| [sweep-keeps-an-erased-name](bugs/sweep-keeps-an-erased-name.md) | An unfinished sweep kept an erased account's name |
| [dead-cell-stops-others-calls](bugs/dead-cell-stops-others-calls.md#an-erasure-goes-to-the-call) | A call waited for a dead cell that had borrowed it for an erasure |
| [cut-waits-for-a-node-that-has-left](bugs/cut-waits-for-a-node-that-has-left.md) | A following backup stored no cut for 30 s after a drain |
| [slow-disk-drops-wants](bugs/slow-disk-drops-wants.md) | A task could be `unavailable` for an object of a cell whose disk was often behind |
| [live-query-stays-in-a-retiring-cell](bugs/live-query-stays-in-a-retiring-cell.md) | A live query could show nothing new until a drained cell was gone |
| [snapshot-run-mints-other-names](bugs/snapshot-run-mints-other-names.md) | A task that ran again after a conflict in its batch minted other names |
| [split-takes-every-cell](bugs/split-takes-every-cell.md) | A load that needed three cells was spread over all six |
| [namesakes](bugs/namesakes.md) | Twice as many tasks of a spread world waited for another cell as had to |
| [one-write-stalls-all-readers](bugs/one-write-stalls-all-readers.md) | In a large world, one write to an object that every cell reads stopped its readers for seconds |
| [put-off-login-still-times-out](bugs/put-off-login-still-times-out.md) | In a rollout, resting cells handed every login to the one node that could not run it |
| [rebuild-fills-a-disk](bugs/rebuild-fills-a-disk.md) | One death filled another node's disk, and cells lost their majority |
| [space-stays-after-growth](bugs/space-stays-after-growth.md) | A node that gave most of its objects away kept their space |
| [load-gets-sound-nodes-shunned](bugs/load-gets-sound-nodes-shunned.md) | Under load a third of twelve sound servers were shunned, and commits fell by two fifths |
| [lossy-node-keeps-its-lead](bugs/lossy-node-keeps-its-lead.md) | A leader that lost 2% of its packets kept the whole world outside the tick |
| [lead-returns-to-a-broken-link](bugs/lead-returns-to-a-broken-link.md) | A node with a wrong MTU was handed the lead again and again |
| [queued-watch-passes-for-silence](bugs/queued-watch-passes-for-silence.md) | In a world that renewals kept full, a watch got no new value |
| [helper-threads-reserve-large-stacks](bugs/helper-threads-reserve-large-stacks.md) | Under a limit on its data, a node that caught up died at every start |
| [resend-passes-for-overload](bugs/resend-passes-for-overload.md) | In a large cluster players hardly moved to their cells' nodes |
| [muster-summons-the-gone](bugs/muster-summons-the-gone.md) | After a power cut, most cells waited three seconds more than they had to |
| [read-outwaits-a-new-leader](bugs/read-outwaits-a-new-leader.md) | A planned handover held some tasks for over 200 ms |
| [naps-fall-into-step](bugs/naps-fall-into-step.md) | A leader that was stopped for 2.8 ms of every 4 took itself for well. And a cut could get a node shunned for one bad link |
| [credits-never-come-back](bugs/credits-never-come-back.md) | Tasks waited for seconds, and were refused, for a cell that was idle again |
| [credits-cap-a-far-cell](bugs/credits-cap-a-far-cell.md) | With a long round trip, raiders were refused while the boss had time for them |
| [raiders-take-every-place-in-line](bugs/raiders-take-every-place-in-line.md) | A large raid could have others refused who needed the boss's cell |
| [favourites-pass-for-a-storm](bugs/favourites-pass-for-a-storm.md) | A full cell with Zipf traffic sorted it as a storm |
| [waits-hide-an-overload](bugs/waits-hide-an-overload.md) | When all cells were full, the median task waited for seconds and few were refused |
| [prompt-answers-hide-a-backlog](bugs/prompt-answers-hide-a-backlog.md) | A surge piled up for seconds behind the busiest players, and outlasted its cause |
| [renewals-fill-a-cell](bugs/renewals-fill-a-cell.md) | Slow rules for watches kept a cell overloaded, and its tasks waited |
| [resume-restarts-a-slow-task](bugs/resume-restarts-a-slow-task.md) | A task that searched for longer than a connection lasted never ended |
| [snapshot-again-and-again](bugs/snapshot-again-and-again.md) | A replica whose install took over 1.2 s pulled one snapshot after another, and never caught up |
| [crash-loop-is-never-replaced](bugs/crash-loop-is-never-replaced.md) | A node that was killed soon after every start kept its seats for good |
| [map-misleads-an-upgrade](bugs/map-misleads-an-upgrade.md) | An old `store/` beside a later map was served at an upgrade, though etcd knew of later writes |
| [old-majority-excuses-itself](bugs/old-majority-excuses-itself.md) | Old copies that had served, and then rebooted one by one, were not marked by a later etcd |
| [second-founding-leaves-no-record](bugs/second-founding-leaves-no-record.md) | A folder was not told that it lacked the tasks of a world that had been founded again |
| [raft-counts-other-voters](bugs/raft-counts-other-voters.md) | After a muster with an anchor, Raft had other outgoing voters than the membership |
| [lone-voter-panics](bugs/lone-voter-panics.md) | A lone voter that was deposed during a slow write stood again, and panicked |
| [csharp-rounds-a-widened-float](bugs/csharp-rounds-a-widened-float.md#in-parts-that-serde-copies) | The Rust client read 1000000031 as 1e9 in a tagged enum |
| [write-does-not-store-an-upgrade](bugs/write-does-not-store-an-upgrade.md) | A sweep of `tx.write(object)` committed, and left every object in its old version |
| [second-restore-of-etcd](bugs/second-restore-of-etcd.md) | A restore of etcd went unnoticed if leases had made its log long again |
| [dead-cell-stops-others-calls](bugs/dead-cell-stops-others-calls.md#it-came-back) | A dead cell stopped the calls of living ones again, in games that track no accounts |
| [dead-cell-stops-others-calls](bugs/dead-cell-stops-others-calls.md#a-step-runs-in-its-calls-cell) | A call that was claimed through a dying cell waited for that cell, and slow steps of calls brought on ever more |
| [founder-is-a-world-of-one](bugs/founder-is-a-world-of-one.md) | The first node and etcd, from a copy from before the world grew, committed on the old state |
| [moved-world-takes-an-old-copy](bugs/moved-world-takes-an-old-copy.md) | An old copy of a local world was served in the place of its moved folder |
| [changed-key-hides-entries](bugs/changed-key-hides-entries.md) | A release reordered a key's variants or fields, and a map's entries vanished with no error |
| [socket-address-is-typed-as-text](bugs/socket-address-is-typed-as-text.md#without-the-preludes-derive) | Clients' types called a `SocketAddr` in another crate's struct a string |
| [csharp-reads-a-skipped-default-as-null](bugs/csharp-reads-a-skipped-default-as-null.md) | C# read a skipped `Some(100)` as null |
| [useless-advice-for-a-plain-view](bugs/useless-advice-for-a-plain-view.md) | `types` said to derive `JsonSchema` for the types in `bool` |
| [events-lost-in-a-pipe](bugs/events-lost-in-a-pipe.md) | `events` deleted what it had printed into a pipe, though nobody had read it. So it did for a deleted file, and it spoilt the event after a cut line |
| [mend-empties-a-lookalike](bugs/mend-empties-a-lookalike.md) | After `mend`, a repeat of a game's task got an empty batch of events as its reply |
| [later-backup-hides-messages](bugs/later-backup-hides-messages.md#without-a-trail) | A listener without a trail missed a newer backup's messages, with `missed` 0 |
| [erasure-misses-untracked-data](bugs/erasure-misses-untracked-data.md) | An erasure ended without the account's sessions, ids, timers, messages and events from before tracking |
| [history-skips-cuts-beside-a-base](bugs/history-skips-cuts-beside-a-base.md) | A base that had begun again hid the cuts that were made meanwhile |
| [restore-again-takes-a-later-cut](bugs/restore-again-takes-a-later-cut.md) | A restore from a folder that was being followed could not be run again |
| [erased-name-returns-in-a-cut](bugs/erased-name-returns-in-a-cut.md) | A late checkpoint put an erased account's name back into a following backup |
| [console-contradicts-itself](bugs/console-contradicts-itself.md) | The console said "healthy" beside a median of 6 s, and "99% within 10 s" of 79% |
| [orderly-stop-loses-sessions](bugs/orderly-stop-loses-sessions.md) | `cluster down` lost 128 of 300 sessions, and `kill -9` none |
| [slow-clock-misorders-disks](bugs/slow-clock-misorders-disks.md#the-cure) | A slow clock hid a return to an old disk, or had a new one marked |
| [old-etcd-condemns-new-disks](bugs/old-etcd-condemns-new-disks.md#what-remained) | A restored etcd condemned disks that had come while it was wiped |
| [old-etcd-condemns-after-a-missed-run](bugs/old-etcd-condemns-after-a-missed-run.md#the-second-case) | A restored etcd condemned upgraded disks whose last run it had missed |
| [old-etcd-condemns-upgraded-disks](bugs/old-etcd-condemns-upgraded-disks.md#the-cure) | An old copy of format 7 passed a later etcd, if the clock had gone back |
| [lone-node-drops-its-last-write](bugs/lone-node-drops-its-last-write.md) | After a reboot, a lone node served without an answered task whose write was damaged |
| [newer-field-stays-behind](bugs/newer-field-stays-behind.md) | An older build swapped two objects, and each kept the other's newer field: 1 gem became 1,000 |
| [players-pass-guessed-handles](bugs/players-pass-guessed-handles.md) | A task took a guessed handle of a timer or a collection from a player |

## Fixed since 298533c1

[282](282-independent-testing.md) tells of some of the testing that found these.

| bug | how it showed |
|---|---|
| [a-cell-is-not-back](bugs/a-cell-is-not-back.md) | A cell waited for `recover` over data that had never reached a newcomer's disk |
| [abandoned-login-kicks-the-player](bugs/abandoned-login-kicks-the-player.md) | An `open` that its client had given up logged in after the next one, and ended that session |
| [accept-loss-mints-gold](bugs/accept-loss-mints-gold.md) | After `accept-loss`, both sides of a payment had the gold |
| [accept-loss-tears-the-world](bugs/accept-loss-tears-the-world.md) | After `accept-loss`, nodes panicked at every start |
| [added-view-is-shown-to-strangers](bugs/added-view-is-shown-to-strangers.md) | A rollout that added an owner's view showed it to everybody |
| [alias-and-new-field-lock-an-object](bugs/alias-and-new-field-lock-an-object.md) | An alias and a new field together gave `wrong_type` |
| [answer-outlives-its-session](bugs/answer-outlives-its-session.md) | An answer was lost if the try outlasted the node's session |
| [await-restore-joins-a-live-world](bugs/await-restore-joins-a-live-world.md) | Nodes that waited for a restore took a live world's cells |
| [awaits-leave-a-loop-of-threads](bugs/awaits-leave-a-loop-of-threads.md) | C# awaits left a game loop whose frames run on several threads of its own |
| [awaits-leave-a-loop-that-waits-first](bugs/awaits-leave-a-loop-that-waits-first.md) | C# awaits left a game loop that waits before it polls |
| [awaits-leave-an-async-loop](bugs/awaits-leave-an-async-loop.md) | C# awaits left a game loop that awaits its next frame |
| [awaits-leave-the-game-loop](bugs/awaits-leave-the-game-loop.md) | C# awaits went on on the thread pool |
| [bad-file-blocks-a-revocation](bugs/bad-file-blocks-a-revocation.md) | A bad file of keys kept a replaced secret in use |
| [bad-sector-is-never-set-aside](bugs/bad-sector-is-never-set-aside.md) | One unreadable sector stopped a node after every start |
| [bad-sector-under-the-map](bugs/bad-sector-under-the-map.md) | One unreadable sector under a file with a sound twin stopped every start |
| [batch-mints-one-name](bugs/batch-mints-one-name.md) | In a batch, every insert was given the same name |
| [batch-rolls-again](bugs/batch-rolls-again.md) | A drop of 10% came 1% of the time |
| [batch-too-long-to-send](bugs/batch-too-long-to-send.md) | One batch made a log entry that no link would carry |
| [bucket-follows-redirects](bugs/bucket-follows-redirects.md) | A bucket's redirect took the session token to another host |
| [bucket-goes-through-a-proxy](bugs/bucket-goes-through-a-proxy.md) | Backups went to a proxy that the nodes' environment named |
| [busy-channel-starves-the-rest](bugs/busy-channel-starves-the-rest.md) | Busy channels shut out a listener's other channels |
| [busy-rolls-again](bugs/busy-rolls-again.md) | Under overload, a chance of 10% was 8% |
| [cached-object-drops-in-a-rollout](bugs/cached-object-drops-in-a-rollout.md) | An object that had been read before a rollout still lost its field |
| [cancel-finds-a-used-up-timer](bugs/cancel-finds-a-used-up-timer.md) | `cancel` said `true` of a timer that had been rejected |
| [cancel-stops-events-for-good](bugs/cancel-stops-events-for-good.md) | Cancelling what `stuck` listed stopped a key's events for good |
| [cancelled-erasure-locks-an-account](bugs/cancelled-erasure-locks-an-account.md) | A cancelled erasure locked its account for good |
| [cancelled-expiry-keeps-ids](bugs/cancelled-expiry-keeps-ids.md) | After their timer was cancelled, an account's ids never expired |
| [caught-error-leaves-a-call](bugs/caught-error-leaves-a-call.md) | A call that had failed was stored for good |
| [caught-send-wedges-an-erasure](bugs/caught-send-wedges-an-erasure.md) | A message to an overlong name left its sender's erasure stuck for good |
| [check-release-passes-one-way](bugs/check-release-passes-one-way.md) | "This release can be undone", and it could not |
| [chosen-name-erases-anothers-data](bugs/chosen-name-erases-anothers-data.md) | A player could choose a name whose erasure took another's events and messages |
| [clock-back-keeps-ghosts](bugs/clock-back-keeps-ghosts.md) | `on_drop` was late by as much as the clocks were put back |
| [clock-back-stops-the-world](bugs/clock-back-stops-the-world.md) | A clock that went back condemned sound disks |
| [clock-blip-freezes-ticks](bugs/clock-blip-freezes-ticks.md) | A clock that was ahead for a moment stopped `tick_every` timers |
| [clock-forgets-ids](bugs/clock-forgets-ids.md) | Putting a clock right made ids expire |
| [clones-forget-ids](bugs/clones-forget-ids.md) | On cloned machines, a task with an id committed twice |
| [close-before-opened-is-missed](bugs/close-before-opened-is-missed.md) | on_drop came late for a connection that closed during its login |
| [cluster-drain-deletes-preserved](bugs/cluster-drain-deletes-preserved.md) | `cluster drain` deleted preserved data |
| [collapse-at-full-size](bugs/collapse-at-full-size.md) | An overloaded world of many cells committed less and less |
| [copies-outrun-the-upkeep](bugs/copies-outrun-the-upkeep.md) | The record of read copies grew while many were granted |
| [copies-sent-again-and-again](bugs/copies-sent-again-and-again.md) | Each repeated request sent another whole copy |
| [copy-forgets-its-notes](bugs/copy-forgets-its-notes.md) | A copy of a local world went back to its original's notes |
| [copy-talks-to-its-original](bugs/copy-talks-to-its-original.md) | A copied cluster made its original's players fail |
| [copys-folder-commands-the-original](bugs/copys-folder-commands-the-original.md) | A command on a copied folder acted on the original |
| [crash-loop-is-never-replaced](bugs/crash-loop-is-never-replaced.md) | A node that failed at every start was never replaced |
| [csharp-null-becomes-the-default](bugs/csharp-null-becomes-the-default.md) | C# could not send `None` for an option with a default |
| [csharp-null-beside-a-skip](bugs/csharp-null-beside-a-skip.md) | In C#, null still became a default that the schema did not have |
| [csharp-rounds-a-widened-float](bugs/csharp-rounds-a-widened-float.md) | An old C# client read 1000000031 as 1e9 |
| [dead-cell-stops-others-calls](bugs/dead-cell-stops-others-calls.md) | A dead cell stopped the calls of living ones |
| [deposed-leader-overflows](bugs/deposed-leader-overflows.md) | A long linked list ended each node that lost the lead |
| [dice-follow-the-clusters-id](bugs/dice-follow-the-clusters-id.md) | Whoever read the cluster's id could foresee every roll |
| [drain-freezes-ticks](bugs/drain-freezes-ticks.md) | Draining a node whose clock was ahead stopped its `tick_every` timers |
| [drain-is-outrun](bugs/drain-is-outrun.md) | Players who made keys faster than `--move-rate` drew a drain out almost without end |
| [drop-fields-left-on](bugs/drop-fields-left-on.md) | With `--drop-fields` left on, older nodes dropped a field during the next rollout |
| [erased-account-stays-in-a-session](bugs/erased-account-stays-in-a-session.md) | An erased account's request stayed in a node's own session |
| [erased-event-stays-in-a-readers-session](bugs/erased-event-stays-in-a-readers-session.md) | An erased account's event stayed in the session of a reader that had stopped |
| [erased-name-stays-in-a-branch](bugs/erased-name-stays-in-a-branch.md) | A backup named erased accounts, as bounds in the branches of maps |
| [erased-timers-count-twice](bugs/erased-timers-count-twice.md) | A task that cancelled or set 600 timers was too large once their player had been erased |
| [erasure-forgets-anothers-id](bugs/erasure-forgets-anothers-id.md) | An erasure forgot an id that a read had once had, and the task that had it by then ran twice |
| [erasure-misses-leftovers](bugs/erasure-misses-leftovers.md) | An erasure missed a removed topic's events, and a cancelled call |
| [erasure-skips-on-erase](bugs/erasure-skips-on-erase.md) | An older build finished an erasure without `on_erase` |
| [erasure-takes-others-events](bugs/erasure-takes-others-events.md) | Erasing player 17 deleted the events of market 17 |
| [etcd-login-takes-a-comment](bugs/etcd-login-takes-a-comment.md) | A comment became part of etcd's password |
| [event-lacks-three-bytes](bugs/event-lacks-three-bytes.md) | An event could have only 16,381 bytes |
| [event-line-loses-its-number](bugs/event-line-loses-its-number.md) | `events` printed an event without its part, number and key |
| [events-lost-in-a-file](bugs/events-lost-in-a-file.md) | `events` moved its cursor before its file was synced |
| [expired-certificate-replaces-a-good-one](bugs/expired-certificate-replaces-a-good-one.md) | An expired certificate replaced a good one |
| [expired-told-to-retry](bugs/expired-told-to-retry.md) | A task that was given up was told to try again |
| [export-invents-map-keys](bugs/export-invents-map-keys.md) | `export` showed keys that a `Map` never had |
| [failed-backup-has-a-manifest](bugs/failed-backup-has-a-manifest.md) | A failed backup left a `backup.json` |
| [failed-stat-drops-a-log-file](bugs/failed-stat-drops-a-log-file.md) | One failed `stat` dropped a file of the log |
| [failed-up-deletes-a-live-world](bugs/failed-up-deletes-a-live-world.md) | `cluster up` deleted a world that had opened |
| [first-listener-counts-a-skip](bugs/first-listener-counts-a-skip.md) | A node's first listener was told of millions of missed messages |
| [full-disk-output-is-a-success](bugs/full-disk-output-is-a-success.md) | Commands succeeded though their output was lost |
| [generic-default-no-longer-compiles](bugs/generic-default-no-longer-compiles.md) | The prelude's `JsonSchema` refused a generic default |
| [heartbeat-commits-a-stale-tail](bugs/heartbeat-commits-a-stale-tail.md) | A resumed replica applied entries that had never committed, and reported a fork |
| [hidden-f32-becomes-infinity](bugs/hidden-f32-becomes-infinity.md) | An argument of 1e39 reached an `f32` in a tagged enum as infinity |
| [high-cursor-reads-before-the-join](bugs/high-cursor-reads-before-the-join.md) | In a restored world, a new member could read what was said before it joined |
| [handover-on-slow-disks](bugs/handover-on-slow-disks.md) | On slow disks, elections and handovers failed again and again |
| [huge-settings-panic](bugs/huge-settings-panic.md) | Two settings at their largest made a node panic |
| [hung-map-write-goes-unnoticed](bugs/hung-map-write-goes-unnoticed.md) | A spare whose disk hung stayed ready, and blocked rebuilds |
| [id-listed-twice-expires-early](bugs/id-listed-twice-expires-early.md) | After `track-ids`, an id was forgotten within its period |
| [image-cannot-reach-a-bucket](bugs/image-cannot-reach-a-bucket.md) | The container image had no certificate authorities |
| [inbox-comes-again](bugs/inbox-comes-again.md) | After a restore and two recoveries, direct messages came twice |
| [json-turns-infinity-into-none](bugs/json-turns-infinity-into-none.md) | The Rust client sent infinity as null |
| [jump-and-restart-keep-ids](bugs/jump-and-restart-keep-ids.md) | A clock that had been ahead, and a restart, stopped an account's ids from expiring |
| [kept-fields-change-places](bugs/kept-fields-change-places.md) | An older build swapped the values of an object that is written as a hash map |
| [kick-counts-the-cancelled](bugs/kick-counts-the-cancelled.md) | `end_sessions` counted a session that an operator had cancelled |
| [kick-counts-the-departed](bugs/kick-counts-the-departed.md) | `end_sessions` counted sessions whose `on_leave` had rejected |
| [kind-misses-its-singleton](bugs/kind-misses-its-singleton.md) | `--kind` left out a singleton |
| [kit-fails-a-sound-handler](bugs/kit-fails-a-sound-handler.md) | The test kit blamed a handler for the order of a hash map |
| [known-loss-served-when-etcd-is-late](bugs/known-loss-served-when-etcd-is-late.md) | Nodes that knew of lost writes served without them |
| [large-letter-sent-again](bugs/large-letter-sent-again.md) | A late letter of a megabyte was sent ten times a second |
| [leave-holds-a-restored-inbox](bugs/leave-holds-a-restored-inbox.md) | In a restored world, leaving a silent channel held up the inbox |
| [left-out-field-hides-behind-an-enum](bugs/left-out-field-hides-behind-an-enum.md) | `check-release` missed a field that is left out after a tagged enum, and in a tuple struct |
| [left-out-field-passes-check-release](bugs/left-out-field-passes-check-release.md) | `check-release` passed a release that leaves an old field out |
| [left-out-tagged-struct](bugs/left-out-tagged-struct.md) | A tagged struct that would be left out could not gain a field |
| [list-after-skips-keys](bugs/list-after-skips-keys.md) | Paging skipped keys |
| [listener-dropped-without-etcd](bugs/listener-dropped-without-etcd.md) | After a recovery without etcd, a listener lost its channels' cursors |
| [logout-drops-answers](bugs/logout-drops-answers.md) | A client that sent `logout` behind its tasks, and read slowly, lost their answers after 2 s |
| [lone-node-starts-empty](bugs/lone-node-starts-empty.md) | A lone node moved its only copy aside |
| [long-task-never-answered](bugs/long-task-never-answered.md) | TypeScript and C# started a long task afresh for ever |
| [looped-views-change-places](bugs/looped-views-change-places.md) | Views that a loop added were shown to the wrong team |
| [lost-completion-fails-a-backup](bugs/lost-completion-fails-a-backup.md) | A backup to a bucket failed if the answer to an upload's completion was lost |
| [lost-takeover-gets-anothers-reply](bugs/lost-takeover-gets-anothers-reply.md) | A device whose takeover a restore or a recovery had lost got another's reply |
| [lower-era-reuses-numbers](bugs/lower-era-reuses-numbers.md) | A second recovery by a slower clock gave lost numbers out again |
| [macro-field-no-longer-compiles](bugs/macro-field-no-longer-compiles.md) | A skipped field whose type a macro names through `$crate` no longer compiled |
| [made-then-opened-ends-the-client](bugs/made-then-opened-ends-the-client.md) | While a game's first hook rolled out, new clients ended for good |
| [member-goes-back](bugs/member-goes-back.md) | A member in sight went back to an older state |
| [member-hidden-after-recover](bugs/member-hidden-after-recover.md) | After a recovery, a member in sight stayed hidden from open watches |
| [memory-over-its-bound](bugs/memory-over-its-bound.md) | The log that a leader kept for a slow follower outgrew `--memory` |
| [mend-drops-a-tilde](bugs/mend-drops-a-tilde.md) | `mend` skipped accounts and channels whose names begin with `~~` |
| [mend-is-too-large](bugs/mend-is-too-large.md) | `mend` stopped at 32 accounts that had each sent to 1,000 channels |
| [mend-leaves-an-eye](bugs/mend-leaves-an-eye.md) | No command could erase an eye of format 7 whose space had been removed |
| [midnight-resets-quotas](bugs/midnight-resets-quotas.md) | Two clocks astride midnight kept resetting a day's quotas |
| [minus-one-is-the-largest-u128](bugs/minus-one-is-the-largest-u128.md) | An argument of -1 reached a handler as 2^128 - 1 |
| [mirrored-pairs-lock-an-object](bugs/mirrored-pairs-lock-an-object.md) | A new build could not read a set that held both (1, 2) and (2, 1) |
| [more-derives-no-longer-compile](bugs/more-derives-no-longer-compile.md) | The prelude's `JsonSchema` refused three more kinds of field |
| [moved-field-becomes-zero](bugs/moved-field-becomes-zero.md) | A field that moved into a new struct was read as zero, and then lost |
| [muster-of-a-relapsed-node-is-unheard](bugs/muster-of-a-relapsed-node-is-unheard.md) | Two reboots in a row kept a cell down for 16 s more |
| [named-collection-reaches-a-minted-one](bugs/named-collection-reaches-a-minted-one.md) | A player who named a collection could empty another's |
| [namesake-loses-its-default](bugs/namesake-loses-its-default.md) | A new field was stored as 0, and not as its default |
| [nan-freezes-an-object](bugs/nan-freezes-an-object.md) | After a rollback, an object with a NaN could not be written |
| [new-field-locks-a-hash-map](bugs/new-field-locks-a-hash-map.md) | Adding a field to a hash map's values made the object `outdated` |
| [new-node-not-refused-without-etcd](bugs/new-node-not-refused-without-etcd.md) | Without etcd, a new release converted its folder beside old nodes |
| [new-reach-blinds-eyes](bugs/new-reach-blinds-eyes.md) | After a change of reach, an eye lost each member that moved |
| [new-spot-is-all-zeros](bugs/new-spot-is-all-zeros.md) | A new `Spot` or `Key` field was filled with zeros |
| [new-tool-calls-an-old-world-dead](bugs/new-tool-calls-an-old-world-dead.md) | A new `recover` called a healthy cluster of the last release lost |
| [newcomer-ends-older-watchers](bugs/newcomer-ends-older-watchers.md) | A second watcher's `too_many_watches` ended the first watcher too |
| [next-turn-asks-one-node](bugs/next-turn-asks-one-node.md) | `next-turn` took one node for all |
| [next-turn-by-an-old-map](bugs/next-turn-by-an-old-map.md) | `next-turn` approved a stop by an old map |
| [ninth-backup-fails](bugs/ninth-backup-fails.md) | A backup failed where it should have waited |
| [no-recovery-while-loading](bugs/no-recovery-while-loading.md) | A C# session waited for a busy game thread to resume |
| [no-seal-steps-leave-the-world-down](bugs/no-seal-steps-leave-the-world-down.md) | The changelog's repair left out a step |
| [none-key-ends-the-pages](bugs/none-key-ends-the-pages.md) | A page that ended on a key of `None` looked like the last |
| [none-key-meets-null](bugs/none-key-meets-null.md) | The keys `None` and `"null"` became one in TypeScript and C# |
| [numbered-objects-starve](bugs/numbered-objects-starve.md) | Tasks that named an object after a counter were rejected |
| [odd-redirect-is-an-answer](bugs/odd-redirect-is-an-answer.md) | A redirect that could not be read counted as the answer |
| [old-asks-wait-one-at-a-time](bugs/old-asks-wait-one-at-a-time.md) | In a cell that stayed full, a watch was never shown anything |
| [old-build-bars-its-fix](bugs/old-build-bars-its-fix.md) | During a rollout, the old build had a call barred on the mended one |
| [old-build-deletes-unread-events](bugs/old-build-deletes-unread-events.md) | During a rollout, the older build deleted a new reader's events |
| [old-build-sweeps-a-channel-early](bugs/old-build-sweeps-a-channel-early.md) | An older build deleted an empty channel before its time |
| [old-copy-waits-for-etcd](bugs/old-copy-waits-for-etcd.md) | A preserved copy with an earlier release's map could not be read |
| [old-etcd-condemns-new-disks](bugs/old-etcd-condemns-new-disks.md) | An old etcd condemned disks that were newer than it |
| [old-etcd-condemns-upgraded-disks](bugs/old-etcd-condemns-upgraded-disks.md) | An etcd from before the upgrade condemned disks that had everything |
| [old-process-cuts-its-successor](bugs/old-process-cuts-its-successor.md) | A replaced node's old process kept cutting the new one's links |
| [old-release-takes-a-newer-backup](bugs/old-release-takes-a-newer-backup.md) | An earlier release restored a backup that it could not read |
| [one-empty-disk-counts-twice](bugs/one-empty-disk-counts-twice.md) | Two empty disks of five were taken for a majority |
| [one-f32-is-refused-over-json](bugs/one-f32-is-refused-over-json.md) | The Rust client refused a game's own `f32` |
| [one-place-keeps-objects-apart](bugs/one-place-keeps-objects-apart.md) | Simulated cells that admitted one task at a time served 25 a second |
| [one-player-holds-up-a-service](bugs/one-player-holds-up-a-service.md) | One player's calls held up everybody's |
| [overloaded-watch-never-begins](bugs/overloaded-watch-never-begins.md) | Repeats of refused asks kept a cell full, and a watch got no value |
| [overtaken-appends-are-dropped](bugs/overtaken-appends-are-dropped.md) | Under load, a replica behind a slow link never caught up |
| [own-code-missing](bugs/own-code-missing.md) | A game's rejection with the code `missing` was taken for the runtime's own error |
| [page-of-long-keys-is-no-reply](bugs/page-of-long-keys-is-no-reply.md) | A page with long keys was too large to return |
| [passed-events-stay](bugs/passed-events-stay.md) | Events that all readers had passed were kept |
| [paused-planner-outlives-a-restore](bugs/paused-planner-outlives-a-restore.md) | Nodes took a plan that was made before etcd was restored |
| [permit-outlives-its-setting](bugs/permit-outlives-its-setting.md) | A watcher kept a right that a new setting had withdrawn |
| [players-text-is-a-log-write](bugs/players-text-is-a-log-write.md) | A player's text was replayed as a write of the log |
| [pod-returns-to-its-machine](bugs/pod-returns-to-its-machine.md) | A folder that returned to a machine was taken for one with a loss |
| [pool-race-leaks-threads](bugs/pool-race-leaks-threads.md) | A runaway in a batch could leave its leader's other threads behind |
| [prefetch-outlasts-its-deadline](bugs/prefetch-outlasts-its-deadline.md) | A task whose objects took over 5 s to arrive never ran |
| [prefetch-silences-a-cell](bugs/prefetch-silences-a-cell.md) | On narrow links, a timer that prefetched much never ran |
| [preserved-copy-cannot-be-salvaged](bugs/preserved-copy-cannot-be-salvaged.md) | The copy of a retired cell seemed to be empty |
| [printing-panics](bugs/printing-panics.md) | Commands panicked if they could not print |
| [printing-to-stderr-panics](bugs/printing-to-stderr-panics.md) | `backup` panicked at its first line of progress |
| [put-off-login-sticks-to-its-cell](bugs/put-off-login-sticks-to-its-cell.md) | In a rollout, logins kept going to the one node that could not run them |
| [quota-drops-the-answer](bugs/quota-drops-the-answer.md) | A quota threw a service's answer away |
| [raised-skip-is-counted](bugs/raised-skip-is-counted.md) | After a restore, a raise of the numbers was counted as missed messages |
| [reader-skips-after-a-restore](bugs/reader-skips-after-a-restore.md) | After a restore, a reader had events deleted unread |
| [readers-swell-the-owner](bugs/readers-swell-the-owner.md) | Many readers of large objects made their owner take seven times its memory |
| [reads-ids-never-expire](bugs/reads-ids-never-expire.md) | The ids of an operator's reads stayed for good, despite `expire_ids_after` |
| [ready-before-grown](bugs/ready-before-grown.md) | All nodes were ready while one disk had the whole world |
| [ready-before-scrubbed](bugs/ready-before-scrubbed.md) | A node was ready with damage that it had not read |
| [reboot-after-recover](bugs/reboot-after-recover.md) | A survivor that reboots waits for the nodes that were given up |
| [rebuild-drowns-in-repeats](bugs/rebuild-drowns-in-repeats.md) | A rebuild over a slow link sent the same chunks again and again |
| [recalls-for-watchers-swamp-a-borrower](bugs/recalls-for-watchers-swamp-a-borrower.md) | An overloaded cell never recovered while its loans were watched |
| [recording-keeps-the-task-that-never-ran](bugs/recording-keeps-the-task-that-never-ran.md) | A trace lacked a task that had committed |
| [recover-condemns-a-whole-world](bugs/recover-condemns-a-whole-world.md) | `recover` asked for a salvage of a world that was whole |
| [recover-erases-the-longest-log](bugs/recover-erases-the-longest-log.md) | The advice of `recover` erased the best copy |
| [recover-mints-names-again](bugs/recover-mints-names-again.md) | After a recovery, a new session got a lost one's name, and a device got another's answer |
| [recover-reuses-an-epoch](bugs/recover-reuses-an-epoch.md) | After `recover`, a takeover did not shut out the old connection |
| [recover-reuses-numbers](bugs/recover-reuses-numbers.md) | After `recover` or `accept-loss`, new events were deleted unread, and listeners missed new messages |
| [recovery-hides-a-standbys-messages](bugs/recovery-hides-a-standbys-messages.md) | A recovery made another world's cursor pass for this one's |
| [redirect-borrows-a-secret](bugs/redirect-borrows-a-secret.md) | A redirect had the use of another service's secret |
| [redirect-posts-again](bugs/redirect-posts-again.md) | A payment that was redirected to its receipt read as declined |
| [refused-certificate-goes-to-etcd](bugs/refused-certificate-goes-to-etcd.md) | A node showed etcd a certificate that it said it ignored |
| [refuted-disks-serve](bugs/refuted-disks-serve.md) | Nodes went back to folders that they had left, knew it, and served |
| [rejected-resume-escapes-erasure](bugs/rejected-resume-escapes-erasure.md) | An erasure missed a live session whose `on_resume` had rejected |
| [remade-channel-counts-the-skip](bugs/remade-channel-counts-the-skip.md) | After a recovery, a gap said that 1.8e15 messages were missed |
| [remote-read-mints-one-name](bugs/remote-read-mints-one-name.md) | In a remote read, every insert was given the same name |
| [reordered-views-change-places](bugs/reordered-views-change-places.md) | A rollout that swapped two views showed each to the other's watchers |
| [repeated-want-lends-again](bugs/repeated-want-lends-again.md) | On a slow link, each large object was sent twice |
| [restore-mutes-listeners](bugs/restore-mutes-listeners.md) | After a restore, listeners missed messages in silence |
| [restore-outlives-a-recover](bugs/restore-outlives-a-recover.md) | A restore opened a world that lacked objects |
| [restored-call-never-sent](bugs/restored-call-never-sent.md) | A restored world gave up its calls without a try |
| [restored-twice-shares-sessions](bugs/restored-twice-shares-sessions.md) | Two restores of one backup gave out the same sessions |
| [retired-cell-marks-a-sound-disk](bugs/retired-cell-marks-a-sound-disk.md) | A sound disk was marked for a cell that had gone |
| [return-too-long-to-send](bugs/return-too-long-to-send.md) | A loan came back in a letter that no link would carry |
| [right-folder-condemned-after-a-boot](bugs/right-folder-condemned-after-a-boot.md) | After a boot on empty folders, the right ones were condemned |
| [roaming-object-starves-its-watcher](bugs/roaming-object-starves-its-watcher.md) | An object moved on before its watcher had been judged |
| [rust-handshake-never-finishes](bugs/rust-handshake-never-finishes.md) | The Rust client gave every handshake the same 2 s |
| [rust-watcher-never-leaves](bugs/rust-watcher-never-leaves.md) | A Rust client without tasks stayed on a dead connection |
| [salvage-drops-what-was-on-loan](bugs/salvage-drops-what-was-on-loan.md) | Acknowledged objects in preserved copies were in no salvage, and were not named |
| [scratch-ignores-its-copies](bugs/scratch-ignores-its-copies.md) | After a start without `--no-proof`, a scratch node ignored its copies |
| [scrub-forgets-its-place](bugs/scrub-forgets-its-place.md) | A node that restarted often never checked its last files |
| [second-recover-erases-the-living](bugs/second-recover-erases-the-living.md) | A second `recover` gave up a node that answered |
| [second-restore-of-etcd](bugs/second-restore-of-etcd.md) | A restore of etcd to just after an earlier one went unnoticed |
| [secure-cluster-cannot-be-named](bugs/secure-cluster-cannot-be-named.md) | `cluster up --secure` failed with `--cluster-name` |
| [sent-after-its-time](bugs/sent-after-its-time.md) | A task was first sent long after its time to live |
| [session-expires-early](bugs/session-expires-early.md) | A session's time ran from its last keep-alive |
| [short-skip-is-counted](bugs/short-skip-is-counted.md) | A short skip was counted as millions of missed messages |
| [sizes-are-rounded-beside-a-file](bugs/sizes-are-rounded-beside-a-file.md) | `--memory 1075MiB` gave 1,024 MiB beside a file of settings |
| [skewed-clock-forgets-ids](bugs/skewed-clock-forgets-ids.md) | The fix for a clock that jumps made ids expire where clocks differ |
| [skipped-default-panics](bugs/skipped-default-panics.md) | `types` panicked in a game's serializer |
| [slow-disk-never-catches-up](bugs/slow-disk-never-catches-up.md) | Under load, a node with slow syncs never counted as caught up |
| [slow-handler-deposes-every-leader](bugs/slow-handler-deposes-every-leader.md) | One slow timer caused elections without end |
| [slow-link-fails-a-backup](bugs/slow-link-fails-a-backup.md) | A backup to a bucket timed out on a slow link |
| [slow-reader-cut-off](bugs/slow-reader-cut-off.md) | A node shed a player who was reading all the time |
| [small-entries-outrun-every-snapshot](bugs/small-entries-outrun-every-snapshot.md) | With small log limits, a slow rebuild never ended |
| [socket-address-is-typed-as-text](bugs/socket-address-is-typed-as-text.md) | Clients' types called a `SocketAddr` in a struct a string |
| [spare-infinity-hides-an-overflow](bugs/spare-infinity-hides-an-overflow.md) | 1e39 reached a tagged `f32` as infinity, beside an infinity that was ignored |
| [stale-token-shuts-out-a-new-etcd](bugs/stale-token-shuts-out-a-new-etcd.md) | Nodes never reached an etcd with users that had lost its data |
| [stand-in-hides-a-recorded-task](bugs/stand-in-hides-a-recorded-task.md) | A trace lacked a task whose number `$expired` had had |
| [standby-takeover-taken-back](bugs/standby-takeover-taken-back.md) | In a cluster that had stood by, a device took its session back |
| [storm-refuses-bystanders](bugs/storm-refuses-bystanders.md) | A storm of slow tasks on one object had other players refused |
| [tagged-struct-beside-an-alias](bugs/tagged-struct-beside-an-alias.md) | Two changes of a type that are each allowed made an object unreadable |
| [takeover-taken-back](bugs/takeover-taken-back.md) | A device took its session back, and was given another's answer |
| [timer-resets-yesterdays-quota](bugs/timer-resets-yesterdays-quota.md) | A timer at midnight began a day's quota afresh |
| [timers-turned-out-of-line](bugs/timers-turned-out-of-line.md) | A long line dropped timers, which then ran late |
| [thread-panic-kills-nodes](bugs/thread-panic-kills-nodes.md) | A panic on a handler's own thread ended nodes |
| [trace-with-a-bom](bugs/trace-with-a-bom.md) | The load generator refused a trace with a byte-order mark |
| [track-ids-lists-twice](bugs/track-ids-lists-twice.md) | After `track-ids`, a task with an id committed twice |
| [trail-repeats-messages](bugs/trail-repeats-messages.md) | A listener that had looked into a mistaken world got messages again |
| [twin-drops-the-claim](bugs/twin-drops-the-claim.md) | An old copy that started beside its node was served |
| [two-backups-one-bucket](bugs/two-backups-one-bucket.md) | A backup succeeded, and another had deleted its files |
| [types-differ-from-the-wire](bugs/types-differ-from-the-wire.md) | A generated type was not what was sent |
| [typescript-gets-raw-bytes](bugs/typescript-gets-raw-bytes.md) | A reply with a map of tuples lost all its fields in TypeScript |
| [typescript-input-names-clash](bugs/typescript-input-names-clash.md) | Generated TypeScript declared one name twice |
| [unchecked-condemns-mended-disks](bugs/unchecked-condemns-mended-disks.md) | Disks that had caught up without etcd were condemned when it returned |
| [uncounted-ranks-use-a-timer-up](bugs/uncounted-ranks-use-a-timer-up.md) | A timer that asked for ranks too early never ran |
| [unreachable-newcomer-wedges-the-planner](bugs/unreachable-newcomer-wedges-the-planner.md) | A node that reached only etcd was given work, and never replaced |
| [unreadable-programs-share-a-build](bugs/unreadable-programs-share-a-build.md) | Programs that could not read their own files counted as one build |
| [unsendable-call-churns](bugs/unsendable-call-churns.md) | Calls that could never be sent were tried for a day |
| [upgrade-forgets-the-earlier-note](bugs/upgrade-forgets-the-earlier-note.md) | The upgrade forgot the right folder after a start on a wrong one |
| [upgrade-refused-after-an-etcd-election](bugs/upgrade-refused-after-an-etcd-election.md) | An election in etcd made dead nodes look alive |
| [upgrade-refuses-the-slower-node](bugs/upgrade-refuses-the-slower-node.md) | An upgrade refused the slower node |
| [old-etcd-condemns-after-a-missed-run](bugs/old-etcd-condemns-after-a-missed-run.md) | An earlier etcd condemned sound disks that were upgraded after wrong ones |
| [upgrade-serves-a-left-folder](bugs/upgrade-serves-a-left-folder.md) | The upgrade served disks that had been replaced |
| [upgrade-doubles-an-ids-life](bugs/upgrade-doubles-an-ids-life.md) | After the upgrade, a new id was kept for two periods |
| [watches-depose-every-leader](bugs/watches-depose-every-leader.md) | Thousands of slow views caused elections without end |
| [weak-login-keys](bugs/weak-login-keys.md) | Keys were judged by their length in bytes |
| [widened-erasure-keeps-timers](bugs/widened-erasure-keeps-timers.md) | A release added `cancel_on_erase` during an erasure, and the timer ran |
| [workers-await-freezes-the-game](bugs/workers-await-freezes-the-game.md) | A C# worker's `await` went on inside `Poll()`, after `LogOut()` or with a dead thread's id |
| [year-10000-ends-a-node](bugs/year-10000-ends-a-node.md) | A clock beyond the year 9999 ended a node |
| [wrong-folder-erases-the-milestone](bugs/wrong-folder-erases-the-milestone.md) | A start on a wrong folder made etcd pass the next old copy |
| [year-10000-with-tls](bugs/year-10000-with-tls.md) | A certificate ended a node whose clock was beyond 9999 |

The simulator found one more: [watches-starve-a-timer](bugs/watches-starve-a-timer.md).

## Fixed since 4caf4877

| what | bugs |
|---|---|
| Changing types, by [one comparison](130-a-declared-revision.md) | [untagged-falls-through](bugs/untagged-falls-through.md), [converted-by-hand](bugs/converted-by-hand.md), [loss-offset-by-a-gain](bugs/loss-offset-by-a-gain.md), [narrowed-float](bugs/narrowed-float.md), [comparison-runs-away](bugs/comparison-runs-away.md). [skipped-looks-renamed](bugs/skipped-looks-renamed.md) is now specified behaviour |
| etcd, by [believing a map for one term](140-a-map-is-believed-for-one-term.md) | [etcd-goes-back-unnoticed](bugs/etcd-goes-back-unnoticed.md), [forgotten-muster](bugs/forgotten-muster.md) |
| Large clusters | [news-reaches-nobody](bugs/news-reaches-nobody.md) |
| Founding | [new-world-at-format-6](bugs/new-world-at-format-6.md), [found-counts-no-spare](bugs/found-counts-no-spare.md) |
| Lost data and wrong answers | [recover-from-a-filled-store](bugs/recover-from-a-filled-store.md), [second-world](bugs/second-world.md), [late-resume](bugs/late-resume.md), [one-replica-for-good](bugs/one-replica-for-good.md), [known-loss-served](bugs/known-loss-served.md), [release-builds-wrap](bugs/release-builds-wrap.md), [others-history-compacted](bugs/others-history-compacted.md), [status-call-fails](bugs/status-call-fails.md) |
| Backups and surroundings | [backup-from-a-filled-store](bugs/backup-from-a-filled-store.md), [backup-follows-every-log](bugs/backup-follows-every-log.md), [limit-on-a-slice](bugs/limit-on-a-slice.md), [pods-that-do-not-serve](bugs/pods-that-do-not-serve.md) |
| Secrets | [comment-signs-tokens](bugs/comment-signs-tokens.md), [panics-told-to-players](bugs/panics-told-to-players.md) |
| Runaways | [runaways-leak](bugs/runaways-leak.md), [three-accounts-bar-a-task](bugs/three-accounts-bar-a-task.md), [three-objects-bar-views](bugs/three-objects-bar-views.md) |
| Stalls and refusals | [late-rejection](bugs/late-rejection.md), [unsettled-at-its-deadline](bugs/unsettled-at-its-deadline.md), [hung-before-office](bugs/hung-before-office.md), [snapshot-slower-than-the-log](bugs/snapshot-slower-than-the-log.md), [watch-starved-by-others](bugs/watch-starved-by-others.md), [timers-starved-by-missed-runs](bugs/timers-starved-by-missed-runs.md), [kept-replica-blocks-a-seat](bugs/kept-replica-blocks-a-seat.md), [unread-log](bugs/unread-log.md), [idle-behind-a-proxy](bugs/idle-behind-a-proxy.md), [stopped-nodes-bar-an-upgrade](bugs/stopped-nodes-bar-an-upgrade.md), [new-project-does-not-compile](bugs/new-project-does-not-compile.md). [heard-too-much](bugs/heard-too-much.md) went with its cause |
| Accounts | [kick-lost-in-a-failover](bugs/kick-lost-in-a-failover.md), [erasure-leaves-timers-and-events](bugs/erasure-leaves-timers-and-events.md) |
| Storms | [storms-feed-themselves](bugs/storms-feed-themselves.md), [boarded-job-is-gone](bugs/boarded-job-is-gone.md) |
| Restarts and reshaping | [move-to-itself](bugs/move-to-itself.md), [death-in-a-muster](bugs/death-in-a-muster.md), [retired-cell-stops-its-node](bugs/retired-cell-stops-its-node.md) |
| Commands | [drained-node-stays-listed](bugs/drained-node-stays-listed.md), [restore-comes-too-soon](bugs/restore-comes-too-soon.md), [mistyped-log-target](bugs/mistyped-log-target.md), [track-ids-refuses-a-bom](bugs/track-ids-refuses-a-bom.md) |
| Gateways and links | [players-sent-inside](bugs/players-sent-inside.md), [door-shuts-on-bystanders](bugs/door-shuts-on-bystanders.md), [slow-handshake](bugs/slow-handshake.md) |
| Clients and tools | [token-never-comes](bugs/token-never-comes.md), [silent-address-hides-the-next](bugs/silent-address-hides-the-next.md), [options-at-their-extremes](bugs/options-at-their-extremes.md), [client-in-a-proxy](bugs/client-in-a-proxy.md), [call-guesses-types](bugs/call-guesses-types.md), [demo-keeps-a-stale-error](bugs/demo-keeps-a-stale-error.md) |

## One page for each bug

Since fc20509, each bug has a page in [bugs/](bugs): how it showed, its cause, its fix, what that cost, its tests, and the attempts to break it.
[110](110-what-the-fixes-cost.md) sums up the costs. The older bugs are [below](#the-bugs).

## Tests that were replaced

When a fault test fails, we fix the system. A test that is itself wrong is replaced by one as strict, and an AI model that did not
write the change checks it. These verdicts come from reading the changes to tests up to `14b7a16`, and the later ones that are named.

| commit | change | verdict |
|---|---|---|
| [any-new-leader-resends-all](bugs/any-new-leader-resends-all.md) | Two transcripts of the gateway wait 100 ms after their cell's last answer, before another cell's news has a request sent again. | **The design has made them obsolete,** as an AI model that had not written the change found by reading. They are exact for the new rule, which allows 100 ms where it was 20. A third shows the wait. |
| [720](720-a-cell-that-is-alive-is-waited-for.md) | `a_slow_notice_of_a_keep_does_not_leave_the_home_pointing_at_a_former_owner` waits until the newer notice has been sent and taken, and no longer only hopes for it. | After a change of timing, none of its four seeds caught the planted `believe-old-news`. **It is stricter, but still hangs on luck:** 8 seeds of 16 catch the bug, and 7 did before. One of its own now does. An AI model that had not written it agrees, by reading. |
| [721](721-leads-on-hosts-that-steal-time.md) | In `host/src/checkup`, what is excused beside busy fellows is a wait for a core, and no longer a frozen process. Fellows that are "about as bad" as a node that loses all of its time lose 50%, and not 30%. | **The rule has changed,** and is stricter: both old cases are now shunned. An AI model that had not written it finds the new ones as strict for that rule, by reading. |
| `feb0eb12` | `a_sorted_map_refuses_an_order_that_has_moved_only_one_real_key` and the expected failure for a range under such an order are removed. | **They are obsolete by design,** since a lookup or a range with a written order no longer compiles. A compile test, `ui/map_keys.rs`, and a paging test replace them. An AI model that had not written the change found that by reading. |
| `45b61e5` | The client that never reads asks for one answer again and again, not for 200 different ones. | **The old test was wrong.** A session stops at 2 MiB of unacknowledged answers, and the kernel buffers that much, so the node had no backlog and could not know that the client was deaf. The new test has the same deadline and final condition, and also makes another player commit throughout. Neither tells the limit of 16 MiB from that of 10 s. |
| `85e5892` | The simulator's jitter is drawn from a range that is 500 µs longer. | **The simulator was wrong:** in fair weather the range was empty. No check changed, and the weather is no milder. |
| `2d4a58f` | A node that lost its data counts as sound only once its seat has been filled. | **The simulator was wrong:** it could wipe a second replica of a cell before the first was replaced, which is more than a minority. Its check of `next` became stricter in the same commit. |
| `cd6204d` | After a node is gone for good, the random fault tests wait for the rebuild before the next fault. | **The old test demanded more than we promise, and the new one is gentler.** One seat gone and another restarted stops a cell: the first of the [known limits](../docs/concepts/guarantees.md). Other tests lose a majority and check the answers, but this schedule no longer injects later faults during such a rebuild. If that limit is lifted, take the wait out. The named test `after_power_cuts_during_a_rebuild_...` has since put those faults back, and demands right answers and a full recovery. |
| `3e0d4e1` | The simulator's scenarios replace an absent node after 25 s, not 60 s. | **As strict.** Both are inside the scenarios' 100 s of patience, and no assertion changed. |
| `fb1bc5e` | The model of swaps got a longer log, and lost its restart with the right disk. | **Weaker in that respect,** since no model test had such a restart any more. The old size is back as a test of its own. |
| `0a86385` | The simulator got new faults and habits. | **Stricter.** But a seed that once failed need not replay the same events now, so only a scenario pins a bug down for good. |
| `a8a922b`, `e29fccd`, `64dca5f` | The simulator got a censor, and the scenarios of a slow notice, a forgotten entry and a moved cell were rewritten. A held message is now held on every route. | **Stricter.** No assertion was dropped. A test now plants the two rules' removal, and demands that the first three scenarios fail. |
| `773a1f3` | After a disk is harmed, "kill every node" (30%) became an ambush (35%). | **Stricter.** An ambush also kills every node, and brings the worst majority back first. The judges did not change, but each seed's schedule did. |
| `88fede1` | The simulator sets the new limit on a checkpoint's backlog, and the store's crash test also writes deltas. | **Stricter.** Both reach more code, under the same checks. |
| `02e2f47`, `bc90ea3` | The client's transcript of `busy` expects resends to wait for earlier answers, and its mock node skips pings. | **Not fault tests.** They follow a deliberate change to the client, and still pin every message. |
| `9a3fbf2` | The calm waits ten times a slow disk's latency after that fault. | **The old test was wrong, but the new one was gentler than it had to be.** A read begun on a slow disk could outlast a task's deadline after the calm began, and `unavailable` is then the right answer. But the wait, of up to 10 s, came whether or not a read was outstanding. It slowed the players, and gave any unrelated stall that long to clear before the audit. `14b7a16` waits only until the steps really begun are done. |
| before `0b2bfce` | The independent check stops the overload's players when their fault ends: `within` no longer swallows a cancellation, and `during` waits for them. | **The old test was wrong, and the new one is as strict.** They wrote to a list after its audit, so right answers looked lost. The overload has the same size and length, and their tasks are still recorded and judged. The old code was never committed, so this verdict comes from reading the new. |
| `ef024e5` | Its supervisor empties a node's folder when the node's last words say to. | **As strict in its verdict,** since the exit still failed the run. But the damaged folder was never tried again. No node says those words now, so this has been taken out. |
| `ef024e5` | It expects a node to exit for lack of space, in a run with `full_disk`. | **Right, but gentler than it had to be.** Stopping is what we promise, but the excuse held for all nodes through the whole run, and would have hidden a leak. It now holds only for the disks being filled, until 2 s after they are freed. |
| before `ef024e5` | It waits 15 s after `long_partial`, not 5 s. | **Gentler:** a slow recovery had three times as long before the next fault. It is 5 s again, and passes. |
| `88fede1`, read again | The store's workload, which its damage test shares, writes deltas and larger values. | **Stricter.** The blows, their number and the verdicts are unchanged, the new files lie under folders that are hit, and the expected bytes are worked out without applying a delta. Each seed now makes another history, so none pins an old bug. |
| `14b7a16` | The storm ends when every disk has finished the steps that it had begun, in place of the wait of `9a3fbf2`. | **The old test was wrong, and this is as strict as a right one can be.** The end is read once, after the last fault is undone, from delays that were already drawn. So a stalled runtime cannot lengthen it, and the calm's patience and checks are the same. |
| `8709ba1` | A slow notice is held for 1 to 3 s longer, and a test demands that three scenarios fail with their rules taken out. | **Stricter.** No check changed. The new test accepts any panic, which is enough only because the same scenarios must pass with the rules in. |
| `8709ba1` | `keep-unsettled` must be caught by the first 2,000 seeds that have a slow notice, not by seeds 0 to 1,999. | **It changes a test's seeds, and claims less:** that the simulator can catch this bug, not that 2,000 seeds of any kind do. It hides no fault, since it runs only with the bug planted, and the sound runtime's seeds are the same. The scenarios are this rule's real guard. |
| `8726b3c` | The first scenario of a slow notice warms its heavy object for 40 rounds, before the same 20 rounds as before. | **The old test was wrong:** it passed with its rule taken out. **The new one is stricter.** It has the same tasks and final check, holds the notice 0.8 s longer, and must fail without the rule. |
| `acafb2f` | The calm sets the clocks to the latest time that one really showed, not to an estimate. | **The simulator was wrong, and is as strict now.** It demanded a timer that was not due, and firing it would have broken promise 3. The new time is exact, since only `set_wall` turns a clock back. The estimate's margin, which hurried timers along, is gone. Seed 29902 is kept. |
| `6bbde53` | The independent check excuses an exit only on a disk that is being filled, never empties a folder, waits 5 s after `long_partial`, and uses other addresses. | **Stricter** in the first three, and the same in the last. The judge, the workload, the deadlines and the seeds' draws are unchanged. |
| after `af9c35b` | The independent check takes a node's last words from its last line that is not `INFO` or `WARN`, since it was started. An exit on a full disk must also have status 1. | **The old check was wrong, and the new one is stricter,** since it also demands the status. In seed 7 a node stopped on a full disk and said so, and another thread logged a line after that. A panic after those words, or words from an earlier start, still fail the run. |
| `a079a63` | The simulator draws an auction for a tenth of its seeds, and a narrow turnstile for a fifth. | **Stricter for new seeds, but it changes 10 of the seeds that once failed.** The draws come last, so clusters and kinds of fault stay. But auctions take 44 to 95% of the tasks of 1120, 9750 and 36661, and the turnstile changes in 954, 1019, 1289, 3147, 9636, 11860 and 22019. No check is lost for them: all ten are older than `Setup::draw`'s additions, and the test still runs each through the unchanged `draw_plain`. 98019 and 29902 draw as before. The ten also pass with only the new draws taken out. Nothing would protect a newer seed from the next draw. |
| `470f9e8` | A scenario of a snapshot during which the log turns over; `play` calls `play_with`. | **Stricter.** The other scenarios keep their settings and seeds. Its chunks take 0.25 s each, and it does not meet the stall that the independent check found. |
| `47d19b8` | Every node of the process tests may have 512 files, and a new test connects until it is refused. | **Stricter.** No assertion changed. But the new test takes any error for a refusal, even of the first connection, and does not look for the 503. |
| `0aa6087` | The overload benchmark pins its nodes to the last core that it may use. | **As strict.** It is still one core for all three, with the same load and limits. |
| `1687eef` | The gateway's transcripts set `min_in_flight` to 2, and two are new. The fuzzer and the test of mangled frames compare skimming with decoding. | **Stricter.** No old transcript changed a line. The simulator never calls `refuse_unread`, so no seed reaches those refusals. |
| `3c46e78` | The simulator waits for pending logouts before it gives players its last tasks, and draws a player's talk before its signature. | **The simulator was wrong, and is as strict now.** It sent tasks after `logout`, and threw away a task that the checker of hooks had counted. A logout that hangs fails the seed. Seeds without talk draw as before. |
| `3c46e78` | The fault tests add 12 talkers by default. | **Stricter, but every old seed has more load.** To repeat one unchanged, pass `--talkers 0`. The lists' deadline and judge are the same. A round whose lists stall is not judged for talk. |
| `d7170a6`, `ee12994`, `daa0e74` | The simulator gets hooks, watchers and paced players, in new stretches of seeds. | **Stricter, with two gaps.** Old seeds keep their draws and checks. But any seed now passes over a `logged_out` that nobody asked for, and every seed with hooks excuses `unknown_session`, so a session that expires early there is not noticed by that check. |
| `e3aa06a`, `22be76d` | The gateway's thresholds of congestion were doubled, and then the times in their two unit tests. | **As strict about the new thresholds,** with the same verdicts, and one sample still 1 ms above the target. They are not fault tests, and follow a deliberate change: a node now bears twice the queue. |
| `f25c6f2` | The scenario of a snapshot under load takes its sizes as arguments, and has a slower twin. | **Stricter.** The old one has the same numbers. |
| from `8e81991` to `cd455be` | The transcript of messages out of place expects `not_open` for an early `watch`, not `unsupported`. The test of too many players looks for the 503. Other tests only gained cases. | **Stricter,** or in step with a new feature. |
| `a9110d8` | The independent check lets a cursor of `listening` pass the end of its membership, if the leave was sent before `listening` came. | **The old judge was wrong, and no promise was broken.** It demanded one snapshot of the inbox and the channels, which are not in step. In seed 203 a leave was sent 1 ms after `listen`, and the cursor was one past the end. `left` followed, and nothing was lost or wrongly delivered. The same record was judged again, not rerun. **The new judge is stricter in two ways:** a channel's cursor may skip nothing sent after `listening` came, and a message must belong to the membership that the client has been told of. **But it was gentler than it had to be,** in two ways that have since been closed: it also excused a leave that was answered before `listen` was sent, which is no race. And neither judge checks that the inbox's cursor skips nothing sent after `listening` came. All 19 `listening`s of that record meet both demands, which `a2e25c5` added. |
| `64ba4d8`, and two commits after | A drain under load gets a second 100 s, with slower players, if they made keys faster than the seed allows a cell to move them. | **The old test was wrong for such seeds, and the new one is a little gentler than it has to be.** Two AI models narrowed the excuse: a cell must be retiring, and its mover must have kept half its pace. That last rule was not read again. New keys are still counted over the whole world, and the cache's size is the one it began with. See [79](79-seats-that-move.md). |
| `ab8ae70` | The TypeScript client puts up with eight late copies of a login, not four. | **As strict.** It follows a change to the client, and still pins the exact number. No test pins it in Rust. |
| `sim/src/pieces.rs` | Seed 2750100367 failed because the channels' lists were too long for one reply. They are now read in pieces, which must match a digest taken at one instant. | **The old test was wrong, and the new one is as strict,** but for a collision of a 64-bit digest. The checkers see one whole reading, with the first task's times. [The argument](95-rebuilding-and-its-evidence.md#reading-in-pieces). |
| `sim/src/cluster.rs` | A cluster with a dead node counts as healthy though a leaving voter stays, or a newborn cell has not begun. | **The old judge was wrong for these, and the new one was gentler than it had to be.** It allowed any number of extra voters, and excused a newborn even after the dead node had lost its seats. Now there may be no more voters than seats, and the dead node must have one. A world with a dead node is still excused from finishing a reshaping, and more seeds now use that. |
| `sim/src/fairness.rs` | It replaces `is_fair`, and crashes come in two kinds. | **Harsher in what it allows:** crashes and reshaping beside a dead node, and a death in an unwell cluster. But only half of single crashes now cost a vote, so musters are rarer, and the seeds that once failed replay other events. No second node of three ever dies during a rebuild. |
| the scenarios | `Crash` became `PowerCut`. | **As strict,** since that is what a crash used to be. But four files had kept some `Crash`es, so the power cut after a drain held no muster. They are all power cuts now, and pass. |
| `observing.rs` | The most moved object need not come first, but must be the only one that is no purse. | **The old test was wrong:** purses move while the world is made. **The new one is stricter** about what moved, and no longer checks the order. |
| `control/tests/planner.rs` | `pass` counts changes of plan, not writes of the map. | **The old count was wrong once absences were written down, and the new one was gentler than it had to be:** it would have missed a planner that writes for ever. It now fails at the fourth such write in a row. |
| `membership.rs` | A lost node's successor is promoted before it is removed, and the quorum need only be a majority of the seats. | The second is **as strict,** since every step is still pinned. **For the first, the old test was not wrong.** In the new order there are four voters, one of them dead, and the death of the newcomer then stops the cell. |
| `9985523` | The test of cut links restarts its nodes one at a time. | **As strict about cuts.** The old one was wrong only where a machine cannot prove its disk, and passes on Linux. Its restart of every process without etcd is back, as a test of its own. The other restart without etcd is a power cut again. |
| `chaos/tests/faults/rebuild.rs` | Kills became power cuts. | **The same faults, but two tests no longer check what their names say.** The lost node is off the roll before its rebuild starts. `await_plea` is met by a plea for other nodes, and the cell then goes on without the lost one. Only the judging of the history still counts. They have since been rewritten as three, which name the node that must be asked for, and demand a commit in the cell. See `34b11cc` below. |
| `second-failure` | The second node is killed, and never loses power. | **A power cut at any moment would be wrong, but this is gentler than it has to be.** One is covered once the dead node is off every roll. A third of the draws now try that. |
| `sim/src/record.rs` | It accepts `unsettled` and `over_quota`. | **As strict.** Each is accepted only from one new task, which no seed draws. |
| `silence_ends_by` | The audit tries again if a task that was sent within 600 ms of the cluster's recovery is `unavailable`. | **The old test was wrong, and the new one is a little gentler than it has to be.** A silence is promised to end within 600 ms of a cell's return, so an `unavailable` in that time breaks nothing. The limit is the promised one, goes by when the task was sent, and is off in seeds without faults. But it is counted from when the whole cluster is healthy, and not from the cell's return. And it excuses any `unavailable`, even one that took the whole deadline, or in a run in which no cell was ever silent. |
| `fuzz`, `recovered` | The ops of entries are taken out before the first poll, which now believes those that are known to have committed. | **The old target was wrong by its own rule,** that it stops where a replica believes its checksummed disk. **The new one is as strict about the start,** which still gets the whole input, and about changes of membership. `log` decodes ops. But the ops of every entry are taken out, and not only of those that have committed, and a second start that fails where the first did not is passed over. Nothing shows here that a committed entry which cannot be decoded is handled as damage. |
| `every_planted_bug_is_caught` | Six bugs of the roll are left to scenarios, because at most one seed in 180 catches them. | **The old test was wrong for two of them, and the new one is gentler for the other four.** No seed of 1,000 caught `count-off-roll` or `forget-vote`. The others were caught by 2 to 11 of the 2,000 seeds with plots, so a search can find them, and nothing now notices if the seeds stop reaching those rules. Each of the six does have a scenario that must fail with it. But any panic counts as that failure, even one in the staging, and nothing ties the list of six to those scenarios. |
| `muster_on_an_old_roll` | `grant-old-petition` must be caught by a second form of the scenario, in which etcd is stopped, and no longer by the first. Since `c7fbc80` that bug also makes replicas answer a muster on an old roll. | **The old test stopped reaching its point, and the new one is gentler.** Both forms must pass, and each must fail with a planted bug. But that bug now takes out two rules, so no scenario needs the planner's own check of the edition: with only that check removed, all 75 passed. No test of the planner has a petition either. And neither form asserts that a petition was made. |
| `a_report_from_before_a_node_came_back_...` | The leader's appends are held for 200 ms before it is cut off from etcd. It used to be cut off once it had committed the new roll. | **The old staging was wrong, and the new one is as strict.** The old one waited for the commit, after which the leader may report the new roll, and so needed luck to leave an old report behind. The new one prevents that commit, and must still fail with `strike-on-old-report`. It asserts neither that an append was held, nor that the node stays on the roll: the invariant that no leader counts a node which is struck off is its only check. |
| `judge.excuse_rot` | The independent check lets a node stop once after damage to its stored objects. | **The old check was wrong, and the new one is a little gentler than it has to be.** The documents say that such damage is found when it is read, and stops the node. The excuse needs our own damage on that node, status 1, and data set aside at the next start, and it is then used up. Every answer is judged as before. But the damage still counts after the disk has been emptied, and if the next start names the file, the reason for the stop is not read. |
| `operate.py`, `restore` | A try that finds no node waits until the crashed ones have been started. | **The old check was wrong, and the new one is as strict.** It spent its tries while it had every node down itself. There are still four, with the same limits, and a world that is not filled still fails the audit. |
| `Fact::ReadInTime` | With advances, the model judges an owner's read at the instant at which it ran, and not at its commit. | **The old rule was wrong for advances, and the new one still demands strict serializability.** That instant lies between request and answer. A value that is old by then is judged as before, an uncommitted one is still caught, and nothing changes without advances or for copies. Two tests of removed rules got new traces, and still find a stale read. The model has one object, so it says nothing of a task that reads this one and writes another. |
| `34b11cc` | The two tests of `chaos/tests/faults/rebuild.rs` above became three. | **The old tests were wrong, and the new ones are stricter.** Each named node must ask for exactly one other, and the cell must then commit a new list, in two of them without the lost node. But only the first of the three power cuts is shown to come during the rebuild, and `commit` tries again after any rejection, not only `unavailable`. They were read, and not run. |
| `5306819`, `f78fb12` | A helper of the gateway's tests of rates takes a reply, and the node's test game has one more task and a view. | **As strict.** The old tests pass the same empty reply, and no assertion changed. The rest are new tests. |
| `relayed_by` | It takes the next call if the sender has given one up. | **The old helper was wrong, and the new one is a little gentler.** A sender may give up a call that a slow test has not answered. The call's names and the tests' assertions are unchanged. But every failed handshake is passed over, not only a closed one: a sender that spoils its first call passes, and one that spoils all hangs the test. |
| `978af4c` | The scenario of the deposed leader's receipt cuts the successor's `Want`. | **The old staging was wrong, and the new one is stricter.** Without the cut the scenario passes even with `receipt-before-commit` planted. With it, it passes without the bug and breaks a promise with it. Both were run. |
| `gateway/src/tests/transcripts.rs` | The older transcripts run with `early_below` 1. | **They were not wrong, but describe what is no longer the default, and they are as strict only about that.** No line of them changed. With the default of 8, 6 of the 34 at `978af4c` fail, among them those of `busy` from a cell, late tasks, acks and repeats. The new transcripts cover early tasks and their refusal, but not late tasks or repeats among them. Those are left to the simulator and [the independent check](../docs/internals/independent-check.md). |
| `e2e/src/cluster.rs`, `cluster.test.ts` | Their players do not follow hints. | **As strict: they do just what they did before there were hints.** A test that kills a player's node needs the player to be there. But both clients move by default, and their tests of moving fail no node. With real processes, only the independent check's own client moves during faults. |
| `tidefall-load`, `by_waits` | A session that followed a hint no longer counts as having lost its node. | **The old rule would have been wrong, and the new one is as strict.** Counting such moves would dilute the affected with sessions that nothing happened to. One that is held up still counts, and the report for a known node takes a move as an escape. No test covers `fled_after`. |
| `judge_operations.py`, `Sequel` | After `--recover behind`, an answer is also unknown though the client sent the task only once, if it was sent before the cut was complete, and only lost nodes answered, after that and over 250 ms after the cut began. No answer that agrees with the surviving lists is set aside. | **The old test was wrong, and the new one is as strict as the promise allows.** [recovery.md](../docs/operate/recovery.md#the-procedure) lets a survivor's earlier run remain, whoever sent the task again. A first replacement was too gentle, and was narrowed: it now sets aside 17 and 8 more answers in seeds 3009 and 3034, and three planted answers just outside it are caught. Both records predate the `severed` event. Seed 5009 has since written it and passed, but had no answer that only this rule sets aside. |
| `independent/run.py` | After `lost_cells` the audit was made to wait 35 s for timers, not 5. | **The old test is wrong, but the new one was gentler, so it was taken back.** [handlers.md](../docs/game/handlers.md) lets a timer that has waited for a lost cell pause for 30 s, and once three rang between the audit's readings of their two lists. But the longer wait excused every other timer too. The next row replaces it. |
| `independent/judge_chores.py`, `late_timers` | If `stuck` listed timers as waiting during `lost_cells`, the audit reads at 5 s, at 35 s after each return of the cells, and 30 s after its first reading. A reading may lack only the rings of those timers, and only if their cells had been back for less than 35 s. The features' audit follows the first reading, so a watch may end on that or on an excused ring after it. | **The old audit was wrong.** The first replacement was as strict for timers that were never listed as waiting, but gave an excused timer up to 65 s and the features' audit up to 30 s more; both are closed in the commit "End a timer's excuse 35 s after its cells are back". The checking model accepted that the check takes `stuck`'s word for which timers waited during a real outage. A second AI model found both gaps closed, and the rule for watches as strict as the promise allows. That was read, and not run. |
| `trial.rs`, `audit` | A list of over 40,000 marks is read in pieces. Seed 2750030067 had one that was too long for a reply. | **The old test was wrong, and the new one is as strict.** The pieces are checked against a digest that one task took. The check of a restored world has no such way out, and stops with a message if it meets such a list. |
| `sim/src/outrunning.rs`, `settle` | While slots are moving, the simulator gives back the time that the seed's own `move_bytes_per_s` has cost. Seed 9000030328 has to move some 50,000 objects at 305 a second, and had 100 s. | **The old test was wrong, and the first replacement was gentler than it had to be.** It excused every obstacle while a move was pending, and added up the time of movers that run side by side. As the checking model asked, every cell must now be well after 100 s, but for a newborn one that waits for slots, and only the busiest replica's time is given back. A second AI model found that the first form of that still added up a node's cells. |
| `sim/src/outrunning.rs`, `settle` | A cell that is closing counts as still moving, for 2 s after the last move. | **The old test was wrong, and the first replacement was gentler than it had to be.** It looks again each time the time that it has given back runs out. In seed 9000030328 one such look fell 0.1 s after the last slot had moved, while the cell was closing, and failed the run with time still left. The first replacement also gave that time to a cell that had hung in closing since long before. The checking model added the 2 s, and the seed passes. A second AI model agrees. One that passes that look gets all the time that is left, as it would have 2 s earlier. |
| `sim/src/outrunning.rs`, `settle` | If a replica began to leave its node after the last move, its cell has a leader and all others are well, it may take until 8 s after that move. | **The old test was wrong in the same way.** In `plots/30328` the slots moved from 45 s to 118.4 s, at the seed's own rate, and the planner then began to move the drained node's last replica. The first look fell at 120.3 s. Two seconds sooner it would have given back all that time. The limit of time in all is unchanged. A second reader found the first replacement too gentle, since it excused every cell, and this is its tightening. A third model found that sound: a world with no move, a leave that began earlier and any other unwell cell still fail at the first look |
| The planted `SkipFloor` | The scenario's writer resumes at the end, and only a wrong `next` counts as noticing the bug again. | **As strict as at first.** For a while any verdict of durability counted too. That verdict was of the same lost entry: the reader saw it gone, while the writer still sat on a connection that the power cut had not closed, and so had not been told a `next`. The model that traced this made the change, and another read it and found it at least as strict |
| Four scenarios of `slow_cells` (`99f25d0e`) | Expected failures became plain tests. | **As strict.** Only their names and `should_panic` changed |
| The fifth (`f5629e4a`), and `a_load_that_needs_three_cells_is_not_spread_over_all_six` (`ead5dc2f`) | The same. | **As strict,** for the same reason |
| `scenarios/relapses.rs` (`a88982b8`) | The loop that cuts a leader off became a function, which a new expected failure shares. | **As strict,** with the same times and assertion |
| `gateway/src/tests/overload.rs` (`cfdf80e6`) | A scenario may report its queue as waits for another cell. | **Stricter.** Only a new test does |
| `a_task_that_trails_a_late_resume_twice_does_not_run` | It moved from the gateway's transcripts to the simulator. | **The old test was wrong, and the new one is as strict.** The old one played the cell, took the late resume, and then demanded `busy` for the very bytes that an honest client sends after `busy`: no gateway that serves such a client could pass. The new one has real cells, the same two copies, a clock that is ahead and three mixes of numbers, and demands that the task never runs. That was read. |
| TypeScript, "watchers that keep joining" | The third watcher joins after the second has had a value. | **The old test was wrong, and the new one is as strict, with one more beside it.** It expected a fresh start for each newcomer at once, which is what starved the others. All must see what they had to before. The case of three that join at once had been lost, and the checking model added "watchers that join at once share a start". |
| `outrunning.rs`, `BATCHES_PER_S` | 40, and not 10. | **The old figure no longer described the mover, and the new one is stricter:** the excuse is harder to earn. |
| `Setup::late_listings` | The simulated disk answers listings late, in new seeds and in one scenario, and `checkpoint-while-listing` is sought there. | **The simulated disk was too quick, and the change is as strict:** 3 of 93 such seeds catch the bug. Its first form changed the dice of every recorded seed, and was rejected for that. The checking model asked for the new seeds to be run without the bug too, and they now are. |
| `founding.rs`, the test of empty disks | e061ee6 dropped an assertion that a muster is refused if no leader has followed the last one. | **The old test was right, and the change was rejected.** It hid a fault in the runtime. The assertion is back. |
| `trial.rs`, `came_early` | A task that is `unavailable` within 600 ms of the healing keeps its excuse, however long the rest of the audit takes (seed 80236). | **The old test was wrong, and the new one is as strict.** The older excuse, which goes by when the batch was sent, is looser than the promise, and is still there. |
| `independent/losses.py`, `wipe_etcd` | It removes etcd's folder only if there is one (seed 8015). | **The old check was wrong, and the new one is as strict.** etcd had been killed before it made its folder. The seed was then run once more, and passed. |
| `fairness.rs`, `vacant` | A node whose vote a muster took while it was away counts as faulty, so no second is killed for good until it has caught up (seed 80482). | **This narrows a promise, and is not as strict.** The guarantees did not clearly excuse that stall, and now do. The fault is withheld, so the seed no longer reaches that state: 20 deaths in 120 seeds, where there were 21. As the checking model asked, a cell now counts as well only when no live node's vote is vacant. A scenario now stages that state, and checks that nothing is lost. It demands no progress there. |
| `02db422` | `a_newer_field_is_noticed_however_serde_hides_it` demanded that its flattened struct be refused, not read. | **The old test was right, and is back unchanged.** That struct has no room for a skipped field, so the runtime can now tell that it is sound. The expected failure that had taken its place passed then, and was given a struct with padding. |
| `02db422` | The expected failure of `skipped-looks-renamed` has its object written by the newer type, not planted. | **The old test was wrong, and the new one is as strict.** It stores the same bytes today, and has the same demand. But a cure would have to store more, and another test demands that such planted bytes be refused. |
| `02db422` | Two expected failures of `renamed-out-of-sight` became ordinary tests. | **Stricter.** They have the same objects, and one now also demands the message, and that the sound object be read. |
| `30c2496` | `no_piece_of_a_handover_moves_all_the_records_before_it`, an expected failure until then, asks how large the tables' largest part is, not whether the one table has grown. | **As strict, or stricter.** The old question has no meaning for a table in pieces. The keys and the limit are the same, it now holds at every step and for the titles too, and it failed when the index was made one shard. Neither counts the lists of the pieces, which are 128 times shorter. |
| `0ae502c` | The test of two panics in one drop runs on a real node, and expects its read to be a `runaway`. | **Stricter.** Only a node outlives an abort within a task. The old test asked only that its process end without a signal, and would have passed had the read failed. The new one has the same object, and also demands an explicit error, a deletion, and a node that goes on serving. It fails with the fix taken out. |
| `63c7314` | The property test of untagged enums lets a change pass if the first build's write left the bytes as they were. | **The old test was wrong, and the new one is as strict.** Equal bytes have lost nothing, which is all that it asserts. |
| `c86158c` | `make test` fixed the seed of every property test. | **Gentler,** since they would have drawn the same cases for ever. It has been undone. |
| `79295c8` | The test of a struct like an untagged variant calls its other field `chest`, not `spare`, and drops an unused variant. | **Stricter.** The struct is now stored first, so its answer is there to be shared. |
| `8755242c` | Five writes of a large integer behind a float variant must be `bad_value`, where they had to commit. Six expected failures must now pass. | **The old test was wrong, and the new one is stricter.** It never looked at what those five read back, which was a rounded number. The exact case is unchanged, and the six only lost their `should_panic`. |
| `062cca47`, `d022aa27` | Two helpers in `wipes.rs` and an opening in the model's `newcomers.rs` are made public, and `Extras` takes its default there. | **As strict as before.** No check, size or expected count of those tests changed. |
| `d39bb6f7` | `forget_a_muster_and_its_witness` takes its first steps as a closure, for a third test. | **As strict.** The two old tests apply the same faults in the same order, and no check changed. |
| `7c8290cd`, `7e57612d`, `4cb2a767` | A stage that names a former voter, the new judge of cuts, and a lossy node beside full fellows. | The first two were wrong, and the third is narrower, as its rule became. [The journal](580-the-whole-check-a-fourth-time.md#tests-that-changed) has the verdicts. |

### Since fc20509

| commit | change | verdict |
|---|---|---|
| `3b109915` | The test of calls beside dead cells demands again that those from the moment of the deaths are sent while the cells are dead. A round in which under a tenth commit within 10 s is followed by another, and it waits for all voters before it picks its pair. | **Stricter about calls. The floor was wrong,** since [it measured the machine](bugs/dead-cell-stops-others-calls.md#the-failure-in-ci-was-probably-a-port). This is its author's own verdict. |
| `370b202` | `fairness.rs` no longer spares a node whose vote a muster took. | **Stricter.** It takes back the last row above, and seed 80482 passes because of [the cure](bugs/muster-takes-an-absent-vote.md). |
| `370b202` | In `founding.rs`, the test of emptied disks takes holders, and that of votes sorts the voters. In `membership.rs`, a voter that is off the roll leaves in a joint step. | **Overtaken by the fixes, and as strict.** The first has the same four cases and verdicts. The last used to pin [a bug](bugs/two-voters.md). |
| `370b202` | The simulator's `check_roll` excuses a roll that is doubted. | **Sound.** By reading, a roll is doubted only after etcd has lost data, which no older seed does. |
| `2edba1f` | After a wiped etcd, the independent check's `blackout` waits for the dead node, and only then demands progress. | **The old demand was unsafe with three or five replicas, and the new one is gentler.** A reboot looks like an old disk that hides a commit which the dead node has. It is a cost of [the fix](bugs/wiped-etcd-old-roll.md). |
| `6334690` | Four of the simulator's checks are strict: silence, reshaping, dead nodes and the expiry of sessions. The early write is left out where there are watchers. | **Stricter.** That write would freshen stale watches, and the audit's own write remains, with no excuses. |
| `57caeca` | The new check of silence counts a cell as back only when a majority has caught up (seed 300000000453). | **The new check was wrong.** The cell could not commit until 14.506 s, and the task was rejected at 14.427 s. |
| `6fbb648` | The simulator's minority is `(replicas - 1) / 2`. | **The same for odd numbers,** and right for 2 and 4, which it now draws. |
| `1409de1` | `a_pull_outlasts_a_disk_...` pulls the books first. | **As strict.** |
| `9176f21` | `found_clubs` and `christen` prefetch the names that they create. | **The old tests demanded [the bug](bugs/zombie-create.md).** They still commit, but in 1,001 attempts where they allowed 8. They inject no fault. `bb7c6a5` put back a test of creates without a prefetch. |
| `6c56eff`, `7c38888`, `3dd2f35` | A test of debug builds runs in every build. The tests of bans are for each account. Those of breadcrumbs have moved. | **Stricter, as strict, and at first gentler:** the last had lost the case of a missed object, which is back in `guard.rs`. |
| `f032973`, `f721edf` | The test that an outdated timer is put off for only a day is gone. A login that runs away is waited for, and not expected to be refused. | **The first demanded [the bug](bugs/timers-used-up.md),** and the kit's test of a week is stricter. The second is as strict about the other player's login. |
| `8e4efd5` | The simulator's `finish` does not wait for players who have gone. | **Sound.** Only a scenario retires a player before then, so no seed changes. |
| `87f063c`, `baac000`, `622592d` | Expected resumes have a `number`. The watchers' harness confirms pushes. The TypeScript harness defers `clearInterval`. | **As strict.** The first two follow deliberate changes, and the last works round Node's mock timers. |
| `10db7bc` | The fault tests' watchers allow one pong for each ping. | **Overtaken, and as strict.** The client now pings when it watches again. A pong that nobody asked for still fails. |
| `2fe7ddf` | `damage_to_a_value_that_has_been_replaced_is_found` damages a table, since there are no files of large values any more. The fuzzer's `folder` may allocate 256 MiB, not 9 GiB. | **Slightly narrower, and stricter.** The first checks one table, and the scrub's test covers the loop over all. |
| `d0b1a8e` | The test of power cuts fails without `strace`, where it skipped itself. | **Stricter.** |
| `3794c3d`, `f721edf`, `3353030` | Tests' nodes have a folder for each name, and `initial_nodes`. The recording's tests have two more fields. | **As strict.** No assertion was dropped. |
| `f64aba2` | The simulator allows `refused` after a `logout`, and the test of a logout whose hook is barred was replaced. | **It follows [a deliberate change](bugs/logout-never-answered.md), and is as strict.** The simulator does not check that the hook really was refused. |
| `bb7c6a5` | `christen` has its old workload again, and its limit of 8 attempts is held against a twin that prefetches. | **Right.** The seeds are unchanged. |
| `91bc015`, `41ff6a2`, `37c9f1a` | The independent check's excuses for damage and for late timers are narrower, and it waits for a node that its audit stopped. | **Stricter.** |
| `038bdc4`, `b7e409e` | Its timed sessions do not dial nodes that it has paused, and it does not demand a resume after the grace period. | **The old checks were wrong.** The first timed its own dialling, and the limits are the same. The second is lenient by the time of one login. |
| `dd4f917` | It judges a trace from when the command prints `Recording`, and not from 3 s after its start. | **Right, but gentler:** nothing bounded how late that was printed. |
| `35c0e46`, `6805a0a` | Two new stages take a refused logout for an end, and give timers 30 s after an outage. | **Both match the documents.** The second followed a failure, seed 20186, whose record could not say whether a timer was late or lost. With the wait, it rang. |
| `chaos`, `commit` and `insist` | They try again only after `unavailable`, and not after any rejection. | **Stricter,** as a second AI model confirms. |
| `chaos/tests/faults/rebuild.rs` | Each of the three power cuts is the first in a test of its own, so each is shown to come during the rebuild. | **Stricter,** as a second AI model confirms. The old test is the first of the three, unchanged. |
| `e2e`, `moving.rs`; `cluster.test.ts` | In both clients, a new test kills the node that players are moving to. | **Stricter,** as a second AI model confirms. The old TypeScript test keeps its steps, and still allows no rejection. |
| `fuzz`, `recovered` | A second poll keeps the ops of all entries that the first did not apply. | **Stricter,** as a second AI model confirms. The old poll is still made. |
| `relayed_by` | It passes over a call only if the sender hung up, and at most five. | **Stricter,** as a second AI model confirms. |
| `gateway/src/tests/transcripts.rs` | Transcripts run with `early_below` 1 and with the default. The six that differ have a twin each, for the default. | **Stricter,** as a second AI model confirms. No old line changed. |
| `scenarios/planted.rs` | One table has each planted bug, its scenario, and the words that the failure must have. Every bug that the seeds are spared must be in it. | **Stricter,** as a second AI model confirms. It has all 20 old pairs. `skip-freeze` used to be caught by the scenario's own count of orphans, and is now caught by a checker. |
| `restarts.rs` | After a death that follows a muster, the cell must find a leader and commit without the dead node. Two stagings assert that they reach their point. | **Stricter,** as a second AI model confirms. It showed that `muster_on_an_old_roll` no longer comes to a petition unless a bug is planted: another log shows that the roll is old, and the caller objects. The planner's own test covers its refusal of an old petition. Its new assertion is loose, since a leader satisfies it too, but the planted bugs pin that staging. |
| `node/tests/process/bad_input.rs` | The crowd that uses up a node's files logs in. | **The old tests relied on [a bug](bugs/strangers-keep-players-out.md)** if they took over 2 s. Their assertions are the same. A second AI model finds them **as strict:** the door counts files before it knows who has them, and `hoarders.rs` has strangers at that limit. |
| `74ff3b1` | `a_second_recovery_outranks_a_first_with_neither_etcd_nor_a_clock` became `two_recoveries_that_share_neither_etcd_nor_a_clock_both_stop_and_keep_their_data`. | **The old test was wrong,** a second AI model finds: the two orders leave the same evidence, so no rule can pick the later. **The new one is as strict about answers,** in both orders, and also follows a task. It demands no progress without an operator. The variant with etcd keeps all its assertions. |
| `e4a8105` | `may_retire` let a node die beside one that had rebooted off the roll. | **It was stricter, but demanded something unsafe,** and none of 500 seeds drew it. It is as it was before, and a stretch of seeds draws that death. |
| `one_death.rs`, `die_beside_a_reboot` | It demands progress without the dead node only if the survivors can vouch for etcd. Otherwise that node returns, and progress and a sound history are demanded then. | **The old test was wrong:** to go on after the third node has restarted [loses commits](bugs/death-and-reboot.md#attempts-to-break-it). The seeds and the faults are the same. It is gentler in 18 of its 28 early deaths, and takes the runtime's word for who vouches, so it also demands that five go on. A second AI model agrees. It also excused a cell that had a leader, and no longer does: all 18 really wait. A replica that wrongly ceased to vouch would be noticed only by that count of five. |
| `c574e95` | `no_step_of_a_handover_grows_with_its_slot` is an ordinary test, whose pieces send titles. The test of books from a checkpoint expects four letters, not three. The simulated disk lists keys slot by slot. | **As strict.** The first has the same keys and limit, and fails if no title goes ahead. The fourth letter is the one that went ahead. The real store lists in that order too. |
| `3ec20ea`, `e0095f8` | The test of a disk that stalls again and again is an ordinary one. The test of a full disk limits the size of files where it used to skip itself. | **As strict, and stricter.** The first is unchanged, and fails without its fix. The second keeps every assertion (by reading). |
| `draining.rs`, `drain_while_players_make_keys` | The cell has 400 idle keys, not 100 fresh ones, and the players go on only when the drain has begun. The limit is still 40 s. | **The old expected failure did not show [its bug](bugs/drain-is-outrun.md#how-it-showed).** Its twin is stricter now, with four times the keys. A second AI model agrees: the rates, the limit and the final checks are the same. Only the planner's first step now comes before the load and the 40 s, under the scenarios' own limit. |
| `paused_recording`, read by another | A stage of the independent check: a node is paused as a recording begins. | **It checks what it says, and can fail, but was gentler than it had to be.** It failed on `fc20509` (seed 42032). Naming the paused node excused the other nodes' tasks too, and even losses in the control, and it went only by the trace's first task. Its checking model has closed all three, and a second AI model finds that stricter. |
| `death_in_replacement`, read by another | It kills a node at the first change of a cell's voters, and no longer waits for a cell that has two. | **As strict, and it can fail.** On `fc20509` it struck at two voters, and the world stopped (seed 42033). It finds its moment by polling, and does not assert that the change was still under way, so a pass says less than the simulator's scenario does. |
| `cold_start_without_etcd`, read by another | After a reboot without etcd it demands that the replicas say that they need etcd, and progress only once that is back. | **Right for the narrowed promise, and it can fail:** it did on `fc20509` (seed 42034). The control demands progress without etcd. A node that did not answer was passed over, and now fails it. |
| `5aa7070` | `prompt_recordings` and `absent_recording` allow 4 s from the command's start to `Recording`. | **Stricter, and it closes the gap of `dd4f917`.** The stage failed on `fc20509` (seed 42035). The time includes the check's own delays, so it errs towards failing. `operate.py` still judges no `record` that ends with an error. The stage does. |
| `judge.resumes` | `unknown_session` is allowed after the session has sent `logout`, on a connection that no later resume shut out, if its diary ends with that logout. A resume that succeeds after `logged_out` now fails the check. | **The old rule was wrong** (seed 32008). The new stage `late_logout` meets the case: the old judge fails the record of seed 42036, and the new one passes it. Five new plants are caught. **A second AI model agrees, and finds it as strict:** a session that has sent no `logout` has no excuse. One without a diary is excused on its `logout` alone. |
| `judge_operations.Sequel` | The excuse for a task that ran on both sides of `recover`'s cut begins when the first task that the survivors lack was answered, if that is before the cut was reported complete. As before, it never begins within 250 ms of the cut's start. | **The old rule was wrong** (seed 21034): it took the time of the report for that of the cut. With such an answer forged into the record of seed 42021, the old verdict changes when only the report is made 4 s later, and the new one does not. Four plants just outside the excuse are caught. **A second AI model agrees, but it is a little gentler than it has to be.** The survivors may also lack a task because they lagged, so the excuse can begin early. It still needs a task that only lost nodes answered, 250 ms or more into the cut. |
| `runaway_timers`, `runaway_hooks`, `try_tokens` | The vandals' own timers and hooks must run after the mended release. A session's grace is counted from its drop, not from before its login. | **Stricter.** The last takes back the leniency of `b7e409e`. |
| `18b2547` | The simulator's check for forks starts afresh after each snapshot and each start. | **The old check was wrong, and the new one was gentler than it had to be.** In seeds 790000001811 and 790861630972 it looked within 8 ms of a snapshot, and took the log that was being replaced for applied. But the new one also skipped all that a replica applied in up to 100 ms after a start, which is when a restarted leader would apply its wrong branch. It now skips that only if the disk has a replaced log. After a snapshot it still skips one look. A second AI model confirms that `f27c1db` is stricter. One new scenario turns the check off, since its fork is meant. |
| `8dfcf1b` | The check of recordings excuses a task that was sent to a node in the stretch which that node forgot. | **The old check would have been wrong for these new seeds, and the new one was gentler than it had to be.** Nobody can know of such a task if no chunk was fetched. But it also excused one that was sent again afterwards, and no longer does. It still does not ask whether a chunk was fetched. Other seeds have no such stretch. A second AI model confirms that `f27c1db` excuses nothing new. |
| `51578c4` | The expected failure of a node that has lost both its maps became an ordinary test. `a_damaged_copy_is_mended_at_a_start` calls the mending itself. | **The first is stricter:** it has the same staging, starts the node twice, and reads all the data afterwards. **The second is gentler in one respect:** it no longer shows that a start mends the copy. `a_start_mends_the_copy_of_the_map_without_etcd` now does, on real processes. |
| `9346535` | The rehearsal makes its world with `found`. A test of `descent.rs` gained a rival era. | **As strict, and stricter.** No assertion was dropped. |
| `19e99d2` | The expected failure with an empty disk and a restored etcd became an ordinary test, and its staging backs the leader's disk up. | **As strict.** The backup is not used by that test, and the times and checks are the same. The old disk is a new expected failure. |
| `9a53418` | The test of flipped bits and two tests of a damaged map expect the file to be renamed later. The packed maps include their foundings. | **The old tests pinned a write to a folder that might yet be refused, and the new ones are stricter.** The first now calls the renaming itself, but real nodes must leave the file alone when they are refused, and keep it aside when they are not. A start with no map at all has tests of its own. The packed maps are larger, under the same limits. |
| `f384c2e` | `check_roll` passes over a leader that is out of touch with an etcd that was restored in silence. The vigil's unit test gives the time at which it caught up. | **The old check was wrong there:** that roll is older than the leader's, and only the leader could say so. No seed restores etcd in that way, and the check is back once the leader is in touch. The unit test keeps every case, and is **stricter** by two words that come from before a break. |
| `losses.blackout` | It may wait for the dead node only if, by some running node's map or replica, that is still a member of a cell which has no majority without it and the others that were struck. | **Stricter,** and it ends the gentleness of `2edba1f` and `9231ba7`: the same draws and limits, and one more demand. Seeds 51020 to 51022 made that demand eight times, and passed. A second AI model agrees. The reboot that allows `recover` could be from the fault's earlier round, which had settled. It must now be from the same round. No seed was run for that. |
| `operate.py --recover behind`, `Sequel` | The cut's rules are put in place beforehand, and bite on all nodes at one instant. The excuse for a task that ran on both sides begins 250 ms after that. | **Stricter:** a survivor's lag can no longer make the excuse begin early, and tasks that were sent after that instant have none. The links used to go one by one, within some milliseconds. The 5 s before and the 1.5 s after are the same. Four plants just outside the excuse are caught (seed 51017). A second AI model agrees, from reading: the plant that was dropped guarded a rule that is gone, and has a successor. Records from before this change can no longer be judged. |
| `f3340c8` | The expected failure of `moved-seat-forgotten` became an ordinary test. It ends by reading the commit back, and not with the audit of the whole world. | **The old end was wrong, and was never reached.** The staging empties a node that the other cells still have, beside an old disk, so those must wait. The faults, the four seeds and the 20 s without a leader are the same, and the history is checked. The test on real processes has the whole world go on. |
| `f3340c8`, `3409d46` | The seeds with rollbacks run `recover` in the calm if a cell says that its replica may have been moved. | **The old demand was unsafe, but the new one was gentler than it had to be.** It took the cell's word once any disk had been harmed or any voter struck off, in any cell, and it recovered every other cell without a leader too. Now the simulator judges each cell that `recover` would touch, by its own record of blank disks and reboots. A planted wait at any blank disk fails seeds 700000000016 and 700000000024. A plant that ignores the disks' proofs passed 300 seeds, so only the unit test guards that. The doubt gets its own 100 s to end, before the usual wait for leaders. A second AI model found two faults in the judge. **It was gentler than it had to be:** it counted an erased replica that every disk knew to have left. **And it was wrong** about a blank newcomer beside a voter that is off the roll: it read the roll from a field that only leaders fill, so it never excused that wait. Both are mended. It still takes the size of a majority from the seats, even during a move. The mended judge has had no check of its own. |
| `losses.recover_if_asked` | `blackout` and `window` run `recover` if they have wiped etcd, emptied a disk and rebooted another node, and a cell says that its replica may have been moved. | **The old demand was unsafe, and the new one is gentler** in that one state, which is that of [moved-seat-forgotten](bugs/moved-seat-forgotten.md#what-it-cost). The world must then go on in place, and the judge allows nothing to be lost. Without the reboot no operator comes. **A second AI model agrees:** the check goes by its own record of the wipe, the empty disk and the reboot, and not by the cell's word alone. |
| `large_world` | In its first two rounds a leader may have a cell's size more memory for each snapshot that another node has begun, up to the number of cells that it has led. | **The old check was wrong, and the new one is gentler** only if a snapshot begins. It assumed that none does without a fault. In seed 54202, on a crowded machine, a follower began 13, and a leader had 753 MiB where 708 were allowed. [configuration.md](../docs/reference/configuration.md) allows that log, and more. A second AI model agrees that it is within that promise, but it is **gentler than we would like:** every leader gets the allowance, whosever snapshot was pulled, since `/status` counts snapshots by node and not by cell. The last reading, which has none, is judged as before. |
| `b8fd5de` | The link tests' map is `opened`. | **As strict.** Only the new briefing reads that, and no assertion changed. |
| `dbfb7ba`, seeds from 791,000,000,000 | After stalls in 6 of 200 seeds and 1 of 600, the rebooted node returns only after the death, and the death waits until all know of the strike. | **It changed a workload after failures, and is gentler.** The first wait is needed for safety. The second's cause is a guess. Both are cases of [the open bug](bugs/death-and-reboot.md#what-is-left), but the README and the guarantees said that the cell would go on, and have been corrected. Neither has an expected failure of its own. The seeds are new, and at least 10 of the first 20 must draw the death. **Since undone:** both stalls are cured, and the seeds no longer ask who vouches. |
| `planted.rs`, musters on an old roll | They may also be found out by a player who resumes, and whose commit is gone. | With the new timing of rolls and promotions that check came first. Each is the harm that the rule prevents. A second AI model agrees: **as strict.** The new words are those of a check that only a lost or invented commit can fail, and the scenarios must still pass with the rules in. |
| `die_beside_a_reboot` and `death_in_replacement`, again | The first excuses a wait only after a fault that can end a vigil, and judges each cell by itself. The second is repeated until its death has come while the voters change, and fails if none of eight has. | **Stricter,** with the same seeds and faults. The first now also excuses a death that is early only in another cell than the first, which it wrongly did not. A second AI model agrees, from reading. Every try of the second is judged, so it is not rerun until it passes. |
| `losses.recover_if_asked`, read again | `recover` was run as soon as any one cell asked for it. | **Gentler than it had to be,** since `recover` also ends another cell's stall, whatever its cause. Now every cell without a leader must ask. |
| `run.py`, `supervise` | A node that may be killed may also abort for lack of memory. | **Gentler than it had to be:** that held in the older stage of a killing handler too, which refuses no memory. It now holds only where memory is refused. |
| `planted.py` | Each plant runs in a forked process, on one loaded history. | **As strict.** Each still starts from the clean history, and an exception counts as a miss. |
| `d669f9f`, `no_drained_node_is_released_until_...` | Its reports now have leaders. | **As strict.** Its first assertion needs them now. Both assertions are the same, and `planner.rs` has the case without a leader. |
| `2daec0f`, `only_the_latest_damaged_copy_is_kept` | The node notes between two damages that it has caught up. | **The old test was wrong:** it demanded the deletion of what could be the only copy. The new one demands the same after a catch-up, and a second test the opposite without one. |
| `93c6b4f`, `sim/src/cluster.rs` | Two leaders in one term were allowed wherever a fork is expected. A leader may count a struck node if a scenario says that etcd has forgotten its roll. | **The first was gentler than it had to be,** for an older scenario too. It now has a switch of its own. The second is set by one new scenario, and by no seed. |
| `93c6b4f`, `sim/src/stand_ins.rs` | The death no longer waits until all know of the strike and vouch, and half of the time the rebooted node is back first. | **Stricter,** under the same checks. It adds a draw, so these seeds replay other events. |
| `f3340c8`, the model | No replica was erased after a wipe. That came in together with the rule `allow-for-erasure`. | **Gentler than it had to be, but it hid no loss that the runtime allows,** at the sizes that were checked. The loss that it hid needs a live voter of three to be removed without a successor, which a real leader does only to one on a machine that its node has left. The model now leaves that step out instead, and erases at any time. It was also gentler in taking a voter that had reported to a muster for one without proof, so that it waited where the runtime does not. That is mended. See [moved-seat-forgotten](bugs/moved-seat-forgotten.md#in-the-model). |
| `ae44c324` | Seeds from 790,125,000,000 draw moves, talk and watchers. A recording may lack what a machine forgot only if that was brief, or is named as a standstill. | The second is **stricter. The first left [a bug](bugs/resumed-leader-doubts-a-receipt.md) without a test:** its three seeds drew other runs, and passed with the fix taken out. They are replaced by the seeds that draw the old runs, which were seen to fail without it. |
| `9231ba7` | `blackout` waits for the dead node if a second disk was emptied and etcd restarted. | **The old demand was unsafe** where a cell seats both nodes: no majority has data, and a restart of etcd looks like a restore. **The new one is gentler than it has to be** with `--rebuild`, where the dead node may have been replaced, or share no cell with the other. Progress and a sound history are still demanded once it is back. |
| the independent check, from `da82160` to `f83ea94` | Three expected failures must pass. `most_memory` passes on its job's errors. Upgrades have more types and a new task. `node_returns` turns Python's collector off. | **Stricter, and the last is as strict:** its limits are the same, and the collector's pauses no longer raise the baseline either. |
| `cf7f924` | `renames.rs` has one bag of boxed items, not a bag for each type. | **As strict.** It has the same four builds, seven shapes, four containers, 48 cases and excuses. Sets are now ordered by an item's meaning, which is the order that was derived before. |
| `cf7f924` | The expected failure with a flattened struct got a field that leaves padding. `a_newer_field_is_noticed_however_serde_hides_it` no longer demands a refusal of its flattened struct. | **The old assertion demanded a false refusal, and the new one is stricter:** the same bytes must be read, and their unknown field not lost. That covers the old expected failure's case, which now passes. The new one is the part of the bug that is left. |
| `2daec0f` | `only_the_latest_damaged_copy_is_kept` has the node catch up between the two damages, and says so in its name. | **The old test was wrong,** since it demanded the deletion of what might be the only copy. **The new one is as strict:** it still demands the deletion once that is safe, and also looks in `earlier/`. |
| `43643fcf`, `may_hide_a_move` | It reads vacancies from every replica, and counts an erased replica only if some disk has it as a voter. | **The second is stricter. The first is gentler, and the old judge was wrong:** it read a field that only leaders fill, of a cell that has none, so it never excused a wait that is needed. It takes a vacancy from any disk, even a stale one, which is a little more than it has to. |
| `a28b9ad3`, `catching_up.rs` | `cramped` is public. | **The same test.** |
| `5b6a1f56`, `forget_a_muster` | The expected failure must pass, and a twin with a silent restore is expected to fail. | **Stricter.** The faults, their order and the 20 s are the same, and the cell must now also go on when the first node is back. |
| `5b6a1f56` to `97cbd9e8`, the model | Two pinned counts rose by 1%, since its musters left out a check. A doubted roll bars a returning voter. | **As strict:** the sizes and properties were the same, and it took more steps than before. The bar withholds only what the runtime does. But no size had both a second machine and erasures, so it could not see that [leaving out the check was unsafe](bugs/first-machine-taken-for-proof.md). |
| [first-machine-taken-for-proof](bugs/first-machine-taken-for-proof.md) | `a_cell_elects_or_musters_...` after a wipe, and the scenario of a struck node and its blank heir, demand the wait and then `recover`. `machine_with_etcd_lost --how dead,control` and `blackout` allow it. `may_hide_a_move` counts a voter that is off the roll as rebooted, and one that is lacking as blank. | **The old demand was unsafe, and the new one is gentler** in those states only. The faults are the same, the cell must say why it waits, and nothing may be lost. A new scenario demands the muster where no disk is blank. In the model five counts fell by up to 4%, and three losses that it must find now use an old disk, not an empty one. A second AI model's verdicts follow. |
| `c7a0c0fe`, `a_cell_elects_or_musters_...` and the blank heir | After a wipe, both demand a wait, its reason, and a `recover` in place. | **The old tests demanded something unsafe, and the new ones are as strict as right ones can be.** By reading, each ends with the disks and identities of a scenario in `wipes.rs` that loses a commit if the cell goes on. The wait is demanded, not just allowed, and the history is still checked. The half with a silent restore is unchanged. Nothing demanded that the blank heir needs no operator *without* the reboot. `without_the_reboot_they_need_no_operator` now does. |
| `c7a0c0fe`, `machine_with_etcd_lost --how dead,control`, `blackout` | They run `recover` if a cell asks, beside an empty disk and a node that was struck off, with no reboot. | **The old demand was unsafe,** for the same reason. Faults and limits are the same, nothing may be lost, and the plain control still gets no operator. **They are a little gentler than they have to be:** they take each cell's word, so with more than three nodes a cell that lacks one of those two nodes could ask too. |
| `c7a0c0fe`, `may_hide_a_move` | A voter that is off the roll counts as rebooted, and one that is lacking as blank. | **The old judge demanded something unsafe, and the new one is gentler than it has to be** in two states: a struck voter and its blank heir with no reboot, and a lacking voter whose learner has data. The runtime waits in neither. The judge was left, since the last long runs had begun. `a_voter_that_is_lacking_or_off_the_roll_makes_a_cell_wait_only_beside_another_doubt` pins both. |
| `c7a0c0fe`, `waits` in `founding.rs` | A reboot changes the identity, all voters are on the roll, and a cell with too few is of a later era. | **As strict.** No assertion changed, and those cases always said "just after `recover`". In the first era two voters must now [wait](bugs/stranger-stands-in.md), which the new unit test demands. |
| `c7a0c0fe`, the model | Five counts fell by up to 4%. Three losses that it must find use an old disk, and one of those tests was given `old_disks`. | **As strict.** The properties are the same, and so are the sizes of the tests that must hold. The new rule withholds only musters that the runtime withholds. It also stops those three losses with an empty disk, so an old one is what still shows that their own rules are needed. |
| `51cf2ba9`, `old_etcd` with an empty disk | The pause came 3 s after the cell had gone on. It now comes after 1 s, and the world must go on, or after the strike, and it must wait for `recover`. | **It changes a fault test's timing. The old test was wrong:** at 3 s the strike may or may not have happened, and after it to go on is unsafe. Each side now has its own strict demand. **But the 1 s form still has the race,** since a strike that is only proposed is enough: seed 80115 [failed by it](bugs/waits-after-a-wipe.md). The checking model did not try that form on fc20509. |
| `55997966` | Two tests of [converted-by-hand](bugs/converted-by-hand.md) became expected failures, and two were removed. | **Gentler, and rightly:** their fix paid gold twice, and was undone. The two keep their assertion, and a refusal would now pass. The removed ones tested only that fix, and two new ones guard against its fault. |
| `9fe1d701` to `9734efeb`, the rest | Scenarios, the store's `Growth` and `forget_the_newcomers` were split to be shared. `forked_logs` allows its second writer 120 s, not 60, and two property tests save their failures. | **The same tests,** with the same faults and assertions. The 120 s are for a form with 25 times the writes, but hold for the older forms too, which is a little gentler. |
| `466c0503`, `may_hide_a_move` | A blank disk that is a voter to no other also counts beside a membership that is short of voters. | **The old judge was wrong.** In all five seeds the cell was a voter short, with a blank node on its roll, which a forgotten muster could have given a vote. The rule must wait there. The new one took the word of any disk, even a stale one, and **was tightened** to the newest. It is still a little gentler than a right one, since it cannot see who is a learner. Of the five only 714643428601 still ends in the wait. |
| `466c0503`, `may_hide_a_muster` | A doubted cell may wait for a dead node, if it has no majority without a voter that was struck off. `recover` must then lose nothing. | **The old judge was wrong:** that wait is the [recorded cost](bugs/forgotten-muster.md#what-it-cost) of a rule without which commits are lost. **The new one was too gentle, and was tightened:** it excused a wait for anybody, even a node that runs. The cell must now name exactly the dead. It still takes the replica's word for who was struck off, and denies a rebooted node its vote until all its cells are whole. |
| `3d4ab31` | `recover_if_asked` goes by the cause that a cell gave when the operator was called, and not by what it says after the survey (seed 719226991090). | **The old judge was wrong, and the new one is a little gentler than it has to be.** A second AI model replayed the seed. The simulator's own record gave the cell a right to wait at both times, and the cell said why again 0.2 s after the survey. Every cell that is recovered must still have had a true cause, and have said so. But one whose cause ends during the survey, and which then waits without any, is no longer noticed. One that is doubted only after the call now fails. The checking model then closed that gap in `fd7b178`: the cause must be there again after the survey. |
| `03ab1e7` | `two_leaders_on` also accepts an empty log, if the replica has applied just the old branch. | **The old test was wrong, and the new one is as strict.** A checkpoint may hold the whole branch. The replica must still report the fork. |
| `f99c59d` | The independent check's power cut tries for 5 s to unmount a disk that is busy (seed 80229). | **The old check was wrong, and the new one is as strict.** It ended with no verdict. The file system has been shut down by then, so nothing more is saved. |
| `490bb42` | In `glutton --how refused`, a node that cannot start a thread has died for want of memory. | **It excuses one more way to die, and is as strict.** The log must still show a refused allocation, and the limit of two deaths is the same. |
| `dc83c76` | A restored world gets the same 600 ms after its faults as any other (seed 4245208261). | **The old test was wrong, and the new one is as strict as the others.** It demanded commits 20 ms after a partial split had healed. The wait first began when the restore had ended, which was gentler than it had to be. At the checking model's word it now begins when the faults end. |
| `17ac28a` | The simulator drops a resumed process's messages to a player, on a connection on which the forgotten process had written. | **The simulator was wrong, and is as strict.** Those bytes have places in the stream that the player has passed, so no real connection delivers them. The checkers and the draws are unchanged, the close still arrives, and a connection that was silent since the snapshot still carries everything. |
| `9a756a12` | A rig holds its loopback addresses with a listener, and draws again if they are taken ([rigs-share-addresses](bugs/rigs-share-addresses.md)). | **The old rig was wrong, and the new one is as strict.** By reading: the addresses come from the same range and from no test's seed, and no fault, limit or check has changed. The listener has an address and a port that no node uses, no child inherits it, and it is dropped after the processes. That two rigs had drawn the same is inferred, and was not seen. |
| `471da263` | The scenarios' `survey` of stuck tasks calls `Stuck::count_missing`, the test of an election sets the entry for a loss aside, and a setup became `strand_timers`. | **As strict.** `survey` copied the command's rule, and now uses it. That rule doubts less, so a short list is caught no less. The test of an election also demands the new entry, and no number or wait changed. |
| `6e42cbf2` | The body of `a_task_that_trails_a_late_resume_twice_does_not_run` became a function. | **As strict.** Its steps, three cases and assertion are the same. |
| `038e7d0e`, `settle` | A run that waits as in [waits-after-a-wipe](bugs/waits-after-a-wipe.md) runs `recover`, plays on for 30 s, and is audited. | **Stricter.** The stall is recorded first and still fails the run, and the audit allows no loss. The bug's name rests on the replicas' own words, so a new cause of the same wait would get it too. A line that is marked with another open bug could have passed with such a stall: the checking model made `all.sh` fail it. |
| `038e7d0e`, `stuck` | No list in 70 s is a stall, not a wrong answer. The last list counts even if the command failed afterwards. | **As strict.** The same runs fail, some with status 2 for 1. `operate.py`, whose judge lacks `slowness`, cannot have this chore. |
| `038e7d0e`, `lost_cells` | No hermit need commit (seed 93043). Some of 16 lodgers and some of 16 settlers must, within the same limits. | **The old check was wrong:** every hermit may rightly need a lost cell. **The new one is as strict as a right one can be.** Hermits that commit are timed as before, each bystander must still commit, and settlers now show that a new name can be made. That a page can be filled during the outage is no longer demanded. The three plants are caught. |
| `038e7d0e`, `changed_voters` | It ignores a replica that is behind, and a cell that did not have the absent node (seed 92152). | **The old stage was wrong, and the new one is as strict.** It passes over only moments that are not the fault to be staged. The 40 s, the tries and the demand that a death come in time are the same. |
| `031c06a9` | As `churn` ends, the timers that `stuck` lists are excused for 35 s (seed 94017). | **Gentler, and undone.** The old check did [ask more than is promised](167-runs-of-the-independent-check.md#on-9a756a1): see `losses.with_outages` below. A run that has failed for missing timers now also says whether they came later, which changes no verdict. |
| `33de78f0` | `a_lost_majority_is_erased_by_a_survivor_that_has_rebooted_and_waits_for_etcd` demands the erasure only after etcd's return. | **The old test demanded what can destroy a last copy, and the new one was gentler than it had to be.** It counted dismissals, which need not erase, and would have passed with no replica to look at. It now demands that all six have stopped, that none leads after a restart, and that no old log is left. A lost majority that is restarted and cannot reach the survivor can still serve again, which an erased one could not. |
| `33de78f0` | `a_forgotten_branch_is_kept_though_its_replica_is_away_until_its_cell_is_retired` no longer demands that a fork is reported. Two tests of marks expect the first of each term. | **Stricter where it can be.** Nobody is left to show that replica a fork. Its log is now compared entry by entry, over two restarts, and it must have stopped. The case that has seen the fork must still report it. The tests of marks still pin the exact sets. |
| `17e78a48`, the tests of advances | Nine scenarios, 120 seeds and seven planted bugs went with the sender. Three seeds in `failed-seeds.txt` now run without advances. | **Gentler at first, and now mended.** Nothing showed any more that a frozen leader lends nothing, declines reads, keeps no gift and says that it is stuck. Seeds 104000000067 and 106315886988 are other runs now, so they cannot be relied on to guard their fixes. Four unit tests now do, and each fails with its rule taken out. The rule of 100500073170 had one already. The freeze is no longer tried under random faults. |
| `17e78a48`, `a_leader_that_has_gone_back_advances_no_old_value` | The expected failure must pass, and tells the recording's check what the node forgets. | **As strict.** Its assertion and the check of the history are unchanged. The excuse covers only that node's forgotten stretch, which is the open [resumed-recording](bugs/resumed-recording.md), and that has its own expected failure. |
| `check_recording`, `Record::copies` | The check of recordings goes by the node that each copy of a task was sent to, not by the connection that its session had dialled last (seed 200428705756). | **The old judge was wrong, and the new one is as strict.** After a move was given up, a task went to the old node, in a hole that was reported, and the judge looked for a hole at the spare's node. It could also have excused a task by a hole at a node that was never sent it. The task must still be overtaken and counted as missing. A second AI model, which did not write it, agrees: every send notes its time and its connection's node in one place, only the choice of node has changed, and the seed passes. |
| `4990f57f` | The simulated disk ends a dormant replica's writes before the next one starts (`Volume::vacate`). | **The simulator was wrong, and is as strict now.** `Store::recover` waits for those writes too. Both assertions are unchanged, and it runs only when a dormant replica gets its seat again, so a crash before that can still lose the writes. A checkpoint that was under way stays half merged, which is harsher than the real store. The six seeds fail without it and pass with it. |
| `52f3bbd9` | `nor_does_it_wait_if_the_cells_that_shared_a_majority_with_that_one_have_no_replica_left_either` is no longer expected to fail. Another test of not-rejected-at-once is. | **Stricter.** Its body is unchanged, and it fails without the search. The new expected failure has the same check, and its task is rejected at once if etcd is left up. |
| `f2d32f0b` | The overload tests' players keep their unanswered tasks in a tree, not a list (`e2e/src/crowd.rs`). | **As strict, with the same workload.** An answer is still matched to the earliest task of its number, and one to a task that was never sent still panics. No rate, count or assertion changed, and both tests passed in one run. Players with a long backlog spend less time on each answer, so the benchmark's rude phases may differ from earlier runs. Its new options default to the old phases. |
| `a92a6749` | Three tests in `exactness.rs` are no longer expected to fail. | **Stricter.** Their cases and assertions are the same. The runaway that is left has a new expected failure. |
| `60bcd281` | `a_branch_that_nobody_can_compare_is_kept_though_its_node_gets_a_seat_again` is no longer expected to fail, and looks for the branch in a preserved copy. | **As strict about the data.** The same entries must be there, in exactly one copy, and the node must also catch up. It no longer demands that the branch stay in the live log. The simulator makes a copy in one step, so only the tests on real files cover a crash within one. |
| `bafe0ca1` | `after_a_recovery_without_it_it_takes_a_seat_and_its_data_is_preserved` replaces a test that demanded a stall. | **The old test pinned the bug, and the new one is as strict.** The same log must survive a reboot, and the seat must be filled. No test now empties the folder of a replica that is kept in doubt and blocks a seat, which is still the cure after two recoveries. |
| `bafe0ca1` | A snapshot trap also springs on a copy, and `ReplicasPreserved` is no bait. | **As strict.** The list of baits, and so each draw, is as before, and no check changed. But a trap usually springs at the snapshot's first piece, so it will seldom strike at a copy. |
| `independent`, `pulse` | What the periodic timer was due is worked out from the machine's clock as the count is read, not from `now_ms()` (seed 96182). The judge is unchanged. | **The old check was wrong:** `now_ms()` may be older than what a task reads. **The new one is as strict,** by its author: it is the same clock, read in the same attempt, and so earlier than the reply's arrival. Of 480 readings around cuts, the two times gave another count in 7. Six of those failed the old rule, and none the new. A build that counts one run twice was caught (seed 98521). **A second AI model agrees,** from reading `2655073e`: the promise is about a node's clock, and that is read straight after the count, so no earlier time could rightly be used. |
| `losses.with_outages` | In `churn`, a timer that `stuck` lists while a cell has no leader may ring after the audit's first reading (seed 94017). | **The old check was wrong,** since a timer that has waited for a lost cell may pause. **The new one excuses that pause and nothing else,** by its author. The first reading is as early as before. Unlike in `031c06a9`, the check must itself have seen a cell without a leader, the time counts from the last moment at which it did, and each timer gets only the pause that its own wait can have earned. Four runs of the new stage `long_outage` had 90 timers that the old rule would have called lost, and all were listed and rang once, in time. Plants of a lost ring, a double one and late ones are caught. **A second AI model finds the old check wrong too:** the guarantees set no time, [handlers.md](../docs/game/handlers.md#timers-that-cannot-run) allows pauses of 30 s, and it allowed 5. The new one still demands one ring, not early, and for any other timer within 5 s. **But `06aa7151` was gentler than the promise:** it counted every timer's pause from the fault's last outage, even a brief one long after its own. Now a later outage counts only if it began before that timer had to ring, or lists it again. `long_outage` passes so, with 14 late timers (seed 99601). **A third AI model finds `26619763` stricter,** from reading: no pause can end later than it did before, and the outage that listed a timer always counts. |
| `forked_logs`, `losses.recover_if_asked` | The second writer has 60 s again, but for the form with 25 times the writes. `recover` is run only if every cell that asks has a replica on the emptied node. | **Stricter,** by their author. Their eight stages pass, and so do two runs of `blackout` on five nodes that were made to wipe etcd beside an empty disk. **A second AI model agrees,** from reading `d9ed1e91`: 60 s is the stage's first limit, and the new condition can only withhold `recover`, which fails the run. |
| `1a746572`, `stages/dismissals.py` | Three new lines of `stages.txt`. `temper_all` takes a count. | **No test is replaced,** a second AI model finds, from reading: the count's default is the old one. The stages look for words that the runtime logs, and fail if a replica is neither erased nor kept. That two thirds of the space come back is a limit from measurement, not an earlier promise. |
| `outrunning.rs`, `reshape_under_load` | Only the keys that a retiring cell gains excuse a slow drain, not the whole world's. `Christen`'s tokens count, and seeds from 20,000,000,000 draw it under a drain too. | **Stricter,** by its author. Older seeds keep their workload. The first 300 pass, and so do 472 that were given a slow mover and `Christen` as half of their tasks. No run reached the excuse, and seed 9000002973 no longer does, so the new count itself has not been exercised. **A second AI model agrees,** from reading `81c3d41d`: a cell's new keys are among the world's, with no retiring cell there are none, and tokens count only in the new seeds. For ids and tokens a cell's share is an estimate. |
| `may_hide_a_move` | A voter that is off the roll and its blank heir are no reason to wait, unless another has rebooted or a voter is lacking. | **Stricter,** by its author. The first 500 seeds with rollbacks pass, 24 of them with an operator, and so do those in `failed-seeds.txt`. **A second AI model agrees,** from reading `81c3d41d`: each of the two new conditions implies the old one. |
| `check_recording`, `note_going_back` | A forgotten stretch has no excuse if a chunk that was first sent in it was fetched. | **Stricter,** by its author. The first 400 seeds that may resume a process pass. Of the 294 that did, 124 have lost the excuse. **A second AI model agrees,** from reading `81c3d41d`: the new condition can only take the excuse away, and a chunk that may have been sent before the stretch does not count. |
| `85080bfa`, `1375a29f`, `68fedf81` | `membership.rs`'s `wish` names no holders. Four scenarios are no longer expected to fail. The model's counts of states for holders and eras have changed. | **As strict.** That function listed every node, so those tests never met the check, which has moved to the steward. The scenarios' bodies are the same. No model's size or property was cut: a leader may go by more maps, and fewer nodes are listed. The model has no answer that is kept or late. |
| `27017343`, `68fedf81` | Four pinned counts of the restart model have changed: three in `holders.rs`, and one in `vigil.rs`. | **Stricter.** No size or opening changed, and two properties were added. With `stand-once-listed`, the planner's new doubt and those properties taken out, all four old counts come back exactly. The runtime has both rules. |
| `so_it_is_if_its_own_item_is_merged_with_another` | It is no longer expected to fail. | **Stricter.** Only that mark was removed. **A second AI model agrees,** and saw it fail without `e187a803`. |
| `note_going_back` | A chunk counts as forgotten if it was fetched after the snapshot was taken, not after the time for which that was planned (seed 790098460070). | **The old check was wrong:** the snapshot came 1.4 ms late, and had the one chunk that was fetched. The node then forgot 92 ms, which is [an open bug](bugs/resumed-recording.md). **A second AI model agrees that it was wrong, and finds the new one as strict:** it differs only for chunks fetched before the snapshot, which the node cannot forget, and it excuses less than `8199f8dd` did. In 200 seeds from 790000000000, both pass and both withhold the excuse in 60 of 147 resumptions. |
| `an_id_holds_for_its_whole_period_though_the_clock_is_put_forward_three_times` | It became `no_number_of_jumps_changes_the_life_of_an_id`, outside the test kit. And an id that format 7 listed goes after exactly 35 ticks, not 36. | **Stricter in its jumps, but it had lost three details,** which [a check](286-replaced-tests-checked-again.md) has put back. The old one used the kit's `outage` as a jump, and an outage must age ids. The new one has the same bounds, and a jump at every step. |
| `a_panic_outside_any_handler_stops_the_node_though_a_runaway_has_the_lock_on_backtraces`, `a_node_whose_log_nobody_reads_still_stops_on_a_bug_or_a_signal` | The panic is on the admin port's thread, not on one that a handler has started. | **As strict,** and [checked](286-replaced-tests-checked-again.md). The old trigger was [a bug](bugs/thread-panic-kills-nodes.md). No assertion changed. |
| `a_muster_during_a_rebuild_waits_for_the_newcomer_and_not_for_the_lost_node`, `a_muster_summons_a_node_that_is_on_the_roll_but_has_neither_its_disk_nor_a_seat` | A hung disk keeps the newcomer from catching up, where cut links did. The first test cuts them only after the power cut, so that the muster cannot hear the newcomer. | **The old setup was wrong, and the new one is as strict,** by its author, and by another AI model that read the change. Since `20c4c184` a node that reaches no other gets no seat, so neither rebuild began. Every demand is unchanged, and both now also check that the newcomer got no vote. |
| `the_same_players_win_though_the_prize_is_out_of_reach_for_a_while`, `players_cannot_choose_their_rolls_by_giving_up_those_that_wait` | They are no longer expected to fail. Their players keep one session, and give a task up with `$expired`. | **The old setup was wrong, and the new one is as strict,** as its author and an AI model that had not written the change both found by reading. The old one wrote the session afresh with every task that it sent, which no player can do, and which would erase any cure that is stored. The troubles and the assertions are the same, and both fail without [the fix](bugs/unavailable-rolls-again.md). |
| The simulator's restored worlds | They are founded at the time of the restore, as a real one is. They had no such time. | **The simulator was wrong,** by its author's reading: its cells could not tell a restored world from the first, as [bound tasks](740-a-draw-binds-its-task.md) need. No check changed. |
| `a_want_that_was_repeated_while_its_loan_was_on_its_way_does_not_wait_for_another` | It lends a small object, and a repeat is met by its loan even after the receipt. | **One assertion was made obsolete by [the design](700-anchors-on-loan.md), and the rest is as strict,** as an AI model that had not written the change found by reading. It asked for three more cases, of which we added one. |
| `a_large_cluster_makes_a_bounded_number_of_writes_and_no_packet_waits_long` | On a full network with many links, a packet may wait 50 ms, and not 16. | **Weaker on purpose,** by [the design](701-full-size-again.md#each-change-on-these-servers), as an AI model that had not written it confirms. The 16 ms are now demanded of a network with room, and of few links. |
| `an_election_under_running_nodes_is_noticed_and_only_the_planner_writes` | If the election costs the planner its lease, the test holds another, and applies the old limit to that. | It failed once on a loaded machine, with 26 entries. Revoking the planner's lease gave 15 to 29, since every node then stands for its place. **The old test was wrong,** as an AI model that had not written the change found by reading. It found our first replacement too lax, and proposed this one. |

**Still gentler than they could be.** No machine reboots while a dead node is on a roll, in the simulator or in `second-failure`, since that is [an open bug](bugs/death-and-reboot.md). And the simulator
gives a drain under load more time if players make keys faster than the seed lets a cell move them. That is [an open bug](bugs/drain-is-outrun.md) too.
Its `may_hide_a_move` counts a lacking voter as blank even beside a learner that has data, where the runtime does not wait. The strict form would be wrong with what the simulator can see: `Status` names no learners, and a node
that has data and no vote may also be a former member that only the old roll names. Beside that one a stranger may have stood in, and the cell must wait. A unit test in `founding.rs` pins the learner's case.
`large_world` gives every leader the allowance for a snapshot, since no node says which cell's it has begun to pull.
And where a fix made a cell wait for a node or for `recover`, the tests allow that wait, since the old demand was unsafe.

## Found by 100,800 seeds and by review, after the roll

One lost data. Of the first 100,800 seeds 21 failed, and of the next 100,800 eight, all for want of progress.

| what happened | cause | cure |
|---|---|---|
| Timers ran minutes late after an outage (6 seeds) | An alarm was put off for as long as it was late, and those that were refused together came back together | The pause goes by the tries, which are logged, and has jitter |
| An alarm never reached an idle cell that had a dead replica (3 seeds of the next sweep) | A late errand was sent to the replica after the known leader. Before there were probes, the next try went one further. Now a probe had set the route back each time | It goes the known way, and only the probes try others. A letter could be stuck in the same way, which we saw only later |
| A task was `unavailable` just after the faults had ended (9 seeds) | A silence ended only at the next probe. In some seeds the task was sent in the very microsecond of the healing | News of a leader ends it. The audit now allows 600 ms for the rest: see the table above |
| No rebuild with exactly half of the nodes dead (2) | The planner took that for a fault in its own view | Only if more than half are |
| A cell waited for an operator after one node's death (1) | That node, on an old disk and cut off from etcd, had called a muster on an old roll, and a sound replica gave up its vote for it | A replica ignores a muster on a roll that it knows to be old |
| A salvage never ended (1) | The only survivor had lost its seat, and was not asked | Tools ask all on the roll |
| A shrinking took over 100 s (1) | Three sweeps for each batch of two keys | Two |
| With one node dead and a disk hung on another, the sound cells committed about one task a second, in two of eight runs of a fault test | The two cells that could not commit kept their leaders, which answered probes, so they never counted as silent | Mail says whether its sender has committed nothing for 0.9 s, and such mail is no sign of life |
| A cell of five refused to go on after two disks were lost (1 seed) | A newcomer that a muster had given a vote, and no data yet, counted as a third empty disk | It does not count, once a leader has followed that muster, or if no disk has been emptied since |
| A watch never showed a value, after a node's death (1 seed) | The gateway's route to the cell led to the dead node. It never tried another, because that cell kept answering asks which a different cell had passed on | Only an answer to what was sent to that cell vouches for the route |
| A new replica of a quiet cell took tens of seconds to catch up (2 seeds) | The pace grew only while something was sent in every tick, and a quiet leader sends only at heartbeats, which come in every second one | A short gap no longer slows it |
| A session was `busy` for as long as a dead node held up a shrinking (1 seed) | It was in a retiring cell that had no slots left, and its home was retiring too | Then it goes to any open cell |
| A rebuild began two minutes after the death, and not one (1 seed) | The planner changed, and counted afresh | Each map says how long a node has been away |
| A salvage named no doubt, though `recover` had found the world torn | It compared only the counts of letters | It names what `recover` would |
| **Lost commits,** found by the independent check and never released: a node whose folder and note were both put back from copies took up its vote | The note was believed wherever it came from | [It says when it was written](91-proving-a-disk-is-current.md#later-a-note-that-was-put-back) |
| A player at the quota of timers could dodge `on_drop` and `on_leave` | A hook that set a timer was rejected, and counted as run | Hooks are charged, and never refused |
| A cell stopped if a newcomer died just as it got its vote | It was promoted before the dead voter was removed: four voters, two of them dead | A voter that is off the roll goes first |
| 20,000 timers that needed a lost cell made another account's timer 16 s late | Each held its place among the ringing alarms for 100 ms | They make way at once |
| A cell waited for an operator after one node's death (seed 1000041462) | Its replicas were held by a muster on a roll that had changed, which etcd would never grant | The muster ends with its roll |
| A cell refused to go on after one disk was lost (3750050042) | A newcomer with a vote and no data counted as a second empty disk | An empty disk gets no vote unless the majority needs it |
| A shrinking took over 100 s (2000032378) | The mover took one step in each sweep | It takes each as soon as the last is done |
| Two newcomers never got their votes (6125063280) | Two old voters could not leave without them, and no learner was promoted while there were too many voters | A learner is promoted if no voter can leave |
| **A muster could go on with a majority of empty disks,** where it must refuse. Found by review, and never released | A disk that the last muster had done without was never counted | It counts, unless a leader has followed or no other disk has been emptied |
| Three nodes of five, one with an empty disk, could found a cell that never elected. Found by the same review | The majority was counted among those heard, and not among the seats | A scenario, and the right count |
| **`recover` could go on in place though a remote read had seen a lost write.** The same review | It looked at letters, and a remote read has none | [The reader's cell logs what it has heard](108-remote-reads.md#what-we-got-wrong) |
| A cell of five waited for an operator after two deaths (2000080217) | Two replicas had given up their votes for a muster. Their leader had stopped counting them, but would have again once etcd heard from them | A voter that is still on etcd's roll counts when asking whether anybody could win |
| A cell was left with two voters, one of them dead (2750078507) | The leader removed a voter that was away, and counted on one that had died 200 ms before | It counts on nobody who has missed two heartbeats. **That makes the window 100 ms, and does not close it** |
| A task was `busy` for good in a cell with one place (100500073170) | Watches that asked to be renewed came back sooner than the player did, and took the place each time | One more place is kept for tasks |
| A recording lacked a task, and did not name its node (the independent check, seed 8028) | The node was paused as the recording began, and losses counted only from when all had begun | A node that begins a second after the first is named |

## Faults of the simulator itself

| what | how it was found | fix |
|---|---|---|
| "The timer does not fire", of a timer that was not due for another 89 minutes. The calm sets every clock to the latest time that any has shown, but that was estimated as each jump began, and missed a jump back that was undone during a jump forward | Seed 29902 | Each clock records its own peak, in `sim/src/clock.rs`. No check, fault or limit changed |

Its operator [did not always come](bugs/operator-never-comes.md) when a cell asked for `recover`.

## The bugs

| what | how it was found | fix |
|---|---|---|
| A tiny argument overflowed the stack if its type could recurse without reading a byte | Review of the depth check, then a test | Count the decoder's recursion itself, in `crates/api/src/depth.rs` |
| Under overload, resends kept the queue long and commits fell to 15% of capacity; connections stuck at a dead cell queued up to their own limits | The gateway's overload tests, in virtual time | Resend only what has been overtaken or met silence, and bound stuck connections together: see `13-overload-at-the-door.md` |
| A leader that had been deposed without knowing it got mail that answered its successor, and stopped its node on a broken invariant | Rereading the code, and the simulator (seed 33) | Such mail is dropped. It is a broken invariant only if the leader then commits another entry |
| A replica whose election timeout ran out while a snapshot was going to a slow disk panicked inside Raft | Simulator, seed 359 | Do not stand for election until the snapshot is installed, in `replication/group.rs` |
| A cell stopped for good if a new leader's first entry needed a replica whose snapshot offer had been lost: only a leader in office offered it again | Simulator, seed 954 | Any Raft leader offers again, in `replication/mod.rs` |
| On a slow network, a task that found a few dozen objects one by one was `unavailable` in a healthy cluster: its patience ran out while objects were still arriving, and it began again from the first | Simulator, seed 320 | Patience starts afresh whenever an attempt gets further, in `leader/job.rs` |
| A damaged last write in an older log file was reported as a failing disk, so the node could never start again | The store's random damage test | Treat the engine's attempt to cut a finished file as damage, in `crates/store/src/log/files.rs` |
| A panic on the log's recovery thread was not declared as contained, so a node's panic hook could stop it before the data was set aside | A panic in the damage test's output, then a test | Cover the engines' own threads in `contains_panic` |
| A cell stopped for good if it needed a muster while one of its seats was on a node that had lost both its disk and its place in the layout: that node ran no replica, so it never answered | Simulator, seed 3147 | A hello that names a node makes it start a replica (`CellMessage::summons`). A blank seat counts only once most of the nodes that its layout names have been heard, or the leftovers of a moved cell could found a second one |
| A new node said that it was ready a moment before its gateways knew that the world was open, and refused the first players | The node's process tests | Readiness follows the layout that the gateways were last given |
| A periodic timer could stop for good: an alarm that had not committed was passed to the timer's owner, whose "nothing to do" later cleared the same alarm when it was set for real | Review of the cell against the invariants, by the models' author | An alarm leaves its cell only after a commit, like any other output |
| Moving a replica removed a healthy voter first, so one more fault at that moment stopped the cell. With an even number of replicas, a restarted one never got its vote back | The same review | A live voter leaves after its successor is promoted, in `replication/membership.rs` |
| With one node down, objects that had left home stayed `unavailable`: the home's new leader passed each want to the owner's dead replica, and never doubted that route, since it expects no answer itself | Simulator, seed 7235 | A repeated want says so, and every cell on its way tries another replica, in `leader/broker.rs`. Likewise for requests |
| A replica that caught up from a snapshot in an idle cell was never promoted, because Raft streams again only with the next entry | Simulator, seed 11443 | A replica that has the whole log counts as caught up, in `replication/steward.rs` |
| A replica that missed a muster's last message stayed out of its cell for seconds. A new world opened meanwhile, and losing one disk then looked like losing two | Simulator, seed 8937 | Any Raft message stands in for `Found`, and a world opens only when every replica reports that it votes |
| A restarted voter was never swapped in while a newcomer waited too: only the first learner was considered | Simulator, seed 10337 | Promote before removing a live voter, in `replication/membership.rs` |
| A leader with a slow disk acknowledged letters only once it had written them itself, though a majority already had. Other cells took it for deaf, and tasks there became `unavailable` | Simulator, seed 23825 | Acknowledge on commit, in `leader/post.rs` |
| After the fix for seed 359, a replica whose leader vanished while it installed a snapshot never voted again: Raft heard that the install had ended only with the next entry | Simulator, seed 513 | Tell Raft as soon as the disk answers, in `replication/group.rs` |
| A task ran though every copy of it had got `busy`: the network had repeated a request, and one arrival was refused and the other admitted. It still ran once, and in its turn | Simulator, about one seed in 2,000 | Each packet bears a postmark for one leader, which takes it once: `postmark.rs` |
| A changed alignment in a log file's header made the engine allocate 19 PB, which aborts every start | Fuzzing a real data folder | Check the headers before the engine opens, and set the data aside |
| A changed count of sections in a table made the engine allocate gigabytes before it compared the checksum | Fuzzing a real data folder | Check the count before the engine opens |
| A stored membership with the id 0 made Raft panic at a start | Fuzzing a replica's start | Report it as damage, with terms and indexes that could overflow |
| Slow handlers kept a leader from Raft for seconds: at ten times capacity there were 15 to 20 elections in 6 s, commits fell to about a third, and the cluster did not recover | The overload benchmark, on real processes | Stop starting handlers after 2 ms, and refuse requests that have gone stale: see `25-fuzzing-and-overload.md` |
| One long request ran before all new ones until it was done | Reading the scheduler, for the overload benchmark | After its turn it goes to the back of the queue |
| When two copies of a request merged, one was never answered, so the gateway withheld every later `busy` and players waited 8 s | The overload benchmark | Refuse the copy that is dropped |
| After a failover some requests waited 500 ms longer than the election: a gateway ignored news of a leader that came within 20 ms of a resend | The timeline of `bench/failover.sh` | Resend when the copy is 20 ms old, in `gateway/src/flight.rs` |
| With three nodes, all the cells of a failed one fell on the same survivor | Each node's counters in `bench/failover.sh` | First followers take turns, in `control/src/placement.rs` |
| A task that read 27 objects one by one was `unavailable` in a healthy cluster: it was given copies, which cannot be pinned, and the first had expired before the last came | Simulator, seed 320 again. The first guess, that its deadline had passed while it got further, was checked on the failing commit and was not the cause | A task that has lost four copies asks for loans. The deadline also runs from the last attempt that got further |
| A node could never run again after a byte had flipped in a value that was since replaced: compaction read it and failed, and the check at the next start read only live values | The fault tests, three minutes into the first hour-long run (seed 7) | That check compares every file with its checksum, in `crates/store/src/objects/engine.rs` |
| A cell stopped for good if it needed a muster just after it had replaced a lost node: the holder of the best log had the replacement's entry but had not heard of its commit, so the muster waited for the lost node, though another replica had applied that entry | Simulator, seed 98019, and now a scenario in `outages.rs` | A change in the best log counts as made once any replica has applied it, in `replication/muster.rs` |
| A damaged `map.json` kept a node from ever starting | The independent check, seed 4 | Set it aside and get the map from etcd, for the cluster that the store names: see `27-relays-and-lost-maps.md` |
| A changed digit in `map.json` would have been believed, and a store that lost both copies of its identity kept a node from starting | Going through the folder's other files after that | A checksum in `control/src/memory.rs`; such a store is set aside, in `node/src/folder.rs` |
| One cut link between two of three nodes all but stopped the world, though every cell had a majority | The independent check, seed 10 | Connect through a third node, in `node/src/peers/relay.rs` |
| Two replicas with slow disks never caught up: a snapshot started over whenever one chunk took more than a few seconds to stage, and each abandoned one made the disk slower | The fault tests, 22 minutes into a run with five replicas (seed 8). Reproduced on its data with the processor throttled: 80 snapshots begun in 42 s, against 10 with the fix | A pull waits for its own disk, and tells the sender so, in `replication/snapshot.rs` |
| An object that a task always uses was for ever fetched as it had first been used. A map's root is written while it is a leaf and then only read, so each guess would have revoked its copies. It cost time, and no answer. Its effect on a million inserts was within the noise | Reading `leader/habits.rs` while designing the collections, and now a test there | The last task that finished decides |
| A leader spun for as long as two waiting tasks reserved the same object: each look at one woke the other. Tasks that go down a changing tree meet that often | Three of 40 simulated runs of the collections took 10 to 30 s, and a profile showed the scheduler. A rare crowd was blamed first, wrongly | Wake only the younger writers, in `leader/waiting.rs` |
| A watch could wait for ever to begin: its asks doubted a route that had answered, or were shut out by those of other watches | The simulator, seeds 500003916, 500004238 and 500004449 | `gateway/src/cells.rs` and `watches.rs`. See [51](51-what-watching-costs.md) |
| A replica finished snapshot after snapshot, and never reached the log while the load lasted | The fault tests, seed 7, round 47. Then staged as a scenario | The log that is kept for it grows with the snapshot, and with each one that was in vain: see [44](44-catching-up.md) |
| Under a rate limit that left over 1.2 s between chunks, a snapshot started over for as long as the load lasted | The independent check, seeds 112, 119 and 120. Then staged as a scenario | A receiver that rests tells the sender so, in `replication/snapshot.rs` |
| Players could take every file that a node may open, and its store then stopped the node. With enough players, all nodes stopped | A benchmark with 20,000 players on each node | The last files are kept from players, in `node/src/players/mod.rs` |
| Under a backlog, a storm of bids fell to 7% of capacity and stayed there | The `auction` benchmark, with 20,000 players | [Trails](42-trails.md) |
| A world from an earlier build would have been taken for damaged, and set aside, or have lost its sessions: the books and sessions had changed their encoding, but the store's format had not changed its number. Nor had the wire's version, so two builds would have misread each other | Reading the changes | Both are now 3, in `store/src/identity.rs` and `node/src/peers/hello.rs` |
| A player could get round the limit on tasks a second by watching again and again, which runs the game's rules in a cell each time. A flood of `ping` was not slowed either | Reading the changes | New watches are paced, in `gateway/src/watches.rs`, and pings count towards a flood |
| A cell stopped for good if it needed a muster after replacing a lost node, and the best log's end had been cut off: its checkpoint was new, but its note of the membership was old, and named the lost node | Simulator, seed 8647 | A change that any replica has applied counts as made if the best log reaches that far, in `replication/muster.rs` |
| A client that started many watches at a nearly full cell waited seconds for them. The asks that got `busy` came back together, ever more slowly, and were refused again, so a short session could end first | The simulator, seed 500011736 | Each answer sends one refused ask again at once, in `gateway/src/watches.rs` |
| A node took its sound store for damaged, stopped, and set its data aside. A read had seen half of a batch: when a flush or a compaction ends, the engine publishes a number beyond the batch that it is still inserting | The fault tests, seed 32, round 8. Then a test that reads objects while they are replaced, which failed within a second | A head without its bulk is read again between two batches, in `store/src/objects/mod.rs` |
| A player got the direct messages and channels of the operator of the same name, and shared whatever a game names after its caller | Reading the changes | An operator's account is `operator#` and the name: see [55](55-login.md) |
| A right to watch that depended only on the time, or on chance, never lapsed | Reading the changes | Such rules are asked again too, in `api/src/watch.rs` |
| Adding a field to a type in a scheduled task's arguments used up every pending timer without running it. So did a timer that came due on an older build, or else that build dropped the arguments' newer fields in silence | Reading the changes | Additions are filled in, and the rest is put off: see [57](57-changing-a-type.md) |
| Channels were never deleted, so a game with one for each match grew without bound | Reading the changes | [Floors](52-messages-are-objects.md), in `api/src/channels/sweep.rs` |
| A home could point at the wrong cell for good, so that the object was `unavailable` for ever. It ignored news of a keep that had overtaken the keeper's notice by way of an old home, and then handed the slot on | The `objects` model, on its first run with two moves | The lender repeats the news, in `books/mod.rs`. See [71](71-breaking-the-reshaping.md) |
| A drain never ended while other cells kept reading an object of the retiring cell: each new request for a copy cancelled its sending | Reading the changes. Then staged as a scenario | A retiring cell's gifts come before any task, in `leader/broker.rs` |
| After a loss of power just after a drain, a cell waited for the node that had left: the change of membership had taken effect, but was on no disk | Reading the changes. Then staged as a scenario | Nodes report whom their disks name, in `planner/lives.rs` |
| A leader with an old layout could hand slots that had come back to a cell that was closing, which would then never go, and whose news would have stopped other nodes | Reading the changes | A move holds only for the version of the slots that it was planned for, in `cell/src/layout.rs` |
| A leader whose layout was older than its cell could have lent an object to a cell that was gone | Reading the changes | It sends nothing away, in `leader/draft.rs` |
| `cluster drain` could stop a node and delete its folder while it held replicas, if the node that it asked had a map from before that one joined. And `drain` waited for ever if the drain was called off | Reading the changes | Only the list of the departed counts, in `cli/drain.rs` |
| A world's only open cell could be retired while its successor was still filling, and nobody could log in meanwhile | Reading the changes | The last open cell waits, in `planner/lives.rs` |
| A busy cell on a network that lost or reordered packets never handed over its lead, so a drain could stall: each gap in a follower's stream began the wait anew | The simulator, seed 3750000090 | A successor stays chosen while it is nearly caught up, in `replication/steward.rs` |
| Slots might never move from a busy cell: each checkpoint spoiled the listing that was under way, and they came one after another | The simulator, seed 2750001054 | No checkpoint begins while slots are listed, in `leader/mover.rs` |
| **Acknowledged commits were lost** when a seat had moved while one replica heard nothing, the replica that left had been erased, and the third came back with an old disk. The three old seats founded the cell again | The simulator, about once in thousands of seeds. Then staged as a scenario | A replica is dismissed only when every voter knows of the move, and a muster waits for all that an erased seat's layout names. See [79](79-seats-that-move.md) |
| **The same loss** when the node that left had been drained and added again, or had lost its disk, and the seat was then wished back | Reading that fix. Then staged as two scenarios | The layout says which membership it was planned from, in `replication/moved.rs` |
| **The same loss** when the node that left came back with an old disk, so that no seat was blank | Reading that fix. Then seed 9000001039, and six like it | A muster waits for all that its newest layout names, and a node is not ready while it has such a replica, in `node/src/admin.rs` |
| A replica with an old layout could be erased, and then point a muster at old seats alone. And a seat could be erased between its hello and its report | Reading that fix. Neither was reproduced | Its layout must name only seats, in `replication/mod.rs`, and the reports are checked too, in `replication/muster.rs` |
| `status` with one address said "no word from" every other node | Using it | It finds them in the map, in `cli/status.rs` |
| A node took its sound store for damaged, and set its data aside, at the second start after a full disk or a crash had left a log file without a header. The engine gives such a file a shorter header, and our check read the first entry as part of it | `a_full_disk_stops_the_store_and_loses_nothing`, in 2 of 24 runs on a busy machine. Now staged in a test of its own | The check goes by the header's version, in `store/src/log/mod.rs` |
| A node that joined a world of some hundred cells never got slots, since no cell had two to spare | The simulator, with 400 nodes | One is enough, in `planner/slots.rs` |
| In a large world, evenly busy cells kept sending players away, to cells that they took for idle because those had not written | The simulator, with 100 nodes | They ask, in `leader/panel.rs` |
| Once etcd was too slow for a large cluster, the nodes' attempts to get back in touch kept it so | 999 nodes' control planes on one etcd | Fewer reads, and a backoff, in `control/src/etcd` |
| A drain slowed down as the leader's memory filled, far below `--move-rate`, so players who made new keys could draw it out almost without end | The simulator, seed 9000002973, whose check had first been loosened | A batch grows with the keys in memory, in `leader/mover.rs`. See [79](79-seats-that-move.md) |
| A replica that had been dismissed went on until its node erased it. If it was wanted again meanwhile it got a vote, and its erasure was then a lost disk. With one replica, the cell stopped for good | Simulator, seeds 2750101468 and 6000100727 | It hears and says nothing more, in `replication/mod.rs` |
| A client gave its session up as `superseded` by its own login. In a game with login hooks the gateway finishes an `open` with a resume, and a copy of that ran after the client's real one. A jump of the clocks hid that it was the older | The simulator, seed 6000100659 | Both clients allow for late copies of an `open`, as they did for a `resume`. The TypeScript test that counts them loses one connection of each kind, so it now expects eight, not four |
| `recover` overlooked a cell that had been founded just before the loss, and then waited for it until its patience ran out. It went by the layout that it had read first | The simulator, seed 6000101235 | The survey reads the layout again, and watches any new cell, in `backup/src/recover.rs` |
| A backup failed with "the cut does not add up" if cells were born and retired again while it made its cut, since the list of cells was the same before and after. Had such a cell held only loans at the cut, and no slots, it might have been left out unnoticed. That was not reproduced | The simulator, seed 6000100084 | The cut is made anew if any cell was born or retired, in `backup/src/cut.rs` |
| Only the count of slots showed that a backup had left a cell out, so one with objects and no slots would not have been missed. That can still come about if no node that knows of a new cell answers the tool | Reading the cause of seed 6000100084. Without that fix, the new check refuses that seed's backup. A silent loss was not reproduced | A backup is refused if a cell has written to one that was not copied, and has not said farewell to it, in `backup/src/flatten.rs` |
| A cell without a majority never started again if a learner had the best log, and a seat's log held that learner's promotion, which had come to nothing. The hellos said that the learner was not needed, and the reports, without it, that it was | The simulator, seed 2750000002 | It is called too, in `replication/muster.rs` |
| With two nodes of five cut from two others, most players stalled for 3 to 8 s. A cut was noticed after 1.5 s, and then each useless relay cost 1 to 2 s more | A review by an AI model, then five nodes with packets dropped by nftables | [A search that starts early and waits for nobody](93-routing-round-cuts-sooner.md), in `node/src/peers` |
| `links_relayed` rose when a node was only paused, since it counted each request to a relay | Pausing nodes while measuring the above | The sender counts it, when it uses a relay |
| 2,000 unfinished frames took 500 MiB, with or without a login. Unfinished HTTP and TLS handshakes took 60 KiB each | A review by an AI model, then a script for each kind | [Limits for strangers, and a budget for players](94-what-connections-can-hold.md), in `node/src/players` |
| A lost zone was rebuilt four replicas at a time in the whole cluster: 399 rounds at 399 nodes | A review by an AI model | The limit is for each node, in `planner/rebuilds.rs`. See [95](95-rebuilding-and-its-evidence.md) |
| A single spare was given every replica of a lost zone: 396 of them, in a cluster of 99 nodes | The planner's test of that pace | Other nodes help unless there is a spare for each lost node, in `planner/rebuilds.rs` |
| A backup could leave out a closing cell that the tool did not know of, once all had said farewell to it, though it might still have had an object on loan | Trying to prove that it could not. The missing refusal is staged as a scenario. A torn backup was not reproduced | A farewell excuses only a cell that is known to be gone, in `backup/src/flatten.rs` |
| **A lost commit.** A late hello stood in for the node that a replica had moved to, and the old replicas founded the cell again | A review by an AI model, staged in the simulator | [The roll](90-the-roll.md) |
| With one node dead, a restart or a runaway handler on a second stopped the cell for good | The same review | A replica keeps its identity if its disk is [proved current](91-proving-a-disk-is-current.md), and a dead node leaves the roll |
| Slow disks led to a muster under a healthy majority, and one crash in the middle of it left no leader for good | The same review | A muster is called only if no replica could win an election, in `replication/report.rs` |
| A late copy of the message that keeps a muster waiting ended the identity that the muster had made. Never released | The simulator, seed 7250001295 | That message names no identity |
| A node could report to a muster, restart, and be promoted by the old group before the others had reported, and then there were two leaders. Never released | The model of the roll | A replica joins a muster only if its log is as it was at the call |
| A new planner waited a minute all over again for a node that the last had given up | The simulator, seed 9000000329, once it could kill nodes during a drain | The map says that the node is lost |
| A replica took six snapshots in vain before its leader kept enough log for it | The simulator, seed 9000000803 | [The allowance grows by what was missing](44-catching-up.md#later-doubling-was-too-slow) |
| A task that named an object after a minted key, a random number or the time never committed. Scheduled, it spun for good | The review | [Attempts share their luck](92-tasks-that-get-nowhere.md) |
| Two lost cells of twelve stopped 63% of the commits | The review | [What needs a silent cell is rejected at once](92-tasks-that-get-nowhere.md#a-cell-that-is-silent) |
| One account's timers took 900 MiB on each node, and stalled other players for 4 s when they fell due | The review | [Sheets, a window and quotas](97-timers-on-disk-and-quotas.md) |
| A leader sent a returning replica all that it had missed at once, and kept its own tasks waiting for up to 78 ms | The failover benchmark | [Committed entries are paced](96-the-second-stall.md) |
