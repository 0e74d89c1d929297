# list-after-skips-keys: paging skipped keys

Found by an AI model that tested the system and had not written it.

## How it showed

A page ended with a name that had a line end in it. Its last line was given to `--after`, and two keys of five were never listed.

## Cause

The key was printed with an escape, which `--after` took literally.

## Fix

`--after` and `inspect` undo those escapes. A backslash is escaped only where it would pass for one, so other keys read as before. With `--json`, `--after` takes the key itself.

## What it cost

A key that has such an escape as its own text must be given as `list` prints it.

## Tests

`each_key_that_is_printed_names_its_object_and_the_page_after_it`, in `cluster/tests/cluster/exporting.rs`, failed before.

## Attempts to break it

An AI model that had not written the fix tried. It made 50 names at random from backslashes, line ends, NUL, U+2028, slashes and texts that look like escapes, such as `u000a`, `u005c` and `u+00a`. Paging one key at a time gave 50 pages, `inspect` found each key as it was printed, and `export` had the same 50 names.
