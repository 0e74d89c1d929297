# Runs of the independent check

Each run of [the check from outside](../docs/internals/independent-check.md) up to 4caf4877, the latest first. Models wrote the check, ran it and read the results.

## What was run

### On `7baf042`

All 201 lines ran once, with `SEED=100000`. **196 passed, four showed the open bugs that they are marked with, and one failed for lack of progress.** They judged 21,257,415 commits. No line was repeated, and the check was not changed.
Outside the marked lines (100116, 100122, 100153 and 100240), every audit finished, no answer was judged wrong, and no node panicked. In 100116 and 100240, which lost commits, two cells each met the assertion that "a leader in office got mail that its books cannot explain".
Four that passed (100231, 100233, 100243 and 100244) allow or demand the wait of [waits-after-a-wipe](bugs/waits-after-a-wipe.md), and needed `recover`.
In 100042, which destroys a majority while the survivor is behind, `recover` could not go on and the world was salvaged, as that line allows.
Sixteen ran at a time on a shared machine of 32 cores, with a load average of mostly 35 to 101. The nodes' data was on a tmpfs. Nothing was run by hand.

**Seed 100017 stalled, by that same open bug.** In a `blackout` with `--rebuild`, 4 s after a replica was rebuilt on `n1`, that node got a disk from before, all rebooted, and etcd was wiped.
The cell waited, also once the dead node was back. After `recover` it went on, and nothing was lost, of 490,473 commits.

By the nodes' logs, **35 lines made 226 [copies in `preserved/`](bugs/snapshot-without-proof.md)**, and one line 26 at most. Nearly all of those lines put old disks back.
Seed 100024 does not, and made two just after all nodes had restarted. The check neither reads the copies nor judges whether they were needed.

### On `8199f8d`

The check was changed, and has 201 lines now. 25 ran once, with `SEED` 98000, 98600 and 98800: the new ones, some that the changes touch, and some with the faults of known bugs.
**24 passed, and `hasty_recover` showed [the bug](bugs/recover-misses-a-leader.md) that it was written for.** The load average was mostly 30 to 70.

