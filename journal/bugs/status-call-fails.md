# status-call-fails: a failed call for etcd's status counted as "not restored"

## How it showed

A review read it in `control/src/etcd/client.rs`. Only etcd's status shows a `snapshot restore`. A node asked once for each lease, and after a timeout or a refusal it believed the restored map.

## Fix

In `control/src/etcd/restores.rs`. The planner asks when it is elected, and before each plan that it writes.

- If the call fails, it writes nothing, and starts again with a new lease.
- If etcd says that this user may not ask, it takes a restore for granted, once. A restore breaks its contact with etcd, so each restore is followed by a new planner.

The map's [term](../140-a-map-is-believed-for-one-term.md) also names etcd's cluster id. So a restore onto other addresses, or with another `--initial-cluster-token`, needs no status at all.

## What it cost

One small call before each write of the planner's, where each node used to make one for each lease. Without the right to ask, each change of planner costs what an election in etcd does.

## Tests

On a real etcd that is restored to the same cluster id and term, behind a proxy that refuses the call. Both fail without the fix.

- `a_status_call_that_fails_does_not_count_as_no_restore`
- `a_planner_that_may_not_ask_for_the_status_assumes_one_restore_and_goes_on`
