# `skewed-clock-forgets-ids`: the fix for a clock that jumps made ids expire where clocks differ

Found by an AI model that tried to break a fix, and had not written it.

## How it showed

Ids were kept for 1,280 s, and one node's clock was a steady 100 s slow. An account sent tasks with ids to two nodes in turn. A retry of its first id committed again after 69 s. The fix of [`clock-forgets-ids`](clock-forgets-ids.md) caused it, and no release had it.

## Cause

A task that found the account's timer late by a tick set another, in case the first had been cancelled. Between two clocks it always seems late. We had guessed that spare timers could do no harm, since a tick counts only the time since the last. But one that began on the slow clock and ended on the other counted in full.

## Fix

Such a task looks for the timer, and sets another only if it has gone (`accounts/ids.rs`). So an account has one timer, and only that begins its ticks.

## What it cost

While its timer seems late, an account's tasks with ids also fetch that timer. Ids that an account uses just after the upgrade begin to age when its old timer fires.

## Tests

`nodes_whose_clocks_differ_set_no_second_timer_unless_the_first_has_gone`, in `crates/api/tests/handlers/dated_ids.rs`, failed before the fix. The case that first showed it now passes, in one run.

## Attempts to break it

An AI model that had not written the fix had 12 accounts retry ids of 16 s at three nodes at random, with one clock 100 s slow and one 3 s fast. In one run with four kills and one without, 294 ids expired, and none before 17.6 s. But some were late: 6 accounts in the first run and 2 in the second still had ids after about 65 s, and none did with right clocks. That was reported with `jump-and-restart-keep-ids`.
