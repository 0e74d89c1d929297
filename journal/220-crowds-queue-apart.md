# Crowds queue apart

**The problem.** A cell had one queue. A storm on one object filled it, and then the cell refused everybody. Spread evenly, the storm's visits filled the host's mail, which is taken in order, so every task that needed anything there waited too.

## How it was measured

Which thread fills first decides an overload, and a few shared cores cannot show that. So [bench/cells](../bench/cells/README.md) got `--waits`: each cell's measured work takes virtual time, as if it had a core of its own.
These are single runs of it, with twelve cells, 12,000 players and a storm of four seconds. The machine was busy, and the same cell's speed varied by half between runs. So read who is refused, and not the storm's rate.

| hits offered on one boss | | bystanders: p50, p99 in ms | told `busy` | participants' tasks a second |
|---|---|--:|--:|--:|
| 900,000 a second, packed | one queue | 176, refused | 17,681 | 219,000 |
| | apart, in turns of 10 ms | 23, 60 | 0 | 168,000 |
| | **apart, in turns of 5 ms** | 20, 57 | 0 | 125,000 |
| 150,000 a second, spread evenly | one queue | 10, refused | 1,402 | 74,000 |
| | **a window of visits at each home** | 9, 58 | 0 | 73,000 |

On real nodes, `overload bystanders --times 3` has handlers of 0.8 ms on one object. These are single runs, with polite and then rude players, on four cores of a busy machine, with the data in memory.

| | share of the object's capacity that commits | bystanders' p99, ms | told `busy` |
|---|--:|--:|--:|
| packed, with the sorting switched off | 39%, 40% | 32, 26 | 0, 0 |
| packed | 78%, 83% | 65, 31 | 0, 0 |
| spread evenly | 65%, 75% | 115, 27 | 361, 0 |

**This does not show the gain for bystanders.** They did well in the first row too, perhaps since they had been moved to other cells. We do not know why 361 were refused in the last.

## The designs

| design | outcome |
|---|---|
| A fair share for each session, at the gateway | Not built. A raider sends eleven tasks a second and a keen bystander fourteen, so it would refuse the wrong players |
| Stop a handler when it touches the hot object, and queue it then | Not built. It is exact, but each hot task runs twice, so more load would mean fewer commits |
| Always serve bystanders first | Not built. After a stall of 30 ms at 85% load, a crowd that one queue keeps within the tick would wait about 75 ms |
| **Tell from the request, and sort only while the cell is 20 ms behind** | Chosen. A cell that keeps up only adds up the time of the tasks that it samples |
| A queue of visitors at the host | Not built. They hold their loans, and the letters behind them wait |
| **A window for each hot object at each home, sized by the host's delay** | Chosen. The round trip of a visit would need no field in the mail, but noise would close the window on an idle host |

An object is hot by the time of its writers and not by their number, since 1,200 handlers of 0.8 ms fill a thread too. A request is taken to need it if its arguments name it. If that kind of task never names it, the cell goes by the task's name,
and, once it has seen an exception, by what the session's last such task did.

A gateway let a player past its limit only if its last answer was prompt. One stall then made bystanders subject to the limit. It now takes two slow round trips in a row. That was not measured alone.

## Fewer rules

The node refused when its own queue had stood at 30 ms for 100 ms, and remembered that for 500 ms. Unread mail had a limit of 75 ms, and the leader's queue one of 150 ms. Now the waits add up, and only the last limit remains.

## What it costs

- A request in a crowd is refused after 200 ms, and not at once. Most refusals soon come from the gateways, which are quick.
- The wait in a crowd shows in a task's path as time on the way, and not as time in the queue.
- A storm that is shared among dozens of objects, none with a twentieth of the thread, is an overload like any other.
- Where only handlers can find the hot object, and bystanders send the same kind of task, each participant's first tasks stand in the common queue.
