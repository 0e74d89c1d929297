# The pace of rebuilding, and holes in the evidence

A review by an AI model found that a lost zone was rebuilt four replicas at a time however large the cluster, that the random fault tests no
longer struck during a rebuild, and that some rules could be taken out without any test failing.

## The pace

A rebuild loads two machines: the cell's leader, which sends, and the newcomer. So the limit of four is now for each node, in each
direction. No node does more than one could have been given before. The planner starts all that there is room for in one change of the
map, and begins with the cells that have the fewest live voters.

One zone of three is lost. Rounds are from the planner's tests, with four cells to a node. The other figures are from the simulator, with
one nearly empty cell to a node, so they show the shape and not a real duration.

| nodes | 12 | 99 | 399 |
|---|--:|--:|--:|
| rounds, before | 12 | 99 | 399 |
| rounds, after | 2 | 2 | 2 |
| changes of the map, before | 12 | 99 | 399 |
| changes of the map, after | 1 | 1 | 1 |
| simulated seconds, before | 1.2 | 10 | 40 |
| simulated seconds, after | 0.2 | 0.2 | 0.2 |

The simulator's planner makes one change every 100 ms, and that, not the limit of four, is what set the old seconds. These figures
predate the cells' rolls. With them the map marks a node as away first, so the count includes the second's wait for it: 1.1, 1.2 and 1.2 s.

**When the best newcomer is busy,** the planner could wait for it or take the next best. A spare is always the best, and the old planner gave
a single spare all 396 replicas that a cluster of 99 had lost. Waiting would have kept that, and the old pace with it. Never waiting would
scatter one lost node's replicas past the spare that is there for them. So it waits for a spare only while there is one for each lost node,
and it never takes a node that would crowd a zone more than the best would.

We did not try a limit in proportion to the cluster. It would let the whole allowance fall on one node.

## Striking during a rebuild

[The fault tests](24-fault-tests.md) stopped doing so in `cd6204d`, because a restart beside a lost node stopped a cell, as documented.
That gave up too much. Pauses and cuts are always within the promises, and so is stopping a node whose cells keep their majorities, as the
newcomer's do. A rebuild begins about 15 s after the loss, so the blows wait until the nodes show one.

With only `never-returns` and `mid-snapshot`, 240 s of seed 1 passed, in a debug build on a busy machine. Nine episodes of each landed
11 blows during rebuilds and 17 during snapshots, of all four kinds.

## Reading in pieces

Seed 2750100367 failed because the simulator read all the channels' lists in one reply, of 320,183 bytes. Reading them in several tasks
would have been less strict: the checker of messages needs one instant, and `durability` needs a read of each whole list. So one task still
reads every list, and reports its last 500 marks and a digest of the rest. Further tasks fetch the rest, which must match the digest. The
history then gets a read of the whole lists, with the times of that first task. Short of a collision of digests, that is the read that it had before.

The audit still reads each list in one reply. No seed has yet made a single list too long for that.

## A backup and a cell that the tool does not know

We set out to prove that the two refusals cover a closing cell. They did not. The second excused any cell that had been told farewell, but a
farewell ends only what is new. A closing cell may still have an object on loan, with changes that are not yet back, and it has no slots to be missed.
The backup would hold the lender's old value. We staged the missing refusal, and not the torn backup.

A farewell now excuses a cell only if the tool's layout says that it is gone. The argument that this is enough:

1. A cell that is gone in that layout had nothing left before the cut, since the list of cells is the same before and after it.
2. Call any other cell that was not copied *unknown*. The layout does not have it, or has it as still being founded. It began with nothing, and
   slots, objects and loans come only by letter.
3. So if an unknown cell has anything at the cut, some letter was the first to reach one, and came from a cell that is copied or gone.
4. It was not one that is gone. That cell dealt with the unknown one after its founding, so every layout in which the one is gone has the
   other as founded. This takes layouts to follow one another in a single line.
5. So it was a copied cell. A letter that is taken before the cut was posted before it, so that cell's books count it, and the backup is refused.

The price is that a sound backup is refused if a cell came and went unknown to every node that gives the tool its layout.

## Five rules that nothing guarded

| planted bug | in random seeds, at least | in its scenario |
|---|---|---|
| `task-after-resume` | `resumes`, in 8 of the first 67 | `resumes` |
| `forget-ids` | `once`, in 8 of the first 13 | `once` |
| `task-out-of-turn` | `once` or `busy`, in 5 of the first 200 | `once` |
| `receipt-before-commit` | no progress, in 8 of the first 88 | `durability` |
| `checkpoint-while-listing` | `durability`, in 5 of the first 141 that reshape | `serializability` |

**The fence round an old connection** went unnoticed because of our client's good manners. After a resume it sends its unanswered tasks again, and
a task that the old connection ran then looks like one that the new connection ran. In a quarter of the seeds, players now give such tasks up
half of the time. The history records each resume, and `resumes` fails if a task from its `next` on runs without a later copy.

**A gap in a session's numbers** is refused twice, by the gateway and by the cell. With only the cell's rule out, 300 seeds passed, and so did the
scenario: the gateway never sends such a task. The planted bug takes out both. We keep the cell's, which is one comparison, because the
session's books would be wrong without it if a gateway ever erred.

**A receipt before the commit** loses a letter, which stops an object for good and gives no wrong answer. The exception is the receipt for a
revoked copy. In the scenario a deposed leader gives it, while its successor goes on reading the copy.
