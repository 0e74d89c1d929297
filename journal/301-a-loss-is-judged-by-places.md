# A loss is judged by places in the cells' logs

## The problem

[The last design](285-evidence-of-a-loss.md) let a folder that had caught up settle "all earlier runs", and only the clock said which were earlier. Three fixes had each narrowed that, and four expected failures were left:
a slow clock [hid a return to an old disk, or marked a new one](bugs/slow-clock-misorders-disks.md), and a restored etcd [condemned disks that were newer than it](bugs/old-etcd-condemns-new-disks.md).

## The design

A cell's log has an order of its own. So a witness keeps one record for each cell: the name of the last write with entries, and the term and index at which it ended (`store/src/lineage/history.rs`).

- A folder *has* a record if it has been through that write, or if the record is not beyond its *bound*: where its log ended when a leader counted it as caught up.
- Only a folder that has a record replaces it. Any other can raise its place, and then drops the name.
- A folder is marked for just the cells whose records it lacks.

An old witness then says something true and weak. Gone are the epochs, `clock_us`, the flag `is_unchecked`, the strays, the mask of 64 cells and the limit of 32 ends.
A milestone still has a time. It can end a proof, which costs a catch-up, and never marks a folder.

## Attacks on it

**Old disks catch up with each other.** With no witness, a majority of old copies goes on in a later term, so its places pass what it lacks. If every catch-up moved the bound, a witness that returned would be ignored.

| when a catch-up moves the bound | what goes wrong |
|---|---|
| Always | The above. A lone node is its own leader, so any two starts would excuse any copy |
| Only a follower's | The followers of an old majority are excused, and only their leader is marked |
| Once in each run, unless a muster gave the vote | Disks that return to machines which they had left are proved, and need no muster |
| Once for each identity, unless a muster gave it the vote. And the first time that a folder has the cell | **Built.** See below |

The first three were rejected by reasoning. A replica already stored whether a muster had seated it, as its floor, so this needed no new state there, and a kill at any moment loses nothing.
What is left: once an old majority has served, each of its nodes that later reboots by itself is taken in by a running group, and is excused. The loss has been served by then. Format 8 still raised a late alarm there, if the clocks were right. That has since been [cured](bugs/old-majority-excuses-itself.md#fix).
The other way round, an old copy that a muster has mended is marked by a witness that returns, and catches up again.

**A follower's end moves back** when its tail is replaced. So the name is tested first, and the place only if that fails.

**A cell that had left before the disk came** has no bound there, and an old etcd names it. That once [cost sound disks their proofs](bugs/retired-cell-marks-a-sound-disk.md). Nothing in the store tells it from a cell that came after an old copy was made.
So the folder is marked for that cell alone, and keeps its lineage if it has nothing of the cell: a muster treats an empty replica as one that lacks writes anyway. The mark goes as soon as the node's other replicas are counted.

**A cell that has left** must still count against an old copy that has it, but claims must not grow for ever. The last 16 keep their records.

**A claim of any size does not fit in one write** that a kill cannot tear. Two whole copies, written in turn, were the plan. But a damaged newer copy would then let the older one vouch for a disk that lacks a write.
So the head stays single, and points to the claim, which is written beside the last one (`lineage/note.rs`).

Marks are set for each cell, and still end together, when every replica has caught up. To end each by itself would change what a muster may rely on, and no bug needs it.

## Wrong guesses

`store/tests/evidence.rs` found two, beyond its usual 60 seeds.

| seed | the guess | what happened | now |
|--:|---|---|---|
| 950 | Two records that a folder lacks, of different runs, are safely joined by dropping both names | The right folder was marked, after an etcd had been restored under an empty one | The further place is kept, with its name |
| 2544 | A folder can drop the record of a cell that it does not hold, once it has that record | An empty folder whose loss had been accepted erased etcd's evidence | It is kept until the folder has caught up |

## What it cost

- The code did not shrink, as we had hoped. It has about 340 more lines. The rule itself is as long as before, and [reading two earlier formats](302-earlier-witnesses.md) takes 256 lines where one took 108.
- A sync makes two writes to the note in memory, where it made one. A write of entries has about 30 bytes for each of its cells, where it had about 50 in all. The effect on speed was not measured.
- A milestone has about 45 bytes for each cell, where it had 35 for each of at most 32.
- The history is written once more for each replica that catches up under a new identity.

## Tests that changed

| test | change |
|---|---|
| `evidence.rs` | It logged every entry at term 1 and index 1, and left out a folder that began with a wiped etcd, and any entry after a clock had gone back. Each cell now has a true log, with tails, partial copies and catch-ups. Nothing is left out for etcd or for clocks, and etcd is also restored under a running node. Its 16 lives never reach the limit of 1,024 runs, beyond which only the bounds count |
| `losses.rs` | Two disks that logged the very same entries stood for an old and a new one. Each write now goes further. A catch-up also tells the store of its replicas, as a node does. The store has no clock to set, so a slow one shows only in the milestone's time |
| `a_folder_that_has_caught_up_while_etcd_was_away…` | It no longer asserts that the store has a loss to review, which was the flag that is gone |
| `that_return_is_noticed_though_31_other_cells…` | It is one test with the expected failure for 32, and also tries 300 cells |
| `a_claim_is_read_back_from_the_longest_note…` | Its successor has claims of up to 5,001 cells, and a kill between the two writes. Real notes of format 8 take the place of the short form, which no release wrote |
| The tests of `etcd/milestones.rs` | Their milestones have a claim, since one without is now of an earlier format |
