# `mirrored-pairs-lock-an-object`: a new build could not read a set that held both (1, 2) and (2, 1)

Found by an AI model that tested the system and had not written it.

## How it showed

Players stored tiles in a `HashSet<(i32, i32)>`. After a release that changed no type, 40 of 40 reads and 20 of 20 writes were `outdated`. So was a `HashSet<u32>` in a flattened enum. Nothing was lost.

## Cause

A build [compares](../130-a-declared-revision.md) what another has stored with what it would write back. It paired the items of a set by a digest that ignored all order, and took items with equal digests in each side's hash order.
And it knew a set by its Rust type, which serde hides when it copies a flattened enum.

## Fix

A digest now only proposes partners, and an item is compared with each until one fits (`schema/pairing.rs`). The first digest keeps the order, so thousands of permutations need no search. Each later one asks less, of the items that are left.

Every list in a flattened enum counts as a set, and so does an iterator over a hash map or a set. A set that the game's own code turns into a list has no mark at all. If only the order differs, the value is read again, up to 64 times.
A type that then disagrees with itself has no fixed order, and is accepted.

**A wrong guess:** we first paired a map's entries by their keys alone. The property test refuted that at seed 35, where an entry was given the wrong partner. The comparison holds some keys equal, such as 0.0 and -0.0.

## What it cost

A function that sorts a list as it is read is no longer refused inside a flattened enum, or beside a set that has no mark. No item can be lost by that.
A set with a fixed hasher, which the game's own code turns into a list, can still come back in another order and be refused. No encoding changed.

## Tests

In `crates/api/tests/handlers/rebuilds.rs`, `a_new_build_with_the_same_types_reads_every_value` takes 600 seeded values of nested maps, sets, tuples, enums and floats. It failed before the fix, as did `thousands_of_keys_that_differ_only_in_their_order_are_read`. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reports this.

A game built on 298533c1 stored 54 objects, with up to 4,900 mirrored pairs in sets, maps of sets and flattened enums, or with a set that its own code turns into a list. A real cluster then read all and wrote two thirds of them after an upgrade, a second release and a rollback. Nothing was refused. A second release on the old runtime refused 52 of the 54.
