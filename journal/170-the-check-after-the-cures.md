# The independent check, after the cures, the new store and packing

A model that wrote none of those changes ran [the check from outside](../docs/internals/independent-check.md) with new seeds, and added stages for what they promise.

## What it found

| finding | kind | shown by |
|---|---|---|
| Two nodes of three start once on empty folders, and their real ones are put back. Those were then marked as having lost writes, and the world stayed down, advising to put the data back | A regression, from the cure of [known-loss-served](bugs/known-loss-served.md). Nothing was lost. Fixed in 2e4a9846, but for a node that has rebooted on the wrong folder, which needs `accept-loss` | `most_disks_empty`, `two_empty_disks`, `known_loss` |
| With packing, a cell that lost its majority stopped all players: no commit in 10 s, on five nodes. With `even`, bystanders go on | A cost that was not stated. [The guarantees](../docs/concepts/guarantees.md) now say so | `lost_cells` with `--placement default` |
| An upgrade from format 6, with one disk still being refilled and reboots meanwhile, stopped every cell until `recover`, which lost nothing | The known cost of a doubted map. The steps of the upgrade now say to wait until all are ready | `from_format_6 --how learning` |
| After `recover`, the survivor reboots while etcd restarts. The cells ask for `recover` again, which loses nothing | The same cost. The stage keeps its demands with etcd paused, and `--how restarted` allows the second `recover` | `lost_majority_returns` |

`lost_cells` demands that bystanders commit, which packing does not promise. So the packed line has `majority_killed` and `majority_paused` in its place, and **nothing judges how soon a packed world refuses tasks**.

## The check's own mistakes

- It excused a node's stop on damage only by the old store's words. It now demands that the node name a file which the check has damaged. Two runs failed for this, and passed when their records were judged again.
- `takeovers` expected `superseded` for the number 0, which the protocol calls `malformed`.
- `machine.sh` had a secret that nodes now refuse as weak.
- Six vandals no longer get a task paused for everybody, so `runaway_timers` and `runaway_hooks` had lost their point. `--how crowd` has 18.
- A stage that makes a new world did not run `found`, and then counted a spare among its `--nodes`. The node's log then says that it waits for 4 nodes, and that 4 have registered.
- All of the game's objects used serde, so no run would have met a codec. The lists now have one.

## The runs

The machine was shared, with a load average of 30 to 200 on 32 cores, and the programs were built without LTO.
Of 258 runs, with 8.6 million commits, 236 passed, two showed the open bug that they are marked with, and 20 failed. Only the marked run of `memory-goes-back` lost a commit.
L*n* is the *n*th line of `runs.txt`, and S*n* of `stages.txt`. The runs by hand are those that need the program of 4caf4877. bc59e933 differs from 998bbc29 only in what a replica's status tells the simulator.

| commit | runs | failed | lines | by hand |
|---|---|---|---|---|
| 0c6ff722 | 30 | 4 | L5, L7, L9, L13, L22, L50, S15–16, S129, S150, S152–163 | 5 |
| 968c901b | 8 | 1 | L11, L20–21, S12, S25, S28, S140, S161 | 0 |
| a0f50b3d | 15 | 2 | S1, S3–4, S17–18, S20–21, S23–24, S77, S102, S119, S135, S144, S164 | 0 |
| 804913ce | 21 | 3 | L12, L15, L17, L51, L53–62, S47–48, S130, S165–168 | 0 |
| dd2f3adc | 46 | 3 | L1, L6, L10, L27, L48–49, L59, S2, S5–11, S13–14, S19, S22, S26–27, S29–41, S72, S74, S82, S112, S115, S131, S136, S147 | 0 |
| 998bbc29 | 91 | 7 | L1, L5, L7–8, L17, L22–26, L28, L39, L48, L50, L53–54, L57, L60, S1–4, S6–9, S12, S16–17, S23, S34, S41–42, S51–54, S58–59, S61–63, S65–66, S70–71, S76–77, S79–80, S87, S103, S109, S113, S115–118, S121–126, S128–129, S137–139, S142–143, S145–146, S148–150, S152–153, S169–171 | 3 |
| bc59e933 | 47 | 0 | L9, L13, L54, L57–58, S6, S12, S15–16, S18, S20–21, S23–25, S30, S32–33, S37, S39–40, S100, S112, S119, S122, S129, S140, S156–157, S161, S169–170 | 1 |

