# skewed-clock-forgets-ids: with one slow clock, ids expire early and a retry commits again

**Open.** It gives a wrong answer. It was found by an AI model that tested the system and had not written it.

## How it showed

Ids were kept for 1,280 s, and one node's clock was a steady 100 s slow. An account sent 96 tasks with ids to that node and another in turn. A retry of its first id committed again after 69 s.
The fix of [clock-forgets-ids](clock-forgets-ids.md) brought this.

## Cause

`IdClock::has_stopped` is true whenever two clocks differ by two ticks. So `wind_id_clock` sets one more timer at each change of node, and each of those ticks.

## The cure to try

Let only the account's current timer tick, or remove the one that is replaced. None of this has been built.

## Test

[Its case](../../testing/open-bugs/cases/skewed-clock-forgets-ids.py) is expected to show it, in `make test`.
