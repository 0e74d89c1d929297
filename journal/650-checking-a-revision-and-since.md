# Checking a revision, and an index's `since`

## The problem

Two declarations were taken at their word. A [raised revision](130-a-declared-revision.md) promised that the build reads all that is stored, and a field that it missed inside a tagged enum was dropped at the next write. Format 6 was never compared at all.
An index's `since` promised that no upgrade changes its fields, and if one did, queries missed objects. So they did after a change of a default, and could after `recover`.

## Options

| option | verdict |
|---|---|
| Refuse to read an older value that would lose a name | No. A world of format 6 would not open whole |
| **Read it, and refuse changes until `drop_field` lists the name** | Built |
| Keep such a name, as `keep_unknown_fields` does for plain structs | No. The value would get this build's stamp, and the next read would trust it |
| Tell an alias from a removed field by reading the value without it | No. The two look alike when the value is the default, so a game would pass its tests and fail for a few players |
| Make every index not whole at each new version or revision | No. Some games raise the revision at each release, and it misses a default that changes |
| Look an object up in the index if its indexed fields are not as stored | Built, and [taken out again](bugs/query-misses-a-changed-object.md) |
| Have `recover` send a task that marks the indexes | No. Queries would run before it, and a crash would lose it |
| **Each index notes the last recovery before its filling** | Built. Every cell knows of a recovery before any is released |
| Let unknown fields live in a field of the value | No. A handler that assigns a fresh struct would erase them |

A restored world does not inherit its ancestor's recoveries, so it compares them with the indexes once, as it opens. The restore of a salvage leaves a mark for the same step.

## What it costs

None of this was timed.

- A value of a lower revision or of format 6 is encoded and compared when it is loaded, as one of another build always was. A type whose codec fits the stored bytes is spared that, and so is a build's own value.
- The sweep that fills an index writes the objects whose indexed fields are not as stored, or are stored under another name. It stops at one that has unknown fields which the type does not keep.
- An alias of a field in a tagged enum must be listed with `drop_field`.
- Queries wait for a sweep after each recovery, also one that lost nothing.

## What is left

A query can still miss a wrongly listed object. Only a sweep could find them all. In a set, names are only counted, for all items and for those that share a tag. So one untagged variant that gains a name can hide another that loses it. A first try counted only all items, and two old tests showed the gap.

An attack found two rough edges. A revision that filters items out of a list of a tagged enum is now refused, and the message names `drop_field`, which does not help there. A new version is the way. And after a recovery, a `sweep INDEX` without `--again` says "done", and `status` says nothing, while the queries' own message names the right command.

A new version still drops what the old type does not list. The runtime's own objects are not compared.

## Tests

| what happens | test |
|---|---|
| A value of format 6 has a removed field in a tagged enum | `an_older_value_with_a_removed_field_in_a_tagged_enum_is_read_and_is_changed_only_once_that_is_dropped` |
| An indexed field's default changes | `an_object_that_lacked_an_indexed_field_is_found_though_the_default_changes` |
| The world is recovered, or restored from a salvage | `after_a_recovery_no_index_answers_until_it_is_filled_again`, and `restored_indexes.rs` |

The cases of `revisions.rs` used to ask that a higher revision changes each value. Those that would lose a name now ask that it refuses.
