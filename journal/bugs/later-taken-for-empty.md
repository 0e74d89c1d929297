# later-taken-for-empty: `recover` took a busy node for one with an empty disk

## How it showed

A review of fc20509 suspected it from reading. It was then staged against the real `survey`, with a stand-in for the nodes: n3 is dead, n1 and n2 have the data, and n2 says `Later`. The survivors were n1 alone.
So n2, which might have had the last commits, would have been erased. It was not staged on real processes.

## Cause

A node said `Later` when it had no such replica, but also when it had not started it yet, or had too many queries under way. `recover` took all three for the first.

## Fix

To a `Look`, a node says `Gone` only if it runs no such replica and its store has no such cell. `recover` asks again while any node says anything else. After six seconds it names that node, and changes nothing.

## What it cost

A node that stays busy holds up a recovery until it is stopped. No encoding changed.

## Tests

`a_node_that_says_later_is_not_taken_for_an_empty_disk`, in `backup/src/recover.rs`, failed before the fix. The salvage test in `e2e/tests/cluster/recovery.rs` has nodes that really lack the cell.

## Attempts to break it

It was read, and nothing was found. A node that has not opened its store answers no query, so `recover` waits for it unless it is named as lost.

On four real nodes, two were killed and named as lost, and a third was paused. `recover --accept-data-loss` named the paused one, and changed nothing. No node that answers `Later` was staged on real processes.
