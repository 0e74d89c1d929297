# `member-hidden-after-recover`: after a recovery, a member in sight stayed hidden from open watches

Found by an AI model that tested the system and had not written it.

## How it showed

A member crossed between tiles in a stretch that `recover` gave up. A watch at a node that outlived the recovery never showed it again, while a new watch did. It came with the fix of [member-goes-back](member-goes-back.md), so no release had it in this form.

## Cause

A gateway took a copy with fewer hops for the older one, but a recovery takes hops back. Two older rules had the same flaw: a copy that a neighbour had outdated stayed so, and a member lingered until a tile reached a count of crossings that had been lost.

## Fix

Hops and crossings now say nothing about a tile that was asked for after they arrived, which the feed's rounds tell (`gateway/src/near`). A recovery starts new feeds, so the sight is exact as soon as the tiles have come again.

Forgetting the higher count after 10 s would have hidden the member for that long, and let a tile that lags for longer show an old copy. We did not build that.

## What it cost

Eight more bytes for each member in each watch, and a search of up to nine tiles when a member enters or crosses. That was not timed.

## Tests

`a_member_whose_crossing_a_recovery_has_lost_is_seen_where_it_was` and `a_member_that_a_recovery_has_lost_during_its_crossing_does_not_linger` failed before the fix. The case that first showed it now passes.
