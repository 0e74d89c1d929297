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
`a_cell_that_elects_a_leader_just_as_its_borrower_is_lost_goes_on_when_that_is_back` stages the wait, and its end.

**Without etcd, a cell whose majority has rebooted waits.** Only etcd knows that no other node holds a later commit: see [the roll](90-the-roll.md). `a_muster_waits_for_etcd_however_long_that_takes` stages it.
That a node which is off the roll cannot then stand in has the same cause.

**Two leaders that no third node joins cannot run a task together,** and nor can a lost cell give up its copies. Promise 5 allows a delay or an explicit refusal, and that is what players get:
`leaders_that_cannot_reach_each_other_refuse_what_needs_both_and_commit_the_rest`. The simulator has no relays, so each of its cuts is of this kind. A link that is only slow or lossy is still used, which we did not stage on real processes.

**A node with no replicas and no etcd routes to a cell that has gone.** It cannot tell that from a cell that is down. Its players get `unavailable` and go elsewhere:
`the_players_of_a_node_that_never_heard_that_a_cell_has_gone_are_served_elsewhere`.

## Not settled

These are in [the list of suspicions](bugs.md#open).

- **Overload that lasts.** Cold starts of 18,000 players on six machines, and of 48,000 on 24, never got through, and the second [committed less and less](106-fewer-cells-and-wider-admission.md).
  One run of [`cheap`](../docs/overload.md#what-is-still-missed) had not recovered. To miss a rate is no bug, but not to recover would be. The simulator does not model processor time, and a machine that is shared cannot tell the two apart.
  We ran `overload cheap --seconds 10` once more, in a debug build at a load average of 48. Commits went on in every phase, with no election and no player lost. But 68% of the tasks got `busy` at half load
  after the rude phase, against 23% before any overload, so that run settles nothing.

  Three runs of `cheap --seconds 60`, in a release build at a load average of 60 to 90, point to a cause. Rude players send more than one core can even refuse. The rest waits in their own connections, and each of those tasks is owed an answer, in order.
  They committed 14%, 42% and 74% of the capacity, the last two with the nodes' priority raised. In the first two their answers were 60 and 35 s late when the run ended. In the third that backlog was gone within 8 s, and commits were back at 100%.
  Three other players, who joined only that run, committed throughout: their median stayed under 180 ms, and was 9 ms straight after the rude phase. A minute of polite overload committed 111%, and the next phase was normal.
  We did not see the longer backlogs to their end, or stage the cold starts again.
- **999 nodes** [took 322 s to get one map](../docs/scale.md), all in one process on four cores. Large maps have [since been compressed](bugs/map-too-large.md), and it was not measured again. A replica that is moved needlessly loses nothing.
  The planner's part was staged once, in a test that is not kept: 999 nodes each went without a lease for up to 50 s, two in five of them at a time, and no seat or lead was moved. So a node must stay out of touch for all of `--replace-after-ms`.
- **Seen once.** Three elections at half load, with the test suite running beside ([overload.md](../docs/overload.md)), and stalls of 1.6, 6 and 3 s in entries 97, 100 and 27. We have nothing to stage them from.
