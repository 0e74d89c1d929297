# `held-back-for-ever`: a call that once ran away waited for a minute after every restart

## How it showed

By reading. A timer runs away, and later runs to its end on another node, or is cancelled. The first node held back that call, and so a periodic timer or a later one with the same arguments, for 60 s after each of its restarts.

## Cause

The fix of [`runaways-go-first`](runaways-go-first.md) kept a call on its list until it had run to its end on that very node.

## Fix

A process that has lasted two minutes forgets the runaways of earlier ones, unless they have run away again (`Deaths::sweep`). By then each has been held back for a minute, and has had at least two turns.

## What it cost

A node that has not led the timer's cell in those two minutes forgets a real runaway too, which may then go first after its next restart. A call that has finished elsewhere is still held back after one restart.

## Tests

`a_runaway_that_is_not_seen_again_is_not_held_back_for_ever`, in `crates/node/src/runaway/deaths.rs`. It calls the new function, so it could not be run before the fix. It fails if `sweep` forgets nothing.

## Attempts to break it

Quick restarts still keep the list: `a_runaway_is_held_back_after_two_quick_restarts` is unchanged.

The whole case was run once on a real node, with the supervisor's call of `sweep` and without it. A timer ran away and was cancelled, and the node was restarted, ran for 125 s, and was restarted again. Without the call, the same
timer was held back. With it, it was not. That run is not among the tests, since it has to wait for two minutes.
