# planner-loses-its-lease: in a very large cluster, a lost zone was never rebuilt

**Fixed.** Nothing was lost, but the cells stayed a replica short.

## How it showed

While [staging lost leases](../111-suspicions.md#leases-at-1000-nodes) at 999 nodes, where it does not happen. A real node was then run on a real etcd, with the records of 3,000 nodes of two cells each, and one zone of three lost.
It became the planner, and lost its lease three times in a row. In 120 s no replica was given to another node.

## Cause

The task that renews a node's lease also made the plans. A lease lasts 5 s, and a plan is written only under the lease in which it was made. The next planner has the same work to do, and fails in the same way.
The node's admin port waited too.

A plan takes time in proportion to the cells that it places, times the nodes. In a release build, on a crowded machine:

| nodes, and cells on each | a lost zone | twice as many cells |
|---|--:|--:|
| 999, 3 | 0.8 s | |
| 999, 8 | 1.4 s | 1.6 s |
| 4,095, 2 | 12.5 s | 8 s |
| 8,190, 1 | 28 s | |

## Fix

The plan is made on another thread (`etcd/planning.rs`). In the same staging the node kept its lease, and the rebuild was written in its first plan.

**Why it is safe.** The write has the same guards: the map has not changed, and this lease still holds the planner's key. The reports that a plan goes by may now be older, but they could always change before the write, and no rule counts on their age.

## What it cost

One more copy of the map for each plan. Plans are no faster. While one takes over 5 s the planner cannot tell how long other nodes have been away, so a second loss is dealt with later, and a muster waits for the plan that is under way.

## Tests

`the_thread_that_renews_the_planners_lease_does_not_make_its_plans`, with 1,500 nodes on a real etcd. It compares processor time, so that it need not wait for a lease to run out. Before the fix that thread worked for 81 ticks, where a plan took 61. After it, for 4.

## Attempts to break it

An AI model that did not write the fix ran a test that is not kept, with 3,000 nodes on a real etcd and plans of about 3 s. During a plan, the planner's key was overwritten, or its lease was revoked and the key taken, or the node's handle was dropped.
No plan was written in the next 11 s. In the first two cases the key was then freed, and the node wrote the rebuild under a new lease.

From reading: a plan cannot be cancelled, so it runs to its end beside the next lease's, and is thrown away with its planner. A node that stops does not wait for it, and a panic on that thread stops the node as any other does.
