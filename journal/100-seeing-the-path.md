# A network's delay on one machine, and one command for many

[On separate machines](82-first-real-machines.md) no load was within the tick, because of how many hops and commits lie in a row. Over loopback a hop is nearly free, so nothing that we
measured from day to day could show that. Packets were not counted at all, and a run on many machines took six scripts, started by hand in the right order.

But for the last section, the figures here are from one 32-core machine that was busy with other work, with a load average of 17 to 98. They are noisy.

## The delay

| way | |
|---|---|
| `netem`, or a proxy between the nodes | Not tried. The first needs root and Linux. The second is one more process and two more sockets for each hop, and its addresses would be in the cluster map. |
| Wait before each write | Not tried. Packets would pile up behind the wait and share writes that they do not share on a network, and writes are one of the things that we want to count. |
| Hold what was read, with tokio's timer | Too coarse: see the next table. |
| **Hold what was read, on a thread of its own** | Chosen. Sockets are used as without it. With no delay there is no thread, and a packet passes one more branch. |

| asked for, ms | tokio's `sleep`, mean of 500 | a thread's |
|--:|--:|--:|
| 0.15 | 1.52 | 0.25 |
| 0.75 | 2.07 | 0.85 |
| 2 | 3.18 | 2.15 |

So with tokio's timer, a round trip of 1.5 ms would have been one of 4. The thread also asks Linux for no timer slack. By itself, in a debug build, it passed 1.6 to 1.7 million items a second.

What the nodes then measured, as means in ms, with three nodes and 400 players:

| asked for | round trip | sync |
|---|--:|--:|
| nothing | 0.22 | 0.33 |
| 0.3 and 0.3 | 0.59 | 0.71 |
| 1.5 and 1 | 1.79 | 1.44 |
| 4 and 2 | 4.33 | 2.69 |
| 4 and 2, with the data in memory | 4.40 to 4.45 | 2.14 to 2.15 |
| 4 and 2, with jitters of 2 and 1 | 5.38 | 3.23 |

With 3,000 players, 4 and 2 raised `craft`'s median from 7.8 to 20.5 ms, and both runs committed all that was offered. Of the runs with 400 players and 4 and 2 on the disk,
one stalled for over a second and one, with jitter, for about six. We suspect the disk, which the machine's other work shared, but we had not kept their figures. Eight more runs, four of them in memory, had no such stall.

## The round trip

The kernel's own estimate would miss the simulated delay, and both nodes' queues, which are part of every real hop. Receipts come late on purpose. So a node sends a probe along with its urgent packets,
and the other echoes it. Probes go only to a node of the same build, which needs no new wire version. There are ten a second for each node, whatever the cluster's size, and they follow packets, so
the busy links are sampled most and an idle one stays idle.

Both packets and writes are counted, since the kernel's cost goes with the writes. With three nodes, 400 players sent 4.5 packets in 3.8 writes for each task, and 3,000 sent 1.4 in 0.74. So compare them only at equal loads.

## One command

Some machines can be reached by ssh, and some only by a service that starts one command on all of them. There is one mechanism for both: the machines keep in step by reading each other's progress over HTTP, and
a remote shell only copies the files and starts them. A fixed timetable would need no port, but seeding and audits take from seconds to many minutes. A read waits for up to ten seconds, so that waiting machines
are silent during the timed part.

It is a script around those that we had, and no part of `tidefall-load`, because it has to drive builds that are older than itself. For the same reason, it is the script that waits for rest, and reads stolen time.

Our wrong guess: that a killed process is gone once its command line is. Its ports stay open a little longer, and the fourth run of the first series found one taken. It now waits until only a zombie is left.

## On separate machines

Three rented servers and one loader, of 4 cores each, whose traffic goes through tunnels, with no remote shell. `peak`, 3,000 players, 20 s timed after 15. 994c586 took turns with the same commit plus the counters and probes.
The four runs took three and a half minutes, and all passed their check and audit. None was within the tick.

| | p99 | `craft` p50 | CPU, µs | packets | writes | bytes | round trip | sync | stolen |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 994c586 | 68, 51 | 20, 17 | 188, 192 | | | | | 1.9, 1.6 | 13%, 7% |
| with the counters | 57, 67 | 19, 20 | 189, 186 | 1.77, 1.72 | 0.78, 0.77 | 2,032, 2,002 | 3.1, 3.3 | 1.7, 1.7 | 10%, 10% |

The counting costs nothing that shows. The same load on one machine, with 4 and 2 simulated, had a p99 of 71 and a `craft` of 20.5, so the simulation is a fair stand-in for the waits. It is less so for the
packets, of which it had 1.2. It had one cell on each node, where these had two.

## Where a task's time goes

Each job carries a few durations, and its answer brings them to the gateway, which sums them by the task's name and by how long it took. Timestamps would have needed clocks that agree to a millisecond. Sampled traces would have missed
the slowest 1% of the rare kinds, which are the ones that miss the tick. It is always on, and costs each answer about ten bytes. A wait for another cell counts as one commit, so "commits in a row" is a lower bound.
