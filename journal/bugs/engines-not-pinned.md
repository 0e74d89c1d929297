# engines-not-pinned: a game could be built with storage engines that we never tested

## How it showed

By reading. The store [drives the compactions](store-halts-at-2gb.md) of `fjall`'s tree, and reads its files. `fjall` was pinned, but that tree is `lsm-tree`, of which it takes any 3.1 from 3.1.10 on.
Only our `Cargo.lock` held it, and a game that depends on us does not get that. The same went for `raft-engine`, whose internals the log uses. No failure was seen.

## Fix

`crates/store/Cargo.toml` names the exact version of all three.

## What it cost

A game cannot have another patch of these crates beside ours.

## Tests

None: Cargo refuses any other version.

We also found that `a_full_disk_stops_the_store_and_loses_nothing` passed without checking anything where user namespaces are not allowed. It now puts the same workload and checks under a limit on the size of files there.
That variant is also a test of its own, so it runs everywhere.
