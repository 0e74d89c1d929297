# kit-passes-a-large-live-query: the test kit did not hold a live query to 512 objects

**Fixed.** It was found in 0.4 by a model that had not written the code.

## How it showed

A query that read 600 objects gave its reply in the kit, and ended with `too_large` on a node.

## Cause and fix

Only the cell counted the reads. They are now counted in `crates/api/src/live.rs`, which both use. A game's test of such a query now fails, as its players' watches did.

## A query could ask for a name

The same model saw by reading that a live query could have its cell make a new name, before it was refused for writing. A cell that is being retired may have no slot to make one in, and would have panicked. A rule for watching could do the same.
It was never seen on a node. Both now get `forbidden` before the cell is asked.

## Tests

Both failed without the fix: `a_live_query_may_read_512_objects_and_no_more` and `neither_a_live_query_nor_a_rule_asks_its_cell_for_a_name`, in `crates/unzoned/tests/kit/live.rs`.
