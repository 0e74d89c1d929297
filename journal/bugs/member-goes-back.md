# member-goes-back: a member in sight went back to an older state

## How it showed

An AI model that tested the system and had not written it found this. A member jumped over a tile, and then out of sight. Its watcher saw the jump, and then the member at its old place with its old look: 14 times in 830 jumps.

## Cause

An arrival outdates older copies only in the eight neighbouring tiles, but an eye spans three. When the newer copy went, the one in the lagging tile was shown again.

A member that lingers had a like fault. It is shown as its tile last had it, which may be older than what a watcher who has just resumed saw at another node.

## Fix

Each watch remembers how many hops each member had when it was shown, and is never shown fewer (`near/hops.rs`). It remembers for 10 s after the member has left: clients skip steps, so a quick leave and entry can look like one change.
To outdate in a wider ring of tiles would not do, since an older copy may reach the gateway after the newer one has gone.

A lingering member is shown only to watches that began before it was last in its tile.

## What it cost

32 bytes for each member in each watch, and one more pass over them for each look. That was not timed. A watch that begins during a crossing lacks that member until its new tile comes.

## Tests

`a_member_that_has_jumped_over_a_tile_and_gone_does_not_come_back_from_an_old_tile` and `a_member_that_lingers_from_before_a_watch_began_is_not_shown_to_it` each failed without its part. On real nodes, none went back in 1,405 jumps.

## Attempts to break it

An AI model that had not written the fix tried. It ran two storms of 90 s with jumps, vanishing members, cut links and faults of nodes, one with the clients of `298533c1`. No member went back in about 65,000 entries and changes, and every sight ended exact. But the fix has a regression: after a `recover` that loses a member's crossings, an open watch does not show that member again, in 3 runs of 3, where `298533c1` does (`member-hidden-after-recover`).
