# unreachable-newcomer-wedges-the-planner: a new node that reaches only etcd is given work, and cannot be drained

**Open.** No task fails, but a cell can stay a replica short. It was found by an AI model that tested the system and had not written it.

## How it showed

n4 joined three nodes, with a firewall before its peer port. It was given a new cell, which was never founded, so two sound nodes stayed unready, and `status` pointed to `recover`.
When n3 died, one of its replicas went to n4, though a sound n5 was free. `drain n4` did not end.

## Cause

The planner takes a lease in etcd for health (`Survey::takers`). It never looks again at a cell that has a joiner, and abandons a cell that is being founded only for a node that is lost.

## The cure to try

Let a node report that it hears nobody, and give it nothing. Abandon a founding, and take a joiner's place back, when its node drains or has made no progress for `--replace-after-ms`. None of this has been built.

## Test

[Its case](../../testing/open-bugs/cases/unreachable-newcomer-wedges-the-planner.py) is expected to show it, in `make test`.
