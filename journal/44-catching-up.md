# A snapshot is worth nothing without the log behind it

A replica that lacks the log pulls a snapshot, and then needs every entry written meanwhile. Three bugs kept one from ever getting there while the load lasted.
Each left its cell one replica short, and none gave a wrong answer. The simulator found none of them, because it demands progress only once the load has stopped.

| what happened | found by | why |
|---|---|---|
| Snapshots started over on a slow disk | The fault tests, seed 8 | The sender took a receiver that was staging a chunk for dead |
| Snapshots finished, and the log behind them was gone | The fault tests, seed 7, after an hour | The leader kept a fixed amount of log, however large the snapshot |
| Snapshots started over under a low rate limit | The independent check, seed 119 | As the first, while the receiver rested between chunks |

We took the second for the first, and the third is the first again: we had fixed one reason for silence, and not asked what others there were.
The last two are now scenarios that keep the load on until the replica votes. Without its fix, the second installed 16 snapshots and never caught up.

## How much log to keep

- **A larger constant** would have passed our test, and failed on a larger cell.
- **Slowing the leader's intake** always converges, but lets one slow disk in a minority throttle the cell.
- **As much as the snapshot** covers a large cell, but not a small one whose snapshot is slow for other reasons.

We keep the old allowance plus the snapshot's size, and double the first part each time that a whole snapshot has been in vain, up to 1 GiB. So memory is spent only where
less has been shown not to do. A replica that is slower than its cell's log still never catches up, and nothing can mend that but a better disk.
A leader also waits 30 election timeouts for a silent replica that is catching up, where one moment's silence used to cost it the whole snapshot.

## Later: doubling was too slow

Seed 9000000803 did not finish a drain in 100 s. Each new replica took about six snapshots in vain, each longer than the last, while the allowance doubled
from a few kilobytes. But the leader knows how much it fell short by: it is what it dropped meanwhile. The allowance now grows by twice that.
With only this change on 994c586, no replica of that seed takes more than two snapshots of a cell, and the drain ends 11 s after the faults.

## Later still: the snapshots doubled too

Stamps made each object 11 bytes longer, and two scenarios of catching up under load never ended. The books hold a mark for each entry, and at those scenarios' rate limit
they grew about as fast as they could be pulled: 0.5, 15, 45 and 108 KB. So each snapshot took over twice as long as the last, while the allowance only doubled. Before, the third snapshot had made it narrowly.
What a vain snapshot has earned is now multiplied by how much larger the present one has turned out to be.
