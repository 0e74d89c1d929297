# one-reader-stops-its-players: a long task that only reads keeps players from their own objects

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

In a spread world with round trips of 4 ms, 100 players each wrote only their own object. One task read 900 objects one by one, theirs among them, and took 9 to 12 s. Those players committed nothing meanwhile, and 139 to 247 of their tasks were `unavailable`. If the task named the objects as `Ref`s, nobody waited over 0.1 s.

A live query does it for as long as it is watched. One that read 80 of the objects raised the players' p99 from 17 ms to about 370.

## The cause

An object that is not read-mostly is lent to a reader, and not copied. The reader keeps its pins for as long as it gets further (`crates/cell/src/leader/route/job.rs`). It stays the oldest task, so its cell ignores the owners' recalls. The players' tasks do not follow their objects there, since their own cell counts a lent object as its own.

## A cure to try

Answer a recall that a long search refuses with that cell's name, and let the waiting task travel there. Or have a search drop its read pins after 250 ms, and ask for all that it has found at once before each further attempt. That has not been built.

## Its test

[`one-reader-stops-its-players.py`](../../testing/open-bugs/cases/one-reader-stops-its-players.py) shows it with 30 players.
