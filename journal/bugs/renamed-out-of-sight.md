# `renamed-out-of-sight`: where serde hides a struct, an older build could read a renamed field as left out

It is what was left of [`renamed-option`](renamed-option.md). **Fixed for tagged and untagged enums, and for defaults. Open for a flattened struct's skipped fields, and behind several aliases in a large object.**

## How it showed

A variant of a `#[serde(tag)]` enum has `sword: Option<u8>`, with `skip_serializing_if`. A newer build renames it `weapon`, with an alias. The older build read a stored weapon as no sword.
The stored value was kept, and a change to it was `outdated`, but the task could act on the wrong answer. Untagged enums and flattened structs did the same. So did a field whose
default is a string, a list or a struct that is not empty.

## Cause

Serde copies such a value into a buffer of its own, and the type reads it from there. So the runtime never learns the names of the type's fields. It can only compare what is stored with what
the type writes. A field that is skipped left no trace in that, and whether a name was an alias was guessed from its value.

## Fix

- Serde does tell a serializer of each field that it skips. For the comparison, the writer notes them (`schema/writer.rs`).
- Whether a struct reads a name is found by trial (`schema/misread.rs`). The value is decoded again, with that name added twice to that struct, and with nonsense for its value. A struct that ignores the name reads as before.

With that, the rule is the one for structs that are in sight: one that ignores a stored field and lacks one of its own is `wrong_type`.

## What is still open

Serde does not pass on the skipped fields of a flattened struct, or of one that flattens another, and it never tells of a field with `skip_serializing`. Such a field is still read as left out after a rename.
Nothing in the bytes, or in any call that serde makes, tells that from a field that has been added. Left to try:

- Refuse every unknown field in such a struct. That is safe, but an older build could no longer read one to which a field has been added.
- Have `#[derive(Object)]` refuse `skip_serializing_if` beside `flatten`. It sees only the outermost type.

Until then, give the type a new version for a rename, which is always safe.

## What it cost

In tagged and untagged enums too, an older build now [refuses an added field beside a skipped one](skipped-looks-renamed.md). A value from which a name has been lost is decoded once more, and once for each trial.
There are at most 64, and fewer for a large value. After that a name is taken to be read, so a rename can be missed in a value that has many aliases. No encoding changed.

In the dev profile, on a crowded machine, 720 KB of tagged variants that are all read through an alias took 340 ms of CPU, and 200 ms with fc20509. 890 KB of them with unknown fields took 260 ms, and 100 ms.
So an object near the largest size, of that kind, may need a higher `--handler-cpu-ms` than the default of 250. One that fits its type took 20 ms in both.

## Tests

In `crates/api/tests/handlers/changing_types.rs`. The first two failed before the fix.

- `a_renamed_field_in_a_tagged_enum_is_not_read_as_one_that_was_skipped`
- `a_renamed_field_that_serde_hides_is_not_read_as_a_default_that_resembles_it`
- `keys_that_change_as_they_are_read_take_few_passes` guards the bound.
- `a_renamed_field_in_a_flattened_struct_is_not_read_as_one_that_was_skipped` is expected to fail.

## Attempts to break it

**A player could use up the trials.** One was made for each set of stored names, and a variant with six optional fields has 64 of those. With an alias in it, a bag of such items broke the fix in two ways:

- A renamed field behind them was read as left out.
- Beside a removed field of 900 KB, the object was decoded 131 times, which took 2 s in the dev profile. That is a runaway, though this was not run on a node.

A trial now counts for all values that are written with the same fields, skipped or not. So the type decides how many there are, except in flattened structs and in maps whose keys change on reading. Two structs with the same fields share their trials, even if their aliases differ.
`a_renamed_field_is_noticed_behind_items_of_many_shapes` and `a_large_field_that_was_removed_is_gone_over_in_few_passes` failed before.

Two things are left. An object of 900 KB gets three trials, so three aliases hide a rename: `a_renamed_field_is_noticed_behind_three_aliases_in_a_large_object` is expected to fail.
To refuse it would make sound objects unreadable, and more trials would make them runaways. Left to try: remember a type's trials from one read to the next.
And, by reading, a removed field does not count towards that size, so a type with about eight aliases can still be too slow beside a large one.
