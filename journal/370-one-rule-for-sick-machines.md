# One rule for sick machines

## The problem

A machine that limps is worse than one that dies, since it keeps its lead. Two rules moved a lead: six wake-ups that were 15 ms late, and a disk that was often behind.
A leader at 30% of its speed stayed for 18 s. One that [lost packets](bugs/lossy-node-keeps-its-lead.md) stayed for good, and one with [a wrong MTU](bugs/lead-returns-to-a-broken-link.md) was handed the lead back again and again.

## The rule

Each node measures the share of its time that it loses to each of five *ailments*, over about ten seconds, and its heartbeats and their answers carry that.
A node that loses four times the median of its fellows, and 5% more, is *shunned* (`host/src/checkup`). Its leaders hand over to followers that are clearly better, it gets no lead back for a while, and its players are advised to move.

| ailment | how it is measured |
|---|---|
| processor | A thread sleeps for 25 ms. A wake-up that is late stands for a whole nap. It is late after 2 ms, or after 8 if the kernel says that it waited for a core, as it does beside the node's own work |
| disk | The old verdict that a replica is often ahead of its disk |
| packet loss | TCP's count of packets sent again, less those that turned out to have arrived, times ten |
| links | Echoes of probes to three fellows, 20 a second while any cell is in use, that are 20 ms later than the quickest |
| elections | A lead that is lost within 5 s, after another |

A node is judged by its best link, since either end may be at fault. One pause or cut counts for at most 1% or 2.5%, however long it is.
A probe is small on purpose. A large one would find a wrong MTU sooner, and would block the link of a node that is a perfectly good follower.

## What failed on the way

All runs were on a shared virtual machine with a load of 75 to 200 on 32 cores, where every node lost 15 to 28% of its time to the processor and 1 to 6% to its links. That was useful: it is the case in which nothing must move.

- **One figure for a node, the worst of its ailments.** The common noise hid everything. A node whose links stalled for 45% of the time was not four times worse than its fellows' 25% of processor. Each ailment is now compared by itself.
- **Probes alone, for loss.** At 2% loss and 500 tasks a second, the links stalled for 4 to 8% of the time, against 1 to 3% at the others. Most losses are mended within a millisecond, and the few that take 200 ms are too rare to tell from noise in ten seconds.
  TCP's own count read 5 to 13% against exactly 0.
- **Probing only while entries are applied.** The leader with the wrong MTU applied none, so it stopped probing and looked well for 37 s.
- **A handover alone.** It waits for the last commit, which that leader never gets. So a shunned leader at a standstill keeps silent instead.
- **Comparing with a node that has just restarted.** After a noisy spell, the two old nodes read 6 and 8%, and the new one 0.3%. Both old ones were shunned. A fellow now counts only if it has been measuring for about as long.
- **A wait that only doubles.** If whoever leads limps, as under a CPU limit that all nodes have, the lead moved six times in 100 simulated seconds. A shunned node now tells the worst that it has seen, and stays shunned for up to ten minutes while its successors fare as badly. The lead moves twice, and stays.

[109](109-two-ideas-that-lost.md) saw leads pile up. By the median, at most about half of the nodes are shunned, and a node takes no more once it has twice its share of busy leads.

## Results

Three real nodes in network namespaces, 60 players at the two sound ones, one run each, on that noisy machine. There the slowest 1% took about 100 ms with no fault.

| the leader's cable | before | now |
|---|---|---|
| loses 2% | keeps the lead. The slowest 1% take 194 ms | hands over after about 4 s. They take 78 ms |
| drops packets over 1,400 bytes | tasks wait for up to 37 s | replaced after about 3 s. From 20 to 50 s after, none waits over 0.2 s |

Both times include the end of the node's first ten seconds. In the simulator, a leader that is frozen for 7 ms at a time hands over within 2 s.

A second run of each: at 2% and at 5% the lead moved as soon as the node's first ten seconds were over, and at 2% the slowest 1% took 20 ms, against 17 with no fault.
With the wrong MTU the node was shunned only for its elections, 16 s after the world had opened and about ten after the break. From 20 s on, no task waited over 0.4 s.
In those runs, and in four with other faults, no sound node was shunned.

A real leader was also stopped for 70% of the time, twice each way, with the same players:

| each stop lasts | it read | the lead moved after |
|---|---|---|
| 7 ms | 27 and 28% | 3.1 and 2.9 s |
| 2.8 ms | 15 and 7% | **not within 15 s,** of which it limped for ten |

So the measure reads far too little. A wake-up counts only if it is 2 ms late beyond its wait for a core, and few are after so short a stop.
Nothing was measured on a quiet machine, or at 100,000 tasks a second. So it is not known how soon players are back within the tick there, what the probes cost, or whether a leader's own load at its peak gets it shunned.

## What is left

On twelve servers this rule [shunned sound nodes for their load](bugs/load-gets-sound-nodes-shunned.md), and its thresholds have been changed since.

- A processor that is evenly slower, as when it is too hot or is taken away in very short slices, is seldom late. Timing a fixed piece of work would see it, but also sees idle cores that have lowered their clocks. That was not tried.
- If all machines lose over 24% of their time to one ailment, none can be four times worse.
- A node keeps its own record, so one that is restarted whenever it leads [gets the lead back](bugs/some-sick-nodes-are-not-shunned.md).
- Under a load that makes any leader sick, the lead moves twice before it stays.
