# fat-session: a task of 1 KiB put 577 KB in each replica's log

## How it showed

A player left 1,000 rejections of 1 KiB unacknowledged, and acknowledged one with each new task. One account made every replica log 66 MB a second.

## Cause

Each task drops the session's first answer and adds one, so the rest only shift. The cell searched the old and new bytes for that. Rejections quote the player,
and he chose text that matched in place every few bytes, so the search never found the shift, and the whole session was logged.

## Fix

For a session of over 2 KiB there is no search. `Session::delta` finds where the oldest remaining answer starts in both versions, and logs only what is before and after those that remain.

## What it cost

Nothing that was measured. Each request still decodes and encodes its whole session, of up to 2 MiB. So the cell tells the gateway how much that was, and each 64 KiB counts against the player's rate
as one more task. That price is an estimate. A player who is far behind with large answers now gets `busy` sooner.
A session that moves to another cell is logged whole.

## Tests

`a_small_task_logs_little_however_many_answers_are_unacknowledged` logged 177 KB for each task without the fix. `a_large_sessions_delta_has_only_the_new_answer_whatever_is_in_the_others` checks the delta itself.
`a_task_of_a_session_with_2_mib_unacknowledged_counts_32_times_more` fails without the charge, and `a_session_of_2_mb_counts_against_its_players_rate_at_every_task` checks it on a real node.

The review's test passes. Its script, with 16 connections, was run again in the dev profile on a crowded machine:

| | his tasks a second | the node logged | cores | a bystander's median |
|---|--:|--:|--:|--:|
| late acknowledgements, in the review | 457 | 65.8 MB/s | 1.0 | 142 ms |
| late acknowledgements, now | 1,885 | 2.5 MB/s | 0.6 | 27 ms |
| prompt ones, now | 2,314 | 2.1 MB/s | 0.3 | 16 ms |

## Attempts to break it

The review's test was run again, and passes. `place_of_answer` was read against the session's fields, which have grown since: the new ones are at the end, so it still finds its place. Nothing else was tried.

With the charge in place, the script's 16 connections got 813 tasks a second, the node logged 0.8 MB/s, and the bystander's median was 12 ms.

An AI model that had written none of the fixes ran the review's scripts again on 06d371e, in debug builds on a crowded machine. On a `--secure` cluster, 16 connections made a node log 20 MB in ten seconds with late acknowledgements, and 25 MB with prompt ones. In both, honest players had 1,960 of 2,000 tasks answered and no `busy`.
Their 99% was 28 ms against 12. In the other script the node logged 0.9 MB/s against 4.1, and the bystander's median was 4 ms against 5. Large answers were too cheap: [free-bytes](free-bytes.md).
