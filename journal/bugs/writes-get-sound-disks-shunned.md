# writes-get-sound-disks-shunned: an overload of writes gets sound nodes shunned

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

Three nodes were alike, with their disks in memory. After about 15 s of more large writes than they could take, two were shunned for `disk`, and stayed so while the load lasted. One run had 15 changes of leader in 80 s. The manual says that nothing moves while all machines are equally bad.

## The cause

A disk counts as slow if a replica has been ahead of its checkpoints for 5 s (`crates/host/src/checkup/`). That says which replica has the most to do, and not which disk is slow. The leader of an overloaded cell is always ahead, and so is a follower that is catching up.

## A cure to try

Compare how long the nodes take for the same writes, such as a sync or a megabyte of a checkpoint. That has not been built.

## Its test

[`writes-get-sound-disks-shunned.py`](../../testing/open-bugs/cases/writes-get-sound-disks-shunned.py) ends once one node is shunned.
