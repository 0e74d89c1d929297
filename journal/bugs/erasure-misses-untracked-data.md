# `erasure-misses-untracked-data`: an erasure ended as a success, though it had missed data

The manual admitted it, and an AI model that sorted the open bugs of 92b0118b counted it as one.

## How it showed

A game ran without tracking, and then with it. An erasure ended, and `is_being_erased` said `false`. But the account's older ids with their replies, its timers, events and messages were still there.

## Cause

An erasure goes by the account's lists. A build without tracking keeps none, and nothing recorded that they were incomplete.

## Fix

**An erasure goes on only if the world says that its lists are whole.** That is one object, `@tracked`, and it is right for three reasons:

- It is made with a world that is founded with tracking, or by `track-accounts`, after that has visited every session, id and timer.
- It is made only once all nodes track. From then on the cluster refuses any other build, by the rule that indexes have. With `--track-accounts` an older build tracks too, so a release can still be undone.
- A build without tracking that restores a backup deletes it.

A message from a build without tracking has the very bytes of one that the game itself sent, and so has such an event of format 8. Nobody can tell whose they are, so the operator must choose: `--unsigned forget` or `keep`.
Format 9 gives the game's own events an empty name, so only older ones can hold an erasure up.

| option | why not |
|---|---|
| Count each account's unlisted ids in its `$usage`, and wait while there are any | It was the first fix, and is now deleted. It left messages, sessions and all of format 8, each with an expected failure |
| Count messages and sessions there too | Every message and login of a game without tracking would need another object, whose cell may be dead. That is just what [held up outside calls](dead-cell-stops-others-calls.md#it-came-back) |
| A mark alone | It misses a release that is rolled back to one without tracking. That was the objection to a mark, until indexes brought a way to shut such a build out |
| A mark that each node without tracking deletes at its start | The node would have to wait for that object's cell, or store data first |

## What it costs

No world of 92b0118b has the mark, so each that tracks accounts needs the command once, though it may always have tracked. Tracking cannot be turned off again, except by a restore. An erasure reads one more object.
An account that has used an id without tracking no longer keeps a usage for good.

At first an erasure still ended without [the reply to a read of such events](erasure-misses-an-unsigned-batch.md).

## Tests

These were the expected failures, and now go on to the erasure's end. The one for an event used to have an operator's event stand in for an old one, and now plants the old bytes.

- `an_erasure_does_not_end_while_a_message_from_a_build_without_tracking_is_kept`, and its twin for an event of format 8, in the test kit.
- `an_erasure_does_not_end_while_a_session_an_id_or_a_timer_from_a_build_without_tracking_is_kept`, on a real node.
- `an_erasure_does_not_end_while_an_id_that_format_8_stored_without_tracking_is_kept`, on what 92b0118b stored.

New are `a_backup_that_a_build_without_tracking_restores_is_no_longer_taken_to_be_tracked` and `a_build_without_tracking_is_refused_unless_it_goes_on_tracking_and_an_erasure_finds_what_it_read`.
