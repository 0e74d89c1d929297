# Suspicions from reading, and what became of each

The review of fc20509 left suspicions that nobody had reproduced, and a list of limits that had been written into the documents after a failing run. This is where each one ended.

## They were bugs

| the suspicion | its page |
|---|---|
| Nothing scrubs stored objects | [rot-goes-unnoticed](bugs/rot-goes-unnoticed.md) |
| `recover` takes a busy node for an empty disk | [later-taken-for-empty](bugs/later-taken-for-empty.md) |
| A full disk is taken for damage | [refused-flush-taken-for-damage](bugs/refused-flush-taken-for-damage.md) |
| The engine's one thread can wait for itself | [engine-waits-for-itself](bugs/engine-waits-for-itself.md) |
| A damaged or torn length in its journal is believed | [journal-lengths-believed](bugs/journal-lengths-believed.md) |
| A scan does not check a key's length | [long-key-stops-a-scan](bugs/long-key-stops-a-scan.md) |
| What waits for a hung log has no bound | [leader-outruns-its-disk](bugs/leader-outruns-its-disk.md), [follower-outruns-its-log](bugs/follower-outruns-its-log.md) |
| A lone node serves an earlier world after damage to its log | [damage-cuts-the-log](bugs/damage-cuts-the-log.md) |
| The data folder's parent is not synced, and others can read the folder | [blobs-folder-not-synced](bugs/blobs-folder-not-synced.md), [data-folder-readable](bugs/data-folder-readable.md) |
| Maps are compared by their versions alone | [forked-map](bugs/forked-map.md) |
| A snapshot's books, or a handover's letter, can outgrow a frame | [books-too-large](bugs/books-too-large.md), [crowded-slot](bugs/crowded-slot.md) |
| Periodic timers, `on_drop` and `on_resume` are used up too, and a player's newline gets into the log | [timers-used-up](bugs/timers-used-up.md), [hooks-used-up](bugs/hooks-used-up.md) |
| A subscription stays with a lost cell | [stranded-subscription](bugs/stranded-subscription.md) |
| Large tasks and watched values stall on a slow link, and deep views stop a client | [slow-link](bugs/slow-link.md), [deep-reply](bugs/deep-reply.md) |
| The TypeScript client sends a `Buffer` as an object | [buffer-as-object](bugs/buffer-as-object.md) |
| Made-up names become labels of the metrics | [made-up-names](bugs/made-up-names.md) |
| Strangers fill a node that has few files or connections | [strangers-take-files](bugs/strangers-take-files.md), [strangers-keep-players-out](bugs/strangers-keep-players-out.md) |
| A replica blames nodes that are running | [stale-runbook](bugs/stale-runbook.md), [sound-cell-called-lost](bugs/sound-cell-called-lost.md) |

## Refuted

| the suspicion | why not |
|---|---|
| If etcd goes back, a replica may expect a vote that it will never count, and call no muster | `a_cell_elects_or_musters_though_etcd_has_gone_back_behind_its_log` stages it with etcd wiped, and restored in silence. After the restore the cell goes on. After the wipe it did too, but that [was unsafe](bugs/first-machine-taken-for-proof.md), and it now asks for `recover`. |
| The fence could stop a `recover` whose caller has an old map | `survivors_are_not_taken_for_a_group_that_a_muster_has_ended_though_the_callers_map_is_old`. |
| Many cells' writes together could pass the 2 GB that the log's engine takes | The store stops adding to a group at 8 MiB, and each replica's own write is now bounded. |
| A client that never reads was still connected after 6 s | The limits are 10 s of a full socket, or 16 MiB. That run was too short for the first, and nothing shows that it reached the second. |
| In a muster, an old or empty disk votes before it has caught up | True, and the guarantees said otherwise. It is safe: such a replica votes for no log that is worse than the best of all on the roll. Without that rule, `skip-floor`, a scenario loses a commit. The guarantees now say it. |

## True, and within the promises

Each costs time and no answer, except the first, which is an operator's order to lose data.

**After `recover`, a task may remain with another outcome than its player was told.** The survivor's log ends with a run that was never answered, and the lost majority ran the task again. That survivor is, byte for byte,
one whose last entry did commit and was answered. To drop the entry would lose an acknowledged task in the second case, and tear the world if another cell had acted on it. So no rule is right in both,
and we keep what we have. It needs a majority of disks lost for good, and `--accept-data-loss`.

**With `--advances`, a cell that elects a leader just as a borrower is lost waits for that one.** [Entry 101](101-advances.md) shows that no timeout is safe, which is why advances were off by default. They have since been [removed](bugs/advance-of-an-old-value.md).
`a_cell_that_elects_a_leader_just_as_its_borrower_is_lost_goes_on_when_that_is_back` staged the wait and its end, and was removed with them.

