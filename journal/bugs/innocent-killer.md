# `innocent-killer`: a harmless call is barred if its node is killed twice while it runs

**Open.**

## How it showed

A node was sent `SIGKILL` during a slow call, and again during the same call after it had restarted. The call was then `runaway`. Since [`two-killers`](two-killers.md), that lasts until the node runs another build, or
`breadcrumbs/` is deleted. The refusal is explicit and changes nothing, and a timer stays pending.

## Cause

A process cannot learn who killed it. A call that runs to its end between the two deaths is cleared, so a busy task is in no more danger than a rare one: the second death must fall within
the first whole run of the very same call on that node.

## Fix

None yet. All that a node can know is the same for this call as for one that has its own process killed, which must be barred after two deaths. These were thought through, and none was built:

- Let the ban lapse, after twice as long each time. A timer that really kills would then take its nodes down again, which is [the worse bug](two-killers.md).
- Convict only if the attempt had allocated much, or the kernel has counted a kill for lack of memory. A handler that gets its process killed in any other way would go free.
- Try the call a third time in a forked process, and bar it only if that dies. This alone tells the two apart. But in a container that is killed as a whole, a real killer would take its node down a third time.

## What it cost

Nothing.

## Tests

`a_call_during_which_its_node_is_killed_twice_from_outside_is_not_barred`, in `crates/node/tests/process/runaways.rs`, is expected to fail.
