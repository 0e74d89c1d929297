# What the fixes cost in speed

We put correctness first, and measured afterwards. We had expected three changes to show: log files are no longer recycled, each attempt hashes its arguments for its dice, and large objects move at 4 MiB a round trip.

## Method

One machine with 32 cores of an AMD EPYC, which ran nothing else, though its host had other tenants. Release builds of 298533c1 and of the later commit took turns, three times each, at these commands. Every run is shown, and each passed its check and its audit.

    bench/play.sh 6 --scenario peak --players 30000 --warm-up 10 --seconds 10
    bench/play.sh 6 --scenario boss --players 20000 --warm-up 8 --seconds 10
    FAULT_AT=14 DOWN_FOR=8 bench/failover.sh kill 6 --players 20000 --warm-up 10 --seconds 22

The runs are short, the world stays packed in one cell, and the loads are well below its capacity. So they say nothing of the highest rate, or of a world that is spread.

## e27dd9ae

| | 298533c1 | e27dd9ae |
|---|--:|--:|
| `peak`, 150,000 a second: CPU for a task, µs | 78, 80, 76 | 78, 79, 76 |
| p99, ms | 32, 36, 28 | 23, 97, 26 |
| bytes of log for a task | 579, 578, 579 | 592, 594, 592 |
| `boss`, 128,000 a second: CPU for a task, µs | 78, 81, 79 | 79, 77, 81 |
| p99, ms | 20, 25, 20 | 31, 20, 24 |
| bytes of log for a task | 544, 544, 544 | 562, 559, 560 |
| the busiest node is killed at 100,000 a second: back within the tick, s | 2.9, 3.6, 4.5 | 3.2, 3.4, 3.1 |
| its players have moved, s | 0.73, 0.73, 0.75 | 1.34, 0.89, 1.34 |
| told `busy` | 66,206; 55,570; 80,156 | 63,968; 76,956; 58,401 |

CPU and the time to recover did not change by more than the runs differ. The log grew by 2 to 3%. The killed node's players took longer to move in all three pairs, though 298533c1 has [also taken 1.3 s](252-storms-and-faults-measured.md). We have not traced that, nor the one late run of `peak`.

## aa036c68

This has the new [evidence of a loss](285-evidence-of-a-loss.md), and the cures for slow disks and for overload, as well.

| | 298533c1 | aa036c68 |
|---|--:|--:|
| `peak`: CPU for a task, µs | 71, 73, 74 | 78, 75, 75 |
| p99, ms | 26, 19, 26 | 23, 56, 20 |
| bytes of log for a task | 582, 577, 578 | 593, 597, 593 |
| `boss`: CPU for a task, µs | 74, 73, 76 | 81, 78, 75 |
| p99, ms | 26, 19, 19 | 101, 29, 21 |
| bytes of log for a task | 543, 543, 542 | 560, 555, 556 |
| the kill: back within the tick, s | 3.7, 3.3 (and a second stall), 2.9 | 4.0, 4.2, 3.5 |
| its players have moved, s | 0.81, 0.74, 1.07 | 1.20, 1.36, 0.77 |
| told `busy` | 68,815; 63,508; 47,645 | 67,766; 90,259; 71,063 |

By the medians, a task takes 3 to 5% more CPU, and a failover 0.7 s longer. It was longer in each pair. The load generator itself was behind in the late run of `boss`.
Over both tables, three of the later commits' twelve quiet runs were outside the tick, and none of 298533c1's twelve. That is too few to be sure of, and has not been traced.

## 971f2367

Only the first pair can be compared. In the other two, the machine's CPUs waited long for their host's, and both commits fell far behind. Every run passed its check and its audit. X is the wait of a task that was refused, or never answered.

| | 298533c1 | 971f2367 |
|---|--:|--:|
| the CPUs waited for the host, over all three commands, s | 5; 832; 1,143 | 9; 1,281; 3,461 |
| `peak`: thousands of tasks a second, of 150 | 150, 150, 150 | 150, 138, 56 |
| CPU for a task, µs | 78, 75, 77 | 76, 84, 137 |
| p99, ms | 26, 24, 23 | 23, X, X |
| bytes of log for a task | 580, 577, 578 | 593, 595, 515 |
| told `busy` | 0; 0; 0 | 0; 77,128; 576,555 |
| `boss`: thousands of tasks a second, of 128 | 128, 128, 128 | 128, 44, 49 |
| CPU for a task, µs | 75, 79, 77 | 80, 151, 143 |
| p99, ms | 20, 33, 25 | 41, X, X |
| bytes of log for a task | 543, 549, 544 | 558, 567, 669 |
| told `busy` | 0; 0; 0 | 0; 422,481; 542,292 |
| the kill: thousands of tasks a second, of 100 | 100, 56, 49 | 100, 102, 42 |
| CPU for a task, µs | 80, 124, 138 | 85, 86, 160 |
| back within the tick, s | 4.1, not recovered, not recovered | 3.4, not recovered, not recovered |
| a second stall | no, yes, yes | no, no, yes |
| its players have moved, s | 0.87, 1.02, 3.32 | 0.74, 1.65, 1.40 |
| told `busy` | 44,564; 663,875; 730,981 | 57,140; 277,012; 879,149 |

