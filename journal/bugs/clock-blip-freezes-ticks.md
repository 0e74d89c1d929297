# clock-blip-freezes-ticks: a clock that is ahead for a moment stops `tick_every` timers

**Open.** It was found by an AI model that tested the system and had not written it.

## How it showed

One node's clock was an hour ahead for one second. A timer of 100 ms then did not tick for the 40 s that it was watched, even after a restart of all nodes. By the code, it waits for the whole hour.
`status`, `stuck` and the metric of late timers showed nothing.

## Cause

`Timer::next` stores the next time by the wrong clock, and the ringer's `bring_forward` never goes before a stored time.

## The cure to try

Only a wrong clock can make such a timer due more than a period ahead. Pull it back to the next multiple of its period, which its alarm would then have to know. None of this has been built.

## Test

[Its case](../../testing/open-bugs/cases/clock-blip-freezes-ticks.py) is expected to show it, in `make test`.
