# Independent testing a fourth time, on 7795c6e4

This follows [292](292-independent-testing-a-third-time.md). Three more AI models that had not written the system tested it, for up to an hour each. The machine's load was mostly over 100, so no timing here means anything.
They reported 11 bugs, and the one lead that we followed up in each of `mend` and the load generator was real too. All are fixed, but [a late login](bugs/abandoned-login-kicks-the-player.md) only for new clients. The soaks under random faults again found none.

## The core

Of 166 promises, 69 held, 63 held in the part that was checked, 5 were broken and 29 were not checked. Three of the five were broken by known bugs, and two by [one find](bugs/new-reach-blinds-eyes.md).

- 23 recorded soaks had 5,175,956 tasks and 228 rounds of faults, with TLS, four and five replicas, zones, drains and runaways. The checker caught all 11 planted anomalies.
- Ten runs of about 219,000 tasks checked spaces, rights, quotas, bans, erasures, collections, channels, hooks and ids. No anomalies were planted for those.
- 108 changes of type went forward and back. 24,000 periodic timers went through drains and kills.

**Not tried:** P15, most of P13 and of the K promises, hung disks, lost cells, one or two replicas, size and tick.

## Clients and connectors

- 72,623 commits went through 20 rotations of tokens and 12 new authorities. Mono and Chromium made 16,735 more over TLS, under faults.
- The console showed 26 odd names and values in Chromium, with no injection or rounding.
- 880 erasures ran under faults, and 13,490 events and 6,046 calls through a restore.

**Not tried:** Firefox and Safari.

## Operations

Most of these ran once, on unoptimised builds of one game for five releases.

- Backups of formats 4, 5 and 6, folders of 6 and 7, and a chain through all releases. Sessions, ids, hooks, collections and cursors survived, and 20,000 timers ran once each.
- Upgrades during growth and a drain, with a dead node, and before and after `recover`. `mend` after old cancels.
- An etcd of three members with users, through kills, a new password, a drain and a wipe.

**Not tried:** the files in `deploy/`, which were only read.

## The fixes

Five more AI models had about 30 minutes each, and each fix's page tells of the attempt. One took the earlier fixes that had had none, and found seven bugs. The other four found eleven in the new fixes.
Two of those stay open: [moved-world-takes-an-old-copy](bugs/moved-world-takes-an-old-copy.md) and [mend-empties-a-lookalike](bugs/mend-empties-a-lookalike.md). In both we judged the old bug to be the worse.

So a fix still brings a new bug about every third time. Most were narrower than what they replaced, but the two of the login's new step would have met players in an ordinary rollout.

## After the last fixes

One more AI model repeated the recorded check on 011b373f, which lacks only [one fix of the gateway](bugs/made-then-opened-ends-the-client.md). All 13 runs held, with 2,791,021 tasks and 52 rounds of faults, and the checker saw all 11 planted anomalies.
That covers 41 promises whole and 45 in part, and a run at the limits' edges added 16. The other 64 were not checked again, among them nearly all of the K promises. [The check from outside](294-the-whole-check-a-third-time.md) has many of those.

It also tried the last five fixes, and found [put-off-login-still-times-out](bugs/put-off-login-still-times-out.md), which 298533c1 has too and which stays open. On an unoptimised build at a load of 400, 18 of 720 heavy logins timed out, and 19 of 596 without the fixes. That was not traced.

## New seeds

| commit | seeds | failed | why |
|---|--:|--:|---|
| 1ef087d0 | 24,859 | 6 | [One disk counted twice](bugs/one-empty-disk-counts-twice.md), two of [repeated wants](bugs/repeated-want-lends-again.md), two put down to [renewals](bugs/renewals-fill-a-cell.md), and [a slow task](bugs/resume-restarts-a-slow-task.md) |
| a7f92740 | 6,582 | 1 | Renewals |
| a7c2b734, with the last fix | 15,883 | 1 | [The simulator's jitter](bugs/overtaken-appends-are-dropped.md#the-simulators-jitter-did-the-same), by reading |

None lost data or gave a wrong answer. So 100,000 new seeds have not passed.

## Tests that changed

Each was read by an AI model that had not written the change.

| test | verdict | what came of it |
|---|---|---|
| The black-box judge of a restore's gap | It was wrong by the manual, and is as strict. It now forbids the gap that it had demanded | |
| The two tests that replace the expected failure of `--drop-fields`, and the rollback's wait for the map | As strict | |
| The test of etcd's password | It demanded the opposite of the manual, and is as strict | |
| The seed of the overloaded watch, which gave way to directed tests | **Weaker** | The seed is kept too |
| Transcripts whose gaps went from 0 to 1, to suit the C# runner | **Weaker** | Put back, and the runner mended |
| The test of a repeated want | Narrower, as its fix became | |
| Transcripts and records with `confirms` | As strict. But the simulator's players no longer log in without it | |
| The simulator's judge of [a session that is only made](bugs/put-off-login-sticks-to-its-cell.md) | The old one was wrong, and the first new one too strict for a short grace period. A third found the result **a little looser than it need be:** it would miss a session that expires between 2 s and the 10 s that it has to confirm | Left so |
| `a_new_cluster_admits_nobody_until_it_is_restored…`, which failed once when its node said that the world was still being made | It was wrong, and is as strict. It took `status`'s word for that node's map. It now asks until the refusal names `restore`, and every answer must be a refusal | |
| The store's test and three of C#, which [had become expected failures](293-changed-tests-checked.md) | **Weaker:** they were not wrong, and their fixes were undone | They are open bugs. A C# worker's call after an `await` has no test |
| `relapses.rs`, with 7 s | It tells the fix from the bug. Nobody has shown why 3 s failed | |
| `mail_that_a_cell_cannot_explain…` | As strict. A mistake in its `call` would still go unnoticed | |

One test of the control plane waited in vain for its etcd to start, once, at a load of 270. We take the cause to be a port that it had tried first, which another test's new process still held. It now tries none. That was not reproduced. No assertion changed.

## Leads

The first two and the last were seen. The others are from reading.

- The console's search trims spaces, so `bag/sword ` shows `bag/sword`.
- Mono once refused a valid certificate when it dialled an IP address.
- A node whose own certificate has expired ignores the removal of an authority.
- A raw watch of `kind/` may show null though the singleton exists.
- `mend` succeeds after a failed `export`, which needs a `TMPDIR` that the pods in `deploy/` lack.
- A preserved copy cannot be read if its cell was retired before the upgrade.
- A second `connect` after a timeout can be ended by the first one's late `confirm`. A session that is given up gets its quota back, though its client may resume it.
- In the simulator, with attempts of 950 ms and no fault, a task was `unavailable`. Other cells seem to take its busy cell for silent.
