# `awaits-leave-a-loop-of-threads`: C# awaits left a game loop that runs on several threads of its own

Found by an AI model that tested the system and had not written it.

## How it showed

With frames on two threads in turn, 198 to 200 of 200 awaits went on outside `Poll()`.

## Cause

After [the earlier fix](awaits-leave-an-async-loop.md), another thread that had polled counted as the game's only while the present poll was on the pool.

## Fix

Every thread that has polled counts as the game's (`GameLoop.cs`).

## What it cost

A worker on a thread of the pool that once polled is taken for the game. Its awaits go on inside `Poll()`, so it must not block after one.

## Tests

"awaits go on inside a poll though the frames run on two threads of the game's own" failed without the fix, on .NET and on Mono.

## Attempts to break it

An AI model that had not written the fix ran frames on two threads, on five, and on a new thread each time, against a real node: all 3,000 awaits went on inside `Poll()`, in order. But a thread that has once polled now counts as the game's for good. A main thread that polled while connecting and then became a worker, and a new worker that was given a dead poller's managed id, each went on inside `Poll()` and froze the game when they blocked, in 3 runs of 3 (workers-await-freezes-the-game). So did a worker that awaited `Ended`, and in 2 of 3 one that awaited `LogOut()`.
