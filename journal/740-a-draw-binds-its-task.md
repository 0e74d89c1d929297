# A draw binds its task

## The problem

A handler draws a number, and only a win needs an object of another cell. Losses commit at once. Wins wait, and in an overload or an outage some are rejected, or told `busy` and then given up.
[A chance of 10% became 7.5%](bugs/unavailable-rolls-again.md). A player who saw a task wait could also withdraw it, and so choose among rolls.

## The options

| option | why not |
|---|---|
| Answer `busy` where it was `unavailable`, for names that have been seen to draw | [Built before](bugs/unavailable-rolls-again.patch). Players could still give up, and in time all waited for one dead cell |
| Keep the seed in the session until the same task comes again | The player holds a known win, and spends it at will |
| Reject a task that asks for an object after a draw | It rejects each rare win that no test has reached, and the tutorial's `dig`, whose timer needs the account's quota |
| Bind a task only when it is about to be refused | Cheaper, but the player sees the wait first, and can resume or log out before then |
| Turn the task into a timer | Its answer, its `id` and its place in the session's order would all need a way back to the session |
| **Write the task into its session at once** | Chosen |

## The rule

An attempt that has drawn either finishes its task or binds it, in the same log entry. A failover may lose that entry, but it loses wins and losses alike.

- **The session does nothing else first** (`cell/src/leader/run/binding.rs`). Whatever comes under that `seq` runs the bound task, `$expired` too. So does a resume, a drop, a logout or an alarm, before its own work.
  A resume has to wait, because its answer promises that no earlier connection's task runs after it.
- **Dice are derived, not stored.** The session holds the name, the arguments and the `id`, after all its other fields. A session with no bound task has the same bytes as in format 9.
- **The job is refused as ever, but the task is not.** A cell refuses jobs in a dozen places, most of which do not have the session. None has changed. The request that has bound task N carries that number, and its refusal says "nothing from N + 1 on".
  A gateway already says `busy` only of what every copy has refused, so it keeps N and sends it again. A bound task therefore holds no place in an overloaded cell between its tries.
- **An alarm runs it if nobody asks.** It rings after 4 to 8 s, and all that a session binds within one period share it. The session's own alarm was no good: each move of that leaves a dead alarm on disk for an hour.
- **Two limits for each name in a cell** (`gate/bindings.rs`), counted every 25 ms. With 4,096 bound, the others get `busy` before they run. With 64 bound for over 5 s, they get `unavailable`.
  One limit would not do. `busy` during an outage would hold up every player after all, and a low limit during a storm would refuse tasks that the cell can do.

## Four more ways in which a draw came to nothing

| where | how it favoured some outcomes | now |
|---|---|---|
| A remote read | A loss only read, and was answered. A win was declined, and waited at home with no draw to bind it | One that draws is declined, whatever it has drawn |
| A batch that is out of time | A win writes the jackpot, is overtaken, and is left for a queue that may refuse it | A run that has drawn is repeated in its turn, however late that is |
| A full disk | A win inserts, and got `busy` | A full cell answers `busy` to every task that draws |
| An outside call | It makes its idempotency key of the seed, and would have been bound with no draw | `Seed::draw` is apart from `Seed::get` |

## What failed

- **Binding on a full disk.** That was one rule fewer. But a disk may stay full for days, and whoever fills one with random bytes would hang with no `busy`, and could not even resume to delete.
- **A remote read with a dummy seed,** since its draws no longer count. Then two attempts at one task would see different numbers.
- **Bound tasks in a restored world.** The simulator found that one ran there, though the backup lacked it. The lost world may have answered it, with other dice, and its client would not have noticed that it was ahead.
  So a binding names its world, and a restore or a recovery frees it.
- **A limit of 256 overdue tasks.** With 300 players on five real nodes, 295 ended up waiting for the two dead cells.

## Results

The simulator adds a task with even odds to seeds of eight modes. Of the tasks that drew, these were then rejected as `unavailable`:

| | wins | wins rejected | losses rejected |
|---|--:|--:|--:|
| if a draw is not noticed | 10,548 | 92 | 5 |
| with binding | 11,484 | 0 | 0 |

