# Independent testing, and what it left

AI models that had not written the system tested it against its promises on `298533c1`, and later tried to break the fixes. This page sums up six of their reports.
Each result holds for the commit that is named. [The index of bugs](bugs.md) says which are still open. A lead is a suspicion as its tester left it, and some have a page by now.

## The core, on 298533c1

Of 166 promises, 107 held, 9 were broken and 50 were not checked. Some of the 107 rest on one case, and 52 are named by a bug that was known then, whose script was not run again.

**What held**

- 21 recorded soaks on 3 to 66 nodes, with 2,309,356 tasks and 234 rounds of faults. The checker was an earlier tester's, unchanged.
- 4,340 sessions and 21,470 hooks during drains and kills.
- 30 rounds with a minority gone during a drain or a join, and then a power cut, a restart or a lost disk.
- Six runs with two nodes lost for good in a drain or a join. Four needed `recover`, and nothing was lost.
- Most documented limits, at their edges.

**Found,** each in 3 runs of 3: [slow-disk-never-catches-up](bugs/slow-disk-never-catches-up.md), [clock-blip-freezes-ticks](bugs/clock-blip-freezes-ticks.md), [unreachable-newcomer-wedges-the-planner](bugs/unreachable-newcomer-wedges-the-planner.md), [clock-back-keeps-ghosts](bugs/clock-back-keeps-ghosts.md), [close-before-opened-is-missed](bugs/close-before-opened-is-missed.md) and [midnight-resets-quotas](bugs/midnight-resets-quotas.md). None lost confirmed data.

**Leads**

- A rebuild or a drain onto a slow or distant node may never end.
- A listener gets 64 KiB in 50 ms, in the channels' alphabetical order, so later channels may starve.
- An existing node that reaches only etcd is never replaced, so another's reboot may stop its cells.
- Seen once: a replacement never caught up while the old process of its name ran without etcd.
- Seen once: a clock beyond the year 9999 ended a node, by a panic in `httpdate`.

**Not tried:** `Upkeep`'s 1,280 keys a second, `Dispatch::sweep` with many pins, ten minutes of memory beside a slow disk, earlier leads about founders, and `recover` under load.

**The 50 promises that it did not check** are these. The ids are from the testers' own list, which is not in this repository. The next two tests reached some of them, and broke T1, T2, T6, A8, P14, K11, K12 and K14.

- B7, B8, B9, B14, B15
- G3, G4, G19, G22
- H27, H28
- T1, T2, T3, T4, T5, T6, T7, T8, T9, T10, T11
- O4, O5, O6, O9
- A1, A6, A7, A8, A9, A15
- P10, P11, P12, P13, P14, P15
- K8, K10, K11, K12, K13, K14, K15, K18, K19
- R12, R13, R15

## Clients and games, on 298533c1

**What held**

- Five runs of all three clients under faults, 570 s in all: 154,180 commits, 227,092 watched values and 91,442 messages. The load and the checker were an earlier tester's.
- 1,800 tasks over TLS while certificates were swapped, and 1,020 frames at the edges of records. All clients refused a wrong name, a foreign authority and an expired certificate.
- The console in Chromium, with 29 hostile texts as keys and values.

**Found,** each in every run, and at least three times:

- Lost data: [moved-field-becomes-zero](bugs/moved-field-becomes-zero.md), [uncounted-ranks-use-a-timer-up](bugs/uncounted-ranks-use-a-timer-up.md).
- Security: [added-view-is-shown-to-strangers](bugs/added-view-is-shown-to-strangers.md), [erased-account-stays-in-a-session](bugs/erased-account-stays-in-a-session.md).
- Wrong answers: [csharp-null-becomes-the-default](bugs/csharp-null-becomes-the-default.md), [minus-one-is-the-largest-u128](bugs/minus-one-is-the-largest-u128.md).
- Others: [alias-and-new-field-lock-an-object](bugs/alias-and-new-field-lock-an-object.md), [new-field-locks-a-hash-map](bugs/new-field-locks-a-hash-map.md), [typescript-gets-raw-bytes](bugs/typescript-gets-raw-bytes.md), [expired-certificate-replaces-a-good-one](bugs/expired-certificate-replaces-a-good-one.md), [redirect-posts-again](bugs/redirect-posts-again.md).

Once, a node that was restarted 0.5 s after a kill never listened. Its log was not kept, and that is unexplained. The code for buckets was read, and not run.

**Leads,** by reading:

- A tightened watch rule leaves the old build's `ForGood` permits in force.
- A new `Spot` or `Key` field is filled with zeros, where it should give `wrong_type`.
- A `Page.next` whose key is `None` reads as the last page.
- An old C# client silently rounds an `f32` that was widened.
- The inspector decodes raw `Bytes` in the runtime's objects as MessagePack.
- Two more have pages: [caught-error-leaves-a-call](bugs/caught-error-leaves-a-call.md) and [erased-event-stays-in-a-readers-session](bugs/erased-event-stays-in-a-readers-session.md).

**Earlier testers' leads, not tried here:** Rust's `Error::Refused` after a kick, for tasks that may have run; a newcomer's `too_many_watches` ending older watches; a spectator's `slowFrameMs` doubling; a lingering member going back on a resume;
`events` into a file without a sync; page keys that are too large; a clash of names with TypeScript's `MoveInput`; and S3 with `HTTP_PROXY` or a lost reply to a completion.

## Operations, on 298533c1

**What held**

