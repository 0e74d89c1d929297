# clock-back-keeps-ghosts: `on_drop` is late by as much as the clocks were put back

**Open.** It was found by an AI model that tested the system and had not written it.

## How it showed

A player logged in while the clocks were an hour fast. They were put right, the player committed a task, and its node was killed. With a `drop_after` of 6 s, neither `on_drop` nor `on_leave` ran in 35 s.
By the code, they wait for the hour. A game that allows one login at a time locks the player out meanwhile.

## Cause

A session's alarm keeps its time from the old clock. A use corrects the session's `used_ms`, but not its `alarm_ms`.

## The cure to try

At a keep-alive or a save, set a new alarm if the old one is further ahead than the session's allowance. None of this has been built.

## Test

[Its case](../../testing/open-bugs/cases/clock-back-keeps-ghosts.py) is expected to show it, in `make test`.
