# More replaced tests, checked

A test that is wrong may be replaced only by one as strict, and somebody else must check that. An AI model that had not written the changes compared these tests at `298533c1` and `8141d883`. It read the code, and ran nothing.

Each change had a reason. All but one are as strict or stricter. The stage `takeovers` is looser in one of its four rounds.

| test | why it changed | as strict? |
|---|---|---|
| `two_jobs_that_reserve_one_object…` | It expected a needless wake, which the fix removed | Stricter. It forbids that wake, and demands one when the older job ends |
| The planted bug `cut-before-writes` | By its author's count, one seed in 800 catches it, so the sweep relied on luck | Yes. A scenario must pass without the bug, and fail with it in given words. Nothing now shows that random seeds can still find it |
| `two_empty_disks_are_noticed_though_the_survivor…` | It needed a muster that is now forbidden | Stricter. Seeds, waits and demand are the same, and it asserts its premise. A new test demands the wait in the old case |
| `only_a_milestone_from_after_the_last_run…` | Counts of writes now go on across disks, so one assertion had become wrong | Yes. It tries both sides of the limit, for counts and for times |
| `unread_rot` | A start now scrubs, so it would find the damage at once | Yes. The later scrub must still find it, and all demands remain. The 660 s now count from the damage, which follows readiness |
| `takeovers` | A takeover is now first answered with an offer | **Not quite:** see below |
| The judge `messages` | A restored world skips numbers | Yes. Other worlds are judged as before. Only a gap may cross the skip, its count must be exact, and three planted faults try that. The size of the skip is taken from the world's own messages |
| Two tests in `kit/erasure.rs` | A game must now ask for erasure by key | Yes. They ask, and assert the same. They no longer try the default |
| The simulator's `shop.rs` | The request now comes with the hint | Yes. Seeds, faults and assertions are the same |
| `…a_second_recovery_or_empty_nodes_end_that…` | It demanded a wait that was the bug | Yes. With etcd down the wait remains, and the assertions are the same. A new test has the case with etcd |
| The salvage of a preserved copy | The manual's steps now take the copy's own map | Yes. It also demands that map. It retires no cell, so it does not show all that its comment says |
| The simulator's check of `MailUnexplained` | A node now stops the cell, where it panicked | Yes. The condition is the same, and the simulator fails on it after every poll |
| `cut_links.rs` | A function was taken out for reuse | Yes. It does the same |
| `crowds/tests.rs` | Two tests were added | Yes. No old test changed |

## What is looser

`takeovers` is stricter in three rounds, where the first try must now be refused. But the round with the empty disk resumes with 2^63 + 1, which is in an even block, and had to get in. An offer is now accepted there too, though the fix does not need that.
To be as strict, the stage must follow an offer only if `fault != self.empty_disk`.

## Afterwards

`takeovers` was tightened as advised, and has not been run since.

One more test has changed. `a_write_that_was_never_answered_may_be_lost_but_cannot_come_back_in_place_of_another` failed once on a busy machine.
It wrote an old note back after several syncs, and the store rightly takes a note that is written late for a copy. That cause was read, and not reproduced. It now copies the note at once, and moves its folder later. Its assertions are the same.

An AI model that had not written that change compared it with `298533c1`, and ran it. **It is as strict:** the same bytes of the note, from before the write, meet the same two folders, under the same demands. If the note were not put back, its first assertion would fail.
A stall of 250 ms between the start and the copy could still fail it. So the start is now made again until the copy's time shows that there was none.
