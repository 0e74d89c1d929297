# watch-starved-by-renewals: a watch never started while its connection's other watches were being renewed

## How it showed

Seed 323732856997, in a sweep of new seeds at ef71067: "no progress: flag-1 is 1 long, but its flag was last seen as None", 100 s after the last fault. No value was wrong.

## Cause

The session's cell had one place for watches, and the connection had more renewals due than the cell could answer. Each answer made the gateway send two asks together: one that had met `busy`, and the next that was due.
The fix of [stuck-asks](stuck-asks.md) had sorted them by how often they had been sent. So the new one came first and took the place, and the old one met `busy` again, for ever.
With the default of 4,096 places, it takes a cell that stays full.

## Fix

Asks go oldest first. Only those that have met silence are still sorted by their copies, behind the others (`gateway/src/watches.rs`).

## What it cost

Nothing.

## Tests

`renewals_do_not_keep_a_watch_that_has_met_busy_from_starting` failed before the fix, with three watches never answered. The seed passes at ef71067 with only this change, and is in `failed-seeds.txt`.

## Attempts to break it

The seed and the 59 after it pass. By reading, an ask that met `busy` keeps its age and its place, and is the first to be hurried. A renewal that skips the queue is always younger, and an old ask that needs a lost cell falls behind
the others at its first silence. No new case was staged. The five-node case of [stuck-asks](stuck-asks.md) was run again on it.
