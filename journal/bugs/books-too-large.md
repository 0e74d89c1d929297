# books-too-large: a replica could not be rebuilt while its cell's books were over 64 MiB

## How it showed

In a review of fc20509, one cell came to keep 350,000 objects with long names. Then a node's disk was emptied. Its replica of that cell
had not caught up after 90 s, in an idle cluster, and nothing was logged.

## Cause

The books have a title for each object that is away from home, and no limit. A snapshot's objects were pulled in chunks, but its books were in
Raft's one message. That was too long for a frame, and was dropped each time.

## Fix

Raft's message only names the checkpoint. The receiver pulls the books piece by piece, at the snapshot's rate, before it pulls the objects, and puts them back into the message before Raft sees it.
The sender holds on to those books while they are being pulled, so a new checkpoint does not make the receiver start over (`cell/src/replication/snapshot.rs`).
A packet that is too long is now logged as an error.

## What it cost

Two new messages between replicas, `PullBooks` and `Books`, and one more round trip for each snapshot. A sender may hold an older checkpoint's books in memory for each replica that is pulling.

## Tests

`a_replica_is_rebuilt_though_its_books_are_larger_than_a_frame`, in `sim/tests/scenarios/slots.rs`, has a limit of 3 MiB on a packet. Before the fix it failed with one of 7 MB.
Every snapshot in the simulator now takes this path, in pieces of the size that its seed draws.

The first case was run again on real processes, with 350,000 objects kept. The emptied node was ready after 10 s.

## Attempts to break it

- Pieces were lost, repeated and late, and the leader died among them. The replica caught up (`large_books_are_pulled_though_pieces_are_lost_and_repeated_and_the_leader_changes`).
- Under load, the log was not kept while the books were pulled. That is `books-outlast-the-log`, and is fixed.
- From reading, a backup fetches the books over HTTP, where a frame's limit does not apply.
