# tagged-struct-beside-an-alias: two changes of a type that are each allowed make an object unreadable

**Open.** Nothing is lost. It was found by an AI model that tested the system and had not written it.

## How it showed

A struct with `#[serde(tag)]` gained a field with a default, and the field that held it was renamed with an alias. Every read was then `wrong_type`, even with a raised revision. Without the rename it was read.

## Cause

By reading, the check of stored names takes the tag for the old name of a renamed field, and `has_every_name`, in `api/src/schema`, knows no aliases.

## The cure to try

Teach `has_every_name` the aliases. None of this has been built.

## Test

[Its case](../../testing/open-bugs/cases/tagged-struct-beside-an-alias.py) is expected to show it, in `make test`.
