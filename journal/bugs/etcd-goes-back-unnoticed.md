# etcd-goes-back-unnoticed: an etcd that is restored in silence, and one old disk, could lose commits

## How it showed

A review of fc20509 staged it on real processes. It is [wiped-etcd-old-roll](wiped-etcd-old-roll.md), but etcd is restored from a backup, and is not empty. n3 is off the roll in that backup, and n2 stopped then.
n3 returned, n1 and n3 committed, and n3 stopped. n1's disk is lost, or replaced by an old copy. n1 and n2 hold a muster without n3.

## Cause

The muster believes etcd's roll. Every map and every log that shows it to be old is on a node that is down, or on the disk that was lost.

## Fix

[A map is believed only in the etcd term that wrote it.](../140-a-map-is-believed-for-one-term.md) That page has the rule, its price and its tests. It gives up the promise on which the argument [below](#what-was-left-and-why) rested.
The rest of this page is what came before. The first fix has been deleted. The second stays, but it is now the planner that asks, before each write, and [a call that fails no longer counts as "no"](status-call-fails.md).

## The first fix, for an empty disk

It is noticed, and nothing is lost, if any node with a newer map reaches etcd before the muster, or if any log that the muster hears has a later edition.

This page used to say that nothing more could be done, because n1, n2 and etcd are just as they are when n3 has been dead all along and n1 has lost its disk. **That was too quick.** In that story n2 need not have stopped, and
etcd need not have restarted. And with two replicas of three gone, the cell may well wait if they have.

So a replica now keeps a *vigil* (`cell/src/replication/vigil.rs`). It vouches for etcd if its node has been in touch with etcd, without a break, ever since a leader last counted it as caught up, and until the muster's grant has reached it. A restore breaks every node's contact.
A muster that hears an emptied disk, and no majority with data, does without an absent seat only if some replica vouches. Otherwise it waits, and says for whom.

The first draft took any word from a leader for enough. The scenario still failed: a heartbeat of the dead leader's can reach n2 after it has restarted. Now the leader must have counted the replica as caught up.

## Fix, for etcd's own snapshots

The argument [below](#what-was-left-and-why) holds for a copy of etcd's folder. But `snapshot restore`, which is how etcd's manual restores it, leaves a sign. It begins etcd's own log afresh, and keeps the revision.
Each revision takes an entry of that log, so a revision that is higher than the log's index shows a restore, and their difference is no later than the snapshot.

A node asks for both whenever it gets in touch, before it reports or plans (`control/src/etcd/restores.rs`). Unless the key `restored` was written after that difference, it doubts the map as after a wipe, and then writes the key. So this only turns some silent restores into wipes.

The sign is missed if the node may not ask for etcd's status or that call fails, if other users have meanwhile logged as many entries without a revision as the snapshot has revisions, or if the snapshot was taken within a few writes after the key.
It costs one more call at each contact. A cluster whose etcd was restored before this build is doubted once, and [may wait](waits-after-a-wipe.md) as after a wipe. Its test needs an `etcdctl` that has `snapshot restore`.

`a_restored_etcd_is_doubted_once_each_time_and_a_restarted_one_is_not` (`control`) failed without it. It has a real etcd 3.4 of one member, and a node's control plane, but no cells. No other version of etcd was tried.

## What it cost

With one node of three dead and a second one's disk lost, the cell used to go on from the third in any case. Now it waits for the first, or for `recover`, if the third has also restarted, been paused for five seconds, or lost touch with
etcd since the cell last had a leader. A muster's reports are one byte longer.

## What was left, and why

If n1's disk is an old copy and not empty, and etcd was started from a copy of its folder, commits are still lost. Take the copy and etcd's backup at the moment when n2 stops. What then starts is, byte for byte, what starts after a power cut at that moment which takes n1, n2
and etcd, with n3 dead for good. There the cell [promises](../../docs/concepts/guarantees.md) to go on. No rule can wait in one and go on in the other.

- **To ask every muster for a replica that vouches was tried.** It cures the scenario. But then a cell with one dead node needs an operator after every power cut, and
  `a_node_that_has_been_dead_for_seconds_is_not_waited_for_after_a_power_cut` and `no_cell_needs_an_operator_after_one_death` fail. It was taken out again.
- **To ask etcd whether it has restarted** would spare the power cuts that leave etcd up, but not those that it shares. Its term and its leases do not tell a restart from the start of a copy.
- **To compare maps over the links** would not help: no node that runs has a later map. If one of the cell's own replicas has a later log, its hello already stops the muster. That leaves a bystander which has a later map, and
  reaches the cell but not etcd. A muster cannot wait for it, so it would only be another race.

The last two were reasoned about, and not built. Nor is the vigil a proof against an old map that is written into a *running* etcd. A node that has been in touch notices that by itself, unless it had not yet read the later map.

So whoever restores etcd must make it known, by deleting the cluster's keys before the nodes reach it. That makes it a wipe, which is always noticed.

Once commits are lost so, nodes may also stop, since other cells' mail no longer fits the books. Two did in the independent check's seed 95116.

## Tests

`one_old_disk_and_an_etcd_that_is_restored_in_silence_lose_no_commit`, in the simulator, was the expected failure, and passes unchanged. The tests that the next section names are now called `a_restored_etcd_loses_no_commit_...`.

## Attempts to break the earlier fixes

**Two broke it,** each with an empty disk, in the simulator. Each test failed before its fix.

- **A replica that lagged vouched.** It got heartbeats and no entries, so its log lacked the later roll, and the leader was cut off from the restored etcd. It had *once* caught up, which was enough.
  Now the leader must say that it is caught up, in a heartbeat that arrives after the present contact began. A first cure, which took the last heartbeat of any age, still failed.
  The test is `a_node_that_has_lagged_since_before_etcd_came_back_does_not_vouch_for_it`.
- **A resumed machine vouched.** Its clock has stood still, so it sees no pause, and it learns that it has lost etcd only at its next call. A muster is quicker. Now its word counts only once the grant has reached it through
  the same contact, and the caller asks again until then. The test is `a_node_that_does_not_know_yet_that_it_has_lost_etcd_does_not_vouch_for_it`. It stages what such a node believes: no real machine was suspended.
  If etcd's machine is resumed with it, from the same moment, their connection may never break. That is an old copy of etcd and of a node, as above.

**Three more broke it,** again with an empty disk, in the simulator. In each, etcd forgets that n3 is back on the roll, and only the voucher reaches the restored etcd. The other two commit, and one loses its disk. Each test failed before its fix.

| the voucher | now | its test |
|---|---|---|
| lacked only the entry with the later roll, which had yet to commit, and so was called caught up | it must have the leader's newest membership | `a_node_that_lacks_a_roll_that_has_yet_to_commit_does_not_vouch_for_etcd` |
| had that entry, but the others' leases lapsed, and etcd reached the same edition again, so nobody objected | such a muster waits for any seat that is on the newest roll in the logs | `a_muster_waits_for_a_seat_that_a_log_has_on_the_roll_though_a_restored_etcd_has_caught_up_in_editions` |
| led, and the later roll was in no log, only in the others' maps | a follower says whether its map enrols somebody whom its log lacks, and a leader begins to vouch only if a majority says no | `a_leader_does_not_vouch_for_etcd_while_its_follower_has_a_roll_that_it_lacks` |

Only read: a follower could begin to vouch in the one tick before its leader logs a roll that etcd has already forgotten.

By reading, no single fault needs an operator. The rule applies only if one seat is off the roll and another's disk is empty, and with five replicas only after a third fault.
The model has the vigil, with `--vigil --restore`. It finds no loss with an empty disk, and finds this bug with an old one. It assumes that the tick above is not hit.

After these fixes the independent check's `old_etcd --how restored,empty` passed again on real processes, with seed 7001, and so did `etcd_goes_back` with seed 32060.

**The rule about a later roll in a log stalled no honest muster.** In the runs with three replicas or more that [death-and-reboot](death-and-reboot.md#attempts-to-break-it) describes, a node was then struck off once or twice, and another's disk was emptied
within half a second. The cell went on without the absent node each time.

**The sign of a snapshot held,** on etcd 3.4.

- Three members under load were killed singly and together, paused, compacted and defragmented, and one was replaced. In 8,806 answers the revision never passed the index. With authentication on, the status was still given.
- Forty nodes joined a restored etcd at once. All were in within a second, each saw the doubt, and the edition then stood still.
- The independent check's `old_etcd --how restored,old` was run once with `snapshot restore` in place of its copy of the folder, and lost nothing. With the copy it still loses commits. `restored,cleared,old` passed both ways.
- From reading only: a status call that hangs delays a contact by 3 s, and that node then goes on without the check.
- `tools.sh` fetched `etcdctl` into a fresh folder without root. The test ignored `UNZONED_ETCD_BIN`, with which no etcd is fetched, and now heeds it.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
`old_etcd --how restored,old`, which lost commits on 7baf042, lost none. Nor did it with an empty disk, or `stale_roll`.
