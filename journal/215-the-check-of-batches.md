# The independent check of parallel batches

A model that wrote none of the runtime ran [the check from outside](../docs/internals/independent-check.md) on the leader that runs handlers on several threads, logs a hot object's writes as one, and files changes on another thread.
It read the code of batches, to aim the load at them. **No answer was wrong.** One line stalled, as it did [last time](170-the-check-after-the-cures.md).

## Reaching the batches

| load | tasks that counted in batches | conflicted there |
|---|---|---|
| Handlers of 150 µs, the 48 usual players and 64 more, six cells | 98 to 358, of 18,000 to 31,000 commits | 1 to 74 |
| Eight usual players, shallower pipelines, and two lists that are each read by the other's writers | 5,900 to 18,200, of 60,000 to 125,000 | 770 to 2,700 |

The first load failed its own demand of 1,000 and 100 in all eight runs that finished, with no wrong answer. The demand stayed, and the load changed.
The likely causes: the busy machine spread the load, and the usual players send many tasks that no batch takes, which pauses batches. Most new lines also have only one cell, but the best figure came from one with six.
Two ways to get one cell failed, since spares neither found a world nor get its first replicas. So two founders become spares.

As a control, the leader was changed to count a request whose reads were stale. `serializable` found the cycle in a run of 12 s.

The stage `kicks` bans, kicks and erases busy accounts. `expiries` gives up every task that it would send again: in two runs 2,140 never ran, 229 had committed, and the lists agreed.
`runaways.rs` in the cluster tests has a handler loop, block and overflow its stack only on an extra thread. It then kills another node, so that the struck replica must be back. All three pass.

## The runs

The machine was shared, with a load of 60 to 240 on 32 cores. The programs had no LTO. **The nodes' folders were in memory**, since the disk was full, so syncs were quick.
L*n* is the *n*th line of `runs.txt`, and S*n* of `stages.txt`.

| commit | `SEED` | passed | failed |
|---|---|---|---|
| 3d4091ad | 216000 | L1, L7, L17, L48, L53–55, S1–4, S6, S8–9, S12, S17–18, S20–21, S23–25, S30, S32–33, S37, S39–40, S51–52, S100, S112, S119, S129, S150, S152 | S7 |
| 3d4091ad | 217000 | L63–69, S172–173 | |
| 374bdec4 | 218000 | L17, L53, L56–69, S12, S17–18, S23–24, S51–52, S112, S119, S150, S172–173 | |

That is 53 of the 242 lines, with all of the short check.

S7 is `disks_while_growing`. Its audit had read 21,600 of over 24,000 cold lists at its limit of 60 s, at 190 to 670 a second. It was not run again.
**It has still never passed with the new store**, and needs a quiet machine to tell slow reads from a slow check.

The check's own mistakes:

- `kicks` first hung, and was stopped. The nodes were turning its address away, and one account may have had its 256 sessions.
- It then twice reported a lost commit for all 40 accounts. That was each session's first task, which appends nothing. The session now opens without one, and the same seed passes.
- One set of 31 runs began before its program was built, and started no node.

Not checked from outside: sights, ticking timers, how warm a new leader is, backups to a shared folder or a bucket, what an erasure leaves of ids and messages, outside services, events, ranks, and our clients' own time to live.

## The tests that were changed

Each was read against its earlier form. None was run for this.

| change | as strict? |
|---|---|
| A restored world's operator may run `recover` (d21d4474, d8dc5762), and first waits for the present term's map | Looser only by waits that the guarantees state. It still demands their cause, and no loss |
| `catching_up` counts one replica's snapshots, and `wipes` looks more often (fab40938) | Yes |
| Two more verdicts count as catching a planted bug (fab40938) | Looser, but by no promise: both are real violations. Those cases no longer show that the later check would catch the bug too |
| The test that a backup keeps up with the log is gone | Its mechanism is gone. The new scenario checks the backup's contents too, but no rate |
| The simulator's backups crawl, or are copied by the nodes (d4b9ca6a) | Yes. But old seeds of those modes take other courses, and may no longer meet their bugs |
| `copying` has a rate for each list (d8dc5762) | Yes. It still asserts that the backup outlasts the cell |
| The flaky service fails each receipt four times (74309f77) | Stricter in number and kinds. No call now fails five times or more |
| Guests learn that their node has died (74309f77) | Yes. They learn it sooner than pings would tell them, so it shows nothing about pings |
| `player_in` waits in a packed world (70ed8853) | Yes: it only sets the stage |
| etcd is down until a dismissal (51b3d1a5) | The assertions are the same. The order in which the seat comes first is no longer met there, and the failure's cause was inferred, not reproduced |
| `successors` uses objects twice, and waits 10 s before stalls | Looser by what the policy gave up, which is speed and no promise. New tests pin that |
| A snapshot's race with the log went from a task in 10 ms to one in 25 (266b3885) | **No.** The lighter load hid a real fault. 9f94b334 cures it and restores the load |
| A periodic timer may make 200 loans, not half of its ticks | Stricter |
| Sights are left out of the checks of JSON frames and of lists' watches | Yes: they are binary by design, and all other keys are checked as before |
| etcd's tests read the map through its changes, and `cut_links` removes the renamed checksum | Yes. Format 6 is now met by one test of its own, not by all |
| `no_cell_needs_an_operator_after_one_death` expects seed 28 to fail (989f7a7b) | **No.** It records [a stall](bugs/death-in-a-muster.md), since fixed, which breaks C4. The other 99 seeds are judged as before, but seed 28 may fail for any reason |
