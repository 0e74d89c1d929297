# `too-deep`: what had committed could not be read again

## How it showed

A player put a bag into a bag 600 times. Every task committed, and the leader went on reading the vault from its cache. After a restart it was
`wrong_type: depth limit exceeded`, for good. Only release builds did this. Values in collections did it in every build, and so did any value that
serde can write but not read, such as a `u128` in a tagged enum. A review of fc20509 found it.

## Cause

The decoder stops at 1,024 levels, and the encoder has no limit. Only debug builds read an object back before it committed, and nothing read
back the keys and values of collections.

There were three more cases. The decoder does not count enums, so a chain of those grew until reading it overflowed the stack. An older build that
meets an unknown field uses a second decoder, which stopped at about 510 levels. And a release build cached the value that the handler had left, so
`Some(None)` was `Some(None)` until a failover, and `None` after it.

## Fix

- Every build reads back every object, and every value and new key of a collection, before the task commits. What does not come back is
  `bad_value`, and so is a key that comes back as another. The cache holds what was read back.
- A stored value may nest 1,000 deep (`nesting.rs`, which counts enums too and does not recurse). More is `too_large`. One that was stored deeper
  is read as before, and can be changed as long as it gets no deeper.
- The second decoder goes as deep as the first.

A timer's arguments were already read back in every build, with a limit of 64 levels.

## What it cost

One decoding, and one walk over the bytes, for each object that a task writes. In `examples/attempt_cost`, optimised, in two runs on a crowded machine, a task that writes
two objects of 2 KB went from 0.7 to 0.9 µs to 1.1 to 1.4 µs. One that writes an object of 256 structs went from 2 to 3 µs to 12 to 21 µs. A whole cluster was not measured.

No encoding changed. An object that an earlier build stored more than 1,024 deep is still unreadable to handlers. Its bytes are kept.

## Tests

`crates/api/tests/handlers/reading_back.rs`. All seven failed before the fix, with debug assertions off in `unzoned-api`. The crate no longer has
any code that depends on them.

The first case, on a real node that is restarted, and its two forms in collections now pass.

## Attempts to break it

Some twenty-five types were each written and read back in six shapes (see [`renamed-option`](renamed-option.md)), with hash maps, hash sets, NaN, and fields that are only read or only written.
The only writes refused were of an `i128` in a tagged or untagged enum or a flattened struct, which serde cannot read.

The other readers were checked by reading. A collection's value is encoded by itself, so it has all 1,000 levels. An upgraded value passes the same check when it is written. The inspector shows what is
over 100 deep as hex. The stack was tried only in the dev profile.

Keys of a `SortedMap` were nested up to their limit of 512 bytes, which is about 250 levels. Each was read back or refused.
