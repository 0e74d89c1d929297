# A map is believed only in the etcd term that wrote it

## The problem

A muster believes etcd's roll. An etcd that is started from an old copy of its folder has an old roll, and if every node with a newer map is down, nothing showed that.
One more fault then lost commits: [an old disk](bugs/etcd-goes-back-unnoticed.md), or [a node that goes back to a machine that it had left](bugs/forgotten-muster.md). Both were staged on real processes.

Each has a twin in which etcd has only restarted, and every node and etcd hold the same bytes. We had promised that the twins go on. So five fixes narrowed the loss, and none could close it.

## Options

| option | verdict |
|---|---|
| Go on narrowing, with a replica that vouches for etcd | It covered an empty disk, after five counter-examples. It cannot cover an old one |
| Each node remembers etcd's term | No. The same copy, started twice, had term 3 both times. And the nodes that would know are down |
| Doubt the map whenever a node has lost touch with etcd | No. A lease from the copy can be renewed, and above 316 nodes nobody holds a watch that would break. It would also doubt at every blip of any node |
| Doubt the map at each change of planner | It would cover an etcd that is resumed with its memory too. But it doubts every cell just when a node has died, which is when a roll is needed. Not built |
| **Keep the term in the map, and doubt the map in any other** | Chosen. It gives up the twins |

## The rule

An etcd that starts from a copy must hold an election, so its term is higher than any in the copy. The map names a term, with etcd's cluster id, and is believed only if the header of *the same reply* has both (`control/src/etcd_term.rs`).

| who | what it does |
|---|---|
| The planner | It looks at the term at least once a second. If the map names another, its next write is the doubt that follows a wipe, with the new term. Nobody else sets the term |
| A node that follows the map | It takes no map that is not believed, whether it watches or polls. A copy that it already has stays good, since any node's copy may be of any age. A node that is starting waits one second, and then starts on its own copy |
| Nodes that register, drain or change their profile | They leave the term as it is, so their writes make nothing believed |
| A node that puts its map back | It removes the term, since a new etcd may reach the same one |
| A map of format 6 | It has no term, and is doubted once |

- **A write that is on its way during a restore** names the old term, so no node takes it. It may be the grant of a muster, which the doubt alone would not undo. So the planner voids every grant.
  The design said to clear them. That would have hidden a fork: the low half of the last grant names a cell's [birth](bugs/forked-map.md), and two histories would both have had 0. Only the high half is cleared.
