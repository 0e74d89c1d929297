# Replaced tests, checked again

An AI model that wrote none of these changes compared each test with its form at `e27dd9ae`. It ran no build with a fault planted.

## A permit in another build

**The old test was wrong, and the new one is stricter.** `a_permit_is_good_in_another_build_with_the_same_views` demanded [the leak](bugs/reordered-views-change-places.md). Its successor still wants the second view's value within one build, and `forbidden` across two.
The old one also stood for a watch that outlasts a rollout. The gateway's `a_cell_of_another_build_judges_each_watcher_again_and_those_whom_it_lets_in_notice_nothing` has that, though with scripted cells and not two real builds.

## Three jumps of the clock

**Stricter in its jumps, but it had lost three details.** `no_number_of_jumps_changes_the_life_of_an_id` jumps at every step, within the same bounds of one period and an eighth more.
But the old test's id committed just before a tick of a clock that was already running, its largest jump was 500,000 periods and not 1,000, and it demanded that no trace be left.
`an_id_from_just_before_a_tick_outlives_jumps_and_then_leaves_no_trace` now has all three. Both look for the id's object, where the old test sent the task again.

## An id of format 7

**As strict.** It still demands an exact time, and that no object is left. 35 ticks are more than the period's 32, and within the 36 that are allowed.

## A panic outside a handler

**Both are as strict.** They still demand status 101, one with a full pipe for its log and the other with the lock on backtraces held and the panic's words in the log.
The old trigger, a thread that a handler had started, [must no longer stop a node](bugs/thread-panic-kills-nodes.md), and has a test of its own. The new wait for `status` to fail sets the panic off. It adds time before the exit is awaited, but a node that hangs still fails.

## The exception among 343 cases

**It is exact, and errs on the safe side, but it is a false alarm.** This test is new, and replaces none. It names the one case, so a second would fail it.
There the right folder has the note of a start on an empty folder, and the milestone of a start on the first disk. It lacks no entry, 298533c1 served it, and it is now refused. So the test's name claims one case too many.
The two witnesses come from different wrong starts, and the next assertion shows a real loss with the same note.

The test had a gap: it let the folder `right` be served wherever 298533c1 had refused it, even if a witness from `touched` or `moved` knew of entries that it lacks. It now demands those refusals too.
