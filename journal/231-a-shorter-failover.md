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
