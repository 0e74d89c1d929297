# `readers-swell-the-owner`: many readers of large objects made their owner take seven times its memory

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

1,500 players read objects of 1 MB. Nodes with `--memory 512MiB` grew to between 2,100 and 3,650 MiB, and had 13 to 23 changes of leader in 45 s.

## Cause

Besides [the repeated copies](copies-sent-again-and-again.md), nothing bounded the values that were on their way to other cells. They are in no log entry, so the bound on those did not count them.

## Fix

A leader counts the values in each cell's unacknowledged letters (`cell/src/leader/commit/cargo.rs`). From 4 MiB on, requests for loans and copies wait in a backlog, oldest first, and keep no object in memory (`lending/backlog.rs`). A task that travels leaves such objects behind.
Values of up to 16 KiB have 4 MiB more, so bystanders do not wait. With 64 MiB on its way to all cells, each window shrinks to 256 KiB.

A request is answered `busy` if older ones wait for 64 MiB, or one of them has waited for a second.

## What it cost

Large objects move from one cell to another at no more than 4 MiB for each round trip and two commits. Over long distances that is slower than the link.

## Tests

In `crates/cell/src/leader/tasks/scenes/cargo.rs`. These failed before the fix:

- `only_a_few_large_copies_are_on_their_way_at_once_and_a_small_one_does_not_wait_for_the_rest`
- `readers_who_would_wait_long_for_their_copies_are_told_busy`

In the case that showed it, nodes now peak at 417 to 590 MiB, with no rejection and no change of leader.

## Attempts to break it

An AI model that had not written the fix reports this.

Another tester had 300 players read 150 objects of 1 MB over links of 1 Gbit/s and of 200 Mbit/s, and killed and restarted a node in each run. There were 53,311 and 9,891 tasks, with no rejection. Nodes with 512 MiB peaked at 509 MiB.
