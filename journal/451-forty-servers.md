# Forty servers

## The questions

Since [the last runs on twelve](450-cells-for-each-server.md), half as many tasks wait for another cell, fewer households move, and load alone should get no node shunned.

1. Do twelve servers now hold 240,000 tasks a second, with one cell each or two, and with the default placement?
2. Do forty hold 800,000? If not, what do they hold, and what gives out? How far does the rate for each server fall from twelve to forty?
3. Offered twice that, do they commit no less?
4. How soon is the tick back when one of them is killed?

One machine is full at a quarter of that load, and has no network. The second question names forty servers, and the first uses parts of the same cluster.

## The answers

1. **No, but they nearly commit it:** 221,000 to 243,000 with one cell each, if players stay where they are, with 1 to 10% refused. Two cells did no better, on other hosts. The default placement now spreads, and commits about as much.
2. **No.** They commit 400,000 with nobody refused, at four times the floor's median, and 557,000 with 0.4% refused. That is 14,000 for each server, against 20,000 on twelve.
3. **Not run,** since 800,000 was already an overload. There they committed 537,000. With 1.5 million offered, [an earlier build](251-full-size-on-separate-machines.md) had 66,000.
4. **There was no tick to come back to.** Nobody was refused. 20,265 of 80,000 sessions were affected, with a p99 of 379 ms and a longest wait of 2.2 s. Before the kill, all sessions had 398 ms and 2.0 s.

## Every run

Forty rented servers of 8 cores and forty loaders of 4, by `bench/fleet/run.py`. A, B and C are three dozens of them, which ran at the same time, and may share hosts. The network is a tunnel, and processors may differ.
Players came in over 15 to 25 s, and 15 to 25 s were timed, from the 25th to the 35th second. All of Unzoned's runs passed the shrunken check and the audit. The cluster took 222 core-hours.
One series on forty never began, since we started it while others still ran. We stopped a second as it was seeding, to change its flags.

| build | |
|---|---|
| 1 | e9ba1479, with one codegen unit for five of the runtime's crates, which changes little |
| 2 | cc2ff1c0, with a draft of ead5dc2f, which spreads a load early |
| 3 | 2, with 808d9b06, which moves players only while answers are quick, and 4b1ebb26, which shuns fewer busy nodes |

| servers | offered | build | placement | moves | committed | p50 / p99 ms | refused | CPU µs | waited | bytes | round trip, ms | stolen %: mean, worst |
|---|--:|--:|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| A | 240,000 | 1 | even | on | 119,855 | ∞ | 1,735,242 | 179 | 45% | 3,640 | 31 | 23, 59 |
| | | floor | | | 239,999 | 19 / 260 | 0 | | | | | 20, 42 |
| | | 1 | even | off | 243,244 | 72 / ∞ | 82,156 | 113 | 30% | 2,568 | 18 | 16, 39 |
| | | 2 | packed | off | 237,743 | 219 / ∞ | 176,926 | 117 | 36% | 2,621 | 41 | 21, 55 |
| | | floor | | | 239,578 | 17 / 2,568 | 4,689 | | | | | 17, 31 |
| | | 3 | packed | on | 223,306 | 140 / ∞ | 322,475 | 112 | 32% | 2,426 | 22 | 18, 55 |
| B | 240,000 | 1 | even, 2 cells | on | 143,888 | ∞ | 1,410,195 | 195 | 47% | 3,976 | 32 | 16, 41 |
| | | floor | | | 239,961 | 20 / 1,310 | 0 | | | | | 22, 46 |
| | | 1 | even, 2 cells | off | 221,491 | 651 / ∞ | 301,820 | 145 | 43% | 3,077 | 34 | 23, 52 |
| | | 2 | even | off | 239,414 | 74 / ∞ | 62,324 | 114 | 30% | 2,560 | 15 | 17, 33 |
| | | floor | | | 240,240 | 21 / 1,973 | 0 | | | | | 21, 45 |
| | | 3 | even | on | 220,837 | 458 / ∞ | 456,357 | 126 | 35% | 2,893 | 23 | 14, 37 |
| C | 160,000 | 1 | even | on | 127,447 | 782 / ∞ | 226,996 | 152 | 40% | 2,820 | 54 | 22, 57 |
| | | floor | | | 159,958 | 10 / 98 | 0 | | | | | 19, 48 |
| | | 1 | even | off | 159,743 | 37 / 1,114 | 20,039 | 125 | 24% | 2,210 | 24 | 18, 57 |
| | 120,000 | 2 | even | off | 120,240 | 42 / 274 | 0 | 151 | 24% | 2,284 | 13 | 25, 47 |
| | | floor | | | 119,959 | 14 / 234 | 0 | | | | | 25, 52 |
| | | 3 | packed | on | 122,183 | 36 / 1,657 | 0 | 141 | 22% | 2,137 | 13 | 16, 41 |
| 40 | 800,000 | 1 | even | off | 536,751 | ∞ | 2,022,254 | 164 | 49% | 3,370 | 40 | 19, 54 |
| | | floor | | | 800,175 | 31 / 3,039 | 0 | | | | | 17, 44 |
| | 400,000, a kill | 1 | even | off | 400,080 | 53 / 350 | 0 | 150 | 27% | 2,294 | 18 | 15, 59 |
| | | floor | | | 400,074 | 13 / 129 | 0 | | | | | 16, 48 |
| | 560,000 | 2 | even | off | 557,033 | 112 / 2,904 | 30,647 | 131 | 37% | 2,653 | 26 | 16, 41 |
| | 400,000 | 3 | packed | on | 404,612 | 75 / 1,576 | 1,381 | 156 | 34% | 2,537 | 20 | 16, 48 |

Bytes are between nodes, for each task. The floor's refused tasks are those that it never answered.

## Players' moves halved the commits

[The cause was found later](531-what-a-move-costs.md), in the rig.

After the last runs we guessed that forwarding made an overload worse, and let players move during one. **That was wrong.** With 4,500 to 6,300 moves a second, three dozens committed 120,000, 144,000 and 127,000. With `--no-player-moves`, the same build on the same servers had 243,000, 221,000 and 160,000, though it forwarded 92% of tasks.
Sound servers were also shunned for lost packets 13 times with moves, and never without. We did not find why a move costs so much. The nodes' own share was only 7 µs a task, so we suspect the tunnel, or the small loaders.

Now a gateway advises no move while its answers take 25 ms or more. With that rule, two overloaded dozens made 529 moves and none. They still committed 6 and 8% less than with the flag, in one run each, which we cannot tell from the hosts' drift.

## What gives out

- **The network.** At 560,000 nearly all leaders were 63 to 72% busy, and a server was 20 to 55% idle. A round trip took 26 ms, and our queues had 2 of them. A server sent 37 MB a second, and 12,400 households moved each second.
- **Packets grow with the cluster:** at 10,000 a second for each server, a task needs 1.5 on twelve and 2.2 on forty.
- **Falling behind makes more work.** From 400,000 to 800,000 the share of tasks that wait rose from 27 to 49%, and bytes for each task by half. Leaders were then 80 to 94% busy, and seven of the forty servers led nothing.
- **The default placement spreads too late for these ramps.** Refusals began at 55,000 to 90,000 a second, and commits fell to between 33,000 and 65,000 for a few seconds.
