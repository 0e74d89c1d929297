# A cheaper crossing, and the second books on another thread

## The problem

[A leader is bound by its instructions](340-the-beat-is-the-batch.md), in ten places at once. Half of them are in running handlers, which has its own page. This one is about the other half: mail, routing, lending, and the replay of the cell's own log.

Counts are of callgrind on `cells --scenario peak --players 4000 --cells 8 --warm-up 3 --seconds 1 --shrunk`: all that the leaders do in the timed second, for each task. A run repeats. Eight cells that have had three seconds cost more than the three of journal 340.

## What each step gained

| build | tasks that waited | instructions | of those, on the filing thread |
|---|--:|--:|--:|
| 396b0642 | 33.9% | 85,800 | 2,500 |
| the replay on the filing thread, and one look at each need | 33.9% | 80,800 | 5,800 |
| a zone is no player's own object (3eb63359), in one unit of code | 21.7% | 72,400 | |
| cheaper runs (to e9ba1479), time by task, and the three steps below | 21.7% | 63,100 | 4,200 |

| step | where it shows | before | after |
|---|---|--:|--:|
| One pass over an entry serves the books, the overlay and the warm objects | the replay and the filing, for each task | 7,800, of which 5,300 on the leader's thread | 5,800, and none there |
| Each of a job's needs is looked up once, and jobs lie in a slab | one routing of a job | 15,200 | 8,600 |
| A key is tended after a letter only if somebody waits. A traveller's needs are not located again, and a loan's one change has no vector | one departure | 11,100 | 9,500 |
| One learner of what tasks need, for three | the counted `peak`, `boss` and `auction` | a p99 of 19, 21 and 23 ms | the same, with 60 lines and 3 constants fewer |
| Writes are read and filed field by field | not counted by itself | | |

The third row also has the cheaper keys of e891991a. The first saves on every replica, so a follower's thread no longer stops to enter a batch while an append waits.

In time, side by side on one machine with 6,000 players on six cells, three runs each, handlers and filing included. The later build is e193ab3a, in one unit of code:

| µs a task | 396b0642 | after |
|---|---|---|
| `peak` | 30.5, 32.3, 32.8 | 19.7, 22.1, 23.0 |
| `boss` at 30,000 hits a second | 32.1, 32.2, 36.2 | 23.6, 24.7, 27.6 |
| the boss's thread, with no lanes | 70, 71, 79% | 51, 52, 60% |

## The second books

They are behind a lock that is held for one entry, so nobody sees half of one. What a replica asks at every turn is kept beside the queue: how far it is filed, the released era, and whether the world has begun.

- **A filing may never run.** When a replica next looks and little has come, it files all that is left itself. So there is no timer for it.
- **A filing may panic,** on an assertion of the books. The lock is not poisoned, so a mark says that an entry is half entered, and the replica panics before it could put those books in a checkpoint.
- **A snapshot may replace everything** while a filing runs. That one then works on what has been thrown away.

The warm objects are a leader's rows, so the overlay knew of the leader. They belong to the replica now, and that circle is gone.

We also thought of having a leader not replay at all, and copy its own books for each checkpoint. But its status, its queries and its fall all need books as of the commit, so it would have had both ways.

## What a step costs now

These are **estimates:** the instructions under each step's functions in `boss` and `peak`, at the 0.33 ns that one took on average. Handlers, and the sender's thread, are left out.

| µs on the leader's thread | now | the plan's *must* | its *aim* |
|---|--:|--:|--:|
| a visit, at the host | 8, and 14 with its handler | 18 | 4 |
| a visit, at home | 9 | 10 | 4 |
| routing an attempt that lacked an object | 5 | 3 | 1 |
| a pulled object, over both cells | 7 | 6 | 4 |
| a mail | 1 | 5 | 2 |

A local task and a household's move were not told apart from the rest.

## What failed

**One unit of code for each of the runtime's crates.** It seemed to take 10% off: 72,400 against 80,800. But that build had been made just after a merge, and had the cure of placement too.
On one commit it is 63,200 against 63,100, and in time 2 to 7% less, which is within the noise. It lengthens a build by minutes, so it is not used.

**Two rules that looked like leftovers.** [A patch](400-rules-that-stay.patch) turns each off. One run each of `cells --waits --counted`, with six cells and 3,000 players, or 1,200 in `meadow`:

| | as it is | a borrower keeps nothing of its own accord | no rest between loans |
|---|---|---|---|
| `peak`, `friends`, `plunder`: p99 | 19, 22, 59 | 20, 22, 59 | 19, 22, 60 |
| `meadow`: tasks that waited | 3.7% | **6.7%** | 3.7% |
| `untidy`, near its limit: answered a second | 45,400 | **38,900** | 43,400 |
| `celebrities`, overloaded: likewise | 34,000 | **23,900** | **23,000** |

Both stay. `Broker::immovable` was not tried without.

## What we did not build, and why

- **A household in one letter.** Its letters are a small part of a move, whose cost is its bytes: 20 KB in the mail, and again to each follower. Tidefall's are mostly random, so they cannot be compressed.
- **One table for loans, pins and wants.** All lookups in all tables are 5% of the instructions.
- **Encoding a loan on the sender's thread.** It is 700 instructions a task. But a link's thread could then be the last to hold a game's object, and would run its `Drop`.
- **An id that is no crossing.** In a spread world each new id still borrows an absent object from the cell that its key hashes to. To prove absence where the household is, the account needs a record of all its ids, old ones too, and erasure and expiry must keep that. It changes what is stored, and touches the promise of at most once. It is the largest step left for a game that uses ids.
