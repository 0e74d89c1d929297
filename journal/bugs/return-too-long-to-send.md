# `return-too-long-to-send`: a loan came back in a letter that no link would carry

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

Timers rewrote parts of a borrowed object of 1 MB, while one long task kept it borrowed. Afterwards every task on it was `unavailable`, as were many that needed those two cells, even after a restart. `status` said `ok`.

## Cause

A borrower keeps all its changes, and returns them in one letter. The whole value is logged again after eight times its size in changes, which starts that list afresh. But the writes that an entry logs as one were not counted. The letter had about 90 MB, a frame held 64 MiB, and letters are taken in order.

## Fix

Links carry packets of any length: see [`batch-too-long-to-send`](batch-too-long-to-send.md). Such a letter is in the borrower's books, so it is delivered after an upgrade.

Those writes now go by how much the books hold for the loan. A leader reports a cell that writes to it, and has taken none of its letters for twenty election timeouts.

## What it cost

A borrowed object that is written often is logged whole more often. That was not measured.

## Tests

`a_return_is_only_a_few_times_as_long_as_its_object_however_often_that_was_written`, in `crates/cell/src/leader/objects/mod.rs`, failed before the fix, with a letter 68 times as long as its object.

The case that showed it now passes: 30,000 timers in three tries, after which the object could be used and none of 60 other tasks failed.

The old build was also run until it had such a letter, and killed. The new one started on its folders, with links of 300 Mbit/s. All nodes were ready in 7 s, and 18 s later the object could be used and none of 60 other tasks failed.

## Attempts to break it

An AI model that had not written the fix tried. It had 15,000 timers rewrite a borrowed object of 1 MB, and killed and restarted a node during the loan, three times. The long task committed each time. The object could be used and none of 60 other tasks failed, also after a restart of all nodes.
