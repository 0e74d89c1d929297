# drain-is-outrun: players who make keys fast enough draw a drain out

**Open.** No data is lost, and the cell serves its players meanwhile.

## How it showed

It was suspected from [79](../79-seats-that-move.md), and then staged in the simulator. A retiring cell has about 100 keys, and may move 20 a second.

| new keys a second in its slots, at first | the drain took |
|--:|--:|
| 20 | 15 s |
| 100 | 35 s |
| 200 | over 40 s |

By default a cell moves about 4,000 small objects a second, so it would have to gain some tens of thousands.

## Cause

The mover hands over more slots only when the objects of the last ones have gone. Meanwhile new keys land in the slots that are left, so each batch has fewer slots than the last.
Each has at least one, so the drain does end. But its time grows exponentially with the ratio of the two rates.

## Fix

None. Each of these was considered, and is worse than a slow drain, which an operator can shorten by raising `--move-rate`:

- Slots could go ahead of their objects. But each object that waits has a record in both cells' books, so players could fill their memory.
- The mover could exceed `--move-rate` by as much as players add. But that rate is what an operator has said the disks can spare.
- The cell could answer `busy` to tasks that make keys. Then a drain would be an outage.

## Tests

`a_drain_ends_though_its_cell_gains_keys_ten_times_as_fast_as_it_may_move_them`, in `sim/tests/scenarios/draining.rs`, is expected to fail. Its twin, with equal rates, passes.
