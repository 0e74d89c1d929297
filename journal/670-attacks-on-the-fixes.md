# Attacks on the fixes since ac1c0aa7

Six AI models each took a family of fixes that they had not written, and tried to break it on release builds, as separate processes. The machine was very busy, so none of their timings counts.

## What they found

| family | found | what held |
|---|---|---|
| Backups, and which world | Eight bugs, from [drain-believes-another-world](bugs/drain-believes-another-world.md) to [interrupted-restore-leaves-its-copy](bugs/interrupted-restore-leaves-its-copy.md) | Two soaks, on a disk and in a bucket with versions, upgraded a chain of 0.4 and killed, doubled and paused 32 followers. All 402 exports matched the players' record |
| Opening a store, and full disks | A full world was wedged by reads with ids, or by logins. [Small edits fill a disk](bugs/small-edits-fill-a-disk.md) | 426 rounds of kills with 990,000 acknowledged tasks, and 81 missing, cut or spoilt files. Power cuts were not tried |
| The planner | [replica-goes-to-and-fro](bugs/replica-goes-to-and-fro.md), [copying-replica-is-called-stalled](bugs/copying-replica-is-called-stalled.md), and [slow-disk-is-not-shunned](bugs/slow-disk-is-not-shunned.md), whose cause we took out again | Three checked soaks with 49,000 inserts, 66 moves of slots, kills, wipes and drains |
| Live queries, messages and rejections | [shared-queries-count-at-each-gateway](bugs/shared-queries-count-at-each-gateway.md), and [a default in C#](bugs/csharp-sends-other-defaults.md#what-an-attack-found) | 50 rounds of faults and 600 steps of an index matched a model. So did listeners in 68 restored worlds |
| Changes of types, and the answers to the first row | [A lookup that broke sound pages](bugs/query-misses-a-changed-object.md), and a way round [each](bugs/dense-fast-cuts-hide-the-later.md) of [two](bugs/pin-leaves-a-silent-gap.md#a-gap-that-ends-in-a-base-from-the-world) fixes of `--at`. [Two rough edges](650-checking-a-revision-and-since.md#what-is-left) | 1,870 reads of a healthy folder, which 0.4 and then 0.5 followed, were never refused. Real nodes' indexes answered nothing after a recovery or a salvage until they were filled |
| The answers to all those | Nothing new. Logins alone can still close a full world to new players, as the manual says | The finds' scripts. On a closed disk an operator logged in and deleted, four times of four, and players were back 6 s later. The watches' count did not leak |

## What we learnt

- About half of the finds were caused by the fixes themselves. Most of those were in a new limit or a new rule of judgement: a share of memory, a measure of a disk, a test of room. Each had passed the script of the bug that it was for, and nobody had run the opposite case.
- Two rules for one question will disagree. The planner and the node each had their own idea of room, and a replica went back and forth between them.
- A check that reads more objects is not free in this runtime, since each miss costs an attempt.

## Tests that were changed

Each was read beside its old form by a model that had not changed it.

| test | verdict |
|---|---|
| Two of the gateway's listening | They pinned the step back that caused the repeats. The new ones are as strict |
| The follower's test of when to fold | It went with the number of bases that are kept, and has the same threshold |
| The gateway's limit on watches | That limit is gone, and two tests of bytes are as strict |
| One time in the test of `--at` after a clock was set back | It expects a refusal where it had a guess, and checks two more times |
| The mover's pace | Two cases went with their parameter. The promise is looser: all of a cell's growth may now go on top of `--move-rate` |

## Not attacked

The planner's two last fixes were only read. The sampling of `check-release` has had no attack.

## Leads that were not shown

- A node that is admitted without etcd does not outwait those that drop fields, and its peers take its later map as proof that it did.
- A follower refuses to start if the folder's last manifest cannot be read.
- With one node paused, `track-accounts` on 30 accounts took 89 s. It took 76 s in 0.4.
- Under a load of 900 KB objects, a follower on a tight disk fell behind, and its snapshot did not fit. Once, a cell lost its leader twice under such a load.
- A gateway works out shares once when it makes room, so accounts that share views might push out an honest one first.
- The memory of eyes' tiles and of listeners is not counted.
- On a disk of 100 MB with 63 MB free, editors got one burst of `busy` for up to 80 ms, in two runs of six. The forecast of a checkpoint may be counted on top of a merge.
- The planner's doubt of a node's room may delay a repair, if that node is the only candidate.
