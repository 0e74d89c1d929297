# The lengths in a torn or damaged journal were believed

## How it showed

In two ways. In a build with debug assertions, such as a game under `cargo run`, a few of a review's simulated power cuts made the store set sound data aside. And fuzzing had shown that a damaged length makes a start reserve
up to 8 GiB, which aborts it where memory is not overcommitted.

## Cause

An item in `fjall`'s journal gives the length of its value twice. The engine asserts that the two agree, and allocates that much, before it looks at any checksum. A tear can fall between them.

## Fix

The store [reads the journal first](damage-cuts-the-log.md), and the engine sees only batches that are whole and pass their checksums.

## What it cost

Nothing more.

## Tests

`a_tear_inside_the_header_of_a_journals_item_is_no_damage`, in `crates/store/tests/damage.rs`, and `a_damaged_length_in_the_journal_reserves_no_memory`, in `failures.rs`. Both failed on the old store.
The fuzzer's target `folder` may now allocate 256 MiB, down from 9 GiB.

## Attempts to break it

About 5,000 more [power cuts](blobs-folder-not-synced.md#attempts-to-break-it) were run with debug assertions, and none was taken for damage. The fuzzer's corpus passes under its new limit.
