# `copies-sent-again-and-again`: each repeated request sent another whole copy

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

100 players read objects of 1 MB over links of 1 Gbit/s. Commits fell from 200 a second to 17, and 40% of all tasks were `unavailable`, those of bystanders too. Eleven copies were granted for each commit.

## Cause

A waiting job asks again every 100 ms, and the owner answered each time with the whole value. Once a letter took longer than that, the wait fed itself, and all other letters queued behind.

## Fix

A request for a copy is ignored while the letter that grants it is unacknowledged. After that, a request means that the copy was lost, and is answered. See also [`readers-swell-the-owner`](readers-swell-the-owner.md).

## What it cost

Nothing that we know of.

## Tests

`a_copy_that_is_asked_for_again_while_it_is_on_its_way_is_sent_once`, in `crates/cell/src/leader/tasks/scenes/cargo.rs`, failed before the fix, with four copies.

The case that showed it now has 328 commits a second, no rejection, and 2,369 copies for 7,496 commits.

## Attempts to break it

An AI model that had not written the fix reports this.

Another tester had 300 players read 150 objects of 1 MB over links of 1 Gbit/s and of 200 Mbit/s, and killed and restarted a node in each run. There were 53,311 and 9,891 tasks, with no rejection. Nodes with 512 MiB peaked at 509 MiB.
