# What each change gained on rented servers

## The questions

The runtime changed while these ran: it merges writes, spreads sooner, lets players move under load, and gives more credit on a slow network. What does each gain on a real network, and what gives out next?
One machine has no such network. Twelve servers compared settings, and forty were needed because a server's packets grow with its peers.

The servers have 8 cores, with [one loader fewer than servers](550-what-the-network-charges.md#the-loaders) unless a row says otherwise. Players came in over 12 to 20 s, and 12 to 15 s were timed, some 10 s later. Each row is one run, which passed the shrunken check and the audit.
**The hosts' theft moves the results as much as most changes do,** so only rows on the same servers compare, and small differences mean nothing. [The final build's runs](551-where-the-time-goes.md) have their own page.

## Twelve servers, offered 240,000 a second

| servers | build and settings | committed | refused | p50 / p99 ms | writes a task | round trip, ms | stolen %: mean, worst |
|---|---|--:|--:|--:|--:|--:|--:|
| A, 23 loaders | 2786ff00, even, no moves | 235,897 | 52,665 | 130 / over | 0.30 | 119 | 9, 39 |
| | with [merged writes](530-one-write-for-each-beat.md) | 236,096 | 56,259 | 73 / over | 0.17 | 18 | 11, 34 |
| | the floor | 240,049 | 0 | 8.4 / 20 | | | 6, 14 |
| | merged writes, even, moves allowed | 239,956 | 0 | 49 / 371 | 0.22 | 13 | 5, 18 |
| | the same, with two cells a node | 239,745 | 0 | 60 / 279 | 0.24 | 14 | 8, 36 |
| | merged writes, default placement | 261,498 | 463 | 106 / 6,283 | 0.14 | 21 | 9, 32 |
| A | merged writes, even, moves until answers take 25 ms | 236,919 | 0 | 38 / 1,084 | 0.20 | 13 | 8, 27 |
| | | 238,409 | 0 | 29 / 757 | 0.20 | 10 | 9, 36 |
| | [until 100 ms](531-what-a-move-costs.md), in turn with those | 239,828 | 30 | 33 / 967 | 0.20 | 7.7 | 6, 17 |
| | | 240,253 | 0 | 27 / 127 | 0.19 | 8.7 | 8, 26 |
| B | 8f676bf4, defaults | 240,110 | 0 | 32 / 161 | 0.23 | 7.9 | 8, 23 |
| | 92e2ea5e, defaults | 239,876 | 0 | 29 / 164 | 0.14 | 7.1 | 7, 16 |
| | the same, with TLS and tokens for players | 240,040 | 129 | 42 / 739 | 0.13 | 11 | 11, 28 |
| C | 8f676bf4, defaults | 242,816 | 7,611 | 47 / 1,215 | 0.16 | 32 | 14, 54 |
| | 92e2ea5e, defaults | 237,643 | 88 | 55 / 859 | 0.11 | 13 | 14, 49 |
| | the floor | 240,250 | 0 | 8.7 / 92 | | | 13, 48 |
| D | 8f676bf4, defaults | 240,058 | 0 | 43 / 203 | 0.17 | 9.6 | 10, 33 |
| | 92e2ea5e, 400,000 accounts, `--memory 1GiB` | 241,185 | 8,987 | 51 / 1,868 | 0.12 | 12 | 12, 40 |

B, C and D ran at the same time, and may share hosts. 8f676bf4 has merged writes, the early spread and the new credits. 92e2ea5e adds the later moves, a longer pause between writes, and delayed acknowledgements.

- **The early spread ended the ramp's collapse.** Before it, commits stuck at 140,000, fell to 68,000 at the spread, and 327,000 tasks were refused. The rate of 261,498 is that backlog. With 8f676bf4, the three ramps refused 39,000, 84,000 and none. With 92e2ea5e, two ramps refused 2 and none.
- Twelve servers worked that backlog off at 280,000 to 300,000 a second, so that is about their most.
- The last row's world has about 8 GB, so 2 GB on each node. The kernel's cache was left alone, so it shows the price of reading files, and not of a disk. TLS was only on the players' port.

## Forty servers

All on the same servers, with default settings unless a row says otherwise.

| offered | build | committed | refused | p50 / p99 ms | CPU µs | waited | round trip, ms | stolen %: mean, worst |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 800,000 | c62316d1: merged writes, early spread | 575,469 | 1,731,712 | 8,004 / over | 131 | 47% | 88 | 14, 64 |
| 800,000 | the floor | 799,686 | 0 | 14 / 79 | | | | 11, 37 |
| 450,000 | 8f676bf4 | 449,444 | 13,540 | 111 / 2,359 | 122 | 37% | 34 | 16, 53 |
| 450,000 | the same, with two cells a node | 460,120 | 15,769 | 107 / 3,858 | 142 | 38% | 21 | 11, 60 |
| 400,000 | a trial of three pauses, even, for 60 s | 400,081 | 4,188 | 48 / 487 | 128 | 27% | 12 | 10, 33 |
| 600,000 | 92e2ea5e | 586,236 | 372,433 | 137 / over | 108 | 35% | 26 | 10, 49 |
| 600,000 | 78b95819: bids no longer stall at a settlement, and eight entries in flight | 625,105 | 88,376 | 175 / over | 110 | 42% | 69 | 13, 52 |

- **Two cells a node gained nothing** at either size, and cost 11 to 16% more CPU. The default stays.
- The first run at 600,000 refused nobody until a second after a lot was settled, and never caught up. The second fell behind at the end of its ramp, and was catching up.
- Only 5 to 7% of tasks came in beside their cell in the runs with defaults. A gateway took its own repeats for an overload, and so moved no player. That was found here, and mended in 16ea7f8a.
