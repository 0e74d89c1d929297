# 251. Full size on separate machines

## The question

Do 40 servers of 8 cores hold 300,000 players, or 1.5 million tasks a second, by either placement? Do they through the three storms, a killed machine and a lost zone?

One machine cannot answer it: its 32 cores are full at a fraction of that load. Eight servers cannot either, since the share of tasks that need two cells, and the packets for each task, grow with the number of cells.

## The plan

Ask once for 40 servers of 8 cores, 40 loaders of 4 and a machine for etcd. If they are not to be had, take the largest cluster that is. Raise the load by each placement until tasks are refused, and then run the storms and the faults at a load that holds.
