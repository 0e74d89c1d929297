# Which scenarios hang on their seeds' luck

Any change to a packet or a timeout sends a scenario another way, and the leader is about to change a great deal. To learn beforehand which tests that would break, a scratch build added a number to the seed of `Setup::quiet`.

The kept seeds and the seeds of planted bugs needed nothing. The first must only pass, and the second are already the first of up to 2,000 that fails.

## Expected failures, and planted bugs' scenarios

These ran with 26 such numbers. Those of a slow cell were left out, for their cost, and so were the cell's own two.

| test | broke in | how |
|---|--:|---|
| `trust-term-and-index`, in `forks.rs` | 24 | A read was `unavailable` before the fork showed |
| `skip-floor` | 13 | The checker found the lost commit, or a fork was reported, before a resume went back |
| `grant-old-petition` | 2 | A fork was reported first |
| `known_bug_an_etcd_that_is_resumed_with_its_memory_and_one_bad_disk_lose_a_commit` | 6 | A player missed its session first |

Each still failed, but in other words. To accept more words would have let a scenario pass its guard without reaching its point. [A patch](325-other-timings.patch) demands that it fail on its own seeds, and then tries up to 99 other timings for the right words.
With ten numbers, none of these broke again. But that is weaker than the old demand, so it was taken out again. A scenario that a change shifts must be staged more exactly.

Three new tests of [full cells](324-slow-and-full-cells.md) broke too, and there the runtime is at fault:

| | broke in | now |
|---|--:|---|
| An auction committed nothing for 2 s, and a bid heard nothing for 6.7 s | 1 | An expected failure, which allows 1 s of silence, over 12 seeds |
| A raider kept its pouch from a trader for 2 s | 2 | An expected failure of its own, which allows 1 s, for 24 raiders and 6 seeds |
| The old task took 2.08 s, and may take 2 | 1 | Unchanged |

## All scenarios

They ran with 50 and with 70 added. With 50, four others failed, and none of them has been changed or traced. None showed a wrong answer.

| test | how |
|---|---|
| `with_four_replicas_a_machine_that_goes_back_loses_no_commit` | The cell waited for its crashed leader, though three of four replicas ran |
| `a_replica_whose_syncs_keep_it_hundreds_of_entries_behind_gets_its_vote_back` | It had not caught up in 30 s |
| `the_first_of_two_leaders_keeps_its_commit_though_the_others_have_no_entry_of_that_term_left` | The second leader, which it stages, never came |
| `three_voters_of_five_elect_no_second_leader_after_a_wipe_though_they_are_only_half_of_six` | Its cut came too late to keep two nodes from learning of the sixth |

The first two may be the runtime's faults. The others miss what they stage.
