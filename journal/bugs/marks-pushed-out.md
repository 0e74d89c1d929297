# marks-pushed-out: three moves of seats made a cell forget what would have shown a fork

Fixed for branches of different terms. Those of one term are not recognised, but are [preserved](snapshot-without-proof.md).

## How it showed

In the simulator, in an attempt to break the fix of [fork-across-terms](fork-across-terms.md). The replica with the lost commits was away while three more seats moved, with 17,000 commits after each. It was erased when it returned.

## Cause

A cell keeps 65,536 marks of dropped entries, and the oldest went first. Two logs were compared only at an index for which both had a mark.

## Fix

Terms only rise along a log, so a branch of another term needs no digest (`replication/marks.rs`). The first mark of each term is always kept, and those of the last 16,384 terms are not pushed out. A commit whose term is out of order with the nearest marks on either side shows a fork.

## What it cost

About 15 bytes in each checkpoint for each election, within the old bound. The encoding is the same. Terms whose entries an older build has dropped have no such mark.

## Tests

- `a_branch_is_kept_though_three_more_seats_move_while_its_replica_is_away` was an expected failure, and passes with the same steps and checks.
- `the_first_marks_of_the_latest_terms_outlast_all_others_and_show_a_branch_of_another_term`. Two older tests beside it now expect the first mark of a term too.