**Without etcd, a cell whose majority has rebooted waits.** Only etcd knows that no other node holds a later commit: see [the roll](90-the-roll.md). `a_muster_waits_for_etcd_however_long_that_takes` stages it.
That a node which is off the roll cannot then stand in has the same cause.

**Two leaders that no third node joins cannot run a task together,** and nor can a lost cell give up its copies. Promise 5 allows a delay or an explicit refusal, and that is what players get:
`leaders_that_cannot_reach_each_other_refuse_what_needs_both_and_commit_the_rest`. The simulator has no relays, so each of its cuts is of this kind. A link that is only slow or lossy is still used, which we did not stage on real processes.

**A node with no replicas and no etcd routes to a cell that has gone.** It cannot tell that from a cell that is down. Its players get `unavailable` and go elsewhere:
`the_players_of_a_node_that_never_heard_that_a_cell_has_gone_are_served_elsewhere`.

## Staged as well as one machine allows

All runs are release builds without LTO, on 32 cores with a load average of 30 to 150. Each was made once.

### Overload that lasts

Cold starts of 18,000 players on six machines, and of 48,000 on 24, never got through, and the second [committed less and less](106-fewer-cells-and-wider-admission.md). To miss a rate is no bug, but not to recover would be.
So `peak` was started cold on real nodes of one cell each, held to far too few cores with `taskset`. Its players never give up a task.

| nodes, cores | offered a second | committed a second, sampled every 5 s | afterwards |
|---|--:|---|---|
| 6, 1 | 10,000 for 100 s | 1,900 to 2,900, with no trend in 230 s | Stopped by hand with tasks left, as the nodes' caches had grown to 6 GB in all |
| 6, 1, with `--memory 256MiB` | 5,000 for 90 s | 1,000 to 2,400, and more as the backlog ended | All 454,152 tasks were answered by 262 s, 226 of them `unavailable`. Check and audit passed. No election. Memory stayed at 1.2 GB in all |
| 24, 2, with `--memory 256MiB` | 6,000 for 60 s | 220 at first, and from 25 s on about 900 to 2,100, with no trend | All 364,997 tasks were answered by 271 s, 7,975 of them `unavailable`. Check and audit passed. No election |

**None committed less and less.**

**Rude players who did not recover were the measuring tool's own doing.** In `overload cheap` at ten times, commits fell to 3% of the capacity, and stayed below 10% at half load, with answers 100 s late. In a run like it the nodes used a third of their core,
while the tool spent 88% of its time in its players' loop. That searched all of a player's unanswered tasks at each `busy`. With the search gone (`e2e/src/crowd.rs`), 50 s at twenty times left answers 40 s late.
The nodes then answered over a million a second, and 24 s later all was as before, with no election and no player lost. During those 50 s commits still fell, from 28% to 4%. We did not find out how much of that was the tool, which had two cores.
At ten times, when the nodes kept up, commits stayed at 55 to 60% for 40 s. `--rows` and `--rows-after` show such trends.

### Leases at 1,000 nodes

999 nodes [took 322 s to get one map](../docs/reference/scale.md#on-a-real-etcd), but they all parsed and saved it on the same four cores. `bench/crowd.sh 999 leases` takes that out. A few real nodes, one of which plans, share a real etcd with
mimics, which make a node's calls at a node's times and do not parse the map. etcd took about 1.6 cores while the map changed.

| | leases lost | |
|---|--:|---|
| 60 changes of the map in 60 s | 0 | |
| etcd is stopped for 10 s, and then the changes go on | each node's, once | All were back within 20 s, and no node was given up |
| A zone of 333 is lost, with 8 cells on each node | 0 | All 7,992 seats were given out within 40 s of the planner's minute |
| The same, but one node of the zone stays | 0 | That node is [given every seat](../docs/operate/operations.md), four at a time |

**So a change of the map cost no lease at 999 nodes.** But the planner's own lease had little to spare, and at 3,000 nodes [it lost it with every plan](bugs/planner-loses-its-lease.md). That is fixed.
Earlier, in a test that is not kept, 999 nodes each went without a lease for up to 50 s, two in five of them at a time, and no seat or lead was moved.

## Not settled

These are in [the list of suspicions](bugs.md#open).

- **The cold start on 24 machines** has not been run again, and why it committed less and less is not known. Ours had a fortieth of its players, and no network.
- **1,000 real nodes** have never run. The mimics had one etcd member, over loopback and without TLS. An etcd with much less processor time or bandwidth was not tried.
- **Seen once.** Three elections at half load, with the test suite running beside ([overload.md](168-runs-of-faults-fuzzers-and-overload.md#earlier-runs)), and stalls of 1.6, 6 and 3 s in entries 97, 100 and 27. We have nothing to stage them from.
