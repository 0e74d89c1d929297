# The review's own reproductions, on 06d371e

Fixes had been layered on each other, and our tests are not always the review's. So an AI model that wrote none of the fixes took the review's own tests and scripts, and ran them against 06d371e.
They were debug builds, most with their files in memory, at load averages of 40 to 130. Each ran once. Most controls were left out, and so were the scripts that attack a gateway, whose pages have their own reruns.

They passed unchanged, but for these.

| the case | what came of it |
|---|---|
| A death and a reboot at once: two tests, and seed 32005 | They fail. That is [open](bugs/death-and-reboot.md). The other order passes. |
| A machine goes back, and nobody has seen it further on | It fails. That is [open](bugs/memory-goes-back.md). The stage `resumed_snapshot` passes. |
| etcd is restored in silence, beside an old disk: seed 32002 | It fails, and nodes panic. That is [open](bugs/etcd-goes-back-unnoticed.md). With a wiped etcd it passes. |
| A cold start without etcd: seed 32010 | The world waits for etcd, as [the runbook now says](bugs/stale-runbook.md). |
| A death while a cell has two voters: one test of two, and seed 32004 | They wait in vain, since [no cell has two voters](bugs/two-voters.md) any more. |
| A node is paused as a recording begins: seed 32007 | It fails, since it demands tasks from [before the trace's beginning](bugs/recording-loses-tasks.md#tests). |
| The size of the largest map | It measures the JSON. It passes when it measures [what is sent](bugs/map-too-large.md). |
| Old versions of large objects: a test and a script | They measure a folder that is gone. Made to measure [all the tables](bugs/garbage-never-collected.md), they pass with their limit: 359 and 489 MiB, of 570. |
| Scripts that start their first nodes by hand | They pass once they give [`--initial-nodes`](bugs/second-world.md). |

The simulator's tests used the project's own faults for a machine that goes back and a wiped etcd, which came from the review's.

A world of fc20509 was refused untouched, with its other nodes up, with all down, and with etcd down too (`older_release`, seed 61001). A backup that fc20509 took under faults was restored by 06d371e, with
133 sessions resumed (`operate.py --restore-binary`, seed 61002).

The cases' neighbours showed one more bug: [timer-misreads-arguments](bugs/timer-misreads-arguments.md).

## Sessions that dropped and never logged out

The review's script that plays with hooks, through a proxy that holds and breaks connections, failed twice on 06d371e. A few sessions had `login drop` and no more. It was run five more times on 82eb9cf, with every login traced at the
client and at the proxy, and showed 19 such sessions among 139. **No hook was lost.** No client had ever heard of those sessions:

- For 14, the node sent `opened`, and the proxy broke or held it, or had held the `open`, until the client had gone.
- For 5, the proxy delivered the `open` after the client had given that connection up, and no `opened` was seen.

Each client opened another session, as [hooks.md](../docs/game/hooks.md#what-to-know) says. The script reads the diaries within the grace period of 120 s, and demands a logout of every session. Read again after that period, all 19 had `login drop expiry`.

In one of those runs a node ended without a word in its log, and the script did not record its signal. The system logged no crash, and the cluster went on without a wrong answer. Other fault tests were running on the machine. It did not happen again with the same seed, and was never explained.
