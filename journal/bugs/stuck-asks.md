# stuck-asks: while a cell was lost, rights to watch never lapsed, and other watches never started

## How it showed

A review of fc20509 killed two nodes of five. A watcher whose session was in the lost cell was still shown an object 42 s after its right had ended. Another, with eight
watches of objects in that cell, got no value for a ninth, in a cell that worked.

## Cause

A gateway asks the game's rules about each watch, and asks again if their answer may lapse. It went on showing the object until it heard *no*, and a lost cell says nothing.
A connection also had eight places for asks, and one that was never answered kept its place.

## Fix

- **An answer that may lapse is a lease.** It is good for five seconds from when it was first asked for, so a slow answer does not lengthen it. The next ask goes after four.
  Without a lease the watcher is sent nothing. The watch is not ended, and gets the latest value when the rules allow it again.
- **An ask that goes unanswered for 250 ms gives up its place.** Such asks take turns in eight places of their own, so a lost cell is sent no more than before, or twice that at first.
- **A renewal needs no place while some ask has met silence,** unless a cell has said `busy`. At first it waited its turn, for up to 8 s, and a sound watch was shown nothing meanwhile.

## What it cost

The rules run a quarter more often. If they cannot be asked for more than a second, as in a long election or an overload, the values of such watches pause.
A new watch behind 255 that are new and need a lost cell waits about 8 s for its turn. When a cell is lost, each right that may lapse is asked for once more, and those asks may come together.

## Tests

`gateway/src/tests/asks.rs`. Six of its seven tests fail without their part of the fix. The other bounds what is sent to the lost cell.

The first case was run again on five nodes: no value came later than 2 s after its right had ended, and the ninth watch had its value in 5 ms.

## Attempts to break it

Twenty connections each held 256 watches whose rights may lapse, on three loaded nodes, and four of the objects changed ten times a second. No watch ended. None waited more than 160 ms for a value,
once all had started, even while a node was paused for 12 s, or killed. While handlers of 5 ms saturated the cells, 56 of 9,936 waits were over a second, and the longest was 4 s. That is the cost named above.

Asks themselves could be made costly: see [watches-of-a-fat-session](watches-of-a-fat-session.md).

The first case was run again after renewals had been let past the queue: no value came later than 2.1 s after its right had ended, and the ninth watch had its value in 263 ms.

An AI model that had written none of the fixes ran the review's scripts again on 06d371e, in debug builds on a crowded machine. With two nodes of five killed, no value came later than 2.0 s after its right had ended, and none at all where the session's cell was lost. The ninth watch had its value in 253 ms.
In the control it was 1.9 s and 3 ms.
