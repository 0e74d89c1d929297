# marks-dropped-after-a-restart: a replica forgot the marks by which an absent voter is compared

Fixed.

## How it showed

Seed 7363673361 made no progress. Node 4 died as a follower, with a log that ended at entry 81, and the cell's leader was restarted. When node 4 returned it had lost its seat, and the cell had the mark of entry 50 but not that of 81.
So its replica was kept in doubt, and after a later `recover` it [blocked a seat](kept-replica-blocks-a-seat.md). Nothing was lost. The seed passed before replicas were [erased only on proof](erased-without-proof.md).

## Cause

A replica keeps marks from where each voter had got, which it learns from heartbeats. From a restart until the first heartbeat it knows of no voter, so a checkpoint in that time kept only the first mark of each term.

## Fix

With no news of any voter, it keeps the marks that follow the checkpoint from which it started, as it already did for one voter of which it had no news (`Marks::worth_keeping`).

## What it cost

Such a checkpoint carries up to 16,384 more marks, within the same bound as before. No format changes.

## Tests

The seed, which failed first, and `so_they_do_a_checkpoint_before_the_first_heartbeat` in `replication/marks.rs`.
