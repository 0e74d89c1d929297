# A shorter failover

**The problem.** Sessions should recover in 400 ms. [A pause or a cut took 500 to 900](186-warm-successors.md), and the players of [a machine that stalls](187-machines-that-stall.md) stayed outside the tick after its leads had moved.

| wait | before | now |
|---|---|---|
| Followers, for a leader whose whole node is silent | 300 to 350 ms | 150 to 250. A link whose receipts stop raises a suspicion, as a closed one does |
| A follower whose pre-vote came before the other had missed the leader | another 300 ms | 50 to 100 |
| A node that is cut off, until it sends its players away | 300 to 350 ms | 200 to 250 |
| The Rust client, for a node that answers no ping | 250 to 300 ms | 200 to 250 |
| The players of a machine that stalls | they stayed | they are advised to move, once its followers find it much less steady than their leaders |

We kept the election timeout. A handler may hold its cell's thread for 250 ms, and receipts come from another thread, so they tell a silent node from a busy cell.
A false suspicion does nothing unless both followers have it, and no heartbeat comes in the next 50 ms.

## The second stall

A node that returned was handed its leads back. With 51,000 objects on a crowded machine, 65 ms passed between the old leader's last task and the new one's first, which then had to decode every object again.
The old leader freed its cache before it told the other to stand. The store's thread now does that. And a cell whose thread is a quarter busy is not handed back at all, unless another cell works on the same node (`host/src/leads.rs`).

## Figures

Three nodes and 800 players of `peak` shared three cores of a crowded machine, with their data in memory, no added delays and no LTO. The busiest node had 7,000 objects, at 4,000 tasks a second. The two builds took turns, and every run passed its checks.
**That is a fortieth of the target's load, and the target itself was not measured.**

| the busiest node is | recovered in, ms | the others' p99, ms | second stalls |
|---|--:|--:|--:|
| paused, at 4caf4877 | 500, 600, 500 | 61, 22, 32 | 0 |
| paused | 400, 400, 400 | 13, 11, 9 | 0 |
| cut off | 400, 400, **900** | 10, 7, 9 | 0 |
| killed | 200, 100, 100 | 10, 6, 17 | 0 |

Five earlier pauses with 600 players took 600, 400, 300, 400 and 800 ms. In the last, one slow tenth of a second came after the recovery. The 600 and the 900 were not traced.
At this size the old build has no second stall either, so **these runs do not show that it is cured.**

With a node that stalls three times a second, its players had all moved after 8.1, 7.2 and 6.8 s. No tenth of a second was over the tick after 5.6, 6.0 and 4.7 s, but for one at 10.6.
In one earlier run with 2,000 players they took 12 s, since hints went out at a rate that fell with the players who were left. Now it stays as it began.
Only clients that follow hints move, and none in a game with hooks. The TypeScript and C# clients wait as long as before for a silent node.
