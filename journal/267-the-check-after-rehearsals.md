# The independent check after rehearsals and the new resending

**The changes of the runtime that this page tests were never merged, and the commits that it names for them are not in this history.**

A new leader now rehearses its tasks, letters are sent again by another rule, and batches go on beside a hot object. A model that wrote none of that repeated a small part of [the check](254-the-check-after-the-last-fixes.md).

**All twelve runs passed. They are 12 lines of 263, and none is of the final merge of those changes.**

They were release builds, three runs at a time on four cores, with the folders in memory. L*n* is the *n*th line of `runs.txt`, with the seed `SEED` + *n*. S*n* is that of `stages.txt`, with `SEED` + 100 + *n*.

| runtime | `SEED` | spread evenly | packed | commits |
|---|---|---|---|--:|
| 298533c1, before the changes | 381000 | L32 corrupt disks, L76 listings | L77 listings | 335,000 |
| a trial merge of 1efae32d, 93836a48 and b885cfd5 | 382000 | S174 and S176 storms, S180 a fast storm, S183 idle cells, L48 random faults | S175 storms, S178 splits, L53 features, L63 batches | 1,126,000 |
