# Old copies that have served can excuse each other

Open. 92b0118b does not have it, if etcd was in reach and the clocks were right.

## How it shows

Most of a cell's disks go back to old copies, and nothing shows it: the machines have rebooted, and etcd is as old or is wiped. The old state is served, as in every release.
Then a node reboots by itself, and the others take it in. If an etcd or a note that knew of the lost writes returns after that, this node is not marked. So the cell can go on in silence, where 92b0118b would by then have stopped it.

`known_bug_an_old_folder_that_its_like_have_taken_in_again_is_marked_when_a_witness_returns` shows it on a real store. What 92b0118b does is by reading.

## Cause

A replica that a running group takes in [moves its bound](../301-a-loss-is-judged-by-places.md#attacks-on-it) to its log's end, which is in a later term than what was lost.
The store sees the same as when a sound group mends one old copy. It keeps no record of which entries it has copied, so it cannot tell the two apart.

## What was tried

| a running group moves the bound | result |
|---|---|
| Only if the folder is marked for that cell | It cures this. But a folder that has everything is then marked: seed 3 of `evidence.rs` fails, and so do two other tests |
| Also if it has not yet heard etcd, as in format 8 | Not built. A copy that is mended while etcd is wiped would be marked by a restored etcd, which `evidence.rs` forbids |

A cure without that cost needs the last index of each term in the cell's log, kept through snapshots. A witness's place could then be looked up.
