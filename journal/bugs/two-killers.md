# `two-killers`: two calls that got their process killed took every node down, without end

## How it showed

Two timers of a task that uses up all memory fell due together. A node is meant to bar such a call after two deaths. One node died 21 times, and three died 61 times, with no end in
sight. The timers are durable, so restarts did not help. A review of fc20509 found it.

## Cause

Bans were only in memory, and each cell's breadcrumb had room for one suspect. The first call was barred, and the second then killed the process, which forgot that. The first became a
suspect again, in the second's place.

## Fix

A node keeps all its suspects and killers in one file, `breadcrumbs/deaths` (`runaway/deaths.rs`). At each start it takes in every cell's breadcrumb before any replica runs, and bans the
killers. So a call kills a node at most twice, in whichever cells it runs. Killers count as strikes against their account. The file is dropped when the node runs another build.

## What it cost

A restart with the same build no longer lifts such a ban. Deleting `breadcrumbs/` does, and the log says so. A breadcrumb has a new layout, and every attempt writes its task's name there.
The file remembers 256 suspects and 256 killers, and is not synced, so it may not outlive a loss of power.

## Tests

- `two_timers_that_kill_their_process_do_so_twice_each`, in `crates/node/tests/process/runaways.rs`. It failed before the fix.
- The unit tests of `runaway/deaths.rs`.

The first case was run again: one node died 4 times and three died 12, and then served players.

## Attempts to break it

A node was killed twice from outside during one slow, harmless call. The call was barred, and a restart no longer lifts that. It is [open](innocent-killer.md).

At each start the node removed everything else in `breadcrumbs/`, and would not start if that was a folder. It now takes only files that are named after a cell:
`what_is_not_a_breadcrumb_is_left_alone` failed before.

The fix had replaced the breadcrumb's unit tests, and none was left for an attempt that ends on a missing object, which must not clear a suspect. `only_an_attempt_that_had_all_its_objects_clears_a_suspect` is that test.
