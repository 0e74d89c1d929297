# space-stays-after-growth: a node that gave most of its objects away kept their space

## How it showed

One node was joined by three, and gave them 72% of its slots. Its objects took about 400 MB before, and exactly as much a minute after.

## Cause

A deletion reaches the store only in a checkpoint, and a checkpoint was due only by the size of the log. Giving away 300 MB logged about 6 MB, and a resting cell logs next to nothing. The game's own deletions were no different.

## Fix

A replica counts the deletions that it has entered since its last checkpoint (`replica/ledger.rs`). One brings on a checkpoint after ten minutes, and thirty or more after 20 s.
The wait begins again whenever the cell has logged an eighth of a checkpoint, since each move in a spread world is a deletion, and a busy cell writes checkpoints anyway.
To count their bytes would be exact, but a follower does not know them without reading the store.

The same run now goes from about 420 MB to under 70% within the minute. It was at 250 and at 176 when the script stopped looking.

## What it cost

A lightly loaded cell that keeps deleting, as timers do, writes a checkpoint every 20 s.

## Tests

`a_quiet_cell_frees_the_space_of_what_it_has_given_to_new_cells`, in the simulator, failed without the fix.
