# Tasks that get nowhere

## Names that a task makes up

A handler runs again from the top whenever it meets an object that is elsewhere. Each attempt got new random numbers, new minted keys and a new time. So a task that made a party and then
its channel, `party/<the party's key>`, asked for another channel at every attempt, and never committed. The test kit had every object at hand, and passed it.

| option | why not, or why |
|---|---|
| Home such names where they are made | The runtime cannot see that `party/~3f.1` comes from a minted key, or that a number is random |
| Create without owning the name, and check later | That is a second phase of commit |
| **Give every attempt the same luck** | Chosen. The second attempt asks for what the first has fetched |

The seed travels with the task, which also ends a bias: a random choice used to be made again until it fell on an object that was near. Minted keys are kept only within a cell, since a key spells out a slot of the cell
that made it. A task travels only a few times, so it still settles. We first meant to stop the clock at the first attempt too. That would give every task that waits an old time, for the sake of a few. It stops only once an attempt has been in vain.

**A thousand creates** took a round of waiting for each, 15 s in a debug build. Nearly always the name is free. So after a `create` that misses, the handler runs on as if it were, to show what else it needs,
and its work is thrown away. The same task now takes one retry, and 15 ms on three nodes. (That was unsound, and [has been removed](bugs/zombie-create.md). `prefetch` does the same.)

**What still never settles,** such as a name from a counter outside `tx`, is rejected as `unsettled` after 100 attempts in a row that got no further. A scheduled task has nobody to tell, and dropping it would
break "exactly once". So its alarm is put off, for twice as long each time and at most 30 s. (At first the pause was as long as the alarm was late. Then a timer that was overdue after an outage, and was refused twice by a busy cell, lost 30 s more, and alarms that were refused together came back together. Six seeds of 60,000 showed it.) Operators can list and cancel it.

## A cell that is silent

A task that needed a lost cell waited 5 s for its rejection, and its session's later tasks waited behind it. Leaders now probe any cell that leaves something unanswered, ten times a second. After 15 probes,
which is twice the slowest failover that we have measured, it is silent. A cell that is asked for an object says so if its own way there is silent, since the asker often talks only to a healthy home or owner.

In the simulator, with 12 nodes of which two die, and a tenth of the tasks about a stranger:

| | cells lost | commits that stop | answers later than a tick |
|---|--:|--:|--:|
| 994c586, by the review's count | 2 of 12 | 63% | a quarter of the commits took over a second |
| now, by `examples/blast.rs` | 2 of 12 | 24% | 0.5% |

The two counts use 8 and 32 players a node. What remains is those whose session or objects are in a lost cell.

**The price.** An outage of between 1.5 and 5 s used to be waited out, and now brings rejections. They change nothing, and the task can be sent again. For a tenth of a second after a cell is back, it may still be taken for silent.
