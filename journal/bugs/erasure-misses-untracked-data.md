# `erasure-misses-untracked-data`: an erasure ended as a success, though it had missed data

**Open for messages and sessions.** The manual admitted it, and an AI model that sorted the open bugs of 92b0118b counted it as one.

## How it showed

A game ran without tracking, and then with it. An erasure ended, and `is_being_erased` said `false`. But the account's older ids with their replies, its timers, events and messages were still there.

## Cause

An erasure goes by the account's lists. A build without tracking keeps none, and nothing recorded that they were incomplete.

## Fix

Every build already writes `$usage/ACCOUNT` with each timer and each id, for the quotas. So the evidence needs no further object:

- **Timers and calls.** The usage counts them exactly. If it has any once the list is empty, those are unlisted. This holds for older formats too.
- **Ids.** A build without tracking counts them in the usage, and `track-ids` counts them off.
- **Events** always name their player now. An erasure searches every part anyway, so it finds them.

An erasure that would miss something is stuck, and `stuck` gives the command to run. It waits before the events, since an unlisted timer can still run as the account, and emit or send more.
A recovery can lose an id and keep its count. `mend` of the usage is the operator's word for that.

| option | why not |
|---|---|
| A mark for a world that has always tracked, and else all erasures wait for `track-ids` | No world of 92b0118b has it, so the upgrade would stop the erasures of games that never ran without tracking. It also misses a release that is rolled back to one without |
| A mark that `on_new_world` leaves in a build without tracking | It misses all existing worlds, and that rollback |
| A mark that each node without tracking writes at its start | One minute of such a build would stop every account's erasure. And the operator's word would be all that ends it, with nothing checked |

None of these three was built.

## What it costs

In a game without tracking, an event holds its player's name, and an account that has ever used an id keeps a usage of a few bytes. An erasure with timers takes one more step.

## What is left

**Messages.** A message's task writes no object of its sender's, so there is no place for the evidence. To write one makes every message of a game without tracking need another object, whose cell may be dead. That is just what [held up outside calls](dead-cell-stops-others-calls.md#it-came-back).
Listing them by a timer instead costs a task for most messages of a busy channel. Neither was built. `known_bug_an_erasure_does_not_end_while_a_message_from_a_build_without_tracking_is_kept` is expected to fail.

**Sessions.** One that a build without tracking opened, and that has not resumed since, is on no list and in no usage. It keeps the account's name and its last replies until it expires, after an hour by default.
An independent test found that in all 15 accounts that had not logged out. The test above logs out first. Evidence would take another object in every login, as for messages, and was not built.
`known_bug_an_erasure_does_not_end_while_a_session_from_a_build_without_tracking_is_kept` is expected to fail.

**Ids and events that format 8 or earlier stored without tracking** left no evidence. Listing such an id also counts off a newer one, so an erasure that goes on in the middle of `track-ids` can miss the rest.
Such an event has the very bytes of one that an operator or a timer emitted, which an erasure must spare. Such an id's usage has those of an account whose ids have all been listed. So only an operator's word could end a wait for either, which is the first option above.
`known_bug_an_erasure_does_not_end_while_an_id_that_format_8_stored_without_tracking_is_kept` restores what 92b0118b stored, and is expected to fail. So is its twin for an event.
Others' events that have the account's name as their key stay, unless the game says `erase_events_by_key`. That is meant: the key may be a market's.

## Tests

`an_erasure_is_stuck_while_its_account_has_an_id_or_a_timer_that_is_on_no_list`, on a real node, and `an_erasure_finds_the_events_that_its_account_emitted_in_a_build_without_tracking`. Both failed without the fix.
