# A session does not stop and wait

**The problem.** A gateway kept one request in flight for each connection. At five tasks a second and 25 ms for each, one task in seven came while another was out, and waited for all of that one's way back.

**What we built.** The gateway sends such a task on at once, *early*, in a request of its own. If the task before it has run, it runs. If not, it waits in the cell, and is woken when the session is
written or comes back from a loan. `busy` must stay true, so the gateway notes which tasks each request carries, and says `busy` only when none of them can run the task.

| other ways | why not |
|---|---|
| Send all that is unanswered again, with the new task | It needs no change in the cell. But every answer would be sent twice, and a task that had travelled would start a second journey |
| Add the new task to the job that waits in the cell | A refusal would then have to answer two requests, and the job may be in another cell |

## What it gains

Little, and less than the noise. Six machines, `peak`, 12,000 players, 20 s timed, in turn, with one cell a node. The round trip changes from run to run, and the p99 follows it.

| | round trip, ms | p99, ms | `bid` p99, ms |
|---|--:|--:|--:|
| stop and wait | 3.4, 6.0 | 52, 113 | 84, 238 |
| early | 3.1, 5.0 | 44, 87 | 80, 143 |

The report's new table is better evidence. With it, the median task spends 0.1 ms behind another, and the slowest 1% of most kinds 2 to 10 ms. We have no such figure for the old way.

## What it cost, three times

1. **A flood.** Four requests of 256 tasks each let one connection keep others waiting for 99 ms. An existing test caught that. The limit is now on all that a connection has in flight.
2. **`busy` with no overload:** 11 to 66 tasks a run. A cell gives up on an early request after 100 ms, and the gateway passed that on if the earlier task had just been answered. Now it never does, and sends the task again.
3. **A collapse in storms.** Behind every refused task an early one waited out its 100 ms, and took a place in admission control meanwhile, which got more tasks refused. `boss` on six machines, 60,000 tasks a second offered:

| | committed a second | the storm's p50, ms |
|---|--:|--:|
| 994c586 | 58,517 | 258 |
| early, always | 47,557 and 46,366 | over 10,000 |
| never early | 59,155 | 53 |
| early, but not for a second after any refusal, nor behind a task that is 50 ms old | 59,412 and 59,395 | 46, 53 |

We had made it the default before running a storm, on the guess that a task which only waits costs nothing. The first version, with a switch for it, is 71de809.

It stays, because it removes a wait whose length is a whole task's. But it has added three rules for a gain that we have not shown beyond doubt. If a quiet network does not show one, take it out.
