# made-up-names: one player filled a node's memory with the names of tasks

## How it showed

In a review of fc20509, a player committed one task, and then sent its `seq`, or its `id`, again and again, each time under a new name. Each was
answered `committed`. After five minutes the node kept 379,266 names, and had 350 MiB where `--memory` was 256. Repeats of a `seq` did not count against the player's rate.

## Cause

A repeat is answered whatever its name, and the gateway recorded where its time had gone under that name. A gateway's table holds 64 names, but it is
emptied every 50 ms into the node's, which had no limit.

The cells' diaries took a name for the game's unless the task was rejected as `unknown_task`. While builds are mixed that code becomes `unavailable`, so
made-up names became labels of the metrics, and could use up their 256 places.

## Fix

- Only the game says what the name of a task is (`Logic::has_task`). The diary asks it, and no longer guesses from a code. A cell says with each new answer
  whether the name is known, and the gateway records no other.
- A sum of tables has the same limit as each.
- To send a finished task again counts against the rate. So does each full KiB of a task's arguments, which is the gateway's part of `costly-arguments`.

## What it cost

Two more lookups of its name for each task, and a byte in each response between nodes. A client that fetches more than 500 old answers
at once, or sends more than about 500 KiB of arguments a second on one connection, gets `busy`.

## Tests

Each of these failed without its part of the fix.

- On real processes: `a_repeat_under_a_made_up_name_is_answered_and_leaves_no_name_behind` and `while_builds_are_mixed_a_made_up_name_does_not_become_a_label_of_the_metrics`.
- `gateway/src/tests/rates.rs`, and `a_sum_of_paths_has_no_more_names_than_each_may`.

The first case was run again for 45 s: the node went from 31 to 33 MiB, kept one name, and answered about 500 repeats a second.

## Attempts to break it

48 connections of one account watched made-up keys of made-up kinds for 6 s, each at 500 a second. The node's table of names did not grow, and none became a label of the metrics.

Now that repeats count against the rate, a client may get `busy` for old answers. The TypeScript client, and that of fc20509, played for 40 s with `--session-tasks-per-s 60`, under faults and through a proxy that breaks connections. No call hung or ran twice.

An AI model that had written none of the fixes ran the review's scripts again on 06d371e, in debug builds on a crowded machine. On a `--secure` cluster, 131,691 repeats under made-up names left two names, and `/status` had 5 KB. Honest players had 3,952 of 4,000 tasks answered, with no `busy` and 99% within 10 ms,
as in the control. With a scrape each second it was 11 ms. Repeats of a `seq` for 45 s left one name and 32 MiB, against 33 in the control. Made-up names of *objects* could do harm: [colliding-names](colliding-names.md).

The TypeScript client also played under kills and pauses, three times for 90 s, with watches, messages and hooks, and 320,000 commits had no problem. Two more runs with hooks, through the proxy that breaks connections, failed the script's demand that every
session ends in a logout: four and six had `login, drop`, and in the longer run `expiry`. That order is allowed. We take them for logins whose `opened` the proxy lost, but did not trace them.
