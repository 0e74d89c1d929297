# kit-lacks-two-limits: the test kit let through what a node does not

**Fixed for services' answers, and open for quotas.** It was found in 0.4 by an AI model that tested the system, and had not written the code.

## How it showed

| the same tasks | the kit | a node |
|---|---|---|
| a service answers with 129 KiB | `Answered` | `Unknown` |
| 110 tasks set 1,000 timers each | all commit | the last 10 are `over_quota` |

## Cause

The size was checked in the node's HTTP client, and quotas are counted in the cell. The kit runs neither. It also took a redirect for an answer, which a node never does.

## Fix

`judge`, which both use, now decides on the size and on a redirect that cannot be followed. A kit's response has no headers, so that is any redirect there.

## What is left

The kit counts no quotas. That needs the cell's `run/quota.rs`, and its rules for when a timer is used up, to move to where both can use them. It has not been tried.

## Test

`an_answer_that_is_too_large_or_a_redirect_leaves_the_outcome_unknown_as_on_a_node`, in `crates/unzoned/tests/kit/outside.rs`, failed without the fix. `known_bug_an_account_has_its_quota_of_timers`, in `quotas.rs` beside it, shows the rest.
