# The recorder pulls, and nodes write nothing

We wanted one sorted trace of a cluster's real traffic, with each task once. Players resend, sessions move between nodes, clocks differ, and a node
may die halfway. And a recording is wanted most when the cluster is busiest.

## Where the tasks go

| option | against it |
|---|---|
| Each node writes a file, and a command gathers them at the end | It shares the disk with the log, whose syncs every answer waits for. A node that is gone takes its whole share with it. Players' data is left on servers, and a forgotten recording fills them. |
| Derive it from the cells' logs | They hold what changed, not what was asked, and nothing of reads and rejections. |
| **The command asks each node ten times a second** | It must keep running, and one thread handles the whole cluster's traffic. |

We built only the last. Being asked is what starts a node, and not being asked is what stops it. So there is no state to keep in etcd, a node that
restarts takes part again by itself, and a recorder that dies leaves nothing behind.

A task is noted where it is admitted, since there the gateway has its session and `seq`, which tell copies apart. Noting refusals too would make a
flood dearer, and most of them are never decoded.

## Clocks

Wall clocks are not used. Each answer carries the node's monotonic clock, which was read between the asking and the answer. That bounds the offset,
and the offset moves only when an answer contradicts it. Whatever error is left cannot reorder a session, since its tasks are written by `seq`.

## What the simulator found

Every run is recorded, without changing its course. Four bugs that we put in on purpose were caught by 100, 43, 34 and 2 of the first 100 seeds:
forgetting a batch before it is acknowledged, not reporting a restart, writing a repeat, and not waiting for a silent node.

It found one that we did not put in. A hole ended when, by the node's clock, its recording had begun again. With a clock that raced just after a restart,
that lay before the hole's start, so **tasks were lost and no hole was reported**. A hole now ends by the recorder's clock alone.

It also showed a wrong belief, in 3 seeds of 30,000. We thought that a task which falls in a hole at one node, and is resent at another, is always
recorded there. But if its successors have been written by then, it has no place. The recorder did report both the hole and the missing task. The check
had demanded a hole at the node that answered. It now also accepts one at a node that an earlier copy went to, if the task was overtaken and is counted as missing.

## What it costs

`bench/recording.sh` measures it. On a machine that was busy with other work, a recorder took 130,083 tasks at 10,000 a second with under a second of CPU and 25 MiB.
That machine was too noisy to show what the nodes paid. We have not found the rate at which one recorder falls behind. At that rate nodes drop tasks, and say so.