Forty seeds each of fifteen kinds, with that task added, all passed. Of their 112,000 wins one was rejected, in a seed where a machine or etcd goes back, and of as many losses none. That one was not traced.

On five real nodes of an unoptimized build, two were killed for 24 s. Meanwhile 300 players sent a task with a chance of 10% and a time to live of 300 ms. Of 7,759 tasks, 761 won, which is 9.8%, and the prizes held exactly 761.
295 of the wins committed only once the nodes were back. The limit on overdue tasks was 256 in all these runs.
With 64, the real nodes had 547 wins in 5,239 commits, which is 10.4%, and paid 547. 228 players waited, and 4,520 tasks were `unavailable` before they ran.

### Three soaks by a tester

An AI model that had not written the change ran five real nodes, and killed, paused, stopped or cut off one or two at a time. Its players sent a task with a chance of 30%, gave tasks up, and dropped their connections.
They used the bare protocol and the Rust client, and in the last two runs the TypeScript client too. In the third, `track-accounts` ran meanwhile.

| run | commits | won |
|---|--:|--:|
| 1 | 69,282 | 29.8% |
| 2 | 60,510 | 29.8% |
| 3 | 116,013 | 30.1% |

In each, the game's own ledgers matched what the players had been told, the prizes matched the wins, no task ran twice or after `busy`, and no player was left hanging.
But `stuck` still listed 3, 23 and 2 bound tasks that had finished. By reading, such an entry lapses a minute after its last try.

Aimed attacks did find bugs: [an id could cancel a bound task](bugs/id-cancels-a-bound-task.md), and a task was bound needlessly for [its id](bugs/id-binds-a-careful-task.md) or [a full lender](bugs/full-lender-binds-a-careful-task.md).

## What it costs

- **A task that draws nothing** writes and sends nothing more. It passes a few more branches: whether its session has a bound task, whether any name is over its limit, and whether it has drawn.
- **A task that draws and finishes at once** sets a flag. If it only reads another cell's objects, it borrows them or travels, where it was a remote read.
- **A bound task** writes its session once more, with its arguments, and waits for no further commit. Its session sets and rings at most one more alarm in 4 s. If an overloaded cell drops it, the gateway sends it again after 250 ms to 1 s, where a client would have after 50 ms.
- **Availability.** A player whose bound task needs a dead cell can do nothing in that session, and its time to live is ignored. In each cell that is 64 players for each name, and those who come within 5 s, up to 4,096. A new leader allows 5 s more.
  Beyond that the name is `unavailable` even for outcomes that need no dead cell. That ends about a second after the cell's return, or within 30 s if the players have gone.
- **The format** of a session has one more field, and the wire one more number in a request that passes between cells.

`cells --waits --counted --shrunk --cells 4 --players 1000 --warm-up 2 --seconds 3` ran once on each side of the change, in a development build under Cachegrind. That counts the whole program, so it shows only that nothing large has changed.
No load was measured in which most tasks are bound.

| load | instructions before | after | log bytes for each task |
|---|--:|--:|---|
| `--scenario peak --rate 5000`, which never draws | 16.218 billion | 16.225 | 604 in both, and all other counts are equal too |
| `--game matches`, whose lobby draws | 7.196 billion | 7.224 | 166 and 164. The two runs take different courses |

## What is left

- A player who sees a task wait knows something of its draw, and can change what it will read from another session. No runtime can prevent that while a draw decides what is fetched. A scheduled draw has the same limit.
- An operator's bound task does not [claim its id](bugs/id-cancels-a-bound-task.md).
- `stuck` may list a bound task for a minute after it has finished.
- A rejection is final for a bound task too. So an outcome is rarer if only it meets a quota, or `outdated` during a rollout, as it is if the game rejects it.
- A batch repeats a request from its first task. If an earlier task of it then lacks an object, a later one's draw is thrown away unbound. It keeps its dice, but may be refused.
- A session from before the game had hooks is deleted at once by `end_sessions`, with its bound task.
