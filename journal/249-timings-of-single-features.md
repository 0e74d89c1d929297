# Timings of single features

These runs were made when each feature was written, on busy machines. They show how a cost grows with size. [The performance page](../docs/reference/performance.md) has the current figures.

## Collections

Measured with a million entries in each collection: three nodes, three syncing replicas, and 250 players who each wait for one
answer before they send the next task. It all ran on one 32-core machine that was busy with other work (a load average of 39 to 78),
which is why the two runs differ. Nearly all tasks ran in one cell. Every answer was checked.

    cargo test --release -p unzoned-e2e --test cluster million -- --ignored --nocapture

| one task | tasks | a second | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| inserts into a `Map` | 1,000,000 | 24,700 and 21,600 | 8.6 and 10 | 27 and 30 |
| inserts into a `SortedMap` | 1,000,000 | 30,900 and 30,700 | 7.1 and 7.2 | 19 and 19 |
| changes a score: one change to the first, two to the second | 200,000 | 11,500 and 14,900 | 20 and 16 | 86 and 33 |
| pushes | 1,000,000 | 35,200 and 60,800 | 6.0 and 3.8 | 18 and 9.2 |
| pushes or pops, half of the players each | 1,000,000 | 22,700 and 62,500 | 9.9 and 3.8 | 24 and 6.9 |

Reading a whole map, in pages of 1,000, took 2.6 to 3.3 s. Clearing all three took 3.0 and 1.7 s.

## Accounts

These are three runs of `cargo run --release -p unzoned-e2e --bin shop -- measure`, built without LTO. Three nodes and 100 players, who each wait for one answer at a time,
shared two cores of a busy machine. The rows without tracking are from the same command with `SHOP_UNTRACKED=1`, run in turn.

| | three runs |
|---|---|
| from sending a kick until a watch at another node has ended, the median and the worst of 50 | 4 and 31, 5 and 15, 5 and 11 ms |
| the same for 100 sessions of one account, the worst of 3 | 61, 41, 26 ms |
| erasing an account with 10 ids | 34, 37, 37 ms |
| with 20,000 ids | 1.1, 1.0, 0.9 s |
| small tasks a second, with neither tracking nor a guard | 16,300, 14,100, 17,100 |
| with tracking and the guard above | 10,500, 9,100, 13,300 |
| tasks with ids a second, with neither | 5,300, 4,200, 6,600 |
| with both | 1,400, 3,300, 3,900 |

## Ranks, events and outside calls

These are from the same command and cores as the accounts'.

In three runs on two shared cores, a client got a rank in 2 ms, among a thousand entries or a million. Among a million, tasks that change two keys ran at 7,600 to 9,400 a second,
against 9,300 to 14,800 in a `SortedMap`.

In three runs on two shared cores, 100 players emitted 10,600 to 13,300 events a second under their own keys, and 8,300 to 17,500 under one. One reader took 63,000 to 162,000 a second.

With a service that answers at once, a purchase took 12 to 16 ms at the median, and 10,000 at once took 4.3, 8.9 and 8.3 s,
on two shared cores.
