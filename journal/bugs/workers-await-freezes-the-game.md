# `workers-await-freezes-the-game`: a C# worker's `await` goes on inside `Poll()`

Found by an AI model that tested the system and had not written it. It is partly fixed.

## How it showed

A worker awaited the client and then blocked on it, which froze the game. The worker had once polled, or had the id of a dead thread that had, or it awaited `Ended` or `LogOut()`.

## Cause

Since [an earlier fix](awaits-leave-a-loop-of-threads.md), every thread that had ever polled was the game's, by its id. So was the whole pool, beside a loop that awaits. And the session's end was one task, which belonged to the thread that had connected.

## Fix

The loop remembers the threads themselves, and not their ids (`GameLoop.cs`). Each `LogOut()` waits on a task of its own (`Ending.cs`).

## Wrong guesses

The first fix took a call for the game's only if it came from the code that polled last or polled next, which it followed across the pool with an `AsyncLocal`. That [sent the game's own code to other threads](awaits-leave-a-loop-that-waits-first.md), which is worse, and was undone.

To keep that rule, with the whole pool as one thread, would still fail a game whose own threads share out each frame's calls and its poll. To go by `SynchronizationContext` alone would bring back [the first bug](awaits-leave-the-game-loop.md).

## What it cost

A task for each `LogOut()`.

## What remains

Three kinds of worker still go on inside `Poll()`, and freeze the game if they then block on the client.

- A thread that has handed the loop over. It looks like one of the game's that will poll again: `known_bug_a_thread_that_has_handed_the_loop_over_is_still_the_games`.
- A worker on the pool, beside a loop that has changed threads and is polled there: `known_bug_a_worker_on_the_pool_is_taken_for_a_loop_that_awaits`.
- A worker that awaits `Ended`. All who await one task go on in the same place, and a task for each caller would break `await Task.WhenAny(client.Ended, other) == client.Ended`: `known_bug_a_workers_await_of_the_end_goes_on_inside_a_poll`.

## Tests

In `ClientTests.cs`, "a worker that gets the id of a thread that has polled is still a worker" and "the game's awaits of a logout and of the end go on inside a poll, and a worker's of a logout does not" failed without the fix. Of the four cases that first showed it, those two pass, and the other two still freeze.

## Attempts to break it

An AI model that had not written the fix reran the first case, and none of its four workers froze the game. But it found that the fix sends some loops' own awaits to the thread pool. In a loop that calls and then awaits its first frame, 200 of 200 went on outside `Poll()`, in three runs of three. So did 21 to 64 of 200 in a frame that is an async method with two awaits, and an await of `Ended` beside a poll in an async method. Before the fix none did.