157 of the 233 lines ran. These did not: L2–4, L14, L16, L18–19, L29–38, L40–47, L52, S43–46, S49–50, S55–57, S60, S64, S67–69, S73, S75, S78, S81, S83–86, S88–99, S101, S104–108, S110–111, S114, S120, S127, S132–134, S141, S151.
L4, L18, L19 and L52 were begun, and stopped for lack of time.

| failures | why | seeds |
|---|---|---|
| 2 | The right folder was refused. Both lines pass since the fix | 1799417013005, 1799417854123 |
| 4 | A doubted roll needed `recover`, as above | 1799417013266, 1799419215221, 1799419408221, 1799419408222 |
| 1 | A packed world stopped with its one working cell | 1799418005059 |
| 1 | After two outages in a row, a timer rang 43 s late, between the audit's readings of its two lists. That fits the documented pause, which `window` does not excuse. The record cannot show that it reached both, so the check now reads again in that case | 1799418005058 |
| 3 | An audit was still reading after 60 s, steadily, at 100 to 350 lists a second. Two were `disks_while_growing`, **which has not passed with the new store.** The load is the likely cause, but slower cold reads are not ruled out | 1799418616107, 1799420142107, 1799418616215 |
| 3 | Other limits of time, under that load: `large_collections` was in its last round after 500 s, a recording began after 4.6 s, and a banned login twice had no answer in 3 s | 1799419676203, 1799418005060, 1799420142007 |
| 4 | The check's own mistakes, as above | 1799417696177, 1799417548021, 1799417013261, 1799419408249 |
| 2 | Mistakes in running it: two runs shared a folder, and the TypeScript client had not been built | 1799417013013, 1799418616134 |

**The late timer was the check's mistake.** Its record was read again. The last fault had healed at 132.0 s. The audit read the timer's first list at 141.4 s, without it, and its second at 142.7 s, with it.
There it is the very last of 4,933 entries, behind all of the play and two other late timers. So it ran after the play had ended, and not during a fault. It had been set at 97 s, as a fault began, and the pause after a failed try may be 30 s.
The nodes' data is gone, so the first list cannot be read again, and this falls short of proof.

Nobody tried to break the cures of `others-history-compacted`, `status-call-fails` and `three-objects-bar-views`, nor a raised revision.

## The fault tests that were changed with the cures

The same model read each against its form on 4caf4877.

| tests | as strict? |
|---|---|
| The bans' tests, the second world, resumes, `founded_again_on_empty_disks`, the renamed `known_bug_` tests | Yes, or stricter. The cases that went are those of deleted features |
| The store's damage tests | Yes. Those of the old journal moved to `format6.rs`. But `a_small_change_to_a_large_object_does_not_write_the_object_again` no longer bounds the bytes written, only the number of large files |
| `catching_up`'s first pull | It waits 2.75 s longer, which is just what the stamps take at its rate. Its assertions are the same |
| The random fault tests, pinned to `even` | Yes, and a packed one was added. The tests of `testing/cluster` were not pinned, so they now cross cells less often |
| `stuck.rs`'s first two | Weaker: one account's ban stands in for a ban on everybody. `runaway_timers --how crowd` covers that, but not the order after a restart |
| The simulator's judging of panics | A little weaker: a task that is meant to panic may now do so for any reason |
| Changing types | As strict against loss. About 100 tests of the old inference went with it, and more reads may be refused, which is the stated break |
| Restarts with an election in etcd, here and in the simulator | Stricter against loss: two expected losses are gone. Weaker on progress, by design: they may now wait for a dead node or `recover`. `relay` pauses etcd where it restarted it |
| The simulator's `may_hide_a_move`, which now counts a strike that is only logged | As strict against loss. It excuses one more wait, which the guarantees state |
| `moving.rs`, and the clients' cluster tests, pinned to `even` | Yes. But no test of the TypeScript or C# client on a cluster now meets the default |
| `a_world_that_forgets_an_earlier_round_is_found_out`, which now accepts the loss | Stricter: it also demands that the nodes wait |
| `packing.rs`, which allows 3 to 8 cells where it allowed 3 to 5 | **No.** Its world has six cells, so nothing bounds the spreading any more |
