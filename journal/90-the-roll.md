# etcd says whom a muster must hear

## The problem

After a power cut no replica can prove that its disk is current, so they hold a muster: everybody who might have the last commit reports, and the best log
wins. But replicas move between nodes, and the muster learned *who* might have a commit from the very disks that it did not trust. That lost a commit four times
([79](79-seats-that-move.md)), and each time we added a guess. A review by an AI model then staged a fifth: a hello that arrived some seconds late stood in for a node that was cut off.

The same review found two ways to stop a cell for good with two healthy disks: kill one node and restart a second, or let slow disks provoke a muster and crash one node during it.

## The old rule and the new

| | until 994c586 | now |
|---|---|---|
| Who must be heard | The newest membership on any disk, the changes pending in the best log, witnesses of the last muster, learners that those would miss, and the nodes of the newest map, if some membership is as new as the one that map was planned from | Everybody on the roll in etcd |
| How it is kept true | Three more rules on when a replica may be erased, and when a node may leave | A node goes on before it is counted, and off after the cell has committed that it is not |
| Rounds | Report, roster, confirm, found | Report, a compare-and-swap in etcd, found |
| When a muster is called | When there has been no leader for 12 election timeouts, or at once if too few identities live | Only if no replica could win an election |
| A process restarts | It loses its vote until a majority takes it in again | It keeps its vote, if its machine [proves the disk current](91-proving-a-disk-is-current.md) |
| One node is dead, and a second reboots | Waits for the dead one | Goes on, if the first has been dead for about six seconds |
| All reboot while etcd is down | Goes on | **Waits for etcd** |
| The five losses, in [the model](../testing/model/README.md#the-five-losses) | Each is found, under the guess of its day | None can follow from the same steps |

## What we considered

**Keep guessing, with one more rule.** The review came with a three-line cure. We had made such a cure four times.

**A rule without etcd:** a node leaves only when all the others have synced who replaces it. That holds for one move. After two, the nodes that have left can come back with old
disks, which is no fault since they hold nothing, and outvote the one that remains. Something that does not forget has to be asked.

**Vote a silent replica out within seconds.** It lets two nodes muster without the third, but it opens a worse window than it closes. Pause one node for ten seconds, kill a second, and
resume the first: plain Raft goes on, and a cell that has voted the first out is stuck for good. So a silent node *keeps its vote, and is merely not asked*. To Raft that is
packet loss, so its proof is untouched. When the node is back, etcd enrols it, and it counts at once, with no leader needed. We did not build the loser: the scenario
`a_node_that_is_off_the_roll_can_stand_in_at_once_for_one_that_dies` is the case against it.

**Read the roll, then confirm that all are still waiting** (2a85521). It worked, but we could not stage an execution in which the round of confirmations mattered,
just as the review could not. A compare-and-swap on the roll's edition does the same job with two messages fewer, and its absence is caught.

**Make the muster harmless to a healthy majority** by keeping the old identities until it is over. That is two-phase commit, and blocks in the same way. It is simpler not to call one: the
hellos say exactly whether some replica could win an election.

## What we got wrong

- We ignored the *answers* of nodes off the roll. The model showed one acknowledging an entry, losing its disk and being enrolled again before the acknowledgement arrived. Now they are not *asked*.
- Without the confirmations, we argued on paper that naming each replica's identity in the call was enough. The model found two leaders, with no disk fault at all: a node reports, restarts, and is
  promoted by the old group before the others have reported. The call now names the end of each log as well.
- While it waited for etcd, the caller kept the others waiting by repeating its call under their new identities. A late copy then ended an identity that had gone to work. One seed in about 10,000 showed it.
- At first only nodes with a seat could be enrolled again. A node that came back just after its seat was given away could not have stood in, though it still had its vote.
- A muster on a roll that had just changed could never be granted, and still held its replicas for three seconds. It now ends as soon as they see the new edition.
- A muster gave a vote to every empty disk, so that a newcomer later looked like a lost disk. Now one votes only if there is no majority without it. Our first form of that change had two faults, which an AI model found by reading and no seed did:
  it could go on after a majority of disks had been emptied, and it miscounted the majority in a cell of five.

## Rules that nothing needed

The review took five rules out without the simulator noticing. Four belonged to the old muster, and have gone with it: pending memberships, witnesses, the round of confirmations, and syncing
before confirming. Each rule of the roll has a planted bug, which a staged scenario catches. Random seeds are much weaker here:

| planted bug | caught by, of the first 2,000 seeds with plots |
|---|--:|
| `trust-old-roll` | 11 |
| `strike-on-old-report` | 5 |
| `grant-old-petition` | 3 |
| `heed-old-wish` | 2 |
| `count-off-roll`, `forget-vote` | none of 1,000 |

Two of them, `heed-old-wish` and `strike-on-old-report`, are caught by an invariant, that no leader counts a node which etcd has struck off, and not by a lost commit. The model shows the loss.
That the call names each log is pinned only by the model.

## What it costs

A muster needs etcd and its planner. A death costs two writes of the map, and a return one. The window that remains is the first limit in [guarantees.md](../docs/concepts/guarantees.md#what-keeps-working).
