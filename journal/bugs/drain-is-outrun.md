# drain-is-outrun: players who make keys fast enough draw a drain out

**Open.** No data is lost, and the cell serves its players meanwhile.

## How it showed

It was suspected from [79](../79-seats-that-move.md), and then staged in the simulator. A retiring cell has about 400 idle keys, and may move 20 a second.
If its slots gain 20 keys a second at first, the drain takes 28 s. With 200 it has not ended after 40 s.

The first staging did not show this. Its keys were all in use, so nearly all slots went within seconds. What it timed was the moving of the keys that players had made before the drain began.

By default a cell moves about 4,000 small objects a second, so it would have to gain some tens of thousands.

## Cause

The mover hands over more slots only when the objects of the last ones have gone. Meanwhile new keys land in the slots that are left, so each batch has fewer slots than the last.
Each has at least one, so the drain does end. But its time grows exponentially with the ratio of the two rates.

## Fix

None. Each of these was considered, and is worse than a slow drain, which an operator can shorten by raising `--move-rate`:

- Slots could go ahead of their objects. But each object that waits has a record in both cells' books, so players could fill their memory.
  We tried it, in three lines: the mover went on handing over while fewer than N objects waited. With no bound, the drain that is outrun took 22 s, but all of the cell's 413 keys were on record at once. With N at 40, or at 160, it was outrun as before.
  So the bound has to be near the number of the cell's keys, which may be tens of millions. One that fits in memory would pass the test, and not help a cell that gains tens of thousands of keys a second.
- Whoever makes a key could keep the object, so that it never comes to the retiring cell. That too needs a record in both cells for each, and when players are faster than the mover, those are more than the cell has keys.
- The mover could exceed `--move-rate` by as much as players add. But that rate is what an operator has said the disks can spare.
  We tried it, in about ten lines: each byte that a retiring cell gained let one more go. Both drains above then took 20 s. But by default the mover's reads are the tighter limit, at 2,560 objects a second,
  so it would have broken that flag's promise and helped mostly where the rate was lowered. To read further ahead needs a bound in bytes, and sizes are known only after the read.
- The cell could answer `busy` to tasks that make keys. Then a drain would be an outage.

A new key must be moved, or be on record in memory, or be refused. A cure needs a fourth way: the new home would ask the old one about each key that it does not know, with no title. That is another protocol for handovers.

## Tests

`known_bug_a_drain_ends_though_its_cell_gains_keys_ten_times_as_fast_as_it_may_move_them`, in `sim/tests/scenarios/draining.rs`, is expected to fail. Its twin, with equal rates, passes.