- **A header is filled in after its value is read.** So it can only be too late, which causes a doubt that was about to come anyway.
- **The planner's cache** is keyed by revision and term. By revision alone, it would never have seen an election under an idle map.
- **Reports and milestones** come back with the copy too. An old report names an edition that the doubt has left behind, and goes with its lease. An old milestone refutes nothing, as after a wipe.
- **`snapshot restore` begins the terms again,** and on the same addresses it keeps the cluster id. In the tests it reached the very term that the map named. So the [sign in etcd's status](bugs/status-call-fails.md) is still needed.

## The model

`--restores` lets etcd go back to any earlier record at an election. `--without believe-one-term` finds both losses, in seven steps and in six. With the rule, nothing is lost in 11,958,884 states with one restore, or in 5,975,893 and 5,439,195 with two.
[testing/model/README.md](../testing/model/README.md) has the arguments. A search with reboots and two musters was stopped after 200 s, and one with two elections and two musters after about 150 s. Neither gave a verdict.

A doubt moves the editions on by a random amount, and doubts are now common. So a restored etcd will often stay *below* the editions in the logs, which the model of a wipe had ruled out. The second restore may do that.

## What was deleted

| rule | outcome |
|---|---|
| A muster beside an emptied disk needs a replica that vouches for etcd | Deleted. A cell with one dead node and one emptied disk now goes on even if the third has restarted |
| A follower says whether its map has a roll that its log lacks, and a leader vouches only if a majority says no | Deleted |
| A replica vouches only with its leader's newest membership | Deleted |
| A muster with a stand-in needs one replica that vouches | Kept. The model finds nothing without it, but only with three replicas, where a voter must vouch anyway |
| Replicas tell etcd of an edition that it has lost | Kept, for a doubt that stays below the logs |

**The model's word was not enough for the first.** With it gone, `lost_nodes_that_turn_up_after_a_recovery_has_failed_lose_nothing` lost a commit, with no fault in etcd at all. A `recover` that fails has already struck off the nodes that it gave up.
If its survivors are then emptied, and one of those nodes returns, the roll is the later era's, and the log the earlier's. The deleted rule had covered that by accident, and in the model no such node returns.
`check_roll_is_of_their_era` now says just that: if no log that a muster hears is of etcd's era, it hears every seat.

## What it costs

**Availability.** From an election in etcd until a cell's leader has confirmed its roll, that cell is as after a wipe. [guarantees.md](../docs/concepts/guarantees.md#after-an-election-in-etcd) lists the four cases that then wait for a dead node or for `recover`. Two promises are withdrawn:

- One node of three is dead, and the others lose power together with etcd.
- A node that had left the roll returns as another dies, and etcd restarts.

In the simulator, a cell with a dead node outlives a power cut two seconds after an election. Of 1,200 random runs, each of which could lose etcd, 344 had an election and about 140 a wipe or a restore. In 28 a cell needed `recover`, which lost nothing.
Those runs have a fault every second or so. With every outage of etcd in the scenarios made an election, 4 of the 120 in those files wait, all after a `recover` and a reboot, and none loses a commit.

The simulator's judge first refused one such wait. A leader had logged a paused voter's strike just after the third disk was emptied. The survivors cannot tell that from a strike that committed on that disk,
so they were right to wait, and the judge now counts a strike from when it is logged.

**Writes.** Each cell logs one entry, and each node that leads writes one report. Only the planner writes the map.

`examples/crowd.rs` handed the lead of a three-member etcd 3.4 to another member, and waited until every node had a map without a doubt. The nodes and etcd shared three cores of an overloaded machine, so the times say little.

| nodes | writes to etcd | of the map | time | |
|--:|--:|--:|--:|---|
| 48 | 56, 56 and 95 | 3, 3 and 4 | 0.8, 1.4 and 4.5 s | before reads were sent again |
| 150 | 154 | 3 | 7.9 s | |
| 150 | 752, 548 and 550 | 21, 17 and 13 | 13 to 28 s | spoilt: the nodes were still writing that they had saved a map of format 7 |
| 399 | | | | not measured: the world did not open within four minutes |

etcd fails the reads that are under way when its leader changes, and any failed call cost a node its lease. In one test 16 of 19 nodes registered again. Such a read is now sent once more.

A first design let every node write the doubt, after a random pause. Each refused write would have carried the whole map through etcd's log, so it was not built.

## What is left

- **An etcd whose machine is resumed with its memory** holds no election. With one bad disk, and no running node that has a later map, commits are lost: `known_bug_an_etcd_that_is_resumed_with_its_memory_and_one_bad_disk_lose_a_commit`.
  The deleted rule had covered that for an *empty* disk, so this one case has got worse.
- **A planner that is paused between its last look and its write,** for as long as a restore takes, is stopped by the term. It is not if the restored etcd has the same term and cluster id, its lease, and a map at the same revision. That has [since been fixed](bugs/paused-planner-outlives-a-restore.md).

## Tests

| where | what |
|---|---|
| `testing/model`, `restart/restores.rs` | Both losses without the rule, and none with it |
| The simulator's `rollbacks.rs` | It runs the same two functions as a node. Both expected failures pass unchanged. The twins now demand the wait, and that `recover` loses nothing. Most random outages of etcd bring an election |
| `control`, `etcd/tests/restores.rs` | A real etcd of one member and of three, started from a copy twice. A late grant. An election under 19 running nodes, and how much it writes |
| `testing/cluster`, `etcd_copies.rs` | Real nodes, an old disk, and copies of one member and of three. Both fail with the programs of 4caf4877 |
| The independent check | `old_etcd --how restored,old` and `forgotten_muster --how restored` were marked as losing commits, and pass |
