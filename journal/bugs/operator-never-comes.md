# operator-never-comes: the simulator's operator did not run `recover` where a cell had a right to ask for it

**Fixed.** The simulator was wrong, and the runtime did as [specified](waits-after-a-wipe.md). That wait is still an open bug.

## How it showed

Five of 23,000 new seeds stalled with "its replica may have been moved". In each, one replica lost all of a cell's data, enough others rebooted that the rest were no majority, and etcd held an election.

| seed | why no operator came |
|---|---|
| `backups+packed/110390611` | etcd came back 1 ms before the calm. The operator saw no doubted roll and left, and the planner doubted the map 9 ms later |
| `backups+moves+talk+watchers/145731685`, `reshaping-backups+moves+talk/79699457`, `channel-sweeps+moves+talk+watchers/35107844`, `rash-logouts/11624473199` | The faults struck the second world, into which a backup was being restored. That world's calm had no operator at all |

Both are as old as the rule that [any election in etcd doubts the rolls](../140-a-map-is-believed-for-one-term.md). Our first guess named only the second cause.

## Fix

The operator first waits until the map is of etcd's present term, and it attends the restored world too. What gives a cell the right to wait has not changed, and `recover` must still lose nothing.
The restore goes on through it, and the restored world is checked as before.

## Tests

The five seeds failed first, and are in `failed-seeds.txt`.
