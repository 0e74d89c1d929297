# Attempts to break the cures for old state

An AI model that had written none of these fixes read each against the guarantees, and then tried it on real processes: debug builds, on four cores of a busy machine.
The load was Tidefall's `peak` with 60 players, about 300 tasks a second, with the full check and the audit. A reboot is `kill -9` and the loss of the note. Each case was run once, unless a number is given.

No run lost a commit, gave a wrong answer or stalled, beyond what the guarantees' table lists.

## What was wrong

| what | what was done |
|---|---|
| The default manifests placed no node where a device plugin did not run, and its image had never been pulled | It is [a component](305-a-device-for-a-pod.md#it-is-a-component-and-off-by-default), off by default |
| With the stopwatch, each restore is doubted in any case. So with the test of the log's length switched off, 16 of 17 tests of restores still passed | Three of them now assert that sign itself, and fail without it |
| The guarantees said that `go-on-alone` warns first. It does not | The row says so |
| Three corners were only in the journal, or in the page of limits | They are rows under "not survived". Two were run, and do serve the old state. An etcd that checkpoints its leases was not run |

## What held

**[Restores of etcd](bugs/second-restore-of-etcd.md),** under load, with one member and with three:

- from its first moments, and then twice from just after that, with 300 leases taken while the nodes were paused;
- between the two leases, and later from a snapshot of that moment;
- with the planner killed between the leases, and with a power cut of all nodes;
- beside an old disk, and beside an old disk and a stale node while the only whole disk was down. The cells then waited for that one.

Each was doubted, as was a lease that was revoked by hand. A new stopwatch ran within 2.5 s, and no roll was doubted 0.6 s after that. Killing each of three members in turn gave one doubt. There was none in the calm minute afterwards, and two leases were left.

**[A world of one](bugs/founder-is-a-world-of-one.md).** `cluster up --nodes 1` went on by itself, with three replicas asked for and with one: from a folder of 92b0118b, after three power cuts, a wiped etcd, a backup and a restore, and power cuts while it grew.
So did one with `--secure`, one with `--no-proof`, and `dev`. It takes about 3 s, of which 2.1 s are the stopwatch's. A node that was started by hand went on after a reboot, and after `kill -9` with a restart of etcd. It waited only after both a reboot and that restart.
To start it with `--replicas 1` ends that wait, as the word does. It then grew in place to three. The tutorial was not run.

**[`--moved` and `--copy`](bugs/moved-world-takes-an-old-copy.md),** for `dev` and `cluster up`, on new folders and those of 92b0118b. A link, a relative path and one with `..` need no flag. A renamed folder needs one, even through a link at its old path.
An old copy was not served with `--moved`, at the first path, or in a copy's own place with `--copy`. The right folder was served afterwards.

**[Outside calls](bugs/dead-cell-stops-others-calls.md).** With 3 of 12 cells dead, none of 854 calls stayed unsent, where 223 had. With 2 dead, none of 266 did, nor of 189 in a game that tracks accounts, and each had one key and one answer.

**[The order of disks](bugs/slow-clock-misorders-disks.md),** under load from 92b0118b's load tool, in three runs: with SIGTERM, `kill -9` and reboots. Each upgraded folders of 92b0118b, restored that build's etcd, and gave two nodes new disks under a wiped etcd
before an earlier one was restored. No sound folder was marked. Old copies on all three nodes were marked and not served, and the right folders were served afterwards. Two runs tried that at the upgrade too. No clock was changed.

**[A lone node's last write](bugs/lone-node-drops-its-last-write.md).** 24 reboots under four writers, with etcd and without, lost none of 8,811 commits and raised no false alarm. With the log's end flipped, cut or zeroed, the node waited.
`kill -9` keeps the page cache, so no write was really torn.

**[Orderly stops](bugs/orderly-stop-loses-sessions.md).** 45 players with a grace period of 5 s kept sending through five outages of over 7 s: SIGTERM to all at once, 0.7 s apart and 2 s apart, and with the first or the last node killed instead. No session was lost, and all 8,220 replies were right.

**[Raft's voters](bugs/raft-counts-other-voters.md) and [the lone voter](bugs/lone-voter-panics.md)** were only read. No node panicked in the runs under load, which had musters and new disks.
