# `left-out-tagged-struct`: a tagged struct that would be left out could not gain a field

Found by an AI model that tested the system and had not written it.

## How it showed

A struct with `#[serde(tag)]` gained a field, and the field that held it gained `skip_serializing_if`. In one run on a real node, an object whose stored struct would now be left out was `wrong_type`.

## Cause

A tag is [told from a renamed field](tagged-struct-beside-an-alias.md) only by being written again in its place. A struct that is left out writes no tag.

## Fix

If the first search for tags does not help, two more give each missing field of such a struct a sample, and then another. At most one is the field's default, and a struct that differs from its default must be written.
A tagged enum's samples are its first two variants, if they need no fields. Only the tags are kept from those passes. A tagged struct whose fields are all zero or empty also counts as blank, so to leave it out needs no new revision.

To take a first field whose value is the struct's name for its tag would be simpler. But a renamed field may hold that very text.

## What is left

A new field that takes no sample besides its default still leaves the read refused: a checked string, or a tagged enum whose other sample needs fields. Nothing is lost, and a build that does not skip the struct reads it.

**No safe fix is possible for that.** Take the stored `{"rank": {"is": "Rank"}}`, and two builds in which `Rank` has one checked field, `title`, and is left out while that has its default.

| build | `is` was | the right answer |
|---|---|---|
| `Rank` has `#[serde(tag = "is")]` | the tag | the default title |
| `Rank` has no tag | the title, under its old name and from before the check | `wrong_type`, or the title would be lost |

Serde derives the same `Deserialize` for both. Their `Serialize` differs, but is called only for a value that is not the default, and the field's own check decides which those are. No finite list of samples passes every check.
This one refuses the stored text too. So one answer must do for both, and only a refusal loses nothing.

## What it cost

A value that is `wrong_type` is decoded at least twice more.

## Tests

`a_tagged_struct_gains_a_field_though_it_would_now_be_left_out` and `tagged_structs_that_would_be_left_out_gain_fields_of_all_sorts_and_a_rename_is_still_refused` fail without the fix, as does `a_tagged_struct_that_would_be_left_out_gains_a_tagged_enum`.
`known_bug_a_tagged_struct_that_would_be_left_out_gains_a_field_that_takes_no_sample` is the first build of the table, and `a_renamed_field_that_holds_the_name_of_its_struct_is_not_taken_for_a_tag` the second.

## Attempts to break it

An AI model that had not written the fix stored 400 random objects with tagged structs, nested and in lists and maps, and changed them with a build that adds fields and leaves defaults out. None was misread, and all 200 with a renamed field were refused. Of 100 that only gained fields, 82 worked. The other 18 were `outdated`, since a struct that would be left out had a default that is not blank.

An AI model that had not written the fix later tried the samples of tagged enums on a real node. Three objects whose tagged struct gained such an enum were read rightly, and one of them would now be left out. Three with a renamed field that held the struct's name were refused.
