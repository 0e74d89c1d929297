# 331. An independent test of the cures for events, keys, sweeps and erasure

An AI model that had written none of these cures tried to break them as a studio would. It wrote one small game, built that against both 92b0118b and this tree, and drove real nodes over WebSockets.
Each run was made once, on a loaded machine. The game and its script were not kept, but each fault has a test.

## What broke

| cure | fault | now |
|---|---|---|
| `events` | After a full file, the next event joined the cut line: 49 of 50 could be read | [Fixed](bugs/events-lost-in-a-pipe.md#two-more-ways-to-lose-them-in-a-file) |
| `events` | A file that had been deleted took 10 of 60 events | The same |
| Keys | Entries still vanished if a part of the key checks its values. Three rollbacks were refused that 92b0118b served | [Fixed](307-changed-keys.md#what-an-independent-attempt-found), but for one rollback |
| Erasure | It ends, though a session from before tracking still has the account's name | [Open](bugs/erasure-misses-untracked-data.md) |

## What held

**Events, on three nodes.** 5,770 events were emitted while a node was killed four times. Three readers each stored all of them:

- a consumer that failed, died or killed the command in a quarter of its runs, with the command also killed 57 times;
- a file, with the command killed 57 times;
- a consumer that slept for 45 s over one batch.

A pipe was refused. After the two fixes the same held for 7,460 events, and the full and the deleted file lost none.

**Keys, on one node.** Both kinds of map, with 3, 80, 100 and 400 entries, written once by this build and once by 92b0118b.
Strings, `(Reverse<i64>, Ref)`, a tuple of nine odd types, a `u32` that became a newtype of `u64`, and an appended variant were all found, before and after a release and its rollback.
A reordered `(enum, u32)` never gave `None`. On two leaves of format 8, over half of its lookups were right and the rest were refused.

The runs were repeated with the mended check, on 112 maps, with a renamed variant and a part that refuses every sample besides. No entry vanished.
One rollback is [still refused](bugs/changed-key-hides-entries.md#what-ac1c0aa7-left): that of a `Map` whose key has no samples, once a newer variant is stored.

**Sweeps, on three nodes.** Four ways to take a guard and change nothing stored 40 of 40 new versions and 40 of 40 added fields, through a `kill -9` of all nodes.

**Newer fields, on three nodes.** An older build was refused, as `outdated`, 13 ways to swap, move, overwrite or copy a value that had one: in objects with and without a codec, in maps, a list and a queue, and into an event, a message and a timer.
It could still read the value, ask whether it exists, and write its neighbours.

**Handles.** A player was `forbidden` each of the five kinds, in an option, a list, and a tagged, an untagged and a flattened part. The next task passed, and so did a timer with all of them.

**Erasure, on three nodes, with one killed meanwhile.** 17 accounts had late, periodic, rejected, cancelled and chained timers, calls that were slow or failing, ids, events and messages.
With tracking from the start, all erasures ended and `export` had no name, also in a world that 92b0118b had written. Without, the six that had a timer or an id were stuck, and ended after `track-ids`.

## What was only read

`mend`, the unsure gap, the Rust client's floats and the percentiles: I found no fault in their code, and ran nothing of my own. The same goes for the console's verdicts. Of the generated types I read only the bug's page.

## The tests that these cures changed

Each diff since 92b0118b was read.

| test | verdict |
|---|---|
| `hear` in the cluster's `histories.rs` | **Looser.** It let an unsure gap pass in the six calls whose result nobody reads, where any count above 0 used to fail. It fails again now, and the one caller that expects such a gap says so |
| The gateway's `listening.rs`, and the cluster that has stood by | As exact as before. A cursor that no trail places expects `1?` where it expected 0, which is the cure. New cases keep 0 for a trail and for an empty backup |
| The kit's `read_ids.rs`, and `mend` in `calls.rs` | Stricter |
| `latencies.rs` | Other values, as a percentile is now a bound. The new tests hold it within an eighth from 11 µs to 1,000 s |
| `stories.yml` | The slow disk now has a tenth of its syncs over 25 ms, which is what the alert says. A story that must not fire was added |
| The selectors in `validate.py` | They may now find any workload's pods, since there is a `DaemonSet` |
| The Rust client's floats, `format7.rs`, `commands.rs`, `control_plane.rs`, the handlers' tests | Every assertion is kept. Some need a new flag, bound or command |
| The founder in `etcd_copies.rs` | It was an expected failure. It still demands `[1, 2]`, but gets there by `recover --accept-data-loss` |
