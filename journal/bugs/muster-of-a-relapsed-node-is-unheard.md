# muster-of-a-relapsed-node-is-unheard: two reboots in a row kept a cell down for 16 s more

**Fixed.** No data was lost. The simulator found it, in `strains+packed+large/10463280364`.

## How it showed

A cell had one replica. Its node lost power twice, ten seconds apart. Ten seconds later the map still had the node away, the cell said that it "needs etcd to found itself again", and `recover` said that the cell should recover by itself.

Three replicas fare no better, if all of them reboot twice in a larger world.

## Cause

[The rule for crash loops](crash-loop-is-never-replaced.md) counts a node's absence on through short lives. Once that has reached `--replace-after-ms`, the planner ignores the node until it has run for 16 s, so that its replacement is not called off.
It ignored the node's petition for a muster too. Yet a cell without a leader cannot replace anybody.

## Fix

Such a node is ignored only while each of its cells has a leader on another node (`control/src/planner/relapses.rs`).

## Wrong guesses

The drain in the seed had no part in it. Nor had [the rule for nodes that are cut off](unreachable-newcomer-wedges-the-planner.md), which once had a fault with the same signs.

## What it cost

While one of its cells has no other leader, a node in a crash loop counts as present during each life. Its other replicas are then given away between two lives.

## Test

`a_cell_is_soon_founded_again_though_its_nodes_are_taken_to_be_in_a_crash_loop`, in `sim/tests/scenarios/relapses.rs`, failed without the fix, with one replica and with three. The seed passes.

## Attempts to break it

An AI model that had not written the fix ran three real nodes with one replica for each cell and a `--replace-after-ms` of 8000. It killed two of them three times each, and started them without their notes, as after a reboot. A task that needs every cell committed within 1.5 s of each start, with the right counts. On ffc20696 the same script waited 17.4 s after each node's second start. Cells with three replicas were not tried.
