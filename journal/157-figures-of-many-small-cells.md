# The figures of many small cells

This is the page of figures as it stood at 4caf4877, when work was spread evenly over many cells. It is kept for what it teaches: on rented machines the tail is the worst
host's, a cold start limits the load, and one run that holds is weak evidence. Today's figures are in [docs/reference/performance.md](../docs/reference/performance.md). Some commands have changed since.

## In short

On six separate machines, 12,000 players commit 60,000 tasks a second. The median takes 13 to 18 ms, and the slowest 1% take 54 to 98. **That is not within the tick.** It is better than the earlier design, 994c586, in each of six pairs of runs, though barely in two.
These machines lose a tenth of their time to other tenants, and the worst of them up to a third. In one shorter run on quieter ones, the slowest 1% took 28 ms, and every kind of task was within the tick.
[Tidefall](../games/tidefall-load/README.md#how-we-measure) defines the scenarios and the *tick*. Every run in the tables passed the check and the audit.

## On separate machines

Six servers of 8 cores and four loaders, all virtual, with three syncing replicas and a connection for each player. `peak`, with 12,000 players, 30 s of warm-up and 60 s timed. The builds took turns, on two sets of machines.
994c586 is from before [the path was shortened](100-seeing-the-path.md). Waits are in ms, and [the reports](../bench/results/short-path) say where the time went. No run here was within the tick.

```sh
bench/fleet/run.py --via ssh --hosts ... --servers 6 --players 12000 --runs 3 --seed 101 --build old=... --build new=...
```

| build | seed | p50 | p99 | `craft` p50 | `bid` p99 | busy | CPU, µs | packets a task | round trip | stolen: mean, worst |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 994c586 | 101 | 19.1 | 88 | 16.2 | 145 | 0 | 170 | | | 8%, 16% |
| | 102 | 20.9 | 75 | 18.0 | 133 | 0 | 169 | | | 9%, 16% |
| | 103 | 24.2 | 101 | 20.4 | 227 | 197 | 166 | | | 12%, 29% |
| bc823de | 101 | 13.2 | 87 | 11.3 | 115 | 924 | 130 | 0.64 | 3.4 | 10%, 33% |
| | 102 | 16.0 | 71 | 14.0 | 111 | 938 | 136 | 0.63 | 4.0 | 13%, 23% |
| | 103 | 12.8 | 54 | 11.0 | 79 | 0 | 130 | 0.65 | 3.0 | 9%, 28% |
| bc823de, [`--advances true`](101-advances.md) | 101 | 12.1 | 45 | 11.0 | 65 | 0 | 135 | 0.73 | 2.6 | 8%, 16% |
| | 102 | 18.4 | 121 | 15.8 | 171 | 1,986 | 134 | 0.62 | 5.5 | 18%, 40% |
| | 103 | 15.2 | 72 | 13.2 | 101 | 829 | 133 | 0.67 | 3.7 | 13%, 25% |
| 994c586, other machines | 131 | 30.1 | 158 | 24.8 | 431 | 2,055 | 183 | | | 12%, 35% |
| | 132 | 35.8 | 9,077 | 28.9 | ∞ | 27,901 | 174 | | | 16%, 38% |
| | 133 | 30.5 | 120 | 25.9 | 238 | 48 | 174 | | | 15%, 30% |
| 2289260, those machines | 131 | 16.6 | 98 | 14.4 | 159 | 621 | 149 | 0.60 | 4.6 | 13%, 33% |
| | 132 | 16.4 | 56 | 14.5 | 85 | 60 | 150 | 0.62 | 4.2 | 11%, 24% |
| | 133 | 18.3 | 68 | 16.2 | 109 | 640 | 150 | 0.59 | 5.1 | 15%, 29% |

**The bottleneck is the slowest machine.** A round trip that takes 2 ms when idle has a p99 of about 13 under load. Most tasks need one commit, but one in five also waits for another cell, and a `bid` for two. So every player meets
the worst leader often. [Moving leaders off it](109-two-ideas-that-lost.md#leaders-that-leave-a-stalling-machine) helped a little, and cost more. Of 14 runs of 20 s, only one was within the tick: its servers lost 5%, and its loaders hardly any.
Our own tests were running on another virtual machine throughout, which may have shared these hosts. [Earlier runs](../bench/results/short-path), of 7fc01be, had a p99 of 60, 36 and 227, and one with advances was within the tick. Advances have since been [removed](bugs/advance-of-an-old-value.md#what-it-cost).

**The load is limited by the cold start,** in which every player's objects move at once. We suspect a cell's one thread, and have not profiled it on these machines. With 18,000 players and with 24,000, six machines were still refusing tasks after 50 s, though they
committed about 110,000 a second. That is one run each, with up to 30,000 tasks a second on a loader.

| target | measured | |
|---|---|---|
| 12,000 players on 6 machines, within the tick in three runs, and then up to 24,000 | In none of six | missed |
| `craft`'s median half of 994c586's, and `bid`'s p99 a third | By the middle runs, 0.63 and 0.76 on the first machines, and 0.56 and 0.25 on the second | missed |
| 48,000 players on 24 machines, within the tick | They had not got through the cold start after 60 s, and committed 190,000 a second. With 24,000, a p99 of 63, against 150 for 994c586: one short run each | missed |
| There, no node over 1.3 times the mean | 1.18 with 24,000, and 1.30 in the overloaded run | not shown at 48,000 |
| There, half of 994c586's packets | With 24,000 players, 1.3 TCP segments with data between nodes for each task, against 3.0, by the kernel's count | met at half the load |
| A cold start with no `busy`, within the tick from the fourth second | Usually 3 to 8 s of refusals, and at worst about 20. 994c586 had 10 to over 30 in most runs | missed |
| 15,000 players, 6 nodes on one machine, with delays of 4 and 2 ms | A p99 of 60, 62 and 70, and about 110 for `bid`. With one cell a node and advances, 53, 53 and 52, and about 80 | missed |
| 25,000 players on 3 nodes of one machine, still within the tick | In two runs of three, with a p99 of 46, 29 and 26. 994c586 was in one, with 34, 30 and 43 | as before |
| Recovery from a lost machine in 500 ms, with nobody else outside the tick | See below | missed |

The runs on one machine had 20 s of warm-up and 20 s timed. There the new design costs more: 132 to 135 µs a task against 127, and **1,850 bytes of log against 1,240**. We think that the 12 KB object which now moves with its player is most of that.
**Storms still overload** with a network's delay, and `auction` did worse than on 994c586 in two of three pairs on 7fc01be.

### Losing one of the six

12,000 players, one run each, on a573003. The fault lasts 10 s. *Recovered* is when the affected sessions were back within the tick, which is hard to tell where the world is hardly within it anyway.

| | its players had moved after | recovered after | affected: p99, refused | others' p99 | when it came back |
|---|--:|--:|--:|--:|---|
| killed | 0.5 s | 3.9 s | 278, 713 | 54 | no stall |
| killed, with advances | 0.4 s | 0.8 s | 490, 1,318 | 48 | a second stall, with 3,168 refused |
| paused | 0.8 s | 1.2 s | ∞, 3,651 | 51 | a second stall, with a p99 of 58 |
| cut off from the other servers | 0.9 s | 1.9 s | ∞, 6,331 | 75 | a second stall, with 30 refused |
| killed, on 994c586 | 0.3 s | never within the tick | 231, 11 | 120 | a p99 of 140 |

The first run had barely got through its cold start when the fault came. A failover now refuses more tasks than it did, probably because a machine's whole share is one cell, which one survivor takes over with a cold cache.

The rest of this page is from before that work, and from one machine unless it says otherwise.

## Earlier targets

On three nodes, `peak` held 100,000 tasks a second within the tick for a minute, and 120,000 in one run of three. Players recovered from a killed or paused node in 0.7 s or less.
These are from commit e877f5f, unless they name another. 22be76d is from before push, login and collections.

| target | measured | |
|---|---|---|
| `peak` at 250,000 a second on 3 nodes, within the tick | Overloaded: 117,046 a second (22be76d) | missed |
| The most that `peak` holds within the tick | 100,000 a second for a minute, in the one run. On 22be76d, 120,000 in one run of three; it kept up with 150,000 outside the tick. | |
| At most 80 µs of CPU a task | 147 µs at 100,000 a second, and 116 µs at 150,000 (22be76d) | missed |
| At most 1.5 KB of log a task | 1.2 to 1.3 KB in `peak`, short of overload | met |
| Storms of 30,000 a second with 20,000 players on 6 nodes, within the tick | `boss` and `auction` were overloaded, and `thrash` had a p99 of 86 ms. With 5,000 players on 3 nodes, all three held, in one run each. | missed |
| No object moves more than 50 times a second | 44 at most | met |
| The lot settles on time | Within 44 ms with 5,000 players, but 926 ms in the overloaded run with 20,000 | missed at full size |
| Under a rising storm, commits level off | From a storm of 30,000 to one of 120,000: `boss` 54,444 and 68,586, `auction` 52,065 and 51,965 | met, at two rates |
| 100,000 a second on the boss | Under 69,000, counting all other tasks too | missed |
| 12 nodes, 20,000 players: at most 30% wait, no node over 1.3 times the mean | 27% and 1.07, and after ten minutes 26% and 1.08. Neither run was within the tick. | met |
| The most that `uniform` holds within the tick | 70,000 a second for 10 s, barely. We tried no more. | |
| After a fault, affected sessions recover in 1 s, others stay within the tick, no needless elections | 0.3 to 0.7 s for a kill or a pause, at up to 80,000 a second | met; `cut` not measured |
| No second stall when the node returns | Both runs at 80,000 a second had one | missed |
| A world four times the caches: within the tick | A p99 of 12 ms at 20,000 a second | met |
| The same, within the memory limit plus the stated overhead | 962 MiB for a budget of 512: 450 over, where we state 420 for fewer players | not shown |
| Untidy traffic holds | `celebrities` held. `untidy` kept up and refused nothing, with a p99 of 73 ms. | missed |
| 10 times the best peer on uniform transfers, and 50 times on a hot account | 5.2 and 5.4 times on a noisy host. On 27ebf51, 8.4 and 11.8. | missed |
| `crowd` with 20,000 players on 6 nodes, within the tick | A p99 of 60 ms at best, and overloaded on a noisy host (ef4343f) | missed |
| There, 99% of changes reach their watchers in 100 ms | 81 ms for ships and 89 for the boss in one run of three, and far more in the two noisier ones. With 15,000 players, all three met it. | not reliably |
| At 50,000 a second, within the tick: growing from 3 nodes to 9, and draining back | In four runs of six. In one of the others, no 10 s was over the tick, but some kind of task was. | mostly |
| The same, for a rolling restart and for a backup | Three runs of three each (58bba47) | met |
| After growing, load is even within two minutes | The busiest node was within 1.14 of the mean after 30 s, in all six | met |
| Metrics cost under 3% | +2.2%, +5.3% and −8.6% of CPU in three pairs, with the same throughput | lost in the noise |
| Push, login and collections do not slow `peak` | A median of 144 µs a task against 146, and a p99 of 20 ms for both | met |

## The machine and the commands

One otherwise idle virtual machine ran all the nodes, etcd and the players, over loopback: 32 cores of an AMD EPYC, 125 GiB and one disk. Every cell had three syncing replicas,
and each player a connection. The host had other tenants, and each series had a fresh machine. Most settings were run once, and briefly: only runs of 30 + 60 s count as headline figures.

```sh
cargo build --release -p tidefall -p tidefall-load
bench/play.sh 3 --scenario peak --players 20000 --warm-up 30 --seconds 60 --patience 3
bench/play.sh 6 --scenario boss --players 20000 --accounts 20000 --storm-rate 30000 --warm-up 10 --seconds 10 --patience 3
```

Each row gives the values for such a command, whose first number is the nodes. **Rows marked † have the default number of accounts. The others set `--accounts` to the number of players**,
unless their section gives a number, which makes a smaller world that is quicker to seed. Rows marked † of 03ca3dc and 22be76d used `--patience 5`. Seeds and further figures are in [tidefall.jsonl](../bench/results/tidefall.jsonl).

- Waits are in ms, and ∞ stands for tasks that were told `busy` or took over 10 s. *Worst p99* is that of the worst 10 s. A run whose p99 is under 50 ms can still miss the tick for one kind of task.
- *Busy* counts the tasks refused. CPU and log bytes are those of all nodes, for each task.
- *Waited* is the share of tasks that waited for another cell, and *busiest* is the busiest node's commits over the mean.
- *Noise* is how long the virtual processors, added up, waited for the host's (vcpu wait) during the batch of one to eight runs that held this one.

## The baseline beside a later commit

The baseline is `v0.1.0`, commit 03ca3dc. It took turns with 22be76d on one machine. The baseline's `auction` compares with that under [Storms](#storms-and-untidy-traffic), which held.

| commit | scenario | nodes | players | storm/s | warm-up + timed, s | offered/s | committed/s | p50 | p99 | worst p99 | in tick | busy | CPU, µs | log bytes | waited | busiest | noise, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|--:|--:|--:|
| 03ca3dc | `peak` | 3 | 10,000 † |  | 10 + 20 | 49,943 | 49,948 | 8.03 | 27.2 | 27.5 | **yes** | 0 | 283 | 1,174 | 38% | 1.02 | 8 |
| 03ca3dc | `peak` | 3 | 10,000 † |  | 10 + 20 | 49,947 | 49,941 | 7.5 | 21.9 | 22.1 | **yes** | 0 | 278 | 1,181 | 38% | 1.01 | 19 |
| 03ca3dc | `peak` | 3 | 10,000 † |  | 10 + 20 | 49,975 | 49,969 | 8.34 | 25.6 | 26.8 | **yes** | 0 | 278 | 1,176 | 38% | 1.02 | 58 |
| 22be76d | `peak` | 3 | 10,000 † |  | 10 + 20 | 49,999 | 49,995 | 7.09 | 18.4 | 19.1 | **yes** | 0 | 191 | 1,188 | 26% | 1.04 | 243 |
| 22be76d | `peak` | 3 | 10,000 † |  | 10 + 20 | 49,983 | 49,980 | 6.75 | 17.3 | 17.9 | **yes** | 0 | 181 | 1,191 | 26% | 1.03 | 151 |
| 22be76d | `peak` | 3 | 10,000 † |  | 10 + 20 | 49,998 | 49,999 | 6.84 | 17.6 | 17.9 | **yes** | 0 | 181 | 1,200 | 26% | 1.04 | 37 |
| 03ca3dc | `auction` | 3 | 5,000 † | 30,000 | 5 + 10 | 55,030 | 40,346 | ∞ | ∞ | ∞ | no | 367,143 | 296 | 1,093 | 64% | 2.27 | 8 |
| 03ca3dc | `auction` | 3 | 5,000 † | 30,000 | 5 + 10 | 54,982 | 36,365 | ∞ | ∞ | ∞ | no | 387,746 | 321 | 1,084 | 63% | 2.30 | 19 |
| 03ca3dc | `auction` | 3 | 5,000 † | 30,000 | 5 + 10 | 55,031 | 24,814 | ∞ | ∞ | ∞ | no | 416,902 | 409 | 1,120 | 63% | 2.20 | 58 |

## Before and after push, login and collections

The two commits took turns on one machine. They differ by less than the runs of either do.

| commit | scenario | nodes | players | storm/s | warm-up + timed, s | offered/s | committed/s | p50 | p99 | worst p99 | in tick | busy | CPU, µs | log bytes | waited | busiest | noise, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|--:|--:|--:|
| 22be76d | `peak` | 3 | 16,000 |  | 12 + 15 | 79,931 | 79,933 | 8.97 | 31.8 | 32.1 | **yes** | 0 | 148 | 1,195 | 26% | 1.03 | 20 |
| e877f5f | `peak` | 3 | 16,000 |  | 12 + 15 | 80,066 | 80,057 | 7.01 | 17.9 | 18.2 | **yes** | 0 | 137 | 1,222 | 26% | 1.02 | 7 |
| 22be76d | `peak` | 3 | 16,000 |  | 12 + 15 | 80,007 | 80,007 | 6.79 | 17.3 | 17.6 | **yes** | 0 | 131 | 1,203 | 26% | 1.03 | 4 |
| e877f5f | `peak` | 3 | 16,000 |  | 12 + 15 | 80,000 | 80,010 | 7.26 | 19.7 | 20.6 | **yes** | 0 | 144 | 1,207 | 26% | 1.01 | 16 |
| 22be76d | `peak` | 3 | 16,000 |  | 12 + 15 | 79,982 | 79,985 | 7.58 | 20.1 | 21.1 | **yes** | 0 | 146 | 1,212 | 26% | 1.02 | 28 |
| e877f5f | `peak` | 3 | 16,000 |  | 12 + 15 | 79,901 | 79,900 | 7.49 | 19.6 | 20.2 | **yes** | 0 | 147 | 1,214 | 26% | 1.01 | 103 |

## Rising load

![Latency against load, on three nodes](../bench/results/load.svg)

| commit | scenario | nodes | players | storm/s | warm-up + timed, s | offered/s | committed/s | p50 | p99 | worst p99 | in tick | busy | CPU, µs | log bytes | waited | busiest | noise, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|--:|--:|--:|
| e877f5f | `peak` | 3 | 20,000 † |  | 30 + 60 | 99,982 | 99,977 | 7.26 | 21.1 | 25.6 | **yes** | 465 | 147 | 1,256 | 26% | 1.01 | 11 |
| 22be76d | `peak` | 3 | 24,000 † |  | 30 + 60 | 120,023 | 120,001 | 13.5 | 53.6 | 65.7 | no | 1,068 | 133 | 1,250 | 27% | 1.01 | 243 |
| 22be76d | `peak` | 3 | 24,000 † |  | 30 + 60 | 119,902 | 119,854 | 11.4 | 59.5 | 101 | no | 4,674 | 139 | 1,255 | 27% | 1.01 | 151 |
| 22be76d | `peak` | 3 | 24,000 † |  | 30 + 60 | 119,997 | 119,993 | 7.97 | 25.8 | 32.5 | **yes** | 1,098 | 137 | 1,255 | 26% | 1.01 | 37 |
| 22be76d | `peak` | 3 | 28,000 † |  | 30 + 60 | 140,004 | 139,990 | 10.5 | 43.4 | 88.4 | no | 53 | 126 | 1,250 | 27% | 1.01 | 151 |
| 22be76d | `peak` | 3 | 30,000 † |  | 30 + 60 | 150,038 | 150,406 | 13.8 | 94.6 | ∞ | no | 33,199 | 116 | 1,255 | 27% | 1.01 | 243 |
| 22be76d | `peak` | 3 | 50,000 † |  | 15 + 15 | 249,722 | 117,046 | ∞ | ∞ | ∞ | no | 781,014 | 161 | 1,537 | 44% | 1.04 | 37 |
| e877f5f | `uniform` | 3 | 12,000 |  | 10 + 10 | 59,894 | 59,782 | 12.9 | 30.9 | 30.9 | **yes** | 0 | 232 | 2,287 | 92% | 1.13 | 20 |
| e877f5f | `uniform` | 3 | 14,000 |  | 10 + 10 | 70,047 | 69,929 | 14.2 | 44.1 | 44.1 | **yes** | 1,236 | 218 | 2,292 | 92% | 1.07 | 20 |

The plot also has the `peak` runs of the two tables before. The one run of 24,000 players that held was on the quietest host. On a079a63, 30,000 players for 20 + 20 s held in two of five runs,
each with another build or other flags. The warm-up hides a cold start: in the three runs whose seconds we printed, all with 20,000 players, each of the first four or five had a p99 of ∞.

## Twelve nodes

These add `--check shrunken`.

| commit | scenario | nodes | players | storm/s | warm-up + timed, s | offered/s | committed/s | p50 | p99 | worst p99 | in tick | busy | CPU, µs | log bytes | waited | busiest | noise, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|--:|--:|--:|
| e877f5f | `peak` | 12 | 20,000 |  | 15 + 10 | 100,094 | 100,085 | 10.9 | 36.7 | 36.7 | no | 201 | 186 | 1,206 | 27% | 1.07 | 3 |
| e877f5f | `peak` | 12 | 20,000 |  | 590 + 10 | 100,059 | 99,993 | 8.4 | 56.1 | 56.1 | no | 2,947 | 188 | 1,293 | 26% | 1.08 | 27 |

The short run missed the tick only for `bid`, at 55 ms. In the long one's first three minutes, most seconds had a p99 of 25 to 90 ms, and about one in twenty had ∞.
On 27ebf51 the short run had a p99 of 54 ms, with 27% and 1.09.

## Storms and untidy traffic

| commit | scenario | nodes | players | storm/s | warm-up + timed, s | offered/s | committed/s | p50 | p99 | worst p99 | in tick | busy | CPU, µs | log bytes | waited | busiest | noise, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|--:|--:|--:|
| e877f5f | `boss` | 6 | 20,000 | 30,000 | 10 + 10 | 127,887 | 120,062 | 28.1 | ∞ | ∞ | no | 252,799 | 150 | 1,274 | 44% | 1.86 | 20 |
| e877f5f | `auction` | 6 | 20,000 | 30,000 | 10 + 10 | 130,139 | 122,526 | 29.8 | ∞ | ∞ | no | 193,966 | 146 | 1,297 | 48% | 1.83 | 20 |
| e877f5f | `thrash` | 6 | 20,000 | 30,000 | 10 + 10 | 130,010 | 129,744 | 18.5 | 86.3 | 86.3 | no | 2,073 | 141 | 1,522 | 38% | 1.04 | 20 |
| e877f5f | `boss` | 3 | 5,000 | 30,000 | 5 + 10 | 54,498 | 54,444 | 10.8 | 27.2 | 27.2 | **yes** | 202 | 180 | 1,331 | 72% | 2.04 | 4 |
| e877f5f | `boss` | 3 | 5,000 | 120,000 | 5 + 10 | 144,665 | 68,586 | ∞ | ∞ | ∞ | no | 488,707 | 139 | 1,003 | 37% | 2.81 | 4 |
| e877f5f | `auction` | 3 | 5,000 | 30,000 | 5 + 10 | 55,049 | 52,065 | 9.71 | 25.1 | 25.1 | **yes** | 1,058 | 185 | 1,358 | 72% | 1.90 | 4 |
| e877f5f | `auction` | 3 | 5,000 | 120,000 | 5 + 10 | 144,912 | 51,965 | ∞ | ∞ | ∞ | no | 419,164 | 169 | 1,150 | 58% | 2.75 | 4 |
| e877f5f | `thrash` | 3 | 5,000 | 30,000 | 5 + 10 | 55,052 | 55,020 | 7.97 | 20.5 | 20.5 | **yes** | 0 | 185 | 1,847 | 44% | 1.06 | 4 |
| e877f5f | `untidy` | 3 | 5,000 | 10,000 | 5 + 10 | 35,307 | 35,298 | 9.27 | 73.4 | 73.4 | no | 0 | 254 | 1,727 | 66% | 1.50 | 4 |
| e877f5f | `celebrities` | 3 | 5,000 | 15,000 | 5 + 10 | 40,031 | 40,008 | 8.29 | 21 | 21 | **yes** | 391 | 225 | 1,520 | 55% | 1.23 | 4 |

One run that holds is weak evidence. On e3aa06a, `boss` with 5,000 players and a storm of 30,000 held in one run of three (p99 38 ms), and the others told 5,773 and 7,072 tasks `busy`.
There, `auction` with 12,000 players for 8 + 10 s held in none of three (p99 52 ms, 75 ms and ∞), and settled within 142, 52 and 45 ms. Those runs used `--check shrunken`.

## Watchers

| commit | scenario | nodes | players | storm/s | warm-up + timed, s | offered/s | committed/s | p50 | p99 | worst p99 | in tick | busy | CPU, µs | log bytes | waited | busiest | noise, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|--:|--:|--:|
| e877f5f | `crowd` | 6 | 20,000 |  | 12 + 15 | 100,181 | 100,156 | 11.4 | 80.2 | 85 | no | 5,258 | 175 | 1,241 | 28% | 1.06 | 7 |
| e877f5f | `crowd` | 6 | 10,000 |  | 12 + 15 | 50,170 | 50,092 | 7.47 | 96.7 | 121 | no | 0 | 248 | 1,235 | 27% | 1.09 | 7 |

| players | watches | values shown a second | ships: p50, p99, most | the boss: p50, p99, most | messages: p50, p99, most | changes unseen, messages missed |
|--:|--:|--:|--:|--:|--:|--:|
| 20,000 | 20,333 | 73,957 | 19, 84, 1,145 | 41, 87, 565 | 34, 92, 970 | 0 |
| 10,000 | 10,166 | 37,043 | 15, 92, 186 | 38, 94, 189 | 30, 95, 170 | 0 |

The run with 10,000 was spoilt by the load generator, which had too few threads for the pushes. With enough, a run on a busier machine had a p99 of 23 ms. With 20,000, the
nodes and players together nearly fill the machine. On ef4343f, for 20 + 20 s, with `--check shrunken`:

| players | committed/s | p50 | p99 | in tick | CPU, µs | p99 to watchers: ships, the boss, messages | noise, s |
|--:|--:|--:|--:|---|--:|--:|--:|
| 20,000 | 92,726 | 3,285 | ∞ | no | 179 | over 17,000 | 186 |
| 20,000 | 100,214 | 18.0 | 171 | no | 173 | 141, 180, 133 | 82 |
| 20,000 | 100,262 | 12.9 | 60.3 | no | 178 | 81, 89, 97 | 22 |
| 15,000 | 75,314 | 11.6 | 39.6 | no, for some kind of task | 214 | 68, 76, 74 | 186 |
| 15,000 | 75,244 | 10.7 | 37.5 | the same | 217 | 66, 72, 73 | 82 |
| 15,000 | 75,216 | 8.8 | 40.4 | the same | 221 | 64, 90, 70 | 22 |

In the overloaded run, some changes had not reached their watchers when it ended. [The journal](51-what-watching-costs.md#the-crowd-at-full-size) has what we tried.

## Changing the cluster

```sh
bench/reshape.sh "add:6 wait:30 drain" --scenario peak --players 10000 --warm-up 10 --seconds 90 --patience 3 --check shrunken
bench/reshape.sh restart --scenario peak --players 10000 --accounts 10000 --warm-up 10 --seconds 40 --patience 3 --check shrunken
BACKUP_AT=10 bench/backup.sh 3 --players 10000 --accounts 20000 --warm-up 10 --seconds 30 --patience 3 --check shrunken
```

All are at 50,000 tasks a second, half of what three nodes hold. The nine nodes share the one machine, and the worlds are small: 0.8 GB at most. The runs of 58bba47 waited 40 s before the drain.

| what | commit | took, s | worst p99 of any 10 s | busiest node, 20 to 30 s after | in tick | noise, s |
|---|---|--:|--:|--:|---|--:|
| 3 nodes to 9, and back | 58bba47 | 16, and 42 | 113 | 1.09 | no | 285 |
| | | 16, and 33 | 38.6 | 1.06 | **yes** | 39 |
| | | 15, and 34 | 42.5 | 1.11 | **yes** | 36 |
| | ef4343f | 16, and 33 | 49.5 | 1.14 | no, for some kind of task | 186 |
| | | 15, and 33 | 47.3 | 1.14 | **yes** | 82 |
| | | 15, and 33 | 41.4 | 1.11 | **yes** | 22 |
| rolling restart | 58bba47 | 40, 40, 38 | 19.4, 19.4, 22.7 | | **yes**, all three | |
| backup of 390 MiB | 58bba47 | 13.6, 7.3, 14.9 | 18.6, 19.7, 18.5 | | **yes**, all three | |

Each backup was restored on five nodes in 2 or 3 s, and passed the audit. On earlier commits, one rolling restart of two had a window of 81 ms, and two runs of growing and draining had 50 and 96 ms.
Slots have since been handed over in larger batches, which we have not measured.

**None of this slowed `peak`.** Taking turns at 80,000 a second, 1793eda used 150, 134 and 148 µs a task, and 58bba47 used 140, 145 and 148. That includes the metrics.

**TLS**, by `bench/tls.sh 3 --scenario peak --players 10000 --accounts 10000 --warm-up 7 --seconds 10 --threads 8`, on 1bc3007:

| | CPU for each task, µs | p99 |
|---|--:|--:|
| none | 169, 174, 172 | 16.8, 17.6, 53.5 |
| for players | 172, 184, 180 | 17.2, 18.4, 19.1 |
| everywhere | 185, 193, 179 | 17.2, 19.2, 17.6 |

So about 5% for players, and 8% in all. What a recording costs has not been measured.

## Many machines

These are first, single runs of `peak` on 1bc3007, with [the tools for many machines](../bench/fleet/README.md). Each server was a virtual machine of 8 cores, with a round trip of about 3 ms through tunnels that use its cores.
There were twice as many accounts as players, 20 or 25 s of warm-up and 20 s timed. All passed the shrunken check and the audit. **None was within the tick.** [The reports](../bench/results/fleet) are raw, but for the servers' names.

| servers | players | offered/s | committed/s | p50 | p99 | a commit, ms | CPU, µs | waited | busiest |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 6 | 6,000 | 30,040 | 30,015 | 25 | 96 | 8 | 281 | 30% | 1.03 |
| 12 | 12,000 | 60,072 | 60,034 | 28 | 104 | 8 | 274 | 31% | 1.17 |
| 24 | 24,000 | 119,844 | 138,318 | 93 | ∞ | 13 | 263 | 47% | 1.81 |
| 6 | 15,000 | 75,041 | 80,582 | 37 | ∞ | 10 | 149 | 35% | 1.02 |
| 12 | 30,000 | 150,091 | 129,834 | ∞ | ∞ | 15 | 189 | 45% | 1.27 |

Where more was committed than offered, the backlog of the cold start was still draining. [The journal](82-first-real-machines.md) says what we make of this. Nothing has been run at full size.

## Failover

![One node of three is killed](../bench/results/failover.svg)

```sh
FAULT_AT=20 DOWN_FOR=7 bench/failover.sh kill 3 --players 16000 --accounts 90000 --warm-up 15 --seconds 25 --patience 3    # or pause, or cut
FAULT_AT=15 DOWN_FOR=7 bench/failover.sh kill --boss 3 --players 5000 --accounts 5000 --storm-rate 15000 --warm-up 10 --seconds 20 --patience 3
```

These ran on e877f5f, at 80,000 tasks a second, or 39,000 with the boss. In each the node led four cells, and there were four elections. The noise was 16 to 28 s.

| fault | objects owned | sessions affected | recovered in, ms | p99 before | p99 of the affected | p99 of the others | p99 after the return | second stall | busy |
|---|--:|--:|--:|--:|--:|--:|--:|---|--:|
| kill | 121,158 | 13,685 | 500 | 16.3 | 202 | 18.2 | 27.2 | yes | 2,230 |
| pause | 120,413 | 13,693 | 700 | 17.5 | 395 | 24.7 | 25.2 | yes | 2,122 |
| kill the boss's node | 6,671 | 4,977 | 300 | 16.6 | 76.6 | 18.7 | 21.8 | no | 142 |

The others are within the tick over the outage as a whole, but the plot shows their p99 at about 150 ms in the first tenth of a second after the kill.
The second stall came from leaders that sent the returning node all that it had missed at once. They now pace it: [the journal](96-the-second-stall.md) has five runs each way, in which one paced run, on a noisy machine, still had a stall.
Two attempts at `cut` gave no report. The second showed that the machine lacked `nft`, so no fault was made. It was last measured on f3dcbcb, at 40,000 a second: 600 ms, and no second stall.

## A world larger than the caches

    UP_FLAGS="-- --memory 512MiB" bench/play.sh 3 --scenario peak --players 4000 --accounts 80000 --warm-up 10 --seconds 20 --patience 3

| commit | scenario | nodes | players | storm/s | warm-up + timed, s | offered/s | committed/s | p50 | p99 | worst p99 | in tick | busy | CPU, µs | log bytes | waited | busiest | noise, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|--:|--:|--:|
| e877f5f | `peak` | 3 | 4,000 |  | 10 + 20 | 20,008 | 20,006 | 5.17 | 11.7 | 11.7 | **yes** | 0 | 365 | 1,214 | 26% | 1.05 | 7 |

The world is 1.6 GB, and the three caches hold 384 MiB of it. The largest node reached 962 MiB, up from 715 on f3dcbcb. That is 450 MiB over its budget. [The stated overhead](../docs/reference/configuration.md#memory) is 420 MiB
with 1,000 players, plus connections and books, which we did not measure apart. The online players' own objects fit in the caches, and the operating system had room to cache the store's files, so this does not measure a slow disk.

## Peers

Bank transfers a second, by the rules of [entry 30](30-fair-peers.md), with every balance verified. Each peer's figure is the median of three earlier runs of its best set-up, and each of Unzoned's is one run.
In brackets is the best rate with a p99 within 50 ms. [The full results](../bench/results/peers.md) have the commands.

| workload | Unzoned, e877f5f | Unzoned, 27ebf51 | PostgreSQL, at its best | PostgreSQL, SERIALIZABLE | Ignite | e877f5f over the best peer | 27ebf51 over it |
|---|--:|--:|--:|--:|--:|--:|--:|
| uniform | 129,081 (110,242) | 209,263 (190,001) | 25,022 (23,797) | 19,882 | 3,397 | 5.2 (4.6) | 8.4 (8.0) |
| Zipf | 48,413 (20,450) | 68,460 (65,741) | 22,223 (22,223) | 17,551 | 1,916 | 2.2 (0.9) | 3.1 (3.0) |
| hot account | 60,018 (29,183) | 130,794 (130,794) | 11,099 (11,099) | 3,591 | 510 | 5.4 (2.6) | 11.8 (11.8) |

**The later commit's run is far worse**, and on Zipf within 50 ms it is behind PostgreSQL. Its host was noisy, at 103 s in a batch of 112 s. When the earlier commit and the present one later [took turns](../bench/results/peers.md#two-commits-in-turn), they were alike: 156,000 to 192,000 on uniform transfers, and 37,000 to 48,000 on the hot account. **The 130,794 has not been seen again.**
PostgreSQL is at its best under READ COMMITTED, which is weaker than what Unzoned promises, but enough for this workload. It needs only 32 to 512 clients for these rates, where Unzoned needs 1,024 to 16,384.

## Older commits

On f3dcbcb, `peak` held only 10,000 a second for a minute, fell to 26,939 when offered 250,000, and was overloaded on 12 nodes. `auction` fell from 51,967 to 38,376 under a rising storm.
Those runs used a load generator with too few threads. Their rows are still in [tidefall.jsonl](../bench/results/tidefall.jsonl). The journal has [the baseline's other runs](07-baseline.md),
[the trail of the bottleneck](39-the-bottlenecks-trail.md), and, from [entry 41](41-the-world-was-clumping.md) to 44, what changed since.