- The mistakes of seeds 96182 and 94017 [are mended](bugs.md#tests-that-were-replaced). Seed 95208 has [a page](bugs/catch-up-at-the-limit.md).
- `dismissed` and `dismissed_branch` are new. Builds that were made to erase without proof, never to erase, and to erase only in words each failed them (98540 to 98543).
  The first draft of `dismissed` demanded four fifths of the space back, and failed twice: 105 of 202 MB were left, and 140 of 671. What stays is the engine's journal and some tables, and no document promised more. The stage now has a world of 800 MB, and demands two thirds.
- Two marked lines were run to look into their panics (98530 and 98531). Each was a leader that got a receipt for a letter which its cell had lost with its commits: "cell 2 has taken LetterNo(2151), which was never sent".
  That assertion is there to notice such a loss. Each node stopped once and started again, so it is a symptom of those open bugs, and no bug of its own.

### On `7a4b93d`

After the fix of [marks-dropped-after-a-restart](bugs/marks-dropped-after-a-restart.md), 69 of the 196 lines ran once, with `SEED=97000` and the check unchanged. **68 passed, and one (97153) showed the open bug that it is marked with, [death-and-reboot](bugs/death-and-reboot.md).**
They judged 6,060,230 commits. No answer was judged wrong, and no node panicked. They were chosen by words that name restarts, rebuilds, drains, forks and `recover`. For lack of time the other 127 were not run, among them the three other marked lines.
No line aims at that fix, so this shows only that it broke nothing here. Sixteen ran at a time on a shared machine of 32 cores, with the nodes' data on a tmpfs.

### On `2fa1639`

All 196 lines ran once, with `SEED=96000`. **191 passed, four showed the open bugs that they are marked with, and one was judged wrong.** They judged 21,020,057 commits. No line was repeated, and the check was not changed.
Outside the marked lines (96116, 96122, 96153 and 96240), every audit finished, nothing was lost, and no node panicked. In 96116 and 96240, which lost commits, one node each stopped on the assertion that "a leader in office got mail that its books cannot explain".
Five that passed (96018, 96231, 96233, 96243 and 96244) allow or demand the wait of [waits-after-a-wipe](bugs/waits-after-a-wipe.md), and needed `recover`.
Fourteen ran at a time on a shared machine of 32 cores, with a load average of mostly 67 to 129, and 152 at most. The nodes' data was on a tmpfs.
The fix of [marks-dropped-after-a-restart](bugs/marks-dropped-after-a-restart.md) came later, and is not covered.

**In seed 96182 (`small_print`), the periodic timer had run 165 times, and was said to have been due 164 times. Very probably the check asked more than is promised.**
The record has only that one reading, so it cannot rule out a run that was early or extra. But:

- The task `pulse` works out what was due from its own `now_ms()`, which [may be old in a task that has had to wait](../docs/game/handlers.md#names-that-a-task-makes-up). This one waited 140 ms, and was answered just as a cell got a new leader after the stage's cut.
- The case was scripted apart, with new sessions that sent `pulse` around 21 such cuts. One reply of 166 said 252 runs and 251 due. By the time it arrived 252 were due, and the last reading was 560 of 560, so no run was extra.
- A first script, with standing sessions and 15 cuts, had no such reply in 17,492. In neither did a reply count more runs than were due when it arrived.

`pulse` has since been [made to read the machine's clock](bugs.md#tests-that-were-replaced).

### On `78f1028`

All 196 lines ran once, with `SEED=95000`. **190 passed, four showed the open bugs that they are marked with, and two failed for lack of progress.** They judged 19,011,678 commits. No line was repeated, and the check was not changed.
Outside the marked lines (95116, 95122, 95153 and 95240), every audit finished, no answer was judged wrong, and no node panicked. In 95116 and 95240, once the history had forked, two nodes each stopped on the assertion that "a leader in office got mail that its books cannot explain".
Four that passed (95231, 95233, 95243 and 95244) allow or demand the wait of [waits-after-a-wipe](bugs/waits-after-a-wipe.md), and needed `recover`.
Sixteen ran at a time on a shared machine of 32 cores, with a load average of mostly 28 to 106, and 130 at most. The nodes' data was on a tmpfs.

| seed | line | why it failed |
|---|---|---|
| 95052 | `blackout` with `--rebuild`, on five nodes | **A stall, by the open bug [waits-after-a-wipe](bugs/waits-after-a-wipe.md).** 3 s after a replica was rebuilt on `n5`, that node got a disk from before, all rebooted, and etcd was wiped. The cell waited, also once the dead node was back. After `recover` it went on, and nothing was lost, of 616,636 commits |
| 95208 | `heavy_writes --how hung` | **A node caught up too late,** by about 0.5 s of the 40 that are allowed. Its disk had hung while 1.1 GB were written. Every pull had begun 3 s after that ended, and each cell installed one snapshot. The world went on meanwhile. The load average was 104 to 110, which is [the likely cause](bugs/catch-up-at-the-limit.md), but that was not shown |

Advances have been removed, so the lines with `--advances` ran without them. No line stages an upgrade from a build that had them, or looks at which dismissed replicas are erased. Nothing was run by hand.

### On `9a756a1`

175 of the 196 lines ran once, with `SEED=94000` and the check as it was. **170 passed, four showed the open bugs that they are marked with (94116, 94122, 94153 and 94240), and one was judged wrong.** They judged 14,401,818 commits.
Four that passed (94231, 94233, 94243 and 94244) allow or demand the wait of [waits-after-a-wipe](bugs/waits-after-a-wipe.md), and needed `recover`.
About eight ran at a time on a shared machine of 32 cores, with a load average of up to 120. The nodes' data was on a tmpfs.
For lack of time, `unread_rot` was stopped half way, and these lines of `runs.txt` were not started: 2 to 4, 6, 10, 15, 24, 26, 27, 29, 32, 33, 35 to 38, and 44 to 47.

**In seed 94017, ten timers had not rung when the lists were read. The check asked more than is promised.** That those ten would have rung cannot be shown, since their cluster is gone. But all the evidence says so:

- The last fault, a `churn`, left cells lost from 170 s to about 194 s. A timer [may run late](../docs/game/handlers.md#timers-that-cannot-run), and one that met a lost cell may pause for 30 s. The audit allows for that only after `lost_cells`, and read the ten lists less than 10 s after the cells were back.
- By `put_off` in `ringer.rs`, an alarm that keeps failing has its eighth try 19.7 to 22.9 s after it was due, and its ninth after 33.5 s at the soonest. The ten were due from 170.8 to 172.8 s. So the eighth try could fall in the outage, and the ninth not before 204.3 s. Their lists had been asked for by 203.7 s.
- The nine that waited and were due next, from 173.5 to 176.1 s, all rang, from 194.6 s on: that fits their eighth try.
- That `churn` was scripted and run nine times, with a second reading 30 s after the first. In the six runs with a longer outage, 32 timers missed the first reading, and none the second.
- A second AI model ran the script too. Four of six runs failed as this seed did, and each of the 39 timers that were in no list had come, once, 35 s later. Two more rang while the lists were being read.

`churn` has since got [a narrow excuse](../testing/black-box/README.md#losses-and-chores). An earlier one, for the timers that `stuck` lists as `churn` ends, was taken back: it was gentler, and two of those six runs failed in spite of it.
With it, the seed itself ran twice more, and no timer was late. Now a run that lacks timers reads their lists again 35 s later, and says whether they came. It fails either way.

By that same code, the longest time between two tries was 25 to 31 s, [up to a second more](bugs/retried-a-second-late.md) than the 30 s that are documented. No timer of this seed had come so far.

The check was then changed as follows, and tried on the same program.

| change | tried with |
|---|---|
| When all nodes run and are not ready after 40 s, and the status and logs of each cell without a leader say that a replica "may have been moved", the run fails by the name of waits-after-a-wipe. It then runs `recover`, plays on for 30 s, and goes on to the audit. That covers the old disks of `blackout` | 91019, 93041 and 93052 all met the bug, and finished their audits: **nothing was lost**, of 1,596,208 commits. 93115 did not meet it, and passed |
| `lost_cells` no longer demands that a hermit commits, since all may come to a page whose home is lost. It demands that of 16 new players who never fill a page, and of 16 who make a new list each time | 93043 passed, and three new plants were caught in its record |
| If `stuck` never gives a list, that is a stall. If its last list was wrong, that is a wrong answer, even if the command failed afterwards | A plant of each, in the lists of 91019 |
| `death_in_replacement` ignores a replica that is behind, and a change in a cell that did not have the absent node | 92152 passed, and staged its fault at the first try |

### On `517444c`

All 196 lines ran once, with `SEED=93000`. **188 passed, four showed the open bugs that they are marked with, and four failed.** They judged 17,053,990 commits.
Outside the marked lines (93116, 93122, 93153 and 93240), no answer was judged wrong, and no node panicked. But the three that stalled did not finish their audits, so they do not show that nothing was lost. No line was repeated, and the check was not changed.
Sixteen ran at a time on a shared machine of 32 cores, with a load average of mostly 40 to 155, and 239 at most. The nodes' data was on a tmpfs. Nothing was run by hand.

| seed | line | why it failed |
|---|---|---|
| 93041, 93052 | `blackout` with `--rebuild`, on six nodes and on five | **A stall, by the open bug [waits-after-a-wipe](bugs/waits-after-a-wipe.md),** just as in seeds 92041 and 92052 below |
| 93115 | `old_etcd --how restored,empty,soon` | **A stall, by the same bug,** with the message of a replica that "may have been moved". Three cells of six waited for `recover`. This line also failed with seed 80115 |
| 93043 | `lost_cells`, with `--looks` | **A mistake in the check,** which [has been mended](#on-9a756a1). `slowness` demands that some bystander commits, but with four cells of ten lost, all 16 needed one of those: nine for their sessions, and seven as the home of their list's next page. That is [the second limit](../docs/concepts/guarantees.md#what-keeps-working). Other players committed, and the audit passed |

A first start, without `SEED`, ran nothing: `mawk` printed the default seed as `1.79888e+12`, which every line refused. `all.sh` has been mended since.

### On `b4e5069`

All 196 lines ran once, with `SEED=92000`. **188 passed, four showed the open bugs that they are marked with, and four failed.** The 195 that came to a verdict judged 17,666,300 commits.
Outside the marked lines (92116, 92122, 92153 and 92240), no answer was judged wrong, and no node panicked. But the four that failed did not finish their audits, so they do not show that nothing was lost. No line was repeated, and the check was not changed.
Twelve ran at a time on a shared machine of 32 cores, with a load average of mostly 65 to 230, and 331 at most. The nodes' data was on a tmpfs. Nothing was run by hand.

| seed | line | why it failed |
|---|---|---|
| 92041, 92052 | `blackout` with `--rebuild`, on six nodes and on five | **A stall, by the open bug [waits-after-a-wipe](bugs/waits-after-a-wipe.md),** as in seed 91019 below. A node got a disk from before a replica was rebuilt on it, all rebooted, and etcd was wiped. The cell waited for `recover`, also once the dead node was back |
| 92107 | `disks_while_growing` | **The audit was too slow,** at a load average of up to 331. In its 60 s it read 21,329 of over 24,000 lists, with no pause longer than 0.1 s. The world had gone on 1 s after the faults |
| 92152 | `death_in_replacement` | **A mistake in the stage,** which [has been mended](#on-9a756a1). In its second try it found no node to kill, and raised an exception. The logs show no change of voters yet, so it probably took the old voters of a replica that was catching up for one. Its first death had come too late, so this run did not stage its fault. The lines with `--how recover` and `--how control` passed |

### On `b4a63c8`

All 196 lines ran once, with `SEED=91000`. **191 passed, four showed the open bugs that they are marked with, and one failed by the open bug [waits-after-a-wipe](bugs/waits-after-a-wipe.md).** The 195 that came to a verdict judged 21,290,454 commits.
Outside the marked lines, no task was seen to be lost or wrongly answered, and no node panicked. But the run that failed could not finish its audit. No line was repeated.
Ten ran at a time on a shared machine of 32 cores, with a load average of mostly 50 to 170, and 331 at most. The nodes' data was on a tmpfs, where a sync takes no time. `RUST_BACKTRACE=1` was set.

| seed | line | result |
|---|---|---|
| 91019 | `blackout churn hand_back`, on four nodes with `--rebuild` | **Failed: a stall.** See below |
| 91116 | `old_etcd --how restored,old` | Lost commits, as marked: [etcd-goes-back-unnoticed](bugs/etcd-goes-back-unnoticed.md) |
| 91122 | `resumed_snapshot --how unwitnessed` | Wrong answers, as marked: [memory-goes-back](bugs/memory-goes-back.md) |
| 91240 | `forgotten_muster --how restored` | Lost commits, as marked: [forgotten-muster](bugs/forgotten-muster.md) |
| 91153 | `death_then_reboot` | Stalled, as marked: [death-and-reboot](bugs/death-and-reboot.md) |

In seed 91019, `n4` died, and its replicas of cells 2 and 3 were rebuilt on `n2`. About 4 s later `n2` got an old disk, which had nothing of those cells. Both other nodes rebooted, and etcd was wiped.
The two cells then said that a replica "may have been moved", and waited for `recover`, also after `n4` was back. `blackout` runs `recover` only after it has emptied a disk, so they waited until `all.sh` stopped the run, after 900 s and before its verdict.
This line fails whenever its faults fall in this way, but [now goes on to its audit](#on-9a756a1).

That record, of 776,913 commits, was judged afterwards. **The judge calls it wrong, by `stuck` alone,** which takes no list for a wrong list. The command had failed each time, as documented, and named the two cells that had no leader.
No other check failed. But the audit did not finish and `recover` was not run, so this run does not show that nothing was lost.

These ran by hand, once each.

- `older_release` (91301) passed: this build refused the folders of `fc20509` untouched. A backup that `fc20509` had made under faults was restored by this build, and both worlds passed as one history (`operate.py --restore-binary`, 91302). Both programs had this commit's game.
- `storm.sh`, at a load average of 160 to 195. Tidefall's check and audit passed in both. `boss kill` committed 15,456 of 54,498 tasks a second, over 1,698 reconnections, and `thrash` 18,357 of 55,004, with 13 moves of an object in a second at most.
  So they show right answers under overload, and nothing about the target's rate or its 50 ms.

`apart.py`, `older_wire` and the planted anomalies were not run.

### On `c1445e6` and `848d000`

Another AI model made these runs and reported the results. Their logs were not kept.

On `c1445e6` all 196 lines ran: **187 passed, four showed the open bugs that they are marked with, and five failed.** There was no new wrong answer.

| seeds | why they failed | afterwards |
|---|---|---|
| 80227 | **A new bug**, [runaway-holds-backtrace](bugs/runaway-holds-backtrace.md) | Fixed. The seed passed on `848d000` |
| 80115, 80019 | [waits-after-a-wipe](bugs/waits-after-a-wipe.md) | Open |
| 80107 | The audit timed out under load | The limit is unchanged |
| 80229 | The check could not unmount a disk that was still busy | [The check was mended](bugs.md#since-fc20509) |

A run on `848d000` was interrupted after about 137 lines. Only the first 98 were read, and none of those failed but the lines that are marked as open.

### On `06d371e` and `4cb1ea0`

These runs tried the new stages and the stricter rules, and repeated what was owed. The machine was shared, with a load average of 40 to 150 on 32 cores, and the data was on a tmpfs.

**`forgotten_drain` showed [moved-seat-forgotten](bugs/moved-seat-forgotten.md) on `06d371e`,** in both variants (seeds 51013, 51016 and 52213), and its control passed. On `4cb1ea0`, which has the fix, both passed (53001 and 53005).
Three earlier tries (51001, 51011 and 51012) never got as far as the fault, because their clusters had too few nodes with a share for the drain.

| on | runs | result |
|---|---|---|
| `06d371e` | Each line of `glutton`, `rivals`, `lost_majority_returns`, `twin_elsewhere`, `drain_in_wipe` and `power_cuts`, and L50 and L51, with seeds from 51002, and 52230 | All passed. A handler that used up memory cost no node more than two deaths |
| `06d371e` | `power_cuts --power --how lying` (51041), as a control | Rightly **status 1**: `durable` failed 1,262 times |
| `06d371e` | `blackout --rebuild` on four, five and six nodes (51020 to 51022), `--recover behind` (51017), L11, L17, L18 and L31 (from 52011), and four runs to plant in | All passed |
| `06d371e` | `together.sh --seed 51070 --features --crowds 1` | Passed, with 667,008 commits |
| `4cb1ea0` | `machine_with_etcd_lost`, four other lines, and eleven short runs of `blackout` and `window` whose seeds were chosen to meet an empty disk with a wiped etcd (from 53002) | All passed. Five needed `recover`, and lost nothing. In 53002 the power cut undid the emptying of the disk, so the stage was corrected (53010) |

Fixes went on, so samples were run with new seeds.

| commit | runs | result |
|---|---|---|
| `4cb1ea0` | 16 lines, mostly on limits and memory, from 54001 | 15 passed. **54202, `large_world`, failed:** a leader had 753 MiB, with a log kept for a follower's snapshots. [The stage had not allowed for that](bugs.md#since-fc20509). With it corrected, the seed passed on `0680e70`, within the old limit too |
| `0680e70` | 39 lines with all of `short`, from 55001 | 38 passed. **55009 failed:** a recording began after 4.05 s. That is [a bug](bugs/recording-begins-late.md#a-node-that-wakes), and may be what 9301 met. `waking_recording` now stages it |
| `2f18ebf` | Ten lines, from 56101 | Seven passed, and three showed their open bugs |
| `8ed5c8f` | Thirteen lines, from 58101 | Twelve passed, and `waking_recording` showed its open bug |

Three seeds that had failed were run once more on `06d371e`, with the same flags and limits. A seed does not fix the timing, so a pass does not prove that the load was the cause.

| seed | before | now |
|---|---|---|
| 47107, `disks_while_growing` | The audit was too slow, at a load average of 150 | Passed, at up to 108 |
| 49139, `heavy_writes --how lagging,still` | Caught up in 48 s, at up to 290 | Passed, at up to 108 |
| 9301, `operate.py` | A recording began after 6.8 s, in a debug build | Passed, at 75 to 108. All seven recordings began in time |

`planted.py` caught all 51 plants and the five of `--looks` (seed 51050), and `planted_operations.py` all 26 (51051) and the four at the edge of its excuse (51017). `planted_chores.py` caught all 19 (51060 and 51061).

`storm.sh` ran once each on `06d371e`, at a load average of 89 to 101, where the nodes got under a core each. Tidefall's check and audit passed in both. `boss kill` committed 12,489 of 54,527 tasks a second, over 1,681 reconnections,
and `thrash` 14,384 of 54,950, with 12 moves of an object in a second at most. So they show right answers under overload, and nothing about the target's rate or its 50 ms.

### On `83b4b47`

All 159 lines ran once, with seeds from 45001 and 46001, and judged 16,530,974 commits. **152 passed, three showed the open bugs that they are marked with, and four failed for lack of progress.**
No task was lost or wrongly answered, and no node panicked, in a run that is not so marked. About twelve ran at a time on a shared machine of 32 cores, with a load average of 33 to 150. The nodes' data was on a tmpfs, where a sync takes no time.

| seeds | why they failed | afterwards |
|---|---|---|
| 45138, 45139, `heavy_writes --how lagging` | **A new bug**, [handover-restarts-snapshot](bugs/handover-restarts-snapshot.md). The slow node caught up after about 45 s, and the check allows 40 | Fixed. Both passed on `7dc38d1`, at a load average of 150 |
| 45011, `bereaved blackout` | With one node dead, a second disk empty and etcd restarted, the world waited for the dead node. It used to go on. That is [the cost of a fix](bugs/etcd-goes-back-unnoticed.md#what-it-cost) | The check now waits for that node in this case, which is gentler. The seed passed on `7dc38d1` |
| 46181, `node_returns` | The check timed its own collector of garbage: the whole record has gaps that grow to 1.2 s. Seed 43180 had failed in the same way | The stage turns that off, and its limits are the same. The seed passed, and no wait was over 60 ms |

Fixes went on, so parts of the check were repeated.

| commit | runs | result |
|---|---|---|
| `7dc38d1` | `short` and five more stages, from 47001 | 32 passed, and one showed its open bug. **47107 failed:** at a load average of 150, its audit had read 20,784 of over 24,000 lists in its 60 s, at a steady pace. The limit is unchanged |
| `f0434fb` | `short`, and the lines that `recover`, from 48001 | All 36 passed |
| `3dbc98a` | Nine stages of `short`, from 49101 | Eight passed. **49139, `heavy_writes --how lagging,still`, failed:** at a load average of up to 290, the slow node took 48 s to catch up on 1.1 GB. No pull started over once its disk was well. It was not repeated |

These ran by hand, once each, and passed.

- On `83b4b47`: seeds 31138 and 42063, which had shown [useless-snapshot](bugs/useless-snapshot.md). `older_release`, with the folders of `fc20509` (45301). `absent_recording --how dead` (45302).
- `operate.py --seed 9301 --seconds 75 --operations grow shrink`, on `83b4b47`. That seed had begun a recording after 6.8 s in a debug build. Here all eight began within 0.6 s, but a seed does not fix the timing, so the cause is not known.
- A backup that `fc20509` had made under load was restored by `3655c1c` (42080) and by `3dbc98a` (49301), and each time both worlds passed as one history.

**Before that,** 75 lines ran on `1bdac77`, `a75c9bf` and `35f3f2b`, with seeds from 41101, 43001 and 44001, and a load average of 31 to 93. Two showed their open bugs, 43180 failed as above, and the other failure was 44209: `status` still
advised `recover` for a cell that had a leader ([sound-cell-called-lost](bugs/sound-cell-called-lost.md)). Among the trials of new stages, 42063 stalled and 42062 and 42066 gave that advice. Five of `large_collections` were given a program that lacked its handlers, and failed for that.

`paused_recording`, `death_in_replacement`, `cold_start_without_etcd` and `absent_recording` were run on `fc20509`, and each failed there. `idle_strangers` and `lone_replica` failed on `1bdac77`.
The judge's two mistakes of the next section [have been corrected](bugs.md#since-fc20509). `planted.py` caught the first 42 plants in the record of seed 42022, the five new ones among them. That record was too short for the next, so the last nine were not tried.

### On `297e47e`

This has the later fixes too. 53 runs judged 10,244,057 commits: **45 passed, six showed the open bugs that they are marked with, and two failed.** No task was lost or wrongly answered, and no node panicked, in a run that is not so marked.
Up to 17 ran at a time on 32 cores, with a load average of 10 to 56. The nodes' data was on a tmpfs, where a sync takes no time.

| runs | seeds | result |
|---|---|---|
| The 28 lines of `short` | from 31001 and 31101 | 27 passed. **31138 failed** |
| The three that were left unexplained on `5c923a3`, once each, with the check unchanged for them | 20107, 20109, 21034 | All passed. The first two took 98 and 65 s in all |
| Lines 3, 5, 8, 9, 13, 18, 22 to 26, 31, 39, 41, 42 and 47 of the standing set | from 32001 | 15 passed. **32008 failed** |
| The six lines that are marked as open | from 32101 | Each showed its bug |

- **A new bug, [recording-begins-late](bugs/recording-begins-late.md).** [recording.md](../docs/operate/recording.md#what-can-be-lost) says that a trace begins without a slow node after 3 s. If that node is paused and its address is in `--cluster`, the command prints `Recording` after 5.1 to 5.2 s, and the trace's clock
  starts 2 s late. Given only a live node's address, it takes 3.1 to 3.2 s. It names the node either way. Three further runs of the new stage `absent_recording` showed this: 31197 failed twice, and its control, 31198, passed.
  The first of those also found that a node which wakes after a recording makes the next one fail, with the advice to wait 10 s. The stage now does. While the bug is open, any run of `operate.py` with a pause can fail `prompt_recordings`.
- **31138, `heavy_writes --how lagging,still`: a stall.** After 1.5 GB of writes, the node with the slow disk caught up 53 s after that disk was well again, and the check allows 40. The world went on meanwhile.
  Four cells installed two snapshots each, probably because the first outlived [the log that is kept for it](../docs/reference/configuration.md). The documents promise no time. The limit is unchanged. That cause was confirmed later: [useless-snapshot](bugs/useless-snapshot.md).
- **32008 failed twice over.** A recording began after 4.5 s, while a node was paused: that is the new bug. And `resumes` is wrong to take every `unknown_session` for a lost session. This one had logged out at another node, 0.3 s before
  the paused node woke and told its old connection so. The run was not repeated. The judge now allows that error after a `logout`.
- **21034 on `5c923a3` was the judge's mistake.** Its cut was complete at 52.9 s, but the survivor's last commit was answered at 48.70 s, when it led a cell, and the first that it lacks at 48.77 s. The five tasks were sent before that, and answered by a lost node at 50.1 s.
  Each remains once, at an earlier place than its answer gave. With the cut put at 48.77 s, that record passes every check. The judge now dates the cut in that way.

`storm.sh` ran once each, with a load average of about 16. Tidefall's check and audit passed in both, and neither was within the tick.

| `storm.sh` | offered a second | committed | p99 | most moves of an object in a second |
|---|--:|--:|---|--:|
| `boss kill` | 54,469 | 51,402 | none: 116,762 tasks were told `busy` | 39 |
| `thrash` | 54,911 | 54,873 | 43 ms, but 54 and 56 for two kinds of task | 26 |

### On `5c923a3`

This has most of the fixes that followed a review of `fc20509`. All 145 lines ran once, with seeds from 20101 and 22101 for the stages and from 21001 for the standing set, and judged 5,939,120 commits.
**131 passed, five showed the open bugs that they are marked with, and nine failed.** No node panicked in a run that is not so marked.

The evidence is thinner than usual. Sixteen ran at a time on about eight cores of a shared machine, with a load average of up to 200, so many had a tenth of their usual commits. The nodes' data was on a tmpfs, where a sync takes no time.

| seeds | why they failed | afterwards |
|---|---|---|
| 22138 | **A new bug**, [slow-disk-keeps-the-lead](bugs/slow-disk-keeps-the-lead.md) | Fixed. The line passed on `66b6614` |
| 21008, 21023, 21042 | The check held a trace to begin 3 s after its command. It now begins later if a node is away, and each trace was whole from there | The check now goes by when the command says `Recording`, which is mostly earlier. The same seeds passed |
| 21003 | The check resumed a session after its grace of 30 s. In 21008 it also got too few answers to judge one kind of login | It now allows for the expiry. The same seed passed |
| 20186 | One timer had not rung 7 s after lost cells came back. It may pause for 30 s, so the record cannot say whether it was late or lost | The stage now waits. The same seed passed |
| 20107, 20109 | The audit of 24,000 and 8,000 lists did not finish in 60 s. It was reading all the while | Not changed. Both lines had passed on `2d8dd92`, and the second did on `66b6614` |
| 21034 | After `recover --accept-data-loss`, five tasks remained with another outcome than the lost nodes had answered, as [recovery.md](../docs/operate/recovery.md#the-procedure) allows. The check's cut took 5 s to make, and the judge allows it only of answers that came after that | Not changed. It is [explained above](#on-297e47e) |

**On `66b6614`,** ten stages ran, with seeds from 23101, and all passed. On `4ef51e1`, a backup that `fc20509` had made under load was restored, and both worlds passed as one history (seed 11901).

Each stage that names a bug in `stages.txt` has failed on `fc20509`, but for `old_etcd --how wiped,old`, `runaway_timers`'s demand that timers be listed, and the stage of the slow disk, which were not run there.
`allocating_loops` showed a stall there, whose cause was not looked into.

The check was also changed in these ways.

- `blackout` demanded that the world go on without a dead node even if etcd had been wiped. That is how [commits were lost](bugs/wiped-etcd-old-roll.md), and seeds 9011 and 9018 now waited. It now demands that once the node is back.
- A task's wait for a lost cell no longer includes its client's tries at nodes that the check has paused. That may be all there was to the 3.095 s of seed 3030.
- A stop is excused only if our damage is on the disk at that moment, and the node's last words say so. A late timer is excused only if it was due, and needs the object that `stuck` names.
- A node that the audit itself has stopped, by reading damage, gets time to start again. Seed 11021 failed for want of that.
- Three stages follow the documents' new words: a trace has no hole after its first task, a replacement is struck at its first change of voters, and a cold start must say that it needs etcd.

### On `e95828b`

This fixes finding 8, and keeps a place for tasks in a full cell. Only four lines ran: the two that failed on `2289260`, with the same seeds, and two for overload and watches, with new ones.
**All four passed**, each at its only try, and no node panicked. They ran side by side on 12 cores of a shared machine of 32, with a load average of 83 to 201.

| seed | line | committed |
|---|---|--:|
| 8015 | `relay churn` | 410,322 |
| 8028 | `operate.py`, with seven recordings | 161,100, and 135,719 in the restored world |
| 9001 | `--features`, with all the usual faults | 339,284 |
| 9027 | `trickle overload rude corrupt_disk` | 139,804 |

A second AI model found the old wipe of etcd wrong, and that of `f7cd28f` as strict: etcd still starts with no data, and no limit, timing, seed or judge changed.
A seed does not fix the timing, so finding 8 was also staged directly. No run aims at a cell that is full of watches' renewals, so these say little about that fix.

### On `2289260`

`all.sh 8000` ran once, eight at a time on 18 cores of a shared machine of 32, with a load average of 62 to 133, so the times are noisy. **Of its 47 runs, 45 passed.** The two others were not repeated.
In 8,628,208 commits none of the five promises was broken, and no node panicked. The nodes counted 128,506 remote reads, and only 67 objects asked ahead, so announced tasks were again hardly reached.
Two more runs, with [real losses of power](../testing/black-box/README.md#separate-machines), passed with 2,326,905 commits.

| seed | result |
|---|---|
| 8028, `operate.py` | **status 1**: a recording lacked one task, and did not name the node that took it. See finding 8. Every other check passed, in the restored world too |
| 8015, `relay churn` | **status 1**, by a mistake in the check, which ended after 45 s. It wiped etcd, killed it 36 ms later, before it had made a folder, and then failed to remove that folder. With no audit, its 95,090 commits are not counted |

The wipe now allows for a missing folder. That change was [read and run](#on-e95828b) afterwards. `churn` passed in seeds 8017 to 8019 and 8031, on four and five nodes.

With cells lost, the slowest `unavailable` took 1.74 s. With two nodes cut from two, the longest wait was 1.29 s. The check allows 3 s for each.

### On `ff9b863`

**All 47 runs passed**, each at its only try, and no node panicked. They ran up to nine at a time on 18 cores of a shared machine of 32, with a load average of 65 to 124, so the times are noisy.
The last four lines were added after the others had run, because only about one in fourteen of the reads of `--looks` was remote.

| `all.sh 7000` | committed | remote reads | declined | objects asked ahead |
|---|--:|--:|--:|--:|
| 7001 to 7035, the lines as they were | 7,433,804 | 3,538 | 9,762 | 1 |
| 7036 to 7043, with `--looks` | 1,324,350 | 14,101 | 5,196 | 41 |
| 7044 to 7047, `far_reads` | 1,114,824 | 134,683 | 2,884 | 0 |

The commits are those of each run's first world. The other figures are the nodes' counters, read every 2 s, and `operate.py` reads them only with `--looks`. Of the twelve new runs, five have `--advances` and five `--moves`.

- The 46 plants were caught in the record of seed 7036, and the five new ones in that of 7037. So were a stale answer and a stale rejection in that of 7045. A client cannot tell which of its reads were remote.
- Finding 7 did not recur. The slowest `unavailable` that is judged took 1.75 s, of the 3 s that are allowed. Seed 3030, which once took 3.095 s, was not repeated.
- Three times most disks were empty. The cells refused to go on, and their logs said why. `/readyz` said only that it was waiting for a replica to catch up.
- **Announced tasks were hardly reached,** so this says little about them.

Two of ten short trials of the new players, seeds 6901 and 6903, had **status 1** by a mistake in those players: a plan named one list twice, and the game rightly appended twice. That was mended before these runs.

### With a reading at the end of each excuse

The nodes' program is that of the next section. Each ran once, on 8 cores of a shared machine, at times beside another. No node panicked.

| command | committed | result |
|---|--:|---|
| `run.py --seed 3030 --seconds 80 --nodes 5 --faults lost_cells two_from_two` | 360,657 | **status 2**: no wrong answer, but one `unavailable` took 3.095 s, and 3 s are allowed. [It is open](bugs.md#open). No timer was listed as waiting, so it read once |
| The same with `--features` | 370,236 | passed. No timer was listed here either |
| `run.py --seed 5001 --seconds 5 --nodes 5 --faults lost_cells` | 72,670 | passed. 42 timers had waited, and 8 rang late. The rings were read 35.0 s after the cells were back |
| The same with `--features` | 58,468 | passed. 34 had waited, and none rang late. The features' audit ended 4 s after the first reading. The plants for `late_timers` and `watches` were caught |

### On `2c8dcca`

On 8 cores of a shared machine. No node panicked.

| command | committed | result |
|---|--:|---|
| `run.py --seed 5001 --seconds 5 --nodes 5 --faults lost_cells`, with the audit that read once | 79,734 | **status 1**, by that mistake in the check: 7 timers had not rung |
| The same, once, with two readings | 74,942 | passed. 24 timers had waited, and 4 of them rang between the readings. The four new plants were caught |
| `run.py --seed 3030 --seconds 80 --nodes 5 --faults lost_cells two_from_two`, the control below, once | 448,940 | passed. 161 had waited, and 12 rang between the readings |
| `operate.py --seed 5009 --seconds 10 --restores 0 --operations swap --recover behind` | 202,805 | passed, and is the first record with a `severed` event. The world went on without 8,007 acknowledged tasks. Five answers were set aside, all to tasks that their clients had sent again |
| `run.py --seed 5104 --seconds 20 --features --grace 30` | 165,610 | passed |
| `apart.py --seed 5101 --seconds 65 --features --moves --chores timers names` | 951,872 | passed. One, all and two of three machines were killed and lost their notes, and then one kept it |
| `apart.py --seed 5102 --seconds 60 --moves --crowds 1` | 821,965 | passed, with the same kills and 628 moves |
| `apart.py --seed 5103 --seconds 28 --crowds 0`, as a control | 160,860 | rightly **status 1**: all three folders were put back by 10 s |

The machines of `apart.py` were network namespaces, so no unsynced write was lost.

### On `978af4c` and `b0725e0`

Up to nine side by side on a shared machine with a load average of up to 59, so the times are noisy. No node panicked.

| commit | seeds | committed | result |
|---|---|--:|---|
| `978af4c` | 3001 to 3025, with the check as it was | 9,942,508 | 24 passed, `resumed_machine` among them. 3009 had **status 1**, by a mistake in the check |
| `978af4c` | 3026 to 3035, the new lines. Eight have advances | 3,454,152 | 8 passed. 3034 had **status 1**, by the same mistake. 3030 had **status 2**: see finding 7 |
| `978af4c` | 3030 without advances, as a control | 366,617 | **status 1**, by another mistake in the check |
| `b0725e0` | 4001, 4004, 4007, 4009, 4010, 4016, 4017, 4023, 4027, 4029, 4033 and 4034 | 4,036,061 | All passed. These followed fixes to early tasks, catching up and the planner |

Line 30 of `runs.txt` stayed in the set, and passed on `ff9b863`.

The new paths were reached. In seed 3027, 7,706 tasks committed after they had got `busy`, and 13,562 were bound not to run. Clients began 2,945 moves, of which 2,827 were answered.
With advances, a node counted up to 5 returns of loans that had never committed, and after a death the world went on within 2.2 s. The two new plants were caught.

The check was changed in these ways. The first two [await a second AI model](bugs.md#tests-that-were-replaced).

- In seeds 3009 and 3034, 25 tasks remained after `recover` with another outcome than the lost majority had answered, as in seed 708. This time their gateways had sent them again, and not their clients.
  The judge now allows for that, and the same records pass.
- In the control, three timers that had waited for a lost cell rang about 7 s after its return, between the audit's readings of their two lists. They may pause for 30 s, so the audit was wrong. It [now reads twice](../testing/black-box/README.md#losses-and-chores).
- `corrupt_disk` aims only at the bytes before a file's trailing zeros. It had seldom missed: they were 0.3% of the bytes in 473 files of live logs.

### On `bcb48fd` and `64a1584`

All 24 lines of `runs.txt` ran on each, side by side on a shared machine with a load average of up to 194, so the times are noisy. In these no answer was wrong, and no node panicked.
One more run, of `resumed_machine`, was **wrong**: see finding 5. `planted_chores.py` caught 13 of 13.

| commit | seeds | committed | result |
|---|---|--:|---|
| `bcb48fd` | 1001 to 1024 | 6,575,386 | 21 passed. 1001 and 1021 had **status 2**, and 1014 ended on a mistake in the check |
| `64a1584` | 2001 to 2024 | 8,522,272, without 2023 | 23 passed. 2023 **stalled**, by a mistake in the check |

The world went on in all 122 probes, after 9.1 s at worst, when a node returned just as another died. With cells lost, `unavailable` took 20 ms at most at the median, and 1.7 s at worst.
With two cut from two, the longest wait was 0.74 s.

The check was changed in these ways.

- A kill used to count as a reboot, and no longer does, so it now makes reboots too. With `--lose-node` they begin 20 s after the loss, and needing the lost node back is now a failure, not a note.
- In seeds 1001 and 1021 a node stopped on damage to its stored objects, as [operations.md](../docs/operate/disks.md#what-a-restart-can-prove) says it will. One such stop is now allowed after each
  damage, if the node says so and sets the data aside. The same records pass, and the runs were not repeated.
- In seed 1014 a new player raised an exception. It was mended, and the seed then passed.
- In seed 2023 all three further tries of `restore` came within 15 ms, while every node was down, so the world was never filled. A try that finds no node now waits for them. The seed then passed, with 400,564 committed.

### On `733a73b`

After the last fix to the muster, a third checker repeated seeds 802 (419,149 committed) and 804 (294,695), once each. Both passed. Neither is known to have reached that fix.

### On `ed3675e`

After fixes to backups, `recover` and the clients, another checker repeated seeds 802, 803 and 711 below, once each. All passed.

### On `84ccc09`

Two side by side on a shared machine of 32 cores. **All six passed**, and no node panicked. The counts are those of the first world. All 25 plants of
`planted_operations.py` were caught in the records of seeds 701 and 802.

| command | committed | result |
|---|--:|---|
| `operate.py --seed 801 --seconds 110 --secure --nodes 4 --operations roll renew mistakes bury haunt second_thoughts` | 282,227 | passed, and restored on 6 nodes |
| `operate.py --seed 802 --seconds 75 --operations grow shrink swap outstay --blows forget_a_move old_disk empty_disk kill_all split` | 192,003 | passed, and restored on 6 nodes. It ended before `grow` came up |
| `operate.py --seed 803 --seconds 10 --restores 0 --operations swap --recover behind` | 226,558 | passed. The world went on in place, without 11,437 acknowledged tasks |
| `operate.py --seed 711 --seconds 15 --nodes 5 --restores 0 --operations grow --recover behind` | 175,589 | passed. The world could not go on, and was salvaged |
| `run.py --seed 804 --seconds 50 --features` | 276,556 | passed |
| `run.py --seed 805 --seconds 50 --nodes 5 --replicas 5 --features` | 213,418 | passed |

### On `ee50525` and `7a9fc74`

These ran while `operate.py` was being written, the last two on `7a9fc74`. No node panicked.

| `operate.py` with | committed | result |
|---|--:|---|
| `--seed 701 --seconds 25 --operations grow shrink` | 117,092 | passed |
| `--seed 702 --seconds 25 --secure --operations mistakes renew roll --recover in_turn --restores 0` | 178,286 | passed |
| `--seed 703 --seconds 170` | 713,074 | passed |
| `--seed 704 --seconds 110 --secure --nodes 4 --operations mistakes bury second_thoughts swap outstay --recover at_once --restores 0` | 516,981 | passed |
| `--seed 705 --seconds 120 --restores 0 --operations grow shrink swap outstay --blows forget_a_move old_disk empty_disk` | 546,077 | passed |
| `--seed 706 --seconds 100 --nodes 5 --replicas 5 --grace 30 --operations swap grow shrink roll --blows forget_a_move old_disk empty_disk kill_all split` | 452,750 | passed |
| `--seed 707 --seconds 70 --nodes 4 --restores 0 --operations haunt swap --recover at_once` | 407,692 | passed |
| `--seed 708 --seconds 10 --operations roll --recover behind` | 196,408 | **status 1**: see below |
| `--seed 709 --seconds 1 --operations roll --restores 0 --recover at_once` | 128,433 | passed |
| `--seed 710 --seconds 70 --nodes 4 --restores 0 --operations swap shrink --blows forget_a_move old_disk` | 376,374 | passed |
| `--seed 711`, as above | 155,623 | **status 2**, by a mistake in the check |

In seed 708, three tasks reached the survivor just as it was cut off, and it did not answer them. They were sent again, and the majority committed them and was then lost. After
`recover` each was there once, but at another place than its reply had said. So **a task that `recover` loses may remain with another outcome than its client was told**. [recovery.md](../docs/operate/recovery.md#the-procedure)
sets promises 1 and 3 aside for such tasks, and now says this too. The judge had held the lost majority's answers against the survivors. With `--recover behind` it now takes an answer
as unknown if it came after the cut, only from lost nodes, to a task that was sent more than once. That is 4 answers in this record, which passes. The run was not repeated.
A second checker agreed that the old judge was wrong, and narrowed the rule to this from one that discarded 613.

In seed 711 a cell had no replica left, and the check ran `backup --salvage` without the `--without` that `recover` had told it to give. It now follows that advice, and the seed was run once more.

### On `1ba59dd`

This adds `39687f2`, a fix to watches. Three shorter runs side by side, with a load average of up to 60. All passed, and no node panicked.

| `run.py` with | committed | result |
|---|--:|---|
| `--seed 231 --seconds 90 --features` | 336,133 | passed |
| `--seed 232 --nodes 5 --seconds 90 --features` | 300,547 | passed |
| `--seed 233 --nodes 5 --replicas 5 --seconds 90 --features --faults overload rude hand_back kill_all split` | 373,403 | passed |

### On `2998acc`

This has one more fix, `30ff24f`. Four runs side by side, with a load average of up to 76. All passed, and no node panicked.

| `run.py` with | committed | result |
|---|--:|---|
| `--seed 221 --seconds 130 --features --grace 30` | 523,727 | passed |
| `--seed 222 --nodes 5 --replicas 5 --seconds 130 --features --grace 30` | 523,650 | passed |
| `--seed 223 --nodes 5 --lose-node --seconds 130 --features` | 556,810 | passed, with the lost node gone for good |
| `--seed 224 --seconds 130 --features --faults kill_all majority_killed old_disk empty_disk corrupt_disk most_disks_empty twin` | 405,816 | passed |

### On `94b89ac`

Four side by side on a shared machine of 32 cores, with a load average of up to 57. **All eight runs passed**, and no node panicked. They judged
3,791,418 commits, 2,963,360 messages, 1,867 gaps, 491,977 watched values and 25,657 hooks. All 44 plants were caught in the record of seed 212.

| `run.py` with | committed | result |
|---|--:|---|
| `--seed 211 --seconds 130 --features --grace 30` | 476,149 | passed |
| `--seed 212 --nodes 5 --seconds 130 --features --grace 30` | 394,069 | passed |
| `--seed 213 --nodes 5 --replicas 5 --seconds 130 --features --grace 30` | 425,281 | passed |
| `--seed 214 --nodes 5 --lose-node --seconds 130 --features` | 420,395 | passed, with the lost node gone for good |
| `--seed 215 --seconds 130 --features --faults twin most_disks_empty full_disk damaged_map damaged_identity long_partial long_split` | 579,197 | passed |
| `--seed 216 --seconds 130 --features --faults catch_up --snapshot-rate 768KiB` | 619,231 | passed: 13 disks were filled |
| `--seed 217 --nodes 5 --seconds 130 --features --grace 30 --faults auction rude ragged throng hand_back` | 482,913 | passed |
| `--seed 218 --seconds 130` | 394,183 | passed |

The messages of seeds 201 to 217 were judged again with the stricter rule of `a2e25c5`, and passed.

### On `cd455be` and `a9110d8`

The first four are those that failed on `8e81991`, repeated once with the check unchanged. Seeds 206 to 209 ran on `a9110d8`, and the others on `cd455be`.

| `run.py` with | committed | result |
|---|--:|---|
| `--seed 119 --seconds 5 --faults catch_up --snapshot-rate 768KiB` | 71,414 | passed |
| `--seed 120 --seconds 5 --faults catch_up --snapshot-rate 640KiB` | 72,054 | passed |
| `--seed 112 --seconds 60 --faults catch_up --snapshot-rate 512KiB` | 408,148 | passed |
| `--seed 102 --nodes 5 --seconds 130` | 418,327 | passed |
| `--seed 201 --seconds 20 --features --grace 30` | 106,853 | passed |
| `--seed 202 --seconds 130 --features --grace 30` | 393,747 | passed |
| `--seed 203 --nodes 5 --seconds 130 --features --grace 30` | 360,904 | **status 1**, by a mistake in the check |
| `--seed 204 --nodes 5 --lose-node --seconds 100 --features` | 293,805 | passed, with the lost node gone for good |
| `--seed 205 --nodes 5 --replicas 5 --seconds 130 --features --grace 30 --faults auction hand_back ragged kill_all old_disk split one_way stutter` | 449,224 | passed |
| `--seed 206 --seconds 130 --features --grace 30 --faults overload flood rude throng runaway kill` | 597,613 | passed |
| `--seed 207 --nodes 5 --seconds 130 --features --faults long_partial long_one_way long_split long_majority_paused hand_back` | 678,991 | passed |
| `--seed 208 --seconds 100 --features --faults twin most_disks_empty full_disk damaged_map damaged_identity` | 364,142 | passed |
| `--seed 209 --nodes 4 --seconds 130 --features --grace 30 --faults hand_back stutter flapping pause kill lossy` | 599,242 | passed |

In seed 203 a leave raced with `listen`, and `listening` gave a cursor one past the end of that membership. The judge had taken `listening` for one snapshot,
which is not promised. Nothing was lost or wrongly delivered. The rule was [replaced and checked by another AI model](bugs.md#tests-that-were-replaced), and the same
record passes it. The run was not repeated. [The protocol](../docs/reference/protocol.md#channels-and-direct-messages) now mentions this race.

### On `8e81991`

Side by side on a shared machine of 32 cores, with a load average of up to 77. Seeds 101 to 108 ran before the strains were added.
In 21 runs, 5,465,714 commits were judged. No answer was wrong, and no node panicked. **Five runs failed for lack of progress, or a stopped node.**

| `run.py` with | committed | result |
|---|--:|---|
| `--seed 101 --seconds 130` | 446,541 | passed |
| `--seed 102 --nodes 5 --seconds 130` | 364,347 | **status 2**, by the way in which it was started |
| `--seed 103 --nodes 5 --replicas 5 --seconds 130` | 362,809 | passed |
| `--seed 104 --nodes 5 --lose-node --seconds 100` | 319,700 | passed, with the lost node gone for good |
| `--seed 105 --seconds 70 --faults twin most_disks_empty full_disk` | 115,240 | passed |
| `--seed 106 --seconds 90 --faults corrupt_disk old_disk empty_disk damaged_map damaged_identity` | 212,936 | passed |
| `--seed 107 --seconds 130 --faults long_partial long_one_way long_split long_majority_paused` | 392,148 | passed, but ended before `long_split` came up |
| `--seed 108 --seconds 12` | 30,015 | passed, and `planted.py` caught 20 of 20 in its record |
| `--seed 109 --nodes 5 --seconds 100` | 167,334 | passed |
| `--seed 110 --nodes 6 --lose-node --seconds 80 --faults auction hand_back long_split` | 114,364 | passed, but see finding 1 |
| `--seed 111 --seconds 70 --faults auction rude ragged throng hand_back` | 192,004 | passed. `rude` was then made harsher, as only 4 tasks had been refused as late |
| `--seed 116 --nodes 5 --seconds 100`, with the same faults | 247,138 | passed |
| `--seed 117 --nodes 5 --replicas 5 --seconds 100 --faults auction auction rude ragged hand_back old_disk kill_all` | 301,534 | passed |
| `--seed 118 --seconds 60 --faults rude auction` | 243,107 | passed |
| `--seed 113 --seconds 50 --faults catch_up` | 178,977 | passed |
| `--seed 114 --seconds 40 --faults catch_up --snapshot-rate 2MiB` | 149,004 | passed |
| `--seed 115 --seconds 40 --faults catch_up --snapshot-rate 1MiB` | 237,750 | passed |
| `--seed 119 --seconds 5 --faults catch_up --snapshot-rate 768KiB` | 314,070 | **status 2**: finding 4 |
| `--seed 120 --seconds 5 --faults catch_up --snapshot-rate 640KiB` | 306,629 | **status 2**: finding 4 |
| `--seed 112 --seconds 60 --faults catch_up --snapshot-rate 512KiB` | 303,413 | **status 2**: finding 4. The strain then wrongly emptied a second disk |
| The same, once, with the strain corrected | 466,654 | **status 2**: finding 4 |

In seed 102 a paused node died of SIGHUP, in the second in which the shell that had started the check exited. A paused `sleep` dies in the
same way. The run had no other fault to report, and was not repeated.

As a control, seed 121 ran `ragged` with a good frame in place of the bad ones, and was rightly judged wrong. Refusals of late tasks are
reached only thinly: a node counted 38 at most, against 20,383 of tasks out of turn.

### On `af9c35b`

Side by side on a shared machine of 32 cores with a load average of up to 118.

| `run.py` with | committed | result |
|---|--:|---|
| `--seed 1 --seconds 130` | 251,619 | passed |
| `--seed 31 --seconds 130` | 219,914 | passed |
| `--seed 32 --nodes 4 --seconds 130` | 252,645 | passed |
| `--seed 2 --nodes 5 --seconds 130` | 201,454 | passed |
| `--seed 11 --nodes 5 --replicas 5 --seconds 140` | 236,821 | passed |
| `--seed 9 --nodes 6 --lose-node --seconds 100` | 109,080 | passed, but see finding 1 |
| `--seed 35 --nodes 5 --lose-node --seconds 70 --faults pause` | 224,402 | passed, but see finding 1 |
| The same with `--seed 36` | 383,557 | passed, with the lost node gone for good |
| The same with `--seed 37` | 217,275 | passed, but see finding 1 |
| `--seed 4 --seconds 90 --faults corrupt_disk old_disk empty_disk` | 171,360 | passed |
| `--seed 33 --seconds 60 --faults damaged_map damaged_identity` | 129,245 | passed |
| `--seed 5 --seconds 70 --faults overload runaway pause` | 92,262 | passed |
| `--seed 7 --seconds 70 --faults twin most_disks_empty full_disk` | 84,644 | **status 2**, by a mistake in the check |
| The same, once, with the check corrected | 249,849 | passed |
| `--seed 10 --seconds 100 --faults long_partial long_one_way` | 254,503 | passed |
| `--seed 34 --seconds 12` | 49,594 | passed, and `planted.py` caught 18 of 18 in its record |

In seed 7 a node rightly stopped on a full disk, and said why. Another of its threads then logged one more line, and the check read
only the last. It now skips such news: see [the journal](bugs.md).

Earlier commits, from `1b45b00` to `df3f4da`, had 29 runs. The first two were judged wrong by another mistake in the check: the
overload's players outlived their fault, and wrote to a list after it had been audited. They are now stopped. The judge was not
changed, and both seeds were run again.

### After the last fixes

Other AI models repeated the check, unchanged, with `--features`, on three nodes, on five, on five with five replicas, and with `--lose-node`. All passed.

| commit | seeds | seconds | committed |
|---|---|--:|---|
| `39687f2` | 501 to 504 | 100 | 337,180, 362,459, 315,854 and 438,106 |
| `0d27c07` | 601 to 604 | 90 | 445,585, 321,774, 404,671 and 420,454 |

## What was found

These are the first findings. Later ones are with their runs above. But for finding 5, no answer was wrong, and no node panicked. Finding 8 was a gap in a recording. Progress fell short in these ways. The first has been narrowed by the roll to a few seconds, and it and the second are [known limits](../docs/concepts/guarantees.md#what-keeps-working).

1. **A crash soon after a node is lost stops the world until that node is back.** In three of four runs with `--lose-node`, others were
   killed before its replicas had been rebuilt. In seed 9, three of twelve cells then waited for it, and said so. Commits fell from
   over 2,000 a second to about 3, for a minute, until it returned.
2. **When a cell loses its majority, next to nothing shared carries on.** With two of five nodes paused or killed, commits fell
   from about 2,000 a second to 64 and 18.
3. **Rebuilding starts about 5 s later than `--replace-after-ms` says:** 9 to 10 s after the loss, with a setting of 4 s. That
   lengthens the time in which the first can happen.
4. **A slow snapshot starts over for as long as the load lasts** (on `8e81991`). Each of six cells held about 2 MB, and logged on average 350 KB
   a second. At a `--snapshot-rate` of 1 MiB, an empty node was ready in 3 to 4 s. At 768, 640 and 512 KiB it was not ready in 40 s: it began
   117 to 166 snapshots, and installed at most two. With the extra writers gone, it was still not ready 40 s later. See
   [the journal](44-catching-up.md). **Fixed:** on `cd455be` the same three runs passed, and a node installed as many snapshots as it began.

Two findings on `e785f01` have been [fixed](27-relays-and-lost-maps.md), and this check confirms it.

| on `e785f01` | on `af9c35b` |
|---|---|
| A damaged `map.json` kept a node from starting | It started and caught up after each of 11 damaged maps, and of 10 stores with both copies of their identity damaged |
| One cut link between two of three nodes left 3 commits in 30 s | No second of that cut had fewer than 1,366, and no task was `unavailable`. In nine shorter cuts, the worst second had 163 |

Two more are from `bcb48fd`, and one from `978af4c`.

5. **One node whose note goes back together with its disk can break every promise.** [operations.md](../docs/operate/disks.md#what-a-restart-can-prove) said that a cell survives a minority of those.
   In `run.py --seed 1101 --seconds 20 --faults resumed_machine`, such a node and one that was 2 s behind elected a leader while the third was cut off. Then 20,603 acknowledged appends were
   gone, ids committed twice, and the node panicked at every start. **Narrowed:** on `978af4c` a note that was put back from a copy was disbelieved six times of six, and the run passed.
6. **`/readyz` does not show damage inside stored objects.** In seed 1001 a node was ready for 7 s, and then stopped on it. Until then it is a faulty replica that nobody knows of.
7. **With `--advances true`, lost cells stop healthy ones.** In seed 3030 two nodes of five were away three times. Of the reads of new names, 40, 59 and 58% were `unavailable`, and no bystander committed.
   With the same seed and no advances it was 19, 39 and 39%, and bystanders committed each time. All went on within a second of the nodes' return. **Fixed** for three replicas, by [the rule for lines](101-advances.md#the-price):
   on `ff9b863`, in two such outages, 21 and 41% were `unavailable` with advances (seed 7030), and 42 and 21% without (7016). Bystanders committed each time. Advances have since been [removed](101-advances.md).

One is from `2289260`.

8. **A node that is paused as a recording begins can lose tasks, and is not named.** In seed 8028, `n2` was paused for 5 s. It woke 1.2 s into a recording, and committed a task just before it was asked to record.
   The trace lacks that task. [recording.md](../docs/operate/recording.md#what-can-be-lost) said that such a pause loses nothing, and that losses are reported. The report did call the trace incomplete, and counted one task as missing, but it named only `n1`.
   **Fixed** by naming the node, and by promising less: such tasks can still be lost. On `e95828b`, under load, one node of three was paused before `record`, and woken 2, 2 and 1.2 s after the others had begun.
   It was named each time, and in two of those it had lost tasks. Woken after 0.5 s it was not named, as recording.md now says, and happened to lose none. So "Nothing was lost" does not cover a recording's first second.
   The count of missing tasks can also be too high: if a task from before the recording is sent again, those that followed it before the start are counted. One report in seed 8028 counted six of those.

## On separate machines

**On `2289260`, no acknowledged task was lost with the power.** Three virtual machines of 4 cores ran the nodes and etcd, and one of 8 the players. They were not shared, and their load average, read once, was 2 to 3.
A loss of power killed the programs and dropped their unsynced writes. Each run was made once, no node panicked or stopped by itself, and no disk was taken as proved.

| `apart.py` with | power lost on one, two, all | committed | result |
|---|---|--:|---|
| `--seed 8101 --seconds 120 --features --chores timers names` | 4, 1 and 3 times | 1,168,007 | passed |
| `--seed 8102 --seconds 120 --moves --looks`, with advances | 2, 1 and 5 times | 1,158,898 | passed, with 66,293 remote reads and 2,094 moves |
| `--seed 8103 --seconds 20 --crowds 0`, as a control | all, once | 247,052 | rightly **status 1**: the nodes' syncs did nothing for a moment before the loss, and `durable` failed 192 times |

The harm met the load: between faults the world committed 6,000 to 13,000 tasks a second. In each of the two runs, two losses came during a partition, one of them on all machines. In the second, the disks were held to 1,000 operations a second for a minute, and
one loss came about a second after the nodes were ready from the last. After a loss on all, with the network whole, every node was ready within 3 s of it. Twice in the first run the world waited for a partition to heal,
as [the first limit](../docs/concepts/guarantees.md#what-keeps-working) says it will: a majority had rebooted or been cut off within seconds.

This leaves out torn blocks, disks that lie, and a real boot. Any sync here also saved all creates and renames, so a missing sync of a folder could pass. Nor did power fail with more than three nodes, during an operation, or with an old or empty disk.
