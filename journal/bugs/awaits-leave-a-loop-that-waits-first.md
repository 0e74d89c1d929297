# `awaits-leave-a-loop-that-waits-first`: C# awaits left a game loop that waits before it polls

Found by an AI model that tested the system and had not written it. The first fix of [another bug](workers-await-freezes-the-game.md) caused it.

## How it showed

With `_ = Play(); while (await timer.WaitForNextTickAsync()) loop.Poll();`, 200 of 200 awaits went on outside `Poll()`, beside the running frame. So did 10 to 30% where each frame was an async method, and an `await` of `Ended`.

## Cause

That fix followed the loop across the pool with an `AsyncLocal` that each poll set. Code that began before the first poll never got it, and an async method loses it when it returns. Both were taken for workers.

A test covered this. It was changed along with that fix, in the belief that its call was a worker's.

## Fix

The rule is undone. Every thread that has polled is the game's again, and so is the pool beside a loop that moves about it. `Ended` is one task again.

## What it cost

Three kinds of worker are [taken for the game](workers-await-freezes-the-game.md#what-remains) again.

## What remains

As before that fix, a call is taken for a worker's if the loop leaves its thread without ever polling there. In the loop above, that is the `Connect` which `Play()` begins on the main thread. On the pool it can happen only until the loop has polled on a second thread. The client sees just what it sees of a worker. A poll on the main thread before the loop's first `await` avoids both.

`known_bug_a_loops_call_is_a_workers_if_the_loop_leaves_that_thread_without_a_poll` shows it.

## Tests

"awaits go on inside a poll though the loop has moved to another thread, as an async one does" is back as it was. It failed without this fix, as did "awaits go on inside a poll though one thread of the game's calls while others poll" and, on Mono, "a loop that awaits twice in a frame's own method keeps its awaits". The case that first showed it now passes.
