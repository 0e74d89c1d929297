# 385. Indexes that keep themselves, and sweeps

## The problem

An auction house was written from the manual of 92b0118b, with 200,000 listings. Three indexes by hand and the search that chose among them were 130 lines, 62% of it.
Of six one-line slips, such as two `u32`s swapped in a key, none gave a warning and five passed its ordinary tests. A range needed a made-up greatest key.
And nothing could visit all objects of a kind, so an index could not be added later.

## The tree

An index is the B+ tree of the collections, with `Bytes` as its keys and no values. A key is the fields in a form that sorts as they do, then `0xff`, then the object's name.

| option | why not |
|---|---|
| `SortedMap<(A, B, Ref<T>), ()>`, as by hand | The tree would be compiled again for each index. Only ten types of key have the fast codec. A prefix needs a greatest value of each later field. And a changed `Ord` has to be caught by samples |
| `SortedMap<Bytes, ()>` | Each `()` is stored with its stamp, in 12 bytes, and each new key is encoded and decoded once more as a check |
| the name as the value, in a unique index | Two forms of entry, and a swap of two values would fail half way. With one form, a duplicate is a scan for two keys once all edits are made |

Integers are written without their width, and variants by their stored names. So the two commonest changes, a wider number and a new variant, need no new index. The price is that an enum has no order there.
The first draft raised each byte of a text by one, to keep zero for its end. That hid accounts' names from `traces_of`, and from anybody who searches an export after an erasure. Now only the two least bytes are escaped.

## When it is kept

Not in `insert`, `write` and `delete`: a write guard ends in `Drop`, which cannot fail, and cannot wait for a leaf. So the attempt's changed objects are compared with what they were, when the handler returns and before each query.
That goes by kind, so it covers every writer at one place, and ten writes to one object cost one edit. The key is made from the value as serde reads it back. With the value as written, a field that rounds as it is stored would be listed where no later task could find it.

## A build that does not know

This was most of the design. An older build, in a rollout or after a rollback, must not change an indexed object behind the index's back. Among builds that look, that is easy: the world lists its indexes in one object, each writer reads it,
and one that lacks a listed index is `outdated`. The trouble is a build that has no index of that kind, and so no reason to look.

| option | why not |
|---|---|
| every task that writes looks | Every game would pay, and `insert` would no longer be free of other cells |
| a mark on each indexed object | It guards changes and deletions, but not insertions |
| a process looks once, and remembers | What it saw may not commit, and nothing can take its memory back |
| the index is given up when an unknowing build writes | It would have to look. And one stray node would end all searches |
| the indexes are fixed when the world is founded | Safe, but no index could ever be added |
| **the cluster map lists the indexed kinds, and a build that lacks one is refused** | Chosen. It costs tasks nothing |

The map gains a kind by the two steps that raise its format: all members' builds have it, and then all have saved a map that says so. Only then may an index be listed. A node that starts without etcd is stopped by its own copy of the map.
An older program gets back in with `--had-indexes`, which makes it look. A node could take the kinds from the map by itself, and need no flag. But then what a process heeds would change while it runs, and every game would need the code of indexes.

A backup has the list but not the map. To put the kinds into its manifest races with a sweep that begins during the backup. So the one write that opens a restored world first has the game check the list. That is safe, but the refusal shows only in the log.

A new version of a type may change what a field means, so the version is part of an index's definition, unless `since` says otherwise. Each object that a query returns is also held against its entry. That cannot find an object that is listed elsewhere, so it is a second line only.

## Sweeps

Only a backup's cut can list a kind. So the command lists, and sends the keys in order to a task that visits them and moves a stored cursor. A step names the run and the cursor that it expects, so two commands at once, or one with a list from before a restart, visit nothing twice and skip nothing.
To fill an index is a sweep whose first step lists the index. A task that read the old list has committed before that step, so its object is in the cut.

A sweep that runs inside the cluster, with no command, would need cells to list their keys as part of a task. That is work in the leader, and was left out.

## Evidence

The simulator's `indexes::` compares queries with scans while nodes crash, pause, are cut off and come back with either of two builds, and an operator fills and drops a unique index. 20 seeds passed, and CI runs three.
Those three find each of these faults when it is planted: an older build that ignores an index which it lacks, an answer from an index that is still being filled, no check for duplicates, and changes that are not followed during a fill.

## Slips

To open a restored world now takes two objects, and at first each miss named only its own. With a cache of a few hundred bytes, each evicted the other for ever. The seed `reshaping-backups/59` found that, after the scenarios of backups had passed.

A new world's trees first had minted parts in their names. If `on_new_world` then inserted an object, it asked for a root in another cell, and its next attempt could mint another name. Those trees are now named after their indexes alone.

## What is left

Since then, [461](461-timing-the-market.md) has timed it, [460](460-live-queries.md) has built live queries, and the commands below have been added.

- **Nothing has been timed.** By hand, the auction house held 4,100 tasks a second within the tick, and the aim is 20,000 with a million listings. Begin with
  `bench/market.sh --listings 1000000 --per-s 5000,10000,15000,20000`, then add `--ending 30000`, and compare `UP='--cells-per-node 1'`. The load has so far run only inside its test, and not from that script.
  The first suspects are the last leaf of `by_end`, which every sale writes, and the three descents of each edit: to prefetch, to look and to put.
- `status` does not show sweeps: `sweep` without a name does. `versions`, `export --current` and the export of a collection's entries are not built.
- An index cannot be made anew while it goes on answering, so a version that changes an indexed field's meaning pauses its queries.
- A `SortedMap` still has the fast codec for ten types of key only. Generic code cannot ask whether a type has one, so the cure is a bound on the key, which would break games.
- [Live queries](386-live-queries.md).
