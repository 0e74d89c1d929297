# `renamed-option`: an alias on an `Option` made objects unreadable in a rolling upgrade

## How it showed

A newer build renamed `sword: Option<String>` to `weapon`, with an alias. The older build read a hero who had a weapon as having no sword. Its next write stored
`sword: nil` beside `weapon`, and from then on the newer build failed with `duplicate field`. A review of fc20509 found it.

## Cause

A struct that lacks one field and has an unknown one is meant to be refused. But the reader learned of a missing field only when serde complained, and
serde does not complain of an `Option`, or of a field with a default.

## Fix

A struct that has an unknown field is offered each of its names that is not stored (`schema/fields.rs`). If it asks for the value, the field is
missing, and the read is `wrong_type`. If it reports a duplicate, the name is only an alias of a field that is there.

In tagged and untagged enums and in flattened structs, serde reads out of our sight. There the stored value is compared with what the type made of it,
and a struct that ignores a stored name and lacks one of its own is refused (`schema/misread.rs`).

## What it cost

- An older build refuses an object that has an unknown field, if `skip_serializing_if` has left out one that it knows. The bytes are the same as after a rename. That is [open](skipped-looks-renamed.md).
- So does a build whose type has dropped a field without a new version, and has gained an `Option`. The documents already said so. Listing the old field
  again makes such objects readable.
- Reading an object with an unknown field takes one more pass for each alias, and one more comparison.

No encoding changed. [Some cases out of our sight](renamed-out-of-sight.md) were fixed later.

## Tests

In `crates/api/tests/handlers/changing_types.rs`:

- `a_renamed_field_that_may_be_left_out_is_not_read_as_left_out`, in six shapes, and `a_renamed_field_in_a_tagged_enum_is_not_read_as_its_default`. Both failed before the fix.
- `an_alias_or_a_tag_is_not_taken_for_a_rename` guards against refusing too much.

The first case, in the test kit, now passes.

## Attempts to break it

Twenty-five types, in five families, were each put in six shapes: a struct, a variant, three kinds of enum that serde buffers, and a flattened struct. Each read and changed what each other of its family had
written, with fc20509 and with the fix, and the outcomes were compared. No type refused what it had written itself. Adding a field worked in both directions, but for [`skip_serializing_if`](skipped-looks-renamed.md).

**The comparison refused three kinds of honest change that fc20509 read,** because it guessed from the values whether a name was an alias:

- an alias whose value is converted as it is read,
- a field that is still read but no longer written, beside a new one,
- a field that is written but never read, beside an unknown one.

It now [finds out by trial](renamed-out-of-sight.md). `a_field_that_is_only_read_or_only_written_or_converted_is_not_taken_for_a_rename` failed before that.

**In a timer's arguments, the renamed `Option` was still read as `None`:** see [timer-misreads-arguments](timer-misreads-arguments.md).