In the first pair, a task took 3% less CPU in `peak`, 7% more in `boss` and 6% more in the kill. The log grew by 2 to 3%, as before. The failover was 0.7 s shorter, with 28% more told `busy`. One pair is too few to be sure of.

Five of 971f2367's six quiet runs were outside the tick, and none of 298533c1's six. Four fell in the disturbed pairs, where the host is the likely cause, though these runs cannot rule out the code. The fifth, the first `boss`, had a calm host and has not been traced. The four kills that did not recover were already late before the kill. The series needs repeating on a calm host.

## 80cf33ba

`peak` and `boss` were repeated on a calmer host, and the kill was not.

| | 298533c1 | 80cf33ba |
|---|--:|--:|
| `peak`: CPU for a task, µs | 74, 71, 74 | 75, 76, 76 |
| p99, ms | 47, 24, 20 | 22, 22, 37 |
| `boss`: CPU for a task, µs | 72, 70, 78 | 75, 78, 83 |
| p99, ms | 18, 19, 25 | 24, 25, 50 |

One run of six was outside the tick on each side. In that of 80cf33ba, the CPUs waited 102 s for their host.

## f784e8d8

The same three commands, on 32 cores of an AMD EPYC, three times each in turn. Every run is shown, in order. X is the wait of a task that was refused, or never answered.

| | 298533c1 | f784e8d8 |
|---|--:|--:|
| the CPUs waited for the host, over all three commands, s | 5; 16; 116 | 163; 83; 100 |
| `peak`, 150,000 a second: CPU for a task, µs | 77, 74, 80 | 83, 81, 79 |
| p99, ms | 25, 20, 167 | 38, 29, 23 |
| within the tick | yes, yes, no | yes, yes, yes |
| bytes of log for a task | 583, 577, 584 | 597, 594, 593 |
| told `busy`, after the warm-up | 0; 0; 5,155 | 0; 0; 0 |
| check and audit both passed | yes, yes, yes | yes, yes, yes |
| `boss`, 128,000 a second: CPU for a task, µs | 75, 72, 73 | 77, 77, 74 |
| p99, ms | 22, 25, 19 | 25, 23, 22 |
| within the tick | yes, yes, yes | yes, yes, yes |
| bytes of log for a task | 544, 544, 545 | 557, 558, 557 |
| told `busy`, after the warm-up | 0; 0; 0 | 0; 0; 0 |
| check and audit both passed | yes, yes, yes | yes, yes, yes |
| the kill, at 100,000 a second: CPU for a task, µs | 79, 83, 81 | 84, 85, 79 |
| back within the tick, s | 2.9, 4.3, 2.9 | 4.3, 4.0, 3.5 |
| a second stall | no, no, no | no, yes, no |
| p99 before the kill, ms | 16, 19, 23 | 24, 23, 17 |
| p99 after the node's return, ms | 20, 25, 26 | 23, 46, 25 |
| its players have moved, s | 0.74, 0.78, 0.73 | 0.74, 0.57, 1.10 |
| bytes of log for a task | 426, 581, 429 | 436, 432, 436 |
| told `busy`, after the warm-up | 63,734; 71,096; 36,951 | 56,633; 82,237; 58,470 |
| check and audit both passed | yes, yes, yes | yes, yes, yes |

By the medians, a task takes 4 to 5% more CPU, though the ranges overlap in all three commands, and the log grew by about 2%, as before. The failover took 4.0 s against 2.9 s by the medians, but was longer in only two pairs of three and no longer than 298533c1's worst; one of f784e8d8's kills had a second stall, which has not been traced. All six of f784e8d8's quiet runs were within the tick, and five of 298533c1's six. The CPUs waited much longer for the host during f784e8d8's first two turns, and in the third pair, where the waits were alike, CPU for a task differed by 2 µs at most, so these runs cannot say how much of the difference in CPU or failover is the code's.
