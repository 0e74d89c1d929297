# One way to run a handler, tested independently

A model that wrote none of [the change](326-one-way-to-run.md) read it, and played against debug programs of 93d7829f, on four cores of a busy machine.

## Found

**A task that runs again in its lane's turn gets other minted names,** though `docs/game/handlers.md` says that attempts get the same. It mints on the snapshot, is overtaken, and mints afresh:
`Work::run` starts from the job's names, and the lane drops the first run. No write is lost or doubled. A task that has waited for an object keeps its names, so by our reading it still settles.
`known_bug_a_task_that_runs_again_in_its_turn_gets_the_same_minted_names` shows it. The cure is to hand the first run's names to the second.

## Runs

Each had three nodes, and was played once. All passed. The three of `run.py` lasted 50 s, had `--batches --features --grace 10`, and left no panic in a node's log.

| seed | what else | faults | committed | in parallel | conflicted |
|---|---|---|--:|--:|--:|
| 3321 | `--one-cell --chores names quotas ticks` | 18 kills | 154,515 | 139,136 | 38,230 |
| 3323 | `--looks --chores names timers ticks` | 5 kills, 6 pauses, 5 runaways | 80,377 | 18,847 | 5,123 |
| 3324 | `--one-cell --chores names timers ticks` | 12 kills, 12 runaways | 128,286 | 141,870 | 54,158 |
| 3322 | `chaos run`, 40 s, a cell for each node | 14 kills | 109,561 | not counted | |

The nodes' counts include timers and hooks, and the players' do not. Kills were not aimed at leaders. The last run started 24 leaders for three cells.

No metric says which kinds ran in lanes, so we sampled the pool's threads with `perf` during seed 3324. They were in `alarms::answer`, `presence::run`, `Serving::resume`, `rules::judge`,
`Mint::key` and `Bill::add_timers`. So timers, hooks, resumes, rules, inserts and quotas did run there. No sample proves it of ids, or of `open`. Those two runs with one cell repeated 1,357 ids, with most tasks in parallel.

## Only read

The order of turns, born names, alarms set and cleared in one batch, jobs that are parked while they run, visitors of one mail, and the guards on the pool's threads. We found nothing else.
One wrong guess: that concluding a job could merge it with another that had run in the same batch. Two jobs of one errand are never parked together.

Not tried: a timer or a hook that runs away on a thread of the pool, and partitions.

## Changed tests

| test | verdict |
|---|---|
| A session's requests in one batch | As strict. The replies are the same, and the count is still exact |
| The leader's layers | As strict. The five parts of `tasks` share its floor |
| Sampling | The same bounds. It now brings its own numbers, so no longer covers their source, which has become `SmallRng` |
| A backup cut in the middle of an entry | Stricter. It plays as before, and also without workers |
| Planted bugs, and the resumed etcd | d6ba5a6d has put the strict form back |
