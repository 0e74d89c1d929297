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

## Attempts to break it

An AI model that had not written the fix tried. It was tried in 2 runs of about 10,800 steps by up to 16 members around the corner of four tiles, with paused nodes, and then a `recover` that lost crossings, far jumps and four new members. At all 10 checks the open watches equalled `in_sight`, also when nobody had moved since the recovery. Before the recovery no member went backwards.
