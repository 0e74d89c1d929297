# raft-counts-other-voters: Raft and `Membership` disagreed on who votes

Found by reading the use of the `raft` crate. No loss was seen.

## How it showed

A voter that heard of a muster with an anchor had three outgoing voters for Raft, where the membership had one. With five replicas, two voters that were kept from before
could then elect and commit without the anchor. The floor still protected the commits.

## Cause

Raft becomes joint only from its present voters. On the way there, only those were removed who were no members at all. A voter that was in the new `voters` and not in `outgoing` stayed, and became outgoing.

## Fix

Those are removed too, and come back with the joint change. After each change, an assertion compares Raft's three sets with ours.

## Test

`raft_counts_the_voters_of_a_muster_whatever_it_counted_before` tries all 62,500 pairs of memberships of four replicas. It failed without the fix.
It also found a second case, which the reading had missed: between two joint memberships with the same voters, Raft kept the old learners.
