# moved-seat-forgotten: after etcd was wiped, a muster went on without a seat that had moved (open)

## How it showed

Seed 704279667582, at e2e89d3, in a sweep of new seeds: "cell 1 has taken LetterNo(22), which was never sent". Cell 0 had lost commits.

One replica, n3, is cut off from the others and from etcd. n2 is drained, its seat moves to n6, and its replica is erased. n1 and n6 commit. Then etcd loses its data, n1 comes back with an old disk, and n6 is out of reach.
The map that is put back is from before the move. n1, n2 and n3 are its whole roll, so they hold a muster, and go on without n6.

## Cause

[wiped-etcd-old-roll](wiped-etcd-old-roll.md) relies on this: a newcomer votes only once a majority has an entry that names it, so the best log leads to it. That allows for one bad disk. But a replica that has lost its
seat is erased, by the rules, and that is a second. To the muster it looks like a seat whose disk was lost.

The seed is harsher than real nodes, since its n2 forgets the later map and keeps the erasure. A real one would put its own map back, with n6 in it. But a drained node's folder may be thrown away. If a node is then started
under its name, with an empty folder, the old map gives it the old seat, and the same happens. The scenario stages that.

## Fix

None yet, and none has been built. These are left to try.

- While a roll is doubted, a muster that hears an emptied disk waits, unless the other disks are proved to be current. Then a power cut that also costs etcd's data and one disk needs `recover`.
- Or it waits only until every node in the map has reached etcd, and so has put back its own map. That would miss a seat on a node that the old map does not know.

## What it cost

Nothing.

## Tests

**Expected to fail:** `a_muster_on_a_map_that_was_put_back_takes_no_drained_node_for_a_witness`, in the simulator. It has not been staged on real processes. The seed is not in `failed-seeds.txt`, since that has only seeds that pass.
