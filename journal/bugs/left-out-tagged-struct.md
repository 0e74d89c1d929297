# `left-out-tagged-struct`: a tagged struct that would be left out cannot gain a field

Found by an AI model that tested the system and had not written it. It is open.

## How it showed

A struct with `#[serde(tag)]` gained a field, and the field that held it gained `skip_serializing_if`. In one run on a real node, an object whose stored struct would now be left out was `wrong_type`.

## Cause

A tag is [told from a renamed field](tagged-struct-beside-an-alias.md) only by being written again in its place. A struct that is left out writes no tag.

## Fix

None has been tried. The read is refused, so nothing is lost.

## Tests

`known_bug_a_tagged_struct_gains_a_field_though_it_would_now_be_left_out` shows it.
