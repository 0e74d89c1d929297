# `colliding-names`: names that one player had chosen cost a cell its leader

## How it showed

On a `--secure` cluster of three nodes, one account read 200,000 wallets that did not exist, within its rate. It had chosen their names so that all began their search in the same 16 buckets of a table, which takes
a processor about a minute. These are debug builds on a crowded machine, each on a new cluster, beside twenty honest players:

| names | the first node's processor time | elections | honest: `busy` | 99% |
|---|--:|--:|--:|--:|
| at random | 11.5 s | 0 | 0 | 14 ms |
| chosen | 79.3 s | 2 | 365 | 100 ms |

## Cause

A key's hash is public, since it decides the slot, and the tables of cells and gateways used that hash. So each new key was compared with all the others, and a table that doubled took quadratic time.
A cell caches that an object is absent, so no quota held him back. The books use the same tables, and by reading, ids would have made the damage last.

## Fix

A node draws a secret as it starts, and its tables hash a key's text with that (`salt_tables`, in `base/src/tables.rs`). To mix the secret into the public hash would be cheaper, but names with the same 64 bits would still collide.
Slots are as they were. The tables in the books keep the order of insertion, so replicas still agree on it. The simulator sets no secret, so seeds replay as before.

## What it cost

A key's text is hashed at each lookup, where it was hashed once. That was not timed.

## Tests

`names_that_a_player_has_chosen_to_collide_are_spread_over_a_nodes_tables`, in `crates/node/tests/process/hoarders.rs`. Without the fix, a thousand keys were in one group of 256.

The first case was run again for 20 s: 143,000 of those names took 8.8 s, with no election and no `busy`.

## Attempts to break it

Another AI model found that the secret had reached the game: [salted-references](salted-references.md). By reading, no hash of a `Key` is stored or sent. The fingerprints of runaways hash text, and the pause before an alarm's next try is the leader's alone.
Five runs of three nodes under kills and pauses, each process with a secret of its own, had no wrong answer.

By reading, the only other tables whose keys a player can make up are those of the logins, which have a keyed hash already. A `Map` of a game is a sorted tree, which collisions do not slow.
