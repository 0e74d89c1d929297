# Independent testing again, on e27dd9ae

This follows [282](282-independent-testing.md). Four more AI models that had not written the system tested it, for up to an hour each. The machine was overloaded throughout, so no timing here means anything.
They found 26 bugs. Twelve were holes in earlier fixes, or caused by them. The soaks under random faults found none. The worst, [recover-reuses-numbers](bugs/recover-reuses-numbers.md), stood as an untried lead in 282, and three testers found it.

## The core

Of 166 promises, 139 held, 15 were broken and 12 were not checked. Many of the 139 rest on a few cases. The open bugs' cases were not run.

**Not checked:** the customer's size and tick; a crash with 100,000 cached objects; four replicas beside a resumed machine; a new project and the tutorial; wrong certificates; `move` hints; the clients' integers; forked logs; formats 6, 5 and 4; and recordings.

**What held**

- 24 recorded soaks, with 2,052,792 tasks and 532 rounds of faults, on 3 to 7 nodes with 3 to 5 replicas, zones, objects of 900 KB, and damaged, full and hung disks. The checker was an earlier tester's, and caught all 11 planted anomalies.
- 100,888 commits of mints, collections, timers and hooks.
- 134 damaged folders of a lone node, which either stopped or served the right values.
- 56 scripts of earlier bugs. Five more end without a verdict, as their pages say.

**Leads**

- An erasure prefetches 128 timers or replies, whatever their size. Tried since, once: 128 timers of 780 KB, nearly the whole default quota, were erased in 4 s on three unoptimized nodes.
- With 300 players who pinned 1,000 objects each, a bystander was turned away in 2 runs of 3. That may have been the machine.
- A task at all limits at once took over 15 s, once.

## Clients and connectors

**What held**

- Clients of 298533c1 on new nodes, in 8 runs under faults with 318,364 commits. New clients, in 2 runs with 103,970.
- 30,870 events, 6,978 calls and 390 erasures across an upgrade, with 41 faults.
- 32 restores under random traffic, but for [leave-holds-a-restored-inbox](bugs/leave-holds-a-restored-inbox.md).
- 16 backups to a bucket over TLS, 15 of them with a lost reply.

**Leads**

- Once, a node ended or logged a panic, in a storm with TLS, reshaping, even placement and clocks that jumped. Its log was not kept, and five more runs did not repeat it.
- A frozen player on a full, slow link was dropped after 37 s, and not 15, once.
- If a restore loses a leave, the listener gets messages again. Backups that were restored out of order gave five silent misses, which were not traced.

**Not tried:** widened floats in an old C# client, `too_many_watches`, and uploads in parts.

## Operations

Most of its attempts on fixes were of one to three runs.

**What held**

- Four upgrades from 298533c1, one by backup, each with 34 calls, 4 erasures, ids and unread events pending.
- One upgrade each with sessions, timers, a removed topic, a wiped etcd, an absent node and moved folders, and during a drain, during a restore and just after `recover`.
- 20 backups to a bucket under load and faults, each restored and audited.
- 17 runs of `recover` under load, 9 of them with the survivors cut off from each other.

**Leads**

- A backup fails if every reply to an upload's completion is lost.
- `cluster up --restore` waits out its 180 s if a node dies just after the world is founded.

**Not tried:** the changelog's steps for `the log has no seal`, `mend` after old cancels, `--secure`, and a salvage of a retired cell's copy.

## The fixes of the store and the cell

**What held:** 230 kills during the log's migration, 176 torn writes, 59 logs that 298533c1 had left torn, 235,409 acknowledged tasks under those faults, and over 700 starts with one injected error each.

**Found:** the four bugs of [285](285-evidence-of-a-loss.md), and [bad-sector-under-the-map](bugs/bad-sector-under-the-map.md).

**Not tried:** text that is made to look like the log's own, and long packets on slow links.

## The fixes of those bugs, and of the open ones

Five more AI models had about half an hour each, on commits between e27dd9ae and this page. They found 18 bugs, nearly all in the new fixes. Each fix's page tells of the attempt.
Three mendings of the upgrade were then tested once more. No other mending has been.

**What held**

- 22 rounds in which all nodes were killed as a slow one became ready, and 141 restarts and rebuilds on slow disks and narrow links.
- Nine recorded soaks with even placement, 298,000 commits and 29 restores of etcd. 290 jumps of clocks, beside ids and timers.
- 11 chained recoveries with restores and an upgrade, and 16 salvages.
- Three rollouts and rollbacks with 640,000 watched values.
- 98 random upgrades from 298533c1, none of which served an old disk. One met [upgrade-refuses-the-slower-node](bugs/upgrade-refuses-the-slower-node.md).

**Leads**

- A start that finds its note locked by a twin process drops the note's claim, so only etcd is a witness.
- Node ids from 2,047 round an era up by days, which may do what a wrong clock did in [lower-era-reuses-numbers](bugs/lower-era-reuses-numbers.md).
- A second restore of etcd may go unnoticed, if its snapshot was taken just after the first was noticed.
- Programs that cannot hash themselves all share one build id, and so each other's permits.
- A stale alarm in another cell may skip one tick after a clock's blip.
- A scratch node that is first started without `--no-proof` makes an empty store, and then ignores its copies.
- `drain` of dead nodes is refused beside a last survivor. In a cluster of mixed releases, `list` and `recover` had not ended after 12 s.

**Not tried:** the TypeScript and C# clients across a recovery, rival recoveries, a drain onto a slow node, and the collapse under overload on real nodes.
