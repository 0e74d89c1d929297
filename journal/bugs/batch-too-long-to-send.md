# `batch-too-long-to-send`: one batch made a log entry that no link would carry

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

Three nodes, no fault, and 110 objects of 900 KB. Two tasks for each came together: one changed a counter, and the other replaced the contents. Within 15 rounds the cell committed nothing more, while `status` said `ok`. A power cut did not cure it.

## Cause

There were three.

- A frame held 64 MiB, and a longer packet was dropped each time that it was sent.
- A batch logs each object's later writes as one, after all its lanes have ended. It counted those only for what the object had grown by, and each lane then took even that off again.
- Heartbeats still passed, so nobody stood for election, and nothing looked at whether entries commit.

## Fix

A link now cuts any packet of over 256 KiB into pieces (`node/src/peers/pieces.rs`), so no length is too long, whatever made it. The store and backups keep lengths in 64 bits, and needed no change.
A heartbeat overtakes a backlog of entries. Otherwise an entry that takes longer to send than an election timeout would depose each leader that proposed it.

A batch counts the longest later value of each object, until it ends. A leader whose entries have not committed for ten election timeouts reports that as its trouble (`cell/src/replica/standstill.rs`).

## Wrong guesses

Counting an object's second write whole changed nothing: the test's entry still had 25.6 MB, since the lane took that off with the rest.

## What it cost

A receiver copies a long packet once more, to join its pieces. A batch that rewrites many large objects ends sooner. Neither was measured.

## Tests

These failed before the fix:

- `a_packet_of_any_length_arrives_whole`, in `crates/node/src/peers/link/tests.rs`
- `a_batch_that_changes_large_objects_a_little_and_then_replaces_them_makes_no_long_entry`, in `crates/cell/src/leader/tasks/parallel/tests.rs`, where an entry had 25.6 MB
- `a_leader_whose_heartbeats_are_answered_and_whose_entries_do_not_commit_reports_trouble`, among the simulator's scenarios

The case that showed it now passes 60 rounds, with 184,767 tasks in batches.

## Attempts to break it

An AI model that had not written the fix tried. It had batches rewrite 130 objects of 1 MB for 42 rounds, while nodes were killed four times and paused four times, and then killed all three. All nodes were ready after each fault, and all 130 objects could be used at the end. Slow links were not tried.
