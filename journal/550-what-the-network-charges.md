# What the rented network charges

## The questions

On [forty servers](451-forty-servers.md) the network gave out first. It is a tunnel that runs on the servers' own cores.

1. Does it charge for packets or for bytes? Is its limit for each server or for each pair?
2. Do the loaders give out first, and why did players' moves halve the commits?

One machine has no such network. Eight servers are enough to compare one peer with several, and 56 machines of one core stood in for many. The second question took twelve servers.

## The answers

1. **For packets: one write costs about as much as 30 to 40 KB.** The limit is for each server, at 25,000 to 30,000 of the tunnel's own packets a second. Past that it merges what goes to the same host, and the round trip grows.
2. **The loaders were not full, but the way we dealt players to them flattered every run without moves.**

[We had blamed our bytes.](450-cells-for-each-server.md#what-gives-out) That was wrong.

## Packets against bytes

A small C program on each of eight servers of 8 cores wrote to its peers at random, over plain TCP, and timed a round trip on another connection. Each row is 2 s, on the median server. The hosts stole up to a sixth of its time.

| peers | writes a second | bytes in each | round trip, p50 / p99 ms | cores busy, with the program's 0.4 to 0.8 |
|--:|--:|--:|--:|--:|
| 7 | 2,000 | 100 | 1.9 / 6 | 0.7 |
| 7 | 2,000 | 40,000 | 2.1 / 8 | 1.0 |
| 7 | 4,000 | 50,000 | 4.0 / 19 | 1.4 |
| 7 | 5,000 | 100 | 2.6 / 8 | 1.2 |
| 7 | 10,000 | 100 | 4.0 / 13 | 1.6 |
| 1 | 20,000 | 100 | 1.8 / 8 | 1.3 |
| 7 | 20,000 | 100 | 4.5 / 15 | 1.9 |
| 7 | 20,000 | 2,000 | 4.1 / 19 | 1.8 |
| 7 | 80,000 | 100 | 7.0 / 22 | 2.1 |
| 7, over 1,800 connections | 20,000 | 100 | 5.0 / 92 | 2.1 |
| 7, over 1,800 connections | 40,000 | 100 | 60 / 548 | 2.2 |
| 56 | 10,000 | 96 | 3.6 / 13 | 1.9 |
| 56 | 20,000 | 96 | 10 / 25 | 2.1 |
| 56 | 40,000 | 96 | 21 / 50 | 2.1 |

From the first row, 8,000 more writes cost 0.94 cores, or 120 µs each, with their receipt and acknowledgement. 80 MB more cost 0.29 cores, or 4 ns a byte.

- The rows with 56 peers are too kind. The small machines began late, so only about half as much came in as went out. That also voided a comparison of TCP's congestion controls.
- One connection for both directions saved 15 to 20% of the packets, and no time that we could tell. UDP was no quicker.
- Under Tidefall, programs other than ours take about 1.9 cores of each server. Under the floor they take 2.1, so **the players' packets alone fill the tunnel.** A real network card has no such limit.

## The loaders

Loader *i* of *L* has the players whose number leaves *i* when divided by *L*, and player *p* begins at node *p* mod *N*. We had used as many loaders as servers. So each loader talked to one server, and the tunnel merged all their packets, until players moved. The floor's loaders always talked to all servers.

Twelve servers were offered 240,000 tasks a second, with even placement and no moves. The build was 2786ff00 with a draft of b1cc8e73, which merges writes. Each row is one run.

| loaders | each talks to | p50 / p99 ms | refused | round trip, ms | the floor's p50 / p99 |
|--:|--:|--:|--:|--:|--:|
| 12 | 1 server | 24 / 250 | 2,553 | 5.6 | |
| 11 | 12 | 42 / 353 | 89 | 10.6 | 8.8 / 1,333 |
| 23 | 12 | 73 / over | 56,259 | 18.0 | 8.4 / 20 |

So moves had taken away an advantage that real players never give. On the fair rig they help: [see the next page](551-where-the-time-goes.md). **The earlier figures without moves are too good,** and cannot be compared with these.

We now use one loader fewer than servers, and the table warns of a common factor. At 22,000 tasks a second such a loader uses under half a core for its players, and 1.3 for the tunnel.
Its lateness at p99 was 2 to 7 ms on twelve servers. On forty it reached 29 ms, when a loader's own host stole half of its time. That is part of the players' waits, on the floor too.
