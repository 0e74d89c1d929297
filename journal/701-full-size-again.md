# The main job at full size, again

**The questions,** written before the servers were rented. Only 150 servers can answer them, since each then has 149 links, and the model has no network that slows with load.

1. With the cures of [700](700-anchors-on-loan.md), how much of 1.5 million a second commits, and does the rate still fall as more is offered? Is any task `unavailable` with no node down?
2. Does a follower's relay of an anchor's letters gain there, where each packet is dear?
3. Half of a server's packets are its sweeps. Now that an anchor's mail skips them, does a longer pause between sweeps gain?
4. Can the world of 200 GB be seeded with default placement?
