# Runaways that leak nothing, and take nothing from other players

**The problem.** [Parking a runaway's thread](17-runaway-handlers.md) leaks its replica, so offences had to be few. Three accounts therefore [barred a task](bugs/three-accounts-bar-a-task.md) for everybody,
and three objects [the views of a kind](bugs/three-objects-bar-views.md). And over time the [leak](bugs/runaways-leak.md) had no bound anyway.

## The memory

| option | result |
|---|---|
| Drop the parked thread's replica from another thread | Not built. The thread may have stopped in the middle of changing it, and what the handler allocated would still leak |
| Exit, and let a supervisor restart the node | `dev` and `cluster up` have none, and a restart lifts the bans |
| **Past a budget, hand over and `exec` the same program** | Chosen. The process keeps its id, the note still proves the disk, and the bans travel in the environment |

The budget is on resident memory, since nothing says what a parked thread holds.

## The task

When the first callers of a task all run away, nothing tells a few vandals from a handler that always loops, but to let the next caller in. So some number of failovers must be paid, and the choice is what happens after them.

| option | result |
|---|---|
| Bar only accounts | With 300,000 players, a handler that always loops causes failovers without end |
| Pause only a task that has not succeeded lately | One that loops for one call in a hundred would do the same |
| Double the pause for each account beyond ten | Eighteen accounts would hold the ten-minute pause |
| **Add 5 s to the pause for each account beyond ten, and remember them for an hour** | Chosen |

A day of offences against those rules, with each account sending a new bad call whenever it is let in (`day_with` in `bans.rs`):

| accounts | failovers in a day | share of the time in which others are refused |
|--:|--:|--:|
| 3 | 1,296 | 0 |
| 10 | 4,320 | 0 |
| 11 | 264 | 0.1% |
| 15 | 360 | 8% |
| 20 | 480 | 25% |
| 35 | 776 | 92% |
| 300,000 | 803 | 100% |

I had guessed a tenth for twenty accounts, by adding up the first ten pauses. But the hour slides, so each of them then causes the longest pause. Ten accounts cause more failovers than a crowd does, since each may offend three times in ten minutes, as before.

## The view

A view has no caller. To charge its watchers punishes victims, and so does refusing the tasks of its writers: see [what was tried](bugs/three-objects-bar-views.md). Two things make a mixture of both work:

- A barred *writer* loses no task. Only the objects that he writes are not shown, and he could have spoilt those anyway.
- Each runaway restarts the cell's leader, after which every watcher is judged again. So a watcher who is barred drops out by himself.

Nothing is noted until a kind's first runaway, so a healthy game pays one load from memory for each task.
