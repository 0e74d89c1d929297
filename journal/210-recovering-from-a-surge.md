# Recovering from a surge

**The problem.** After three times its capacity for 20 s, a cluster took 81 s to get back within the tick. The goal is 3 s. Clients could already [give a task up](162-giving-a-task-up.md), but nobody had measured what that gains.

**The limit.** Whatever the clients still hold when a surge ends must be served from spare capacity. With a third of the capacity in use, 3 s clears 2 s of work. So no client may hold much over a second's tasks, whatever the cluster does.

## How it was measured

`bench/surge.sh`, with three nodes of the many-small-cells leader on one core, their data in memory, and the players on another core. **The machine was busy** (a load of 30 to 90 on 32 cores), so the nodes committed anything from
3,600 to 7,400 tasks a second, and 20,000 were offered. Single later seconds leave the tick in every variant. The figures are the percentage of tasks over the tick in each second after the surge. Every run passed its check and its audit.

## Which tasks to give up

One run each, with 600 players, who send 3,000 tasks a second outside the surge.

| the players give up | after the surge |
|---|---|
| nothing | 100 100 100 100 100 100 100 100 100 100 |
| moves, blows and looks, after 1 s | 100 100 100 99 94 93 93 95 88 67 |
| the same, after 0.3 s | 99 95 90 83 69 31 7 0 6 22 |
| **those after 0.25 s, and all others after 1 s** | 98 84 11 28 22 2 1 1 1 1 |

The wrong guess was that a game need never give up a purchase. Such tasks are a quarter of all, so in a surge they fill the cluster by themselves. To give one up is safe, since it then never runs.

## How to send after `busy`

A client went back to one task in flight, and allowed one more for each answer, which doubles at each round trip. So a crowd with a backlog overloaded the cells again at once, and whole windows were refused.
A refused task has been sent, so when it expires its stand-in must be admitted too. Those were nearly half of all answers.

Three runs each, in turn, with 400 players.

| option | after the surge | `busy` from cells, for each commit | stand-ins and other rejections, for each commit |
|---|---|--:|--:|
| As it was | 100 82 36 26 27 1 0 4 0 1<br>100 99 96 73 9 3 1 1 28 19<br>99 91 23 18 1 2 0 0 0 0 | 0.90 to 1.24 | 0.83 to 0.99 |
| **One more for each windowful of answers, as TCP does after a loss** | 99 43 1 0 0 1 0 0 0 1<br>97 42 0 0 0 0 0 0 21 0<br>98 79 1 0 0 0 0 0 13 0 | 0.43 to 0.72 | 0.37 to 0.54 |
| A task whose every copy got `busy` counts as unsent, and needs no stand-in | 99 88 46 22 3 2 0 3 3 0<br>98 82 18 0 0 0 1 1 0 0<br>99 49 0 0 0 0 0 0 0 0 | 0.41 to 0.55 | 0.02 to 0.23 |
| Both | 99 67 6 0 0 2 1 1 0 3<br>99 78 16 4 0 0 0 0 2 0<br>98 37 5 0 3 1 8 0 2 0 | 0.47 to 0.54 | 0.04 to 0.14 |

The slower growth was chosen. In all three of its runs the backlog had gone by the fourth second, though each had a later second outside the tick, which may or may not be the machine's doing.
Its cost is that a connection which has had `busy` takes n round trips to have n tasks in flight.

The other option gives a number to a second task, so one wrong `busy` would give a task another's answer. It committed 2 to 11% more than the chosen one in the same round, which is within this machine's noise, and recovered no sooner.
It counts each task's copies up when it sends one and down at each `busy`, and takes back the last numbers whose count is zero. Measure it again if stand-ins come to cost as much as real tasks.

## On the rewritten leader

The same machine and 400 players, with 24,000 tasks a second offered.

| run | commits a second in the surge | after the surge |
|---|--:|---|
| 1 | 9,835 | 100 20 0 0 0 0 0 0 0 0 |
| 2 | 6,009 | 100 74 19 3 0 0 0 2 0 0 |
| 3 | 14,268 | 69 0 0 0 0 0 0 0 0 0 |
| giving nothing up | 6,667 | 100 throughout. The last answer came 54 s after the surge |

In the second and the last, the load was spread more evenly over the nodes, which on one core gains nothing, and players moved 2,113 and 1,366 times. The capacity was not measured apart, so the share of it that commits is not known.
