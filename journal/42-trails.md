# A hot object's next task needs what the last one brought

## How we knew

Once `peak` kept up with 20,000 players, `auction` on top of it did not level off. It fell from 100,000 tasks a second to 7,000, with the lot's cell 40% idle.
Each task cost 1.5 recalls and 3.5 loans, and the lot itself had begun to move.

A bid refunds the bidder before it. [Lingering](36-where-tasks-and-objects-go.md) kept each bidder's `player` for 4 ms, *unless somebody wanted it*. In a calm world
nobody does. Under a backlog its own session always does, since its next task is waiting. Then every bid waits for that one object, and ties up its own
player's objects meanwhile. That lengthens the backlog, so the next break is certain. In the end bids that had travelled twice pulled the lot to them.

## What we tried

Only one object matters at any moment: the one that the *last* task brought. A cell now notes what each hot object's last task touched, its *trail*.
Where the next task has tended to use part of that, what was new in it stays for up to 20 ms, whoever wants it. It is let go as soon as the next task has run.
A task may also travel up to eight times towards a hot object, and a cell with many waiting visitors asks for no more.

`auction` at 30,000 a second, 5,000 players, the storm's second four seconds:

| | switch | committed a second | told `busy`, a second | recalls a task | the lot's thread |
|---|---|--:|--:|--:|--:|
| lingering alone | `TRIAL_HOT=1e9` | 52,200 | 28,400 | 0.09 | 94% |
| lingering and trails | | 57,400 | 8,200 | 0.06 | 89% |
| **trails alone** | `TRIAL_LINGER=0` | 55,300 | 200 | 0.02 | 82% |

About 55,000 were offered; the second row was draining a backlog. With 20,000 players and both, the run that had fallen to 7,000 committed 120,000 to 130,000.

**A wrong guess.** We expected lingering to stay useful for objects that are needed together. On `celebrities` and `untidy` it looked better in one run
of each (a p99 of 41 against 200 ms, and of 72 against 111), but the next run without it had 36 ms on `celebrities`: the first second of the storm decides these, and
it varies more than that. We removed it for its clear cost on `auction`. The evidence on `untidy` is thin.

## Why nobody starves

Only what was new to the last task is held, so two players who outbid each other in turn are not held at all, and no object is held twice running. A hold changes no
right: it delays a loan or a return, which the models allow at any time. The simulator has an auction to reach it.

## What is left

The hot cell's one thread. A visit to the boss costs it about 27 µs, so 30,000 a second leave it 10 to 20% idle, and any stall takes ten times as long to drain.

| | µs |
|---|--:|
| the handler, with decoding two loans and encoding two objects | 8.4 |
| deltas, and logging them with the session | 5 |
| taking three loans in, and returning them | 6 |
| entering its own committed entries | 2.7 |
| sending | 2.8 |

So 100,000 a second is out of reach for this handler on these processors, whatever we do around it. The bank's hot account, whose objects are tiny, reached 130,000 in one run, and 37,000 to 60,000 in all the others.
Two changes would each save about a twelfth, and are not built: entering committed entries on another thread, and logging one delta of a hot object for each entry.
