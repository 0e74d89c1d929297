# `resume-restarts-a-slow-task`: a slow task began again at each resume, and might never end

**Fixed.** The simulator found it, in `slow-handlers+moves+talk/21315503` on 7795c6e4. No answer was wrong, and nothing was lost.

## How it showed

A task took 530 ms at each attempt, and named six objects after a minted key, a random number and the time. It was still unanswered 100 s after the faults had ended, and so were the session's later tasks.

## Cause

A task finds its objects one by one, with an attempt for each that is missing. The cell's job holds what it has found, its minted keys and the time that it was given. A job belongs to one connection.
A resume ends it, and the task's copy on the new connection gets a new job. That one mints other keys and sees another time, so the objects that were fetched before are of no use to it.
So the task ends only if one connection lasts for the whole search.

In the seed, none did. The simulator's players send no pings, so their client takes a node that owes an answer for a silent one. It then waits for at most four times `Timeouts::silence`, which that seed set to 305 ms.
It left 1.22 s after each sending, 29 times, and the task's first four attempts alone took 2.1 s. The node closed none of those connections, and sent no hint to move.
With the client told that its node was alive from the 20th second on, as pings would have told it, the seed passed.

## What it takes with a real client

The shipped clients ping, so they do not leave as that player did. They wait 10 to 20 s for an answer, and [twice as long after each such wait](long-task-never-answered.md). With the default settings, a task must search for seconds, and one of these must hold too:

- **Every connection ends before the task does.** A proxy cuts them that often, or the network drops them, or a client of your own leaves after a fixed time. The task commits once one lasts.
- **The client is Rust's, and the search takes over 160 to 320 s.** Its wait stops doubling at 16 times, and `Timeouts::patience` raises that. The code of the TypeScript and C# clients has no such bound.

A task that [prefetches](../../docs/game/handlers.md) its objects needs only a few attempts.

These runs were in the simulator, on three nodes, with 530 ms for each attempt. None was repeated on real processes.

| objects | the client | the task |
|---|---|---|
| 30 | Never leaves | Commits after 20 s |
| 30 | Loses its connection every 5 s | No answer in 1,500 s |
| 6 | Rust's, with default timeouts, told that its node is alive | Commits after 7 s |
| 30 | The same | Commits after 33 s |
| 250 | The same | Commits after 337 s |
| 700 | The same | No answer in 2,000 s |

## Fix

Once a task has taken a second and three attempts, its cell notes its time, minted keys and needs under its session (`leader/route/searches.rs`). A job of a later connection takes them over after its first attempt,
if it has the same `seq`, name and arguments. The job itself still ends with its connection, so a superseded one runs nothing.

## What it costs

One more attempt for each resume. A task that goes on from a note sees the time of its first connection. A cell keeps 256 notes, each for twice the task deadline after its last attempt.

## What is left

A failover starts the search afresh, and so does a task that goes to another cell than last time, until that has a note too.

## Test

`a_slow_task_commits_though_no_connection_lasts_as_long_as_it_takes`, in the simulator's scenarios, closes the connection every 5 s, and was an expected failure until this. `a_slow_task_commits_on_a_connection_that_lasts` is the same without that.
