# drain-is-outrun: players who make keys fast enough drew a drain out

**Fixed.** No data was lost, and the cell served its players meanwhile. The simulator showed it.

## How it showed

It was suspected from [79](../79-seats-that-move.md), and then staged in the simulator. A retiring cell has about 400 idle keys, and may move 20 a second.
If its slots gain 20 keys a second at first, the drain took 28 s. With 200 it had not ended after 40 s.

The first staging did not show this. Its keys were all in use, so nearly all slots went within seconds. What it timed was the moving of the keys that players had made before the drain began.

By default a cell moves about 4,000 small objects a second, so it would have to gain some tens of thousands.

## Cause

The mover hands over more slots only when the objects of the last ones have gone. Meanwhile new keys land in the slots that are left, so each batch has fewer slots than the last.
Each has at least one, so the drain does end. But its time grows exponentially with the ratio of the two rates.

## Fix

A new key must be moved, or be on record in memory, or be refused. It is now moved, on top of `--move-rate`, as [a snapshot keeps pace with its log](small-entries-outrun-every-snapshot.md).

A leader counts the objects and bytes that tasks add to its cell, less those that they take away (`leader/objects/growth.rs`). During a move, the mover may send that much more, and as much faster as they added it in their busiest second (`leader/reshape/pace.rs`).
Its batches grow by one such second. The credit is kept until the move ends, since a new key is in use, and so goes last.

A cell that gives only some slots away, as when the world grows, could be outrun likewise. It counts those slots' share of what it gains.

Both drains above now take 20 s, which is what their 400 idle keys need.

## What we considered

| option | why not |
|---|---|
| Slots go ahead of their objects | Each object that waits has a record in both cells' memory. With no bound the drain took 22 s, and all 413 keys were on record at once. With a bound of 40 or 160 it was outrun as before |
| Whoever makes a key keeps the object | That too needs two records for each |
| Tasks that make keys get `busy` | A drain would be an outage |
| The new home asks the old one about each key that it does not know | It would keep to the rate, but is another protocol for handovers |

## What it cost

`--move-rate` now limits only what was there before the move. The receiving cells take the new keys' traffic a little sooner than they would have anyway, and the giving cell reads each once.

A new leader starts without credit, so what was added before it goes at the plain rate. That adds to the time, but does not compound. Nor can a mover be faster than its disk and its link. The fix has run only in the simulator.

## Tests

`a_drain_ends_though_its_cell_gains_keys_ten_times_as_fast_as_it_may_move_them`, in `sim/tests/scenarios/draining.rs`, was expected to fail, and passes. It and its twin now also demand that the idle keys keep to the rate. The tests in `pace.rs` bound the excess.

Seeds that drain under load used to get slower players and more time if they outran the mover. That excuse is gone.

## Attempts to break it

An AI model that had not written the fix drained one of four real nodes at a `--move-rate` of 100 KiB, while three players made keys as fast as they could. The drain ended after 79 s, in which they made 440,000 keys, and a sample of 30,000 was right. Without players it took 22 s. On ffc20696 the drain under load had not ended after 101 s. Each was run once, with no faults.
