# `left-flag-drops-a-live-field`: a build lost a field that it had

**Fixed.** It was found by an AI model that tested the system and had not written the code.

## How it showed

A release added `purse.gems`, was rolled back with `--drop-fields`, and was rolled out again with the flag still on. It started, and stored 500 gems. After a later release had been undone, it read `gems` as `None`, and its next write deleted them.

## Cause

Two guards failed. The check at a node's start took the most lenient of the kind's versions, so an old one that lacked the field excused the current one. And a read took the field out first, and then asked whether the build writes it. An empty field with `skip_serializing_if` is not written.

## Fix

A node refuses the flag if the kind's latest version, or a task of that name, has the field. A program that has two types of one version, and chooses as it starts, is still let in if any of its types lacks the field. To refuse it stopped the tests that run several builds from one program.

A read no longer hides a field from a type that can read it. The flag only excuses a name that is missing from what the build would write back. Fields are taken out first only if the value cannot be read with them, and then as few as will do.
To take out only the names that a struct has passed over would not have reached tagged enums, which serde reads out of sight.

It costs nothing without the flag. A dropped field now stays while the part around it is kept for another unknown field.

## Tests

`a_build_that_has_the_field_refuses_the_flag_though_an_earlier_version_lacks_it` and `a_build_keeps_a_field_that_it_has_though_it_leaves_it_out_when_it_is_empty`.
