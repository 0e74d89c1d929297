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

Such a checkpoint carries up to 16,384 more marks, within the same bound as before, and the later ones keep them. No format changes.
A cell of one replica sends no heartbeats, so it pays this from its founding and again with each restart, though it has no absent voter: about 0.2 MB in each checkpoint at first, and 0.8 MB after three restarts.
Four such restarts can push out older marks, which used to stay.

## Tests

The seed, which failed first, and `so_they_do_a_checkpoint_before_the_first_heartbeat` in `replication/marks.rs`.

## Attempts to break it

By an AI model that did not write the fix. The numbers are from a test of `Marks` alone, with and without the fix, which was not kept. No cluster was run, nor the seed.

- The unit test fails without the fix, and passes with it.
- **The checkpoints of a cell of one replica grow.** With 20,000 entries between restarts, their marks took 180 kB, 377 kB, 573 kB, 770 kB and then stayed at 786 kB, which is the bound of 65,536 marks. Without the fix they took 12 bytes.
- **It can push out marks that matter more,** since the oldest go first. Those saved for an absent replica outlasted three restarts, each with 20,000 entries and a checkpoint before any heartbeat, and were gone after the fourth. Without the fix they stayed.
  With 1,000 entries each time, five restarts added 5,000 marks and pushed out none. A replica whose marks are gone is kept in doubt, or [preserved and then replaced](snapshot-without-proof.md) if it has a seat: `so_it_is_though_four_restarts_have_pushed_out_its_marks`.
  While the absent replica is still a voter, the same four restarts push them out with or without the fix. So this is new only for one that has lost its seat, in a cell that has one replica left or that keeps checkpointing before its first heartbeat.
- By reading, the first marks of terms are not pushed out, and a learner is like a follower: every heartbeat tells of all voters, whoever it is sent to.
