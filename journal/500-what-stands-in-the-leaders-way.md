# What stands in the leader's way

## The questions

[Forty servers](451-forty-servers.md) gave out in the network, at 2.1 to 3.4 KB a task, with leaders 70% busy or more.

1. What are those bytes, and which can go?
2. Has the leader a cost that grows with the number of cells?
3. Is there a hot spot left on a spread leader, on the boss's, or on a packed one?

**The answers are: mostly households, but bytes are nearly free; no; and no. So the leader's code was not changed.**

## The bytes

[A patch](500-bytes-by-kind.patch) sorts every packet of the model by what it carries. This is 2786ff00, with `cells --scenario peak --players 3000 --cells 12 --warm-up 6 --seconds 2 --waits --counted --settle 6 --round-trip-ms 8`.

| bytes a task | |
|--:|---|
| 734 | A household's largest object, which one task in twenty uses: once in the mail, and once to each follower |
| 362 | The rest of a household, likewise |
| 477 | Values that are lent and come back, and copies |
| 222 | Sessions in the log. Each is logged whole, with its last answer |
| 141 | Requests and responses |
| 154 | Packets' heads |
| 237 | All other deltas, letters and hints |
| 2,327 | |

We had three designs for those.

| design | would save, by arithmetic |
|---|--:|
| Leave a large part of a household where it is, and let its tasks visit it | 265 |
| Lend that part for as long as the household stays, so that no follower is sent it | 280 |
| A cell remembers what it has given back, and the next loan is a delta against that. It would take the boss's node from 141 MB a second to about 20 | 180 |

None was built. [A test of the network](550-what-the-network-charges.md) then showed that one write costs as much as 30 to 40 KB, and that a server can take in 175 MB a second. **We had blamed bytes because they rose together with packets.**
The third design is the one to build on a network of 1 Gbit/s, which the boss's raiders would fill.

## Where the thread's time goes

`perf` with stacks, on real nodes of 2786ff00, for 3 or 4 s of one run each. The machine was crowded, so take the shares and not the times.

| % of the thread | spread `peak`, 100,000 a second | the boss's leader, 30,000 hits a second |
|---|--:|--:|
| Lanes: requests, sessions, handlers and replies | 35 | 36 |
| Installing a batch, and its deltas | 9 | 7 |
| Placement's samples | 3 | 8 |
| Routing what lacked an object | 12 | 6 |
| Reading mail and taking letters | 13 | 17 |
| Lending, returning and keeping | 7 | 14 |
| Raft, sending, sleeping and the rest | 21 | 12 |

The first took about 27 µs a task, and the second 23. Under these rows nothing is over 3%: the clock, `memmove`'s thirty callers, one clone of a letter, freeing a visitor's objects. On a packed leader at 250,000 a second, three fifths of the thread are in lanes, and that is as flat.

With forty cells in the model, where nearly every task has a mail of its own, the same functions have about the same shares. A receipt takes 1.3% and sending 1.5%. So the fall in the rate for each server is not the leader's bookkeeping.

## What we weighed, and did not build

| change | by the profile | why not |
|---|--:|---|
| Sample a hot object's visitors, as other tasks are | 7% of the boss's thread | A lot's trail is learnt from tasks in a row, and a loan's uses decide whether it is kept. Each would need a rule of its own |
| Free a visitor's objects on another thread | 3% | That thread would run the game's `Drop` |
| Share a letter between the books and its parcel | 3% | Every other letter would pay for an allocation |
| Route a task by its arguments, with no attempt | 2% of a spread leader | |
| Hold back news of a move until other mail goes | 4% of the writes between servers | Wants would go to the old owner meanwhile |

All five together are a sixth of the boss's thread. The target of 100,000 hits a second needs over half.

## What stands in the way

By those shares, a visit is five things that only one thread at a time can do: take its letter (3.9 µs), give its handler its turn (about 5), install it (3.2), return its loans (3.2), and commit and send (2.3). Lanes cannot share those, since all write one set of books.
To go further, a visitor's loans would have to stay out of the books, and its letter be taken in a lane. [The old path for visits](340-the-beat-is-the-batch.md) did the first, and was deleted so that there would be one way to run a task.

For ordinary play the cheap way round a leader's thread is a second cell on the server.
