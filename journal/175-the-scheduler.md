# The bottleneck was the scheduler

**The problem.** One cell stopped at about 245,000 tasks a second of `peak`. Its batches had twelve threads, but the time in lanes was only five times the batches' length.
The kernel's figures for each thread showed why. The extra threads ran for 2.3 cores and stood in run queues for 3.9, while eight cores were idle.

So we changed the threads' scheduling from outside, every two seconds of one overloaded run: 60,000 players on six nodes, with the players on the same 32 cores.
The machine was also compiling at idle priority. Each figure is 1.5 s, in thousands of tasks a second. Those above 300 worked off a backlog.

| the cell's threads | with rayon's pool | with threads that sleep (70,000 players) |
|---|--:|--:|
| as they were | 241, 249 | 263, 296, 309 |
| each pinned to a core | 238, 289 | |
| with slices of 0.5 ms | 256, 257 | 258, 288 |
| at nice -10 | 321, 294 | 302, 347, 338 |
| at nice -10, with slices of 1 ms | 279, 289 | 297, 350 |
| at nice -10, and pinned | 326, 281 | |
| real-time, first in first out | 337, 363 | 317, 397 |

## What we took

- **Threads that sleep, and never yield.** rayon's yield their cores while they look for work. On a shared core that costs the rest of a slice, and the pool counts such a thread as awake, so it wakes no other.
  That is our reading of the figures, and was not traced. Our own `Gang` is a hundred lines, with one `unsafe`, and a leader does not wait for a thread that comes late.
- **Nice -10,** where the process may, and only while one cell has all the world's load. Several cells with slow handlers could otherwise starve the threads that replicate.
- **Up to 24 threads for slow handlers.** Transfers of 200 µs between any two accounts did 35,000 a second with 12, since the cell then split, and 70,000 with 24. Later runs with 24 reached only 45,000 in their first ten seconds, while accounts were still being fetched.
  With `peak`, 20 threads did no better than 12: 166 to 211 against 180 to 216, under a heavy overload.
- **A task that only lacks an object is no failure of its batch.** It used to pause the batches, so the same transfers began with three seconds of 4,000 a second. Now those have 11,000 to 19,000.

## What we left

- **Real-time priority** was best. But a game's handler that loops would then hold a core against the watchdog and the network.
- **Lowering the store's threads** needs no privilege. At nice 10 it gained nothing, and at idle priority about 8%, which was within the noise. Idle priority could also starve checkpoints.
- **Touching memory beforehand.** The leader's longest stalls, of 27 to 115 ms, were nearly all the kernel clearing new huge pages, as tables grew. We did not try it.

## Wrong guesses

[Earlier](172-handlers-on-several-threads.md) we blamed the time that it takes to wake a core, and tried to keep the threads awake. We also took an overloaded run that fell to 4,500 a second for a regression. It was [a needless split](176-splits-that-made-it-worse.md), by its signs.

Two small changes were not timed alone. Tasks are sorted into [crowds](220-crowds-queue-apart.md) only if the hot objects take a third of all tasks' time, since sorting took 22% of the leader's thread. It still does with one hot account, and with Zipf.
And old trails are dropped once a second, where forty times took 2 to 4.5%.
