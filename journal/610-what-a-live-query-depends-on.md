# 610. What a live query depends on

## The problem

[460](460-live-queries.md) runs a query again when the bytes of an object that it has read change. Two things changed a reply without that, and left watchers on an old one for good:
[a leaf that split](bugs/live-query-misses-a-split.md), and [another build](bugs/live-query-outlasts-its-build.md).

The rule is now: **a run says all that its reply depends on, and a feed shows each of those.** The gateway only compares the two, and needs no order between runs and feeds.

## A leaf's stretch

None of the options that lost was built.

| option | |
|---|---|
| Follow the branches too | It would remove a rule. But a branch changes once in about 20 writes below it, and a market of 100,000 lots has a dozen. At 5,900 tasks a second nearly every query would run at every tick. 460 stopped following them for that |
| Store the leaf's upper bound | It is the next leaf's least key, which may name an erased account. Removing that key would have to write this leaf too |
| Put both halves of a split in new leaves | Nothing new is stored. But each split touches one more object, which a bulk task near its limit would notice, and a busy leaf would lose its place in its cell |
| **Count the leaf's splits** | Chosen. No task touches anything more, and an old leaf needs no migration |

The count is enough. A leaf's stretch begins at its least key, unless it is the first leaf, so the bytes show that. Its end moves down only in a split. A merge deletes the upper leaf, and no name is used twice.
The end can move up unseen, when the next leaf loses its least key. That harms nobody: a page that went beyond the old end has read the next leaf.

## The build

A permit holds in one process, and a process leads a cell for whole terms. So a reply depends on a cell and a term.

| option | |
|---|---|
| Run again on news of a new leader | News is a hint. It can be lost, and beyond `all_get_news` nodes only a cell's partners get it. A quiet query sends nothing that would find out |
| Run every query now and then | A quiet query would cost runs, and the wrong reply would last for that period |
| Run again when the feed to that cell breaks | A query may have no feed there. If it has, a reply of the old leader can arrive after the new feed has begun |
| **Replies and pushes carry the term** | Chosen. The gateway keeps a feed, empty if need be, to each cell that has given a reply. Every push is compared, so a late reply is caught by the next one |

A retired cell has no successor, and one that has lost its majority may never have. Both count as a new leader, the second after the 5 s at which a feed falls back on objects' homes.

The simulator had a test with two builds, which passed all along: its writers never rest, and one of its rules is a lease. The new one leaves the world alone after each round, and its rules read nothing.
