# unasked-node-erased: after `recover`, a node that it had never heard of was erased, with the last commits

## How it showed

On real processes, in a test of what [moved-seat-forgotten](moved-seat-forgotten.md) had left. Two seats move to new nodes, n4 and n5, which commit and are switched off. etcd is wiped, n1 gets an old disk, and the map that is put back lacks both.
The cells wait, and an operator runs `recover --accept-data-loss`. It goes on from the old disks. When n4 was started again, it erased its replicas within a second. Nobody had named it in `--lost`, and nobody could have.

For such a cell `recover` also said: "a majority is left. Nothing is lost, unless a disk is an old copy". That is true to the letter, but the cell was waiting because a disk may be just that.

## Cause

A cell that `recover` had released told every replica of an earlier era to erase itself. That is right only for those that the operator gave up. n4 put its map back, the two maps were joined, and so the cell learnt where to tell it.

## Fix

**An era's origin says whom it may erase** (`cell/src/era.rs`, `replication/survivors.rs`): the nodes named in `--lost`, and any log of the survivors' era that is no further on than theirs was, and [is shown to be part of it](recover-erases-by-position.md). A replica of an earlier era stops, and asks.
Unless it is one of those, it gets no answer, keeps its data, and says so in `status`. The cell goes on. No map has a part in this.

- A leader no longer dismisses a replica of an earlier era merely because it has no seat.
- A retired cell cannot be asked. So the map remembers the last era of each recovered cell, and a replica of another era is kept when its cell is gone (`node/src/replicas/driver.rs`).
- Two maps are not joined if one has recovered a cell, and the other has a holder of that cell whose name the first has never known (`check_recovery_knew_of` in `control/src/descent.rs`). The node stops with `parted ways`, and keeps its folder.
  That was the first fix.

The operator [chooses a side](../../docs/operate/recovery.md#when-etcd-has-lost-its-data). On a doubted roll, `recover` now says that all tasks since a move are lost if the cell has moved to nodes that are switched off.

## What it cost

- Such a replica needs an operator. So does a disk from before the last two recoveries, however little it has, a node that only an earlier `recover` named, or one of 06d371e's, and any node whose map names an unknown holder.
- By reading, its node may be given a seat in that cell meanwhile, which stays empty, and which a muster waits for.
- A replica that was given up is erased one tick and a round trip later, and only once it reaches a replica of the new era.
- The question carries the end of the log, in wire 8. The origin's new facts are stored among its eras, as numbers that no era can have, so the format is the same. The map has one more field, once a cell has been recovered.

## What is left

The cell still goes on without those commits, since the operator has said so. They can be had back only by giving up all that has happened since.

## Tests

- `scenarios/unasked.rs`. Five of its seven failed first.
- On real processes, `a_node_that_recover_could_not_ask_stops_and_keeps_its_data` failed first with three erased replicas. It ends by choosing the newcomers' side, and reads their commit back.
  `it_keeps_its_data_without_its_maps_too_even_that_of_a_cell_which_has_been_retired_since` failed first for the retired cell.
- `a_map_is_not_joined_with_one_in_which_recover_has_never_heard_of_a_holder` (`control`) has both orders, a long absence, and three pairs of maps that must still be joined.

## Attempts to break it

**A second AI model broke the first fix,** which only compared maps. A replica with the last commit was still erased:

- when it heard of the new era before any map stopped it, which is also how it goes if its map is lost or old, or its name has been given out again;
- when etcd had been restored in silence, and also when the replica was of an earlier recovery's era;
- while the cell was still held, as a replica without a seat;
- when the cell had been retired since;
- when it was the true disk of a node that had survived with an old copy. That broke a draft which gave up the survivors' nodes too.

The rest of the fix is theirs. 1,500 seeds with backups, `recover` or rollbacks passed with it, and so did the stages `second_recovery`, `rivals` and `lost_majority_returns`.

By reading, `check_recovery_knew_of` stops an honest node only if its map names a holder that the other has forgotten. That takes 1,000 later drains, or a drain in a history that etcd has lost. The node keeps its folder.

**A third AI model broke the rest twice.** Both are fixed, and each test failed first.

- **A blank learner stopped until it was restarted, and its cell stayed short.** It had a term of one recovery's era, and after a second a lost replica told it to stop. Its empty log was not of the survivors' era, so it got no answer.
  An origin now covers an empty log (`so_does_a_learner_that_was_still_blank_at_a_second_recovery`).
- **Joining two maps gave a retired cell the era of the history in which it still lived.** By reading, that history's replicas were then erased. It now keeps the era in which it was retired (`a_retired_cell_keeps_the_era_in_which_it_was_retired`).

An honest disk from before two recoveries stopped too, unless the second named its node. That is [fixed](kept-replica-blocks-a-seat.md#two-recoveries).

The rest was only read:

- The packed numbers reach neither `past_eras`, the map nor `Era::next`, which all go by terms. A second `recover` takes only the true eras of an origin, and a muster copies it whole. So an origin has one floor.
  A `recover` by 06d371e would copy the numbers into its origin, where they still give up only what an operator has given up.
- After terms have run over into the next era, a log that ends before that is not covered, and is kept.
- The floor goes by Raft's rule, and `--lost` gives up an id. Both were later staged, and [erased a last copy](recover-erases-by-position.md).

**A fourth AI model broke the second of those two fixes.** If the history that had retired the cell was over 256 writes ahead, its map was taken to descend from the other, so the two were never joined. If it had never recovered the cell, it had no era
for it, and by reading the other history's replicas were erased. Such a map no longer descends from one that has an era for a cell which it has none for. The same test now has that case, which failed first.
A fifth AI model tried it on 144 pairs of maps, with the cell living or retired, in three eras, and up to 257 writes ahead. Each descended from its own past, and after one join neither side would write again:
`one_join_settles_any_two_histories_of_recoveries_and_retirements`.

The fix for blank learners was only read. It erases no commit, since a replica that has stopped takes no appends. But a blank one asks only the node that it was first told of. If that dies before it answers, the replica waits for a restart.
