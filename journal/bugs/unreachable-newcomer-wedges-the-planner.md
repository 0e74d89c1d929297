# unreachable-newcomer-wedges-the-planner: a new node that reaches only etcd is given work, and cannot be drained

**Fixed.** No task failed, but a cell could stay a replica short. It was found by an AI model that tested the system and had not written it.

## How it showed

n4 joined three nodes, with a firewall before its peer port. It was given a new cell, which was never founded, so two sound nodes stayed unready, and `status` pointed to `recover`.
When n3 died, one of its replicas went to n4, though a sound n5 was free. `drain n4` did not end.

## Cause

The planner took a lease in etcd for health. So an old node that reached only etcd was never replaced either. It stayed on the rolls, and another node's reboot then stopped its cells.

## Fix

A node none of whose replicas leads or is counted probes the nodes that share its cells, or others if there are none (`host/src/reach.rs`). If no echo comes for 5 s, it reports that it is cut off. An echo takes both directions.
A newcomer counts as cut off from its start until its first echo, and is not ready meanwhile.

The planner treats such a node as if it had no lease (`control/src/planner/cut_off.rs`). All else follows from the rules for a dead node: it is given nothing and leaves the rolls, and after `--replace-after-ms` its unborn cells are abandoned
and its replicas rebuilt. That also frees a world that is wedged already. The last survivor of its cells hears nobody either, so a node is not counted as away while none of its cells has gone on without it.

The report also proposed to take a joiner's place back when it makes no progress. That would have to tell a long rebuild from a hopeless one, and was not needed.

## What it cost

A node that is cut off sends its probes four times a second. Other nodes send nothing more than they did, but for a newcomer's first probes.
An idle spare learns that it is cut off only when it is given a replica, so that rebuild is late by 5 s and `--replace-after-ms`.

A node counts as present if it reaches any that shares a cell with it. So a partition that leaves two replicas of one cell on its smaller side is waited out, and nobody is replaced.

## Wrong guesses

At first any node's echo would do. The nodes of a zone that is cut off would then have vouched for each other.

The first fix could also stop a world of one replica for good. A node that had been away rebooted, heard no echo, and so the planner never read its petition for a muster. One seed of 700 showed that, `refusals+moves+watchers+packed/50932451`.
A node with a petition or an objection is now never cut off.

## Tests

Four tests in `sim/tests/scenarios/cut_off.rs` fail if no node reports that it is cut off. They play two newcomers, a spare, an old node that is deaf or mute, and a reboot beside one. A fifth plays a zone.

In the case that showed it, the three sound nodes now stay ready, and the drain ends at once.

## Attempts to break it

An AI model that had not written the fix tried. It added two newcomers at once in five worlds: behind a firewall, with one of them restarting, cut off one or three seconds after their start, and advertising a dead port or another node's. Each time a dead node's replicas went to the sound spare, and the drain ended at once. Eight cuts of two to five nodes of five healed within 7 s, and a last survivor was recovered in four worlds of four, and rejoined in a fifth. `drain` does not count such a survivor as live, so it refused to drain the dead nodes before `recover`, which it used to allow.
