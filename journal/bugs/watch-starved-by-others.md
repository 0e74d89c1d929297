# watch-starved-by-others: a watch never started while other connections renewed theirs

## How it showed

Seed `reshaping-backups+moves+watchers/73250633`: "the watch of few-0 from 13189983 µs is at None of 40", 100 s after the last fault. No value was wrong.

## Cause

Each cell had two places, and rights were renewed every 79 ms, so six cells were full for good. A connection sends its next ask as soon as one is answered, which is just when a place has become free.
One that has met only `busy` comes back by the clock, every 728 ms, and nearly always finds the cell full. In four seconds of the trace one connection had 238 verdicts, and more than a dozen had none.

[watch-starved-by-renewals](watch-starved-by-renewals.md) had put one connection's asks in order of age. Nothing ordered those of different connections, or of different gateways.
With the default of 4,096 places, it takes a cell that stays full.

## Fix

A cell remembers the oldest ask that it has refused, if that is over a second old, and gives it the next free place (`leader/tasks/standby.rs`). The gateway is still told `busy`, and already took a late verdict.
Every ask becomes the oldest in time.

| not chosen | why |
|---|---|
| A connection that has met `busy` renews later | The default is already the latest that a lease allows. It would only have hidden this seed |
| The cell refuses younger asks until the oldest comes back | It would stand idle for up to four seconds each time |
| A queue of all refused asks | It would keep the cell full long after an overload. One is enough |

## Tests

`the_oldest_watch_that_a_full_cell_has_refused_gets_the_next_free_place`, and the seed, which is in `failed-seeds.txt`.
The fix shifts the seed's schedule, so it was also switched on only at 25 s, with the same faults as in the failure. Every watch then had its latest value by 58 s.
