# 307. Noticing that a key's type has changed

A release could [hide a map's entries](bugs/changed-key-hides-entries.md) by changing how its keys are ordered or encoded. The aim was to refuse that, to allow harmless changes, and to cost an ordinary task nothing.

## The options

**1. The root stores the names of the key's fields and variants, in order.** Not built. It sees neither a hand-written `Ord`, nor explicit discriminants, nor `u64` becoming `Reverse<u64>`, which is the likeliest change to a leaderboard.
It also refuses what is harmless, such as reordered variants in a `Map`.

**2. Check the order of the real keys in each node that is loaded.** It stores nothing, and so works for old roots. I hoped that it would close the family alone. It does not:
a search takes one way down, and each node on that way may be in order while the key lies in another leaf. Nor does it say anything of a `Map`, whose hashes stay in order.

I counted in a model: keys of `(variant, number)`, leaves of 45 under one root, a random new order of the variants, and 2,000 maps for each row. The figures are the share of maps in which some stored key is silently `None`.

| variants | entries | no check | each node | and the parent's bounds | each node, and both end leaves against the root |
|--:|--:|--:|--:|--:|--:|
| 3 | 40 | 100% | 0 | 0 | 0 |
| 3 | 100 | 100% | 39.8% | 39.8% | 0.2% |
| 3 | 200 | 100% | 0.1% | 0.1% | 0 |
| 3 | 1,000 | 100% | 0 | 0 | 0 |
| 20 | 100 | 100% | 11.4% | 11.4% | 0 |
| 20 | 200 | 100% | 0.6% | 0.6% | 0 |

So the parent's bounds add nothing, and I left them out. The weak spot is a tree of two or three leaves, whose root has too few keys to show an order.

**3. The root stores made-up keys, in order.** A deserializer of our own leads the type through each of its variants, and through a few values of each field. A build must read those *samples*, put them in the same order and,
for a `Map`, encode them alike. That tests what the type does, and not what it is called. Real keys could not serve, since a removed key may name an erased account and must stay nowhere.

## What is built

Option 3, with option 2 beside it.

- A newer build adds its samples to the root's at its first change. With replacing in place of adding, a variant that is added in front would make the older build's samples look new, and a rollback would be refused.
- A build that cannot read some samples, and has others that the root lacks, looks renamed, and is refused.
- A sorted map's nodes are checked once when they are loaded, unless this build wrote them. A `Map`'s are only if its samples are missing or do not show the whole type, as with a tagged enum, since that means encoding every key again.
- A sorted root of format 8 has no samples until its first change. Until then, an answer that rests on a key's absence checks both end leaves. I had left that out, and the test with real bytes of format 8 then got a `None`.
  Reading all leaves of a small tree would be surer, but could take a task that uses many maps over its limit of objects.
- A root that is a leaf does without samples above 256 bytes. It holds all real keys, and a game may have one for each player.
- The runtime's own maps have neither check. `clear` and `delete` skip both, as they must work on any data.
- The node's codec is written by hand, so that a node without samples has the bytes of format 8. A derived one would have sent every old leaf down serde's slow path.

## What it costs

Instructions for one attempt, by callgrind, on maps of 3,000 entries. *Cold* decodes every node, as another build stored it.

| | `Map` before | after | `SortedMap` before | after |
|---|--:|--:|--:|--:|
| `get` | 5,382 | 5,412 | 4,141 | 4,140 |
| replace a value | 17,485 | 17,210 | 28,269 | 29,171 |
| insert a key | 23,321 | 22,984 | 31,587 | 32,504 |
| `get`, cold | 132,796 | 134,323 | 132,405 | 135,246 |

I did not find out why a sorted map's changes took 3% more while a `Map`'s, which run the same code, took less.

The first version read a sorted map's root a second time to check it, which cost a lookup 7%. The descent used to read the root twice as well, and no longer does, which pays for the check.
