# wiped-etcd-old-roll: a wiped etcd and one bad disk lost commits

## How it showed

A review of fc20509 staged it, in the simulator and on real processes. n3 leaves the roll, and n2 stops with that map. n3 returns, n1 and n3 commit, and n3 stops. Then n1's disk and etcd's data are lost, as when
one machine has both. n2 puts its map back, and n1 and n2 hold a muster without the only disk that has the commit.

In a second form all three nodes ran, and the cell never found a leader, because its logs had a later edition of the roll than etcd.

## Cause

A node that found etcd empty wrote its own map there as if it were the latest. A replica does not heed a map that is older than its log, but a muster was not called either, since the caller expected that it would.
Only a leader could tell the planner of a later edition.

## Fix

A map that is put back vouches for no roll (`ClusterMap::put_back`, `Wish::doubt`).

- Every seat, and every node that is leaving one, goes back on the roll.
- The edition jumps by 2^20 and a random number, so that no old report or petition matches it.
- Seats may have moved since that map. So until a leader has confirmed the roll, no muster is called while the best log on it names a node that is not on it. The replicas send an `Objection`, and the planner adds that node.
- They object in the same way if a log has a later edition than etcd, which is how an etcd that has been restored is noticed by a cell with no leader.

An etcd that goes back with nobody to notice is [still open](etcd-goes-back-unnoticed.md).

## What it cost

After etcd has lost its data, a node that is dead for good is on the roll again, until a leader has struck it off. A cell that needs a muster before then waits for that node, or for `recover`.
The map, the nodes' reports and the replicas' hellos have new fields.

## Tests

- In the simulator, `one_empty_disk_and_a_wiped_etcd_lose_no_commit` lost a commit before the fix, and `a_cell_elects_or_musters_though_etcd_has_gone_back_behind_its_log` found no leader.
- `a_muster_on_a_map_that_was_put_back_hears_the_voters_that_the_logs_name` has the seat that moved.
- The model: `a_wiped_etcd_and_a_bad_disk_lose_nothing`, and two tests that each take a rule out.
- The seeds from 700,000,000,000 put back old seats and rolls at random.
- The review's two stagings on real processes were run again. The cell waited for n3, and lost nothing.

## Wrong guesses

The edition first jumped by 2^20 alone. One of the new seeds put one map back twice, so the same editions were given out twice, and an old report struck off a node that the cell counted. `a_map_that_is_put_back_twice_gives_out_no_edition_twice` pins that.

Seed 700000000643 then did the same by another way. A leader that reported a later edition than etcd's moved it on by just one, to an edition that had been lost. Such a report now makes the roll doubted too.

## Attempts to break it

The review's two simulator tests pass, as do 1,500 new seeds from 700,000,050,000. `a_map_that_is_put_back_twice_gives_out_no_edition_twice` and the unit test of objections were seen to fail with their rules taken out.
The simulator does not merge maps that have forked, so that was only read.
