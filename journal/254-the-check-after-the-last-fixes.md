# The independent check after the pool, the splits and the torn backup

Since [the last check](245-the-check-of-features-and-storms.md), a leader has got a new pool of threads, cells split by other rules, and several commands were mended. A model that wrote none of that repeated the check.

**No node panicked, and no commit was lost or answered wrongly, but for two cases that the manual states. The check found [a bug that closes players' connections](bugs/players-sent-inside.md), which bc587715 cures. `many_runaways` failed until cdc3bb90. Cells can still [wait for `recover` after a wipe](bugs/waits-after-a-wipe.md), and two runs of `heavy_writes` are not explained for certain.**

## The runs

The machine was shared, with a load of 70 to 190 on 32 cores, and up to about 25 runs at a time. The nodes' folders were in memory, and they ran as root, so their threads did get the raised priority.
L*n* is the *n*th line of `runs.txt`, with the seed `SEED` + *n*. S*n* is that of `stages.txt`, with `SEED` + 100 + *n*.

| runtime | `SEED` | lines | passed | failed | commits | random faults |
|---|---|---|--:|---|--:|--:|
| ad20665f | 371000 | 254: all but S83, S87, S91, S95, S99, S114, S151 | 242 | L15, L19, L34, L74, S34, S38–39, S148, S164, S185 | 24.6 million | 1,054 |
| a build between those, whose sources changed meanwhile | 373000 | 53: L1, L7–9, L17, L23, L28, L34, L40, L42, L51, L60–63, L69–75, S7, S24, S42, S44, S58, S65–66, S83, S87, S91, S95, S99, S114, S118–119, S121, S145, S151, S172, S174–185 | 50 | L1, S7, S185 | 4.2 million | 365 |
| 9bb33376, which cures the backup and `recover` | 374000 | 59: L1, L4–5, L7–10, L17, L23, L28, L34, L40, L42, L51, L60–63, L69–75, S7–9, S23–24, S44, S58, S65–66, S83, S87, S91, S95, S99, S114, S118–119, S121, S145, S150–151, S172, S174–185 | 56 | L17, L74, S185 | 4.8 million | 425 |
| 5b90d8d1, which cures the closed connections and changes the pool | 375000 | 9: L63, L67, S45, S164, S172, S178, S181, S185–186 | 8 | S164 | 0.8 million | 70 |
| cdc3bb90, which ends a stopped leader's pool | 376000 | 12: L1, L17, L63, L70, L72, L74–75, S164, S178, S182–183, S185 | 11 | L17 | 0.9 million | 110 |

The stages' own faults come on top. On ad20665f the commonest random ones were 134 splits, 113 kills, 112 kills of all, 84 pauses, and 110 old, empty or corrupt disks. 1.9 million tasks ran in batches, and cells split 31 times.

S22 and S53 showed the open bugs that they are marked with. S22 loses commits, as [the limits](../docs/limits.md#memory-snapshots) say.

These ran on ad20665f too:

- `from_format_6` passed plainly, and with `behind --power`, `spoiled`, `learning` and `gently` (371301 to 371305). A backup that 4caf4877 made under faults was restored, and both worlds passed as one history (371306). That restore and three of those upgrades passed on 9bb33376 too.
- Once, with no load: `cluster restart`, `down`, `up` and `add` worked after a plain `drain`. A `restore` that began 8 s before `found` waited and succeeded, and one with no `found` gave up with the reason. No write was missing.

**Not run:** listings and exports, which have no line, `apart.py`, `storm.sh`, `older_release`, `older_wire` and the `planted` programs. A first start of 23 lines reached no node, since the program lay in `/dev/shm`, which each run hides.

## Each failure

No limit, workload or judge was changed.

| seed | what failed | whose fault |
|---|---|---|
| 371074, 374074 | `tokens`: a kind of login was never answered | **The runtime's:** [players-sent-inside](bugs/players-sent-inside.md). L74 passed after the cure, as 376074 |
| 371285, 373285, 374285 | The new `every_login`: 20 of 40 logins were closed at each node | The same. Its control passed, and so did it after the cure |
| 371264, 372264, 375264 | `many_runaways`: threads went from 59 to 116, from 35 to 70, and from 45 to 76, where under 30 more are allowed | The runtime's, and small. It passed on cdc3bb90 |
| 371015 | After etcd was wiped, a disk emptied and another node rebooted, all cells waited for `recover`, which lost nothing | The runtime's: the open [waits-after-a-wipe](bugs/waits-after-a-wipe.md) |
| 371138, 371139 | `heavy_writes` with a slow disk: a leader had 724 and 711 MiB, where 708 are allowed | **Not settled** |
| 371034 | After `recover` from a minority, six appends were not where their answers had put them | The check's |
| 371248 | `dismissed`: a leader that was cut off and replaced erased its replicas | The check's |
| 371134 | `watch_again` could not start, since we had not built the TypeScript client | Ours. It passed once that was built |
| 371019, 374017 | An old disk, a reboot of all and a restart of etcd: one or two cells waited for `recover`, which lost nothing | The runtime's: waits-after-a-wipe again |
| 376017 | A death, an old disk, a reboot of all and a wipe of etcd: the world did not go on, and once all nodes ran, four cells of ten still waited for `recover`. No answer was wrong. Our limit of 330 s cut off `all.sh`, so this verdict is from the run's own report | The runtime's: waits-after-a-wipe again |
| 373001 | The world stopped for good, and said why. There was no audit | The check's: it spoiled two disks of three |
| 373107 | `disks_while_growing`: the audit took over 60 s, at a load of 143 | Probably the machine's, [as before](245-the-check-of-features-and-storms.md#why-disks_while_growing-kept-failing) |

**The closed connections.** In 371074, 116 of 210 logins got no answer. We first took that for nodes that were down, and then for resets that overtake an error. But at each node every other connection had got nothing, from the first second on.
A lone node with one gateway then closed 100 of 200 if its game had a service, and none otherwise.

**The threads.** 372264 was run to count them by name. Each restart gave the stopped threads back. But a leader starts its whole pool at its first batch, and d162746a raised that from 11 threads to 23.
The 116 fit three pools for two cells: a stopped leader's pool slept until the node restarted, and did not count towards the 32 stopped threads. Since bc587715 a leader starts only the threads that a batch asks for. We expected that to be enough, but 375264 still had 31 more. We did not count those by name.
Since cdc3bb90 the supervisor sends that pool away. In the one run since, 376264, threads went from 35 to 48.

**The memory.** With the folders in memory, 1.4 GB were written in 9 s. The slow node needed snapshots of all cells, and the manual lets a leader keep more log for that, which this stage does not allow for. That is the likely cause, but we did not measure the log.
The stage stops writing at its limit, so the peaks of 746 and 733 MiB say nothing of where growth would end.

**The other outcome after `recover`.** The survivor had led two cells, and logged tasks just before it was cut off. The majority ran them again, answered, and was then destroyed. [The manual](../docs/operate/recovery.md#the-procedure) says that such a task may remain with another outcome.
The judge allows that for answers from 0.25 s after the cut on, but elections are quicker now, and these came after 0.21 s. In a copy of the record without the 19 surviving tasks' late answers, all else passes. The judge still needs that bound replaced.

**The erased replicas.** The stage wants a leader with entries that nobody else has, but cuts each direction by a separate command. All 24 tasks that the node never answered took effect, though none was sent again.
So it was still heard after it had gone deaf, and most likely had nothing to keep. We did not compare the logs themselves.

**The two disks.** The check damaged a file of objects on n3, which restarted and was ready. Nine seconds later it emptied n1, and a second after that n3 read the damage and set its data aside. The cells rightly refused to go on from one disk.
So *ready* does not mean that a node's objects have been scrubbed. The check should count a damaged disk against the minority until the damage is found or gone.

## Code that was read

**The pool, `gang.rs`: sound, and no wake-up is lost.** A member takes the work and counts itself under one lock. The caller takes the work away and waits for that count under the same lock, even in a panic.
Each member that joins wakes three more, and one that is awake looks before it sleeps. A quick member can take two places, which the callers allow. A member's panic would leave the caller waiting, but ends the process first.

On ad20665f a thread's priority was lowered only in its next batch, so a deposed leader kept the raised one. bc587715 lowers it. The threads that a leader starts to send and to file still inherit it.

**The cure in cdc3bb90 has a race, which we read and did not provoke.** The supervisor sets `is_over`, but `Gang::run` and `Ending` overwrite the whole `Call`, which clears it.
If a member is stopped while its leader is still in a handler, the leader clears the flag afterwards, and members that have not yet seen it sleep until the node restarts. That only leaks threads, as before. Both places should keep the flag.

**The cures of [the torn backup](bugs/backup-from-a-filled-store.md) and [of `recover`](bugs/recover-from-a-filled-store.md): we found no way to a torn result.** Only nodes that had a snapshot before the leaders' confirmation are ever asked for it, and a replica vouches for none while its store is unsettled.
But the survivor that `recover` asks to have given up may be the one with the longest log. Naming it in `--lost` erases those commits, and since cdc3bb90 the message says to copy its folder first.

## The tests that were changed

Both were read, and neither was run.

| change | as strict? |
|---|---|
| ad20665f: the shop's service answers by the sixteenth try | Yes, and the old test was wrong. In its trace, one of 288 calls drew 24 failures in a row, which has a chance of 1.7%. No pause was over the documented minute by more than a failover, and they added up to over nine. The dice, the deadline and the assertions are the same. No other call took over 15 tries, so only that one changes |
| 6e68874c: the links' test of who gets news is deleted | Yes. It demanded the very filter that 5e69bcc0 removed as a bug. `a_new_leader_tells_its_partners_at_once_and_a_stranger_when_it_asks` demands more. It sets its own threshold, so nothing now tests the default of 64 nodes |
