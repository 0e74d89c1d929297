# The map is kept in etcd as changes

**The problem.** Every change sent the whole map to every node: 0.5, 1.6 and 8 MB at 50, 100 and 200 nodes. Each node then built a tree of JSON from it, sorted that for a checksum, and printed it three times.

## Options

| option | verdict |
|---|---|
| A key for each cell and each node | Not built. etcd takes 128 operations in a transaction by default, and a [doubt](140-a-map-is-believed-for-one-term.md) changes every cell. So a map could be half written, and each rule about terms, descent and births would need a second form |
| A typed list of the records that differ | Not built. The map has nine collections, and a newer build may add more. A reader would save the parse |
| **Each map compressed by zstd, with the one before as its dictionary** | Chosen. It knows nothing of the map's fields. A write is still one compare-and-swap of one map, so no rule about etcd going back has changed |

| nodes, cells | the map's JSON | a change of twelve cells |
|---|--:|--:|
| 100, 400 | 155 KB | 294 bytes |
| 1,000, 1,000 | 636 KB | 385 bytes |
| 1,000, 4,000 | 1,398 KB | 494 bytes |

When the changes outweigh the whole map, that is written again and they are deleted. The price is that `etcdctl` cannot show the latest map.

## The rules

A restored etcd gives out revisions again, and a change that is applied to another history's map could make one that never existed. So etcd also holds a digest of the latest map.

| rule | without it | test on a real etcd |
|---|---|---|
| A write is guarded by the digest | A change is appended that nobody can read | `a_change_to_the_map_of_another_history_is_not_written` |
| A read is checked against it | A node keeps a map that etcd has lost | `a_reader_of_another_history_gets_etcds_map_and_neither_its_own_nor_a_mixture` |
| A map of format 6, or with new terms, is written whole | Another build would act on an old map | `a_map_of_format_6_stays_whole_until_every_node_is_upgraded_and_then_comes_forward` |

The model `changes` has a switch for each of the first two. What format 6 stored is a whole map with no changes, so it is read as it is.

## What it gained

KiB that etcd sent, for each node, by `bench/nodes.py`. One run each.

| | before, 24 nodes | 24 | 100 | 400 |
|---|--:|--:|--:|--:|
| founding | 439 | 82 | 57 | 168 |
| a kill and a start | 99 | 5.3 | 3.1 | 2.1 |
| a join | | 5.6 | 4.5 | 4.2 |

At 4caf4877 a join to 100 nodes cost 2,400. The founding of 24 is from before [founders registered by changes](bugs/new-world-at-format-6.md).

## What is left

Each node still parses and saves the whole map whenever it takes one, and only spaces that out by the number of nodes. During a founding of 1,000 on one machine, the nodes' main threads, which do that, took 26 cores.
I did not profile them. A typed change, appended to `map.json`, would be the next step.

The two examples that mimicked many nodes' calls to etcd are deleted: `bench/nodes.py` runs real ones.
