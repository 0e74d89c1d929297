# A cheaper visit

**The problem.** [At full size](690-the-main-job-at-full-size.md), 30,000 hits a second come to the boss's cell from 149 others. In the model each took about 30 µs of that leader's thread, which is 90% of it. The target was 15.

**The result.** A hit takes 22% fewer instructions, and about a seventh less time. **That is not the half that was wanted.** But much of the 30 µs seems to be the model's own doing: played alone, the same leader took 16 before, and takes 13.5 now.

## How it was measured

    cells --waits --counted --shrunk --scenario boss --cells 150 --players 5000 --rate 30000 --cpu-scale 0.5 --settle 2 --warm-up 2 --seconds 2

The boss's cell then reads 0.7 mails for each hit and sends 0.5, and has 21 hits in a turn. [A patch](710-a-leader-alone.patch) to c04590bb records all that this leader is given, and plays it to that leader alone, in seconds.
It also prints a digest of every packet that the leader sends, with its time. So a change that should alter nothing can be shown not to. The figures are of the last second.

The machine was crowded, and one build's time varied threefold. So the table has callgrind's counts, which repeat, with a simulated cache of 1 MiB.

## What each change gained

| for each hit | instructions | branches guessed wrong | misses of that cache |
|---|--:|--:|--:|
| c04590bb | 62,380 | 528 | 292 |
| A peer's records are found by a hash, and not in five B-trees | −1,670 | −102 | +4 |
| A slot's holder is found from its block † | −400 | | |
| Luggage is looked up four times less, and the clock is read once a step † | −2,650 | −7, all three | 0, all three |
| The books and the parcel share a return † | −800 | | |
| **A hot object's visitors are sampled** ‡ | −7,000 | −58, both | −7, both |
| Only the books are prefetched for luggage ‡ | −380 | | |
| A hot object's version is freed when the next replaces it | −140 | +7 | −43 |
| A write to a loan is logged without making an op, and a loan ends in one lookup | −470 | +12 | −3 |
| now | 48,880 | 380 | 243 |

Rows with the same mark were built together, and their gain is divided by the functions' counts. All but the ‡ pair left the digest as it was.

| µs a hit, in pairs that ran side by side | c04590bb | now |
|---|--:|--:|
| the leader alone: the median of 15, and the range | 15.8 (10.4 to 32.3) | 13.5 (9.0 to 28.8) |
| in the whole model | 24.6, 27.5, 31.3 | 28.9, 21.4, 26.6 |

The new build was the quicker in 11 pairs of 15, and in two of the three. In the whole model 449 other replicas use the same core between two turns, which we take to be the difference. A real leader lies between the two rows:
it has a core's caches to itself, but another core has decoded its mail. The model's table of costs is unchanged, since these times are too rough to set it by.

## Sampling visitors

A busy cell shows placement one of its own tasks in several, but it showed it every task that had needed another cell. [Earlier](500-what-stands-in-the-leaders-way.md) we gave two reasons not to change that. Each now has a rule.

- **A trail shows only in tasks that come in a row.** So an object's visitors are all looked at until 32 in a row have followed no trail, and again as soon as one lacks an object. An auction never gets that far.
- **A loan's uses decide whether it is kept.** A sample that stands for 16 tasks would keep its session. So a sampled visitor's luggage counts as used once, and a visitor with several tasks is always looked at.

So is one that has made an attempt, since the diary counts each of those. A cell under 5,000 tasks a second samples nothing, as before.
With six cells, `auction`, `roaming`, `thrash`, `celebrities`, `boss` and `city` each had the same median and p99 as before, and no more than 0.3% more loans.

## What is left, and the roofline

| instructions | c04590bb | now |
|---|--:|--:|
| The handler, its session and its answer | 17,970 | 17,130 |
| The rest of the batch: deltas, freeing and placement | 17,180 | 9,290 |
| Reading the mail and taking its letter | 11,070 | 9,570 |
| Giving the loans back | 8,230 | 6,530 |
| Packing and encoding mail. A busy node encodes on another thread | 4,060 | 3,290 |
| Raft and the rest | 3,870 | 3,070 |

A task of `peak` in a packed cell takes 25,000, and a hit that never travelled would take about as many. So a visit is now at twice the limit. To halve 62,000, all that carries it there and back would have had to fit into 6,000.
No function of ours has 3% of what remains.

| not built | would save, by the counts | why not |
|---|--:|---|
| Keep luggage out of the books, with one op for a whole visit | about 4,000 | A letter would have to wait for its visitor's turn, or the visitor run at once. That is [the path that was deleted](340-the-beat-is-the-batch.md) |
| Free jobs, loans and letters on another thread | about 2,400 | The leader would then allocate cold memory, and the model would not show that price |

**A wrong guess.** In a timed profile the lookups of claims and loans looked so slow that we took their tables to have grown large and empty. The simulated cache showed few misses there, so nothing shrinks them.
