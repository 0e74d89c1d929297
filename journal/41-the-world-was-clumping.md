# The world was clumping, and the turnstile was too narrow

Unless they say otherwise, figures in this entry and the next two are single runs on a 32-core Xeon, five of whose cores were doing
other work. The designs that lost are in commit `47d19b8`, behind the switches of `crates/cell/src/trial.rs`.

## How we knew

[The last trail](39-the-bottlenecks-trail.md) ended with "everything a little", and a list of ways to make a task cheaper. That was the
wrong place to look. We had only ever read the load of each *node*, and three nodes of four cells each average a great deal away. This time we
printed each *cell's* load every two seconds. With 20,000 players of `peak`:

- The busiest cell ran 19,000 tasks a second and the idlest 2,000. The first was refusing, and the backlog of the cold start had not drained after 26 s.
- With 50,000 players the cells were even, refused 120,000 tasks a second, and were 30% idle.

So there were two limits, and neither was the processor.

## Clumping

Two heavy objects that are needed together eight times a second were put in one cell, and never shed. That rule is for a pair of celebrities. But a
large sector meets *some* other sector far more often than that, since ships sail to and fro. So sectors drifted to the cells that had the largest, and stuck.

Being needed together now counts only if it is a fifth of the object's uses (`TRIAL_OFTEN=0` and `TRIAL_KEEP_S=0` give the old rule).
With that and 256 places at the turnstile, the same cells ran 9,000 to 7,000, and the backlog was gone in 8 s.

Three smaller things followed.

| what we saw | why | now |
|---|---|---|
| One cell stayed at 5,000 while the others had 13,000 | Nobody was far enough *above* the mean to shed | A cell above the mean also sheds when another is far below it, and picks takers by their deficit |
| About 800 heavy sectors moved in the first three seconds | Two loans in a row to one cell counted as a habit, which happens by chance one time in eleven | Four in a row, or two for a hot object |
| A full cell shed too little | It measured what it finished | Refusals count, up to half as much again |

The second has a price. With four in a row for all objects, `celebrities` told about 3,000 tasks `busy` in each of two runs, where it had told 700 to 3,700. That is why hot objects are excepted.

## The turnstile

[The turnstile](38-the-turnstile.md) had 64 places. A wait takes about 7 ms, so a cell could finish only some 9,000 waiting tasks a second, whatever its processor
did. But no other number was right either. The first seconds of a cold start, with 28,000 players:

| places | committed in the first 4 s | stalled |
|---|--:|--:|
| 256, two entries in flight | 210,000 | 33,596 |
| 128, four in flight | 411,000 | 254 |
| **following the recalls**, four in flight | 337,000 | 1,629 |
| **the same, with [shorter slices](43-memory-is-the-cost.md)** | 500,000 | 211 |

The collapse at 256 had a second cause. A task that had waited 50 ms gave up its place, so that a dead cell could not fill the turnstile. Under contention
that let more in, which made more of them overdue. Now a place is given up only while some cell is silent (`TRIAL_OVERDUE=1` gives the old rule).

The places now grow by an eighth while there is a queue and under 12% of loans are recalled, and shrink above 18%. We chose that over a fixed 128
because the right number depends on the round trip and on how many objects there are. On the bank's uniform transfers, where conflicts are rare, the changes of these
three entries together took us from 84,000 a second to between 156,000 and 209,000.

## When to refuse

A cell refused once its queue had stood at 15 ms for 50 ms. But a task that queues for 25 ms is still answered within the tick, and one that is refused never is.
We doubled both, and ran the two in turn on an idle machine. These are the tasks that were told `busy`:

| | 15 ms (`8e81991`) | **30 ms** (`e3aa06a`) |
|---|---|---|
| `boss`, 5,000 players | 153,857, 17,160, 13,390 | 719, 5,773, 7,072 |
| `auction`, 12,000 players | 206,730, 7,367, 53,969 | 2,142, 6,649, 42,115 |

## A node's return

It took back all four of its cells at once, each with a cold cache, and that second missed the tick. Now they go 1.2 s apart.
