# empty-disks-while-regrowing: a recovered cell went on without commits whose only disks had been emptied

## How it showed

`recover` was put into [the model](../../testing/model/README.md#the-restart-rule), and the checker found four ways. In each, a cell is growing again after `recover`, and every disk that has some commit is emptied.
The cell should refuse to start. It went on without the commit. The first three were then staged in the simulator, and the fourth against the planner alone. None was staged on real processes.

| | what happens | cause |
|---|---|---|
| 1 | The lone voter proposes a promotion and then a task, and syncs both at once. The new voter gets only the promotion. The first disk is emptied | The task committed under the old membership, on one disk. The other disk says that there were two voters, so one empty disk looks harmless |
| 2 | The lone voter reboots while a learner lags, and the muster gives that a vote. The first disk is emptied | The muster's roster replaced the membership that showed one voter |
| 3 | A muster gives two learners votes, and the survivor misses the outcome. They commit, and both are emptied | The survivor's log said that the cell had not grown, and then etcd's holders are not counted |
| 4 | The same, and the survivor's report from before the muster is the first that etcd gets of the new era | The planner made that report's voters the only holders |

## Fix

1. A leader whose quorum is no majority of the seats proposes nothing behind a change of membership, until that is in force (`Replication::may_propose`).
2. A muster of such a group names one replica with the best log as its *anchor*: the roster is joint, and that is its one outgoing voter. The next muster refuses if the anchor's disk is empty, and otherwise names one again.
   The first leader ends the joint state as after any swap, by an entry that lies behind all those commits.
3. A log does not show that the cell is still short, if etcd has granted a muster since that membership.
4. The planner drops holders for a new era only on a report whose roll is no older than the last muster. Otherwise it only adds the voters.

None can lose a commit: the first delays entries, the second makes a quorum harder to get, and the rest only make a muster refuse more often.

## What it cost

All of it comes only after `recover`. No encoding has changed, and an earlier build takes the joint roster for a swap.

- Tasks wait for one commit at each change of membership, until the quorum is a majority of the seats again.
- After such a muster, the cell needs its anchor until one change has committed, and so [waits](waits-for-a-map.md) if that node must see a new map first and has no etcd. If its disk is emptied meanwhile, it waits for `recover`, even if another has all commits.
- [refused-again-after-recover](refused-again-after-recover.md#what-is-left) has a new case. Two disks that were given up are missed again, while they are still blank, if etcd has not heard of the era, or only from an old report,
  and a muster has been granted that the logs do not show.

## What is not covered

A disk that was emptied and has got only some entries back is an old one. If a majority are empty or old, [nothing can tell](../../docs/concepts/guarantees.md). That includes a survivor that lags, when the best survivor's disk is emptied.

## Tests

`lone_voter.rs` in the simulator has the first three, and a cell that goes on after the anchor's time is over. `the_first_report_of_a_new_era_drops_no_holder_if_it_is_from_before_a_muster` (`control`) has the fourth. Each of the four failed without its fix.
The model has the rules `change-before-tasks`, `keep-the-best-disk`, `short-until-mustered` and `drop-holders-on-fresh-word`, each with a test that takes it out. All of these have three seats.

## Wrong guesses

At first a muster named an anchor only if no second log was as good. With four nodes the checker emptied both of two such disks, of which one was no holder yet.

## Attempts to break it

None did. Cells of 2 to 5 replicas were recovered in the simulator, and given empty nodes, under the old names or new ones, amid random reboots and crashes. At some point a survivor was stopped. That test was not kept.

- On 400 seeds, the same 106 stalled with the four rules and without them. They waited for nodes that had been given up and never came back: [nobody leaves a roll while most nodes are away](../../docs/operate/recovery.md#the-procedure), and a survivor had rebooted. That is [reboot-after-recover](reboot-after-recover.md).
  Of 160 that lost a survivor at a random moment, 74 had a leader without it, and 70 without the rules.
- On 400 more, with outages of etcd too, the faults began only when nodes that do not come back had left the roll. All went on, and those of three or more replicas then outlived a survivor.
- The three scenarios fail without the rules. The tests of `recover` on real processes pass.
- From reading only: with one replica no rule applies. A leader is given no change to propose while another is pending, so no entry that is held back can lose its index. The code that adopts and ends a joint roster has not changed.
  An earlier build that calls a muster names no anchor, and so still has the bug.
