# `erased-name-stays-in-a-branch`: a removed key stayed in a branch of its map

Found by an AI model that tested the system and had not written it.

## How it showed

One player sent direct messages to 200 others, and 50 of those were erased. A later backup still named 5 of them, in the runtime's `@sent` map. So it was with a game's `SortedMap` whose entries `on_erase` had removed.

## Cause

A split copies a leaf's least key into the branch above, as a bound. Nothing replaced the bound when that key was removed. All three sorts of map share this tree.

## Fix

A bound is always the least key that is stored after it (`Tree::tighten`). After a leaf's least key is removed, and the tree has been mended, the bound is raised. Doing so before the mending would miss a leaf that is emptied, whose bound passes to a neighbour.

A bound that an earlier release left is raised when its leaf is next fetched for a change, even one that changes nothing. So removing a key again clears it.

## What it cost

About one removal in 40 also writes a branch, and more do if the values are large. The format is the same.

## Worlds that were harmed

`mend` goes through each `@sent` that it is given, and raises all its bounds: `mending_clears_the_erased_names_that_an_earlier_release_left_as_bounds_in_a_list_of_places`. It cannot do so for a game's maps, since it does not know how their keys are ordered. A second erasure clears those, if `on_erase` removes the key again.

## Tests

Both tests of `crates/api/tests/handlers/removed_keys.rs` failed without the fix. The case that first showed it now passes, in both forms.

## Attempts to break it

An AI model that had not written the fix checked 22,638 random operations on 8 ranked maps against a model, with values of up to 17 kB and runs of removals in both directions, while each of three nodes was killed. All answers, ranks and lengths were right. A later backup had all 2,116 keys that were left, and none of the 8,761 that had been given to a removal. Trees of an earlier release were not tried.

An AI model that had not written the fix had 298533c1 erase 514 of the 2,600 accounts that one player had messaged, on one real node. One name stayed in a backup, also after the upgrade, and none after `mend`, in each of two runs. The list could then be erased in full. It did not try several nodes, or faults during `mend`.
