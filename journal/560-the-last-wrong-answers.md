# 560. Two wrong answers that no rule could cure

Six bugs still had a fix left to try. Four were cured, and have their own pages: [a batch that an erasure missed](bugs/erasure-misses-an-unsigned-batch.md), [a sweep's cursor](bugs/sweep-keeps-an-erased-name.md),
[a call that an erasure borrowed](bugs/dead-cell-stops-others-calls.md#an-erasure-goes-to-the-call) and [a cut's wait](bugs/cut-waits-for-a-node-that-has-left.md). For the other two a cure was built, and lost.
In each patch, the variable `TRIAL` turns the cure on.

## A range and a new order

A sorted map's range [misses a key](bugs/changed-key-hides-entries.md#what-ac1c0aa7-left) that a hand-written `Ord` has moved into it.

Take two builds whose orders differ only at one key. Until a task has read that key, it does the same in both. And Rust does not tell a derived `Ord` from one that is written by hand.
So a cure must read every key once for each build, for every key type that is the game's own, or else ignore `Ord`, which the games of 92b0118b rely on.

[The patch](560-whole-map.patch) reads the whole tree before a range. The expected failure then passes. These are the objects that a page of ten needs, with `(enum, u32)` keys that were added in order:

| entries | without | with the patch |
|--:|--:|--:|
| 1,000 | | 32 |
| 10,000 | | 315 |
| 33,000 | | `too_large` |
| 40,000 | 3 | |

To remember the verdict in the root would spare the later ranges, but not the first. So every release would stop each large map whose key has an enum, though nothing had changed.

The attempt did show that reading every node was not enough: a key at the edge of its leaf [passed every check](bugs/changed-key-hides-entries.md#a-page-could-skip-entries). With that mended, a game can get the proof itself, in as many tasks as it takes, by paging through the map once.

## Minted names

A task that is refused, or leaves its cell, [may get other names](bugs/snapshot-run-mints-other-names.md#what-is-left). Its random numbers do not change, because they are derived from the task.
[The patch](560-derived-names.patch) derives names in the same way, which would also delete the mint's table of spare names. The refused task then gets the same. It was not kept, for three reasons:

- **It cannot cure leaving the cell.** A name spells out a slot of the cell that mints it, so that `insert` never waits for another. Two cells share no slot.
- **Names would be unique only as long as no task runs twice under one identity.** The hooks of one session share a number, and a restore or `recover` runs tasks again. A counter needs none of that reasoning, and a name that is given twice overwrites an object.
- **A name needs 128 bits,** so no minted key would fit in the 23 bytes that need no allocation. That was not timed.

A test of the lanes, which guesses the next name, failed with it too. What differs today has no effect on the world, so the manual now says when names differ.
