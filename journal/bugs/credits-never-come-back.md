# `credits-never-come-back`: tasks waited for seconds for a cell that was idle again

**Fixed.** It came with credits, and was in no release. No answer was wrong.

## How it showed

In the simulator's world of 40 cells, three seconds after the slow one had got rid of its load, tasks still stood in line for it in four other cells. Some were refused. It was 10 to 27% busy.

## Cause

A cell sends a mail of its own once it has read half of a peer's credits. It reckoned that half from what it grants now, which was 256 again. The peer had last been told of two, had used them, and heard nothing.
Its own inquiry waited for twice the lag that it had last heard of, and that was a second.

## Fix

Each account remembers the grant that was last sent.

## Test

`credits_come_back_though_the_reader_has_since_come_to_grant_many_more`, in `crates/cell/src/leader/peers/credits.rs`.
