# C# awaits left a game loop that awaits its next frame

Found by an AI model that tested the system and had not written it.

## How it showed

With a loop of `Poll()` and `await Task.Delay(16)`, 755 to 940 of 1,000 awaits went on outside `Poll`, about half of them out of order.

## Cause

[The first fix](awaits-leave-the-game-loop.md) took a call for a worker's if it was made on another thread than the poll. Such a loop changes threads between frames.

## Fix

Once a loop has changed threads and is polled on the pool, calls from any thread of the pool count as the game's, and so do those from any other thread that has polled.
To go by the thread that polled last would miss a call that comes before its frame's poll.

## What it cost

Beside such a loop, a worker on the pool cannot be told from the game. Its awaits go on inside `Poll` too, so it must not block after one.

## Tests

"awaits go on inside a poll though the loop has moved to another thread, as an async one does" failed before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix tried. It was tried with 5 kinds of loop and 400 awaits each, half of them of rejected tasks. With `Task.Yield` and a `PeriodicTimer`, all went on inside `Poll`. With frames on two threads of the game's own all 400 went on outside, with a thread and the pool in turn 200, and after one move from the pool to a thread 3 (awaits-leave-a-loop-of-threads).
