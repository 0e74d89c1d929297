# `diff-lists-unchanged-objects`: `diff` and `history` took another order of a set or a map for a change

Found by a model that had not written the code.

## How it showed

Twenty objects had a `HashSet`, and a `HashMap` with pairs for keys. One was changed, and the others were stored again with equal values. `diff` printed all twenty, and `history` four lines for one that had never changed.

## Cause

The commands compared JSON, and ignored order only in its objects. Such a map is printed as a list of pairs, and a set is stored as a list.

## Fix

They also compare the stored values, with every map sorted (`api/src/schema/sorted.rs`). To find the sets, a value is read by the game's type and written again by the writer that already marks sets for comparing builds.
That writer also marks an `IndexSet`, and any list in a flattened enum, whose order may be meant. So the mark now says whether the order is chance, and only those lists are sorted.

## What is left

A set still counts by its order where no type shows it: in a value of a `Map` or a `Queue`, in a timer's arguments, in a flattened enum, in an object that this build cannot read whole, and in a type that writes its items one by one. Then an unchanged object is printed. A change is not missed.
[`diff-lists-unchanged-objects.py`](../../testing/open-bugs/cases/diff-lists-unchanged-objects.py) shows that for a `Map` and a flattened enum, and is expected to fail.

## Test

`the_order_of_a_list_is_a_difference_and_that_of_a_set_or_a_map_is_none` failed with the new comparison taken out.
