# What a player wrote could make an unfinished table look like damage

## How it showed

We found it by reading, while trying to break [another fix](damage-cuts-the-log.md), and staged it with a file that was made by hand. The store set all of its sound data aside.
A power cut or a full disk can strike every replica at once. A player would have had to fill objects with the right bytes, and be lucky in where the file ended.

## Cause

Before the engine opens its tables, the store looks at the end of each, for a count that would make the engine allocate without bound. A bad count was damage.
But a table that a crash has left unfinished can end within an object, whose bytes were then read as that count. Such a table is no part of the tree, and the engine only deletes it.

## Fix

A file with a bad count is moved to `objects/doubtful/`, and the engine judges. If the tree needs that table, it is missing, and the data is set aside, with the file. If not, the file is deleted.

## What it cost

Nothing.

## Tests

`an_unfinished_table_is_no_damage_whatever_it_ends_with`, in `crates/store/tests/damage.rs`, failed without the fix. `a_finished_table_whose_list_of_sections_is_damaged_is_set_aside_with_the_rest` shows that real damage is still found.

## Attempts to break it

Real tables, whose objects were full of the engine's markers, were cut short or filled up with zeros in 600 random ways, and 336 of them were given an end that points at a bad count. Each was put among a sound store's tables,
or in `doubtful/` as a crash after the move would leave it, or both. The store opened every time with all its data, and set nothing aside.

The engine's own recovery was read, and nothing was found. The engine refuses to open a tree that lacks one of its tables, and never reads a file that it does not list.
So a crash between the move and the opening ends in the same way at the next start.
