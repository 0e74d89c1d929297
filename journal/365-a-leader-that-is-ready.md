# A leader that is ready

**The problem.** To kill the busiest of six nodes at 100,000 tasks a second cost 2.7 to 4.8 s, and up to 110,000 refusals. A planned handover cost as much.
The election took 90 ms. [The warm objects](186-warm-successors.md) were an old version, a delta and a chain of changes each, and the new leader put them together on its own thread, one miss at a time.
Lanes cannot do that, so its first batches failed, and it went on in series. Admission took the queue for overload.

The targets are 0.5 s for a kill, 0.7 s for a pause or a cut, no wait over 150 ms in a handover, nobody refused, and at most 5% more CPU in calm play.

## What was built

| change | why |
|---|---|
| Followers apply each change to the bytes of the objects in use, on the thread that files it | Nothing is left to put together. Lanes decode the bytes at their first use |
| They do so in place (`delta::patch`), and prefetch for a step's changes together | A copy touches all of an object, twice |
| They keep the bytes in a cache's own rows | A new leader takes the table whole |
| The store keeps nothing warm. It only reads what it is asked for | One copy, and no hooks in checkpoints or upkeep |
| A new leader starts from its predecessor's tasks a second | At a rate of zero it samples every task, has no beat, and runs each resume alone, on its own thread |
| A follower that is not warm stands last in an election | A node that has just come back is the layout's first choice |
| A leader that is stopped prefers a warm heir, and waits up to 9 s for one | In a rolling restart the first follower has just restarted |
| A split vote is given up after two ticks | It cost a whole election timeout |
| Warming rests twice as long as it works, and not five times | A node that returned had half of 140,000 objects after 8 s |

The store's answer to a read may lack changes that a checkpoint has taken out of the overlay meanwhile. So the overlay holds on to the layers that were frozen while a read was out.

## Figures

`bench/outages.py packed stop kill pause --down-for 4 --up-for 8`, on 32 cores of an EPYC in a sandbox, without LTO, with a trace in the leaders' logs. Six nodes, delays of 2 and 1 ms, 20,000 players, 100,000 tasks a second.
The node that was hit had 127,000 to 174,000 objects, of which 140,000 were warm. **Each row is one run,** and all passed their check and audit. The rows add up, but others' changes came in between them too.

| build | handover: longest wait, ms | kill: back after, ms | pause: back after, ms | refused | taking office, ms |
|---|--:|--:|--:|--:|--:|
| 1. Current bytes, in a table of their own | 273 | over 3,000 | over 3,000 | 159,096 | 79 |
| 2. With the predecessor's rate | 206 | 2,300 | over 3,000 | 96,533 | 80 |
| 3. With warmth in elections, quicker warming, split votes, rows built on nine threads, and admission that bears a burst | 305 | 600 | 700 | 0 | 80 to 115 |

**The last step was not timed:** the rows that a leader takes whole, and the followers' prefetching. Build 3 meets the target for a pause, refuses nobody, and misses those for a kill, a handover and calm play.
That step should take about 80 ms off each outage, and twice that off the time to be back. It may raise or lower the cost in calm play. The boss's node was not tried.

- **The rate, by itself** (1 and 2): the new leader's first 50 ms committed 207,000 tasks a second and not 130,000, and the late tasks of a handover fell from 35,710 to 22,746.
- **Warmth:** in 1 and 2 the kill and the pause were both won by the node that had returned 8 s before, with 63,000 to 79,000 objects. It committed 13,000 to 43,000 a second for half a second. In 3 every winner had all 140,000, and committed 200,000.
  The returned node won the kill there too, so that gain is the quicker warming's. The rank was seen to work only in the simulator.
- **The split vote:** one election of run 1 took 440 ms, where others took 38 to 90. That it was a split vote is a guess. In the simulator one takes 408 ms without the change, and under 200 with it.
- A killed process's sockets closed after 33 to 165 ms. A pause was suspected by the second follower after 166 to 203.

**A spread world** (`peak`, build 3) was outside the tick before any fault, with a p99 of 75 to 121 ms, so it has no time to recover. Nobody was refused. The longest waits were 365 ms in the handover, 508 in the kill and 1,162 in the pause. Its nodes had only 54,000 objects.

**Calm play** (build 3, `bench/spread.py packed`, one run with room for warm objects and one with none): 90 µs a task against 79. But the nodes that follow nothing differed by 8% too.
With that taken off, each follower paid 2.2 µs, which is 5.5% in all. It had 0.8 GB more resident, where those nodes had 0.4.

## Wrong guesses

- **That threads would build the rows sooner.** We blamed the lookups in the books, and spread those and the allocations over nine threads ([the patch](365-rows-built-on-several-threads.patch)). It took 80 to 115 ms, where one thread had taken 80.
  The time follows the number of objects, at 500 to 570 ns each. We now suspect the 60 MB of fresh memory, and did not profile it.
- **That an election could begin at the moment of suspicion.** A leader that all suspect wrongly must keep its lead, and needs a moment to say so. The wait of one or two ticks stays.
- The first table was a hash map with the process's salt. Its order became the cache's, so a seed would not have replayed in another process. No test showed that.

## What is left

- `state/overlay` imports the rows from `leader/`, which imports it. The rows would have to move below both, with their heat and marks.
- A new leader does not ask the books about an object that exists: one that leaves its cell is deleted there. Builds with assertions check that at every election.
- Followers now file late, as leaders did. `Overlay::take_warm` files the rest, and a leader may read the overlay only after that. When we took the call out, to see the tests fail, the simulator at once found a session that had gone back.
- Both followers are kept current. One would halve the cost, and leave none for a second fault.
- The simulator does not suspect a silent node by itself, so `failovers.rs` tells the followers after 200 ms. A cut was not measured on real nodes.
- A resume runs in a lane, but the leader's own thread still makes a job of it.
