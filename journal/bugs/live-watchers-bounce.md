# live-watchers-bounce: watchers were sent to and fro between two cells

**Fixed.** It was found in 0.4 by a model that had not written the code. It was a hang, and needed no fault.

## How it showed

4,000 players at one node watched eight lists whose objects changed in several cells, 10 ms apart. After all writes had stopped, some lists showed nothing for up to 20 s, while the rule was asked 70,000 times a second.

## Cause

A permit holds in one process, so when a query moves, its watchers are judged again and join a second query. The first stayed in the cell that turned it down, for as long as it had a watcher.
If the second moved back meanwhile, each sent its watchers to the other, until one happened to be empty.

## Fix

A watcher that has been judged again brings its query to the cell that has judged it, where its permit holds. Only the first watcher of an audience used to name a cell, and only to a query that did not exist yet.
A query then stays for 2 s, and 2 ms more for each such watcher. So its moves cause at most 500 asks a second.

## Cost

A query that has just moved, or has met a new leader, may run for some seconds in a cell that has to copy its objects.

## Tests

Both failed without the fix: `watchers_that_are_judged_in_turns_are_not_sent_to_and_fro_between_two_cells` and `a_query_whose_objects_change_in_two_cells_has_its_watchers_judged_seldom`, in `crates/gateway/src/tests/live.rs`.
The first one's first form had two watchers, and passed without the fix, since one query was always empty. It needs four.
