# awaits-leave-the-game-loop: C# awaits went on on the thread pool

## How it showed

An AI model that tested the system and had not written it found this. With a `GameLoop` used as the README said, 1,000 of 1,000 awaits went on off the game's thread, some out of order.

## Cause

`Poll` installs the loop only while it runs. An `await` outside it has no context, and .NET does not run such a continuation on a thread that has one.

## Fix

The client's tasks are completed with no context installed, so those awaits go on at once, inside `Poll`. Awaits that did capture the loop run right after, which keeps the order. Calls that were made on other threads are completed as before.

The first idea was to leave the loop installed. But a game whose loop is `Poll()` and then `await Task.Delay(16)` would hang, since nobody would poll for that `await`.

## What it cost

`ConfigureAwait(false)` no longer takes such an `await` off the game's thread. Outside `Poll`, an `await` of anything that is not the client's still needs the loop to be installed, and the README says so.

## Tests

`awaits go on in order on the thread that polls, whether or not they began inside a poll` failed without the fix, and passes on .NET and Mono. In the first case, none of 1,000 leaves the thread or its order.

## Attempts to break it

An AI model that had not written the fix tried. It awaited 1,000 generated calls from a loop of `Poll()` and a pause. With `Thread.Sleep`, all went on inside `Poll` and in order, in 2 runs. With `await Task.Delay(16)`, which moves the loop between threads, 755 to 940 went on outside it and about half out of order, in 3 runs of 3 (`awaits-leave-an-async-loop`).
