# muster-summons-the-gone: after a power cut, most cells waited three seconds more than they had to

## How it showed

In `chaos run --seconds 90 --seed 9101`, all nodes lost power. 1.3 s after the last had come back, one cell of ten had held its muster. Then etcd lost power too, and five cells met [waits-after-a-wipe](waits-after-a-wipe.md#how-it-showed).

## Cause

The planner raises a roll's edition as each rebooted node reports its new lineage. That ends a muster that is under way, and those who had joined it take new identities.
The caller at once called another, on the hellos that it still had. Those named identities that were gone, so nobody answered, and the caller waited out its ten election timeouts. 92b0118b has the same code.

The nodes' logs show the two editions and the silence. That this was their cause is by reading, and the simulator does the same.

## Fix

A caller whose muster has been ended by etcd forgets its hellos. New ones come within 75 ms. To a muster that is as if they had been lost, so no rule changes.

## Test

`a_muster_that_a_new_edition_has_ended_is_called_again_at_once`, in the simulator's `late_founding.rs`, failed first.
