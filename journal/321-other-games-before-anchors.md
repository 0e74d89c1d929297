# Other games, before anchors

A rule of placement that is tuned on Tidefall may ruin another game. So `cells --game` plays [four more](../bench/cells/README.md#how-long-players-wait), and this is how they fare with the placement and flow control of 92b0118b.

    cells --waits --counted --shrunk --threads 6 --cells 6 --players 12000 --warm-up 10 --seconds 5 --settle 3 --game matches

That is 60,000 tasks a second, with a round trip of 2 ms and a sync of 1. In `meadow`, as many ticks come on top, and count as commits. The seed is 1, and [a run repeats exactly](320-instruments-for-a-spread-world.md#counted-time).

| for each commit | crossings | loans | abandoned | households' moves | mails | packets | log bytes | p99, ms | median, busiest thread |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `peak` | 0.213 | 0.360 | 0.216 | 0.0182 | 0.342 | 0.559 | 592 | 20 | 35%, 37% |
| `matches` | 0.093 | 0.167 | 0.143 | 0.0133 | 0.219 | 0.435 | 202 | 37 | 28%, 39% |
| `guilds` | 0.045 | 0.006 | 0.045 | 0.0010 | 0.086 | 0.303 | 101 | 14 | 24%, 26% |
| `city` | 0.075 | 0.082 | 0.066 | 0.0128 | 0.156 | 0.373 | 156 | 15 | 24%, 36% |
| `meadow` | 0.110 | 0.079 | 0.109 | 0.0097 | 0.085 | 0.193 | 179 | 19 | 52%, 57% |
| `peak`, and from second 6 one cell is 8 times slower | 0.266 | 0.416 | 0.342 | 0.0160 | 0.414 | 0.690 | 552 | overloaded | 32%, 100% |

Only the last has repeats: 0.026 wants, 0.001 recalls and 0.019 requests for each commit, and no letters. It commits 42,700 a second, with the median cell a third busy. That is what the twelve servers did.

Without `--settle`, all reach the same counts to within a point of crossings. They differ in how they get there:

| a cold start | p99 in the first five seconds, ms | refused |
|---|---|--:|
| `peak` | 1,228, 445, 23, 21, 21 | 4,798 |
| `matches` | 3,564, 2,662, 1,685, 701, 24 | 16,974 |
| `guilds` | 29, 18, 16, 15, 14 | 0 |
| `city` | 33, 21, 17, 16, 15 | 0 |
| `meadow` | 367, 28, 20, 20, 19 | 4,809 |

- **Today's votes suit `guilds` well, so a new rule can only lose there.** A twentieth of its tasks look at any guild, and five in six of those are in another cell. That alone is 0.042.
- `matches` is the worst. Everybody queues in one lobby at the start, and later its p99 is 32 to 44 ms with no thread half busy. Its crossings were still rising at second 10, as the first matches ended.
- The city is a fifth of the players, and a cell's fair share is a sixth. So it nearly fits. With `--cells 12 --players 24000` it is more than twice a share: 0.161 crossings, 0.202 loans, 0.0126 moves, a p99 of 18 ms, and threads at 27% and 64%.