- 46 rounds of faults with five nodes and an etcd of three members with users, over 25,430 tasks.
- 259 of 260 upgrades of a lone node from `4caf4877`, with little space, kills and disk errors. The one failure looked like [failed-stat-drops-a-log-file](bugs/failed-stat-drops-a-log-file.md).
- 50 power cuts that dropped unsynced writes, around upgrades, backups, joins, drains and restores. All nodes shared one ext4.
- One backup each of formats 4 and 5, and eleven operations with `--secure`, once each.
- Eight salvages of `preserved/` gave objects, in worlds that were not reshaped. Their values were not compared.

**Found,** each in every one of two to five runs: [restore-outlives-a-recover](bugs/restore-outlives-a-recover.md), [pod-returns-to-its-machine](bugs/pod-returns-to-its-machine.md), [stale-token-shuts-out-a-new-etcd](bugs/stale-token-shuts-out-a-new-etcd.md), [preserved-copy-cannot-be-salvaged](bugs/preserved-copy-cannot-be-salvaged.md), [recording-keeps-the-task-that-never-ran](bugs/recording-keeps-the-task-that-never-ran.md), [old-release-takes-a-newer-backup](bugs/old-release-takes-a-newer-backup.md) and [failed-backup-has-a-manifest](bugs/failed-backup-has-a-manifest.md).

**Leads**

- By reading: a fresh `restore` skips the load if any cell is sealed, even if another has gone back.
- By reading: logs of `--advances` are refused node by node, so a cluster may end up half converted.
- A preserved copy whose cell has moved off its node probably cannot be salvaged. Two tries did not move the seat.
- `export` shows a `Map`'s keys as hex with their hash. By reading, some decode as a wrong value.
- Seen once, on a busy machine: a replaced node's old machine returned without etcd, and kept cutting the new one's links. Commits fell by about 40%.
- Seen once: `cluster up --secure -- --cluster-name X` failed, since its certificates are for `unzoned`.

**Not tried:** etcd 3.5, its JWT tokens, buckets, and real Kubernetes or systemd. `deploy/` was only read.

## The fixes of sessions, messages and calls, on 419cebaf

**What held:** 780 racing takeovers under kills, 80 session names over 8 restores, 2,000 events over 4 restores, 47 redirects, 24 key files, 9 revocations beside a bad file, 46 extreme settings, and failed writes and syncs of `events`.
Folders, backups and clients of `298533c1` worked with new nodes. A new node beside old ones was refused, and so was the old program on a new folder.

**Found**

- Three faults in the first fix of [restore-mutes-listeners](bugs/restore-mutes-listeners.md): quick restores shared numbers, a cluster that had stood by muted its listeners, and a gap hid lost messages.
- [takeover-taken-back](bugs/takeover-taken-back.md) came back after a restore, and after an upgrade.
- The independent check failed in its stage `takeovers`, and in its judge `messages` in a restored world, in one run each.
- A chain with an expired intermediate certificate replaced a good one.
- A 303 and then a 403 or 404 counted as `Answered`, which the manual allowed.

It also read the changed tests. The shop's no longer showed that `idempotency-key` reaches the mirror, and `takeovers` did not demand the first `superseded`, so it would pass without the fix.

**Leads:** a restore with a slow clock; listeners and readers across `recover` and `accept-loss`; an erasure across a skip; a caller's secret following `/p%61y` or `//pay` to a neighbour on its origin; and mixtures of the cluster's and etcd's certificate files.

## The fixes of recovery, types and ids, on 701d0787

**What held:** 26 clusters with an interrupted `recover`, 3 for the longest log, 12 and `dev` for `accept-loss`, 234 objects of 13 types and 1,630 ids from `298533c1`, 14 names, and 18 cases of the test kit.

**Found:** [skewed-clock-forgets-ids](bugs/skewed-clock-forgets-ids.md), where the fix of [clock-forgets-ids](bugs/clock-forgets-ids.md) let a task commit twice, and [tagged-struct-beside-an-alias](bugs/tagged-struct-beside-an-alias.md), which was not new. There were two rough edges:

- Putting the right folder back after a torn `accept-loss` needed a second one. Until then `recover` said that the cell "should recover by itself".
- `recover` printed "a majority is left (n2)" of a cell with five replicas, since it counted held replicas without naming them.

**A lead,** by reading: after a release shortens the period of ids, new ones may far outlive "an eighth more".

**Not tried:** the fix of [uncounted-ranks-use-a-timer-up](bugs/uncounted-ranks-use-a-timer-up.md), the hold for unexplained mail, clock jumps, MessagePack arguments, reading preserved copies back, partitions or load during `recover`, and a kill between its note and its release.
The case of [kept-fields-change-places](bugs/kept-fields-change-places.md) was not read back after the write.

## The fixes of batches and overload

This report names no commit.

| fix | what held |
|---|---|
| [batch-rolls-again](bugs/batch-rolls-again.md) | 3,942 wins in 40,000 tasks with a chance of 10% |
| [slow-handler-deposes-every-leader](bugs/slow-handler-deposes-every-leader.md) | A handler of 2.5 s cost no election, and a timer of 4 s was still caught as a runaway |
| [numbered-objects-starve](bugs/numbered-objects-starve.md) | 600 timers and 300 tasks, and then 3,000 timers, took numbers from one counter. None was rejected, and the counter was exact |
| [deposed-leader-overflows](bugs/deposed-leader-overflows.md) | No node died, with 100,000 links and three pauses. A million were not tried |
| [batch-mints-one-name](bugs/batch-mints-one-name.md) | 54,028 checked commits under three faults, with inserts among them |
| [readers-swell-the-owner](bugs/readers-swell-the-owner.md) | 300 players read 150 objects of 1 MB through a kill, with no rejection. Nodes with 512 MiB peaked at 509 MiB |

**Found,** once: timers were turned out of a full line, where they should keep their place. Each ran once, when its alarm rang again, and all 3,000 within 6 s.
