# `workers-await-freezes-the-game`: a C# worker's `await` went on inside `Poll()`

Found by an AI model that tested the system and had not written it.

## How it showed

A worker awaited the client and then blocked on it, which froze the game. The worker had once polled, or had the id of a dead thread that had, or it awaited `Ended` or `LogOut()`.

## Cause

Since [the last fix](awaits-leave-a-loop-of-threads.md), every thread that had ever polled was the game's, by its id. So was the whole pool, beside a loop that awaits. And the session's end was one task, which belonged to the thread that had connected.

## Fix

One rule replaces those: a call is the game's if it comes from the code that polled last or polls next (`Frames.cs`). Outside the pool, that is the same `Thread`. On the pool it is the same task, carrying the frame's number in an `AsyncLocal`, which follows a loop across its awaits and leaves its workers behind. So a worker on the pool may block again, even beside a loop that awaits.

Each `LogOut()` waits on a task of its own. `Ended` is one task for the code that polled last, and another for everybody else (`Ending.cs`).

## Wrong guesses

To go by `SynchronizationContext` alone would bring back [the first bug](awaits-leave-the-game-loop.md). To go by threads alone fails on the pool, where a worker often gets the thread that the loop has just left.

## What it cost

A few small allocations for each poll and each call.

## What remains

Until the next poll, two kinds of code cannot be told from the loop: the thread that has just handed it over, and a worker that a loop which awaits has started in this frame, once it has awaited something else. Beside a loop that a timer drives, so is a worker that has awaited and then lands on the thread of the frame's poll.

`known_bug_a_thread_that_has_handed_the_loop_over_is_the_games_until_the_next_poll` shows the first. The client sees just what it sees of a loop with a new thread for each frame, whose call must go on inside the poll.

## Tests

Three tests in `ClientTests.cs` with "worker" in their names failed without the fix, and pass on .NET and Mono. The case that first showed it now passes.

"awaits go on inside a poll though the loop has moved to another thread" made its second call from a `Task.Run` that never polled, which is a worker. It now makes it from a loop that has awaited, and asserts the same.
