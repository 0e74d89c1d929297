# Overload made tasks dearer, so it never ended

## How we knew

`peak` with 16,000 players was within the tick. With 20,000 it never recovered from its cold start, though the cell threads were not full.
The counters showed two different systems:

| for each task | 16,000 players | 20,000, stuck | 20,000, with the turnstile, while draining |
|---|--:|--:|--:|
| waited for another cell | 0.29 | 0.70 | 0.45 |
| loans | 0.52 | 1.53 | 0.76 |
| recalls | 0.012 | 0.64 | 0.06 |
| pins broken | 0.0005 | 0.19 | 0.007 |
| log bytes | 1,242 | 3,044 | 1,447 |
| commits a second | 79,842 | 95,701 | 129,451 |

We first blamed the disk, and the same happened in memory. Then a busy machine, and the same happened on an idle one.

## Two causes

**Thrashing, as with locks.** Under a backlog every session has a task in flight. Each pins its player's objects and wants another's, which
is pinned too. Admission looked only at the queue for the thread, and these tasks were not in it. Now 64 tasks in a cell may gather at once. The
rest queue holding nothing, and tasks that need no other cell pass by. We tried 32 and 128, which drained at 120,870 and 129,451 a second, with
0.03 and 0.06 recalls a task, and took the number between.

**A bug in placement.** A request with several tasks that had travelled for its first one stayed there for the rest, and claimed to be at home, so
its player's objects were given to a cell that it was only visiting. Only a backlog makes such requests. The rest of a request now goes home.

Both were fixed in one commit, so we do not know each one's share.

## Who is refused

At first a slow turnstile made the whole cell answer `busy`. A review by an AI model pointed out that a stream of tasks for one dead cell would then shut out
everybody, and that a queued task had no deadline. Now only a task that would have to join a slow queue is refused, and one that has queued too long
is refused after all.
