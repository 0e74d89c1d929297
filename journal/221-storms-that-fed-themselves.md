# Storms that fed themselves

**The problem.** Spread evenly, `auction` and `celebrities` committed less the longer they ran. All figures are single runs of [the cells' benchmark](220-crowds-queue-apart.md#how-it-was-measured), with 90,000 tasks a second offered, a third of them the storm's.

## The auction

| build | thousands answered, in each second of the storm |
|---|---|
| before | 85, 54, 28, 19 |
| with a window of visits | 75, 49, 35, 42 |
| with the three cures below | 83, 94, 90, 93 |

The suspect was the fixed 20 ms for which [a trail](42-trails.md) is held. Reading the code gave two more causes. All three were cured in one step, so we do not know each one's share.

- **Under a backlog, a player's bids come in one request.** Only what was new to the last task was held, so the second bid let the bidder go. Every other bid then waited for that object, which made the backlog longer.
  A caller's own object now stays held, and its deadline still counts from the first.
- **Waiting bids stood for the wrong object.** Once the first had run, the others no longer needed the old bidder, but they made no attempt until it had come back again. A job now tries again if its hot object's trail has moved.
- **A hold now lasts twice the slowest recent commit longer,** counting one that is still under way. With every commit stalled for 150 ms among 15,000 bids a second, the p99 by second was 38, 197 and 31 ms, and nobody was refused.

## Hot objects that are needed together

A trace of every loan of a hot object showed five causes. They took a second or two to work themselves out, and a spot that moves every few seconds never got that far.

| what the trace showed | cure |
|---|---|
| Eight ships were on each other's trails, and so always held | A trail has no hot object on it |
| 600 jobs waited for a ship that weighed under 8, since it was always away and hardly used | An object weighs at least as much as the number of jobs that wait with it |
| A job that had travelled twice pulled anything to it, since it had not heard that the object was hot | It pulls only what is not hot, while it may still travel to what is |
| A sector of weight 263 was lent for a pull of 31, which had queued while it was light | A want is weighed again when its turn comes |
| Two ports went round four cells. Each borrower of one drew the other by that one's weight | A hot loan counts at its owner |

Then the ships met within 50 to 150 ms. But the ports' first rush took a dozen busy sectors along, and their players followed. A borrower now keeps an object only if it uses it as fast as its owner does, which also removed a constant.

| `celebrities`, seed 1 | told `busy` | p99 by second, ms |
|---|--:|---|
| before | 43,500 | refused throughout |
| the first cure | 9,505 | refused, refused, 679, 39 |
| the first three | 0 | 132, 66, 37 |
| all five | 27,324 | refused throughout, with the hot cell's thread full |
| and the rule for keeping | 0 | 66, 52, 38 |

The fourth row ran when the machine was at its slowest. **Seeds 2 and 3 were still refused 10,000 to 14,000 times,** with the busiest thread at 94 to 97%. What is left there is the cost of a visit.

## What did not help

Shedding load at once when a thread has just filled, and not at the next second's look, showed no gain. It was taken out.

Two new scenarios found nothing. With 30,000 raids a second on offline accounts, `plunder` had a p99 of 23 ms packed and 38 ms spread, though the benchmark's disk takes no time. `decrees`, which writes what every cell reads, had 27 ms spread.
