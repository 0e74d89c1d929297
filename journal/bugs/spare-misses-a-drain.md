# spare-misses-a-drain: a spare that cannot reach etcd sends its players away after a drain

**Open.**

## How it shows

A node without replicas is cut off from etcd, and another node is drained. The spare goes on routing to the cell that has gone, which it cannot tell from one that is down. Its players get `unavailable`, and are [served elsewhere](../111-suspicions.md).

## A cure to try

Have nodes tell each other which cells have gone. That has not been built.

## Its test

`known_bug_a_spare_that_cannot_reach_etcd_serves_its_players_after_a_drain`, in the simulator's `out_of_reach.rs`. With etcd, the spare serves them all.
