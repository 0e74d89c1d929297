# rebuild-drowns-in-repeats: a rebuild over a slow link sends the same chunks again and again

**Fixed.** Nothing was lost, but the cell stayed a replica short. It was found by an AI model that tested the system and had not written it.

## How it showed

A node of an idle world of 200 MB got an empty disk, behind a link of 100 Mbit/s. After 100 s the link had carried 1,250 MB, the node had 80 MB, and it was not ready.
With `--election-timeout-ms 2000` it was ready after 19 s.

## Cause

A pull of a chunk was repeated at each election timeout, and the leader answered each repeat with the whole chunk (`replica/src/snapshot.rs`). Once a chunk took longer than that, the queue only grew.
When it took 30 s, the pull started again from nothing. The books were pulled in the same way.

Catching up from the log had the same fault. Until a replica acknowledges something, Raft sends it the same megabyte of entries at each heartbeat.

## Fix

Each piece is sent once. A repeated pull is answered by a few bytes, `Sent`, which queue behind the piece. Only if those arrive without the piece was it lost, and the receiver then asks under a new ticket.
A pull is no longer given up while its sender still leads and the snapshot is still needed.

Likewise, Raft's repeat of more than 4 KiB of entries is replaced by an empty append that follows on from them (`replica/src/probes.rs`). If that is rejected, they are sent again.

The report proposed waits that grow. Those would guess at the link, still repeat the first chunks, and be slow after a real loss.

## What it cost

A lost piece takes one more round trip to replace, and lost entries one more heartbeat. There is a new message between nodes.

## Tests

In `sim/tests/scenarios/slow_links.rs`, `a_piece_of_a_snapshot_that_takes_a_minute_to_arrive_is_sent_once_and_is_of_use` failed before the fix with 197 copies,
and `the_entries_that_a_replica_has_missed_are_not_sent_again_while_they_are_on_their_way` with 101. `a_piece_of_a_snapshot_that_was_lost_is_sent_again` passes with and without it.

On real nodes, a link of 16 Mbit/s now carries 32 MB to rebuild 30. Under load it also took the fix of [overtaken-appends-are-dropped](overtaken-appends-are-dropped.md).

## Attempts to break it

An AI model that had not written the fix tried. It brought a node back 34 times behind a link of 30 Mbit/s under load, with an empty, old or stale disk, 14 times with 1% of packets lost. In 25 of them a node was also killed, stopped or paused meanwhile. Each was ready within 18 s, and none took more than 58 MB of the link for a world of some 25. None of 33,000 commits was lost.
