# recover-chooses-after-restarts: `recover` chose between two branches if both survivors were restarted

## How it showed

It was suspected from reading, and then staged in the simulator. Two survivors have [forked logs](fork-across-terms.md), so `recover` waits. Both are restarted, and one's hellos are lost for a second. `recover` succeeded, and went on from the later term.

## Cause

Only the replica with the later commit can see the fork, in the other's hello, and a restart made it forget. It joined the muster before it had heard that hello again.

## Fix

A replica joins the muster of a decree only if it has heard every other survivor's hello within an election timeout (`Caller::has_heard_all_survivors`). Survivors say hello to all whom the decree names.
A replica remembers one fork. One with a lost node that has returned no longer takes the place of one with a survivor.

## What it cost

Each survivor must hear every other, and have the decree itself. It used to be enough that the lowest heard all. By reading, a survivor that is called too late makes `recover` wait for the next muster, 3 s by default.

## Tests

`nor_does_it_choose_if_both_are_restarted_while_it_waits` failed first, and again without the second rule. Its first version passed without the fix, since the caller itself could see the fork.

## Attempts to break it

By an AI model that did not write the fix. Two of three survivors lost each other's hellos, summonses, reports or foundings for 0.4 to 5.4 s, in 48 simulated runs that were not kept. `recover` finished within 10 s in each.
By reading, a blank replica is no survivor, and one that is led or has stopped held up a decree before too.
