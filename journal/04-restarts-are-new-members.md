# A restarted replica is a new member

*Overtaken in part by [90](90-the-roll.md): a replica keeps its identity if its machine proves the disk current, and etcd says whom a muster must hear.*

## The problem

Raft assumes that a member remembers its votes and its log. A node that comes back with an empty disk, or with
last night's copy, has forgotten both, and cannot tell. It could vote twice in a term, or help to elect a leader
that lacks a committed entry.

## Options

1. **Trust the disk if it says that it stopped cleanly.** A copy of that disk says the same.
2. **Keep the Raft id, and add an incarnation number to every message.** The leader must then reset its record of
   the replica's progress, and void acknowledgements in flight, inside a library that has no such notion. That is
   changing a consensus algorithm, and its proof would be ours to redo.
3. **Never reuse a Raft id.** Each start makes a random one, joins as a learner, and is swapped for the old id by
   ordinary changes of membership. To Raft the old member has crashed for good.

We took the third: its safety is Raft's own. Votes need not even be saved. The old log is kept, as any prefix of
a valid log may be, so a restart costs three small entries a cell and no copying.

**The order of the swap matters.** Adding first makes four voters with a quorum of three, of which one is dead:
if the newcomer crashes again just then, one faulty node has stopped the cell. Removing first leaves two voters
with a quorum of two, which is what the cell had anyway. With five seats and one already vacant, removing first
would shrink the quorum to two. So a dead voter is removed first only where the quorum stays a majority of the
seats. We first applied the same order to moving a live replica, which was wrong: it gave up a working vote for
nothing. A live voter now leaves after its successor is promoted.

## When nobody is left to let them in

After a power cut every id is gone. The replicas then hold a muster, and it needs all of them, since any one may
be the only intact holder of the last commit. Three drafts failed on paper:

- **One round: all report, and the best log leads.** Two musters can interleave, each using a report from an
  incarnation that has since been replaced. A group founded by the first commits, and the second then founds
  another from stale reports. A second round, in which all confirm the full roster, shows that they were alive
  at one moment.
- **The best log becomes the only voter, and the others join as usual.** Tempting, as it reuses the swap. But
  that replica commits its tail alone, and an old copy of its disk could later found the cell with no one else.
- **No caller: all gossip until their views agree.** A late message can flip a view, so that one id ends up in
  two rosters. Now each id is made for one muster, and the lowest seat calls it.

The muster chooses no leader. It sets a floor, the end of the best log, below which nobody gets a vote, and an
ordinary election follows. [The model](../testing/model/README.md) checks it, and finds each failure when a rule is taken out.

## What it costs

If one node of three is dead and a second restarts, the cell waits for the first, though two disks are there.
We cannot tell that case from the one in which the second disk is old.
