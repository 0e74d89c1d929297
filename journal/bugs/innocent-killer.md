# `innocent-killer`: a harmless call is barred if its node is killed twice while it runs

**Open.**

## How it showed

A node was sent `SIGKILL` during a slow call, and again during the same call after it had restarted. The call was then `runaway`. Since [`two-killers`](two-killers.md), that lasts until the node runs another build, or
`breadcrumbs/` is deleted. The refusal is explicit and changes nothing, and a timer stays pending.

## Cause

A process cannot learn who killed it. A call that runs to its end between the two deaths is cleared, so a busy task is in no more danger than a rare one: the second death must fall within
the first whole run of the very same call on that node.

## Fix

None yet. Left to try:

- Let the ban lapse, after twice as long each time. A timer that really kills would then take its nodes down again, ever less often.
- Note in the breadcrumb how much the attempt has allocated, and convict only for that. A handler that gets its process killed in any other way would go free.

## What it cost

Nothing.

## Tests

`a_call_during_which_its_node_is_killed_twice_from_outside_is_not_barred`, in `crates/node/tests/process/runaways.rs`, is expected to fail.
