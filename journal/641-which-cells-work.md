# 641. Which cells work, and how many for a bulk load

## The problem

A world of 200 GB could not be seeded on 150 servers with the default placement. The first cell spread the load over 145 cells, and 2.5 s later gathered it into 20, since their threads had time to spare.
Those were the cells with the lowest numbers, and cell N sits on nodes N to N + 2. So 22 servers took every object through their logs, three cells' worth each. With `--placement even` the seeding took 62 s.

## The order

Next to work is the cell whose nodes have the fewest working replicas, and of those the lowest (`placement/order.rs`). Twenty cells of 150 now use 60 servers.

- A stride through the cells' numbers would need no layout, but is right only for a world that has never grown.
- A list in each mail would be exact, and too long.
- So each leader works the order out from its layout, and the mail still carries one number. The price: when a replica moves, the order may change, and some load with it. The first cell stays the first. Which replica leads plays no part, so a failover changes nothing.

## A bulk load

Disks were already a reason to spread, but only while they were behind. Once the load is spread they keep up, which looked like a reason to gather. And a leader does not see its followers' disks or its links.

So the rule goes by what tasks *add to the world*: from 32 MiB a second all cells work, and they are not gathered until it is under half of that. A cell that adds as much counts as full, and hands players to others, though its thread has time. A world in which every node has every cell is left alone.

Bytes logged would have been easier to count. But moves and loans are logged too, so a world that is spread would have held itself there.

On twelve nodes that shared four cores, 120 players wrote 24,000 objects of 32 KB as fast as 40 ms of thought allowed. Each row is one run, with disks of 600 MB:

| | MB of log on the busiest node, and on the idlest | MB on the fullest disk, and on the emptiest |
|---|--:|--:|
| 0.4, names of the game's own | 977, 188 | 237, 188 |
| now | 517, 284 | 212, 190 |
| 0.4, `insert` | | full, 1 |
| now | 261, 182 | 234, 183 |

None of this has been run on 150 servers.
