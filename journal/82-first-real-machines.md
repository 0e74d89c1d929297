# The first runs on many machines

These were to try [the tools](81-checking-without-the-history.md), and to learn what stands in the way of full size. They are single runs of 1bc3007, on rented virtual machines of 8 cores
whose traffic goes through tunnels. A round trip took about 3 ms, the tunnel took half a core or more on each, and the four machines that we looked at had 9 to 44% of their time stolen.
[performance.md](157-figures-of-many-small-cells.md#many-machines) has the table. Nothing was fixed yet.

**No run was within the tick, however light.** At 5,000 tasks a second for each machine a commit took 8 ms, against 2 on one machine. The median task took 25 ms and the slowest 1% about 100. A task that
needs another cell is three commits in a row, and a session's next task queues behind it. So on such a network the tick is a matter of how many commits lie on a task's path, and not of CPU. We had only ever tuned CPU.

**Throughput is limited by waiting, too.** At 12,500 a second for each of 12 machines the cluster fell behind with its cells' threads a third busy. A third of all tasks queued at the turnstile, and 17% of loans were recalled, which
keeps it from widening. Its 64 places were chosen when a commit took 2 ms.

**24 machines did not settle in 40 s** at a load that 6 and 12 carried. 47% of tasks waited, against 31%, and the busiest node had 1.8 times the mean. Cells shed almost nothing. A cold start is far from
where players belong, and the larger the world, the further. We do not know whether it would have settled, or whether comparing with a sample of cells is to blame.

Every run passed the shrunken check and the audit. In the last, a machine lost power, then two were drained and one of those lost power halfway, and then the cluster was split in two and healed.
