# writes-get-sound-disks-shunned: an overload of writes gets sound nodes shunned

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

Three nodes were alike, with their disks in memory. After about 15 s of more large writes than they could take, two were shunned for `disk`, and stayed so while the load lasted. One run had 15 changes of leader in 80 s. The manual says that nothing moves while all machines are equally bad.

## The cause

A disk counts as slow if a replica has been ahead of its checkpoints for 5 s (`crates/host/src/checkup/`). That says which replica has the most to do, and not which disk is slow. The leader of an overloaded cell is always ahead, and so is a follower that is catching up.

## What failed

The replicas of a cell can compare how long they take for the same writes. Three measures were tried, and the [patch](writes-get-sound-disks-shunned.patch) has the first two, one after the other.

- **Busy time for each byte.** It cured this bug, but [a far slower disk was no longer shunned](slow-disk-is-not-shunned.md). It was taken out again.
- **That, and how long the average byte waits for its sync.** On equal disks an overloaded leader's bytes waited up to 96 ms, and its followers' 20 to 60 ms. On a slow disk they waited 900 ms against 20. With a factor of four, all three sound nodes were shunned in one run on a very busy machine. With a factor of ten both cases passed once on real processes, but a slow leader kept its lead in two scenarios of the simulator. A leader takes no tasks while it is behind, so few bytes see a stall: with stalls of 480 ms they waited 80 ms, against 17.
- **The usual time of a sync,** which replicas already exchange. It was only measured. In an overload it differed tenfold between equal disks, as with 61 ms against 6.

## A cure to try

In the overload, a leader was mostly ahead of its checkpoints, and ahead of its log for under a fifth of the time. The slow disk was only ahead of its log, for 30 to 45% of the time. So compare disks only for checkpoints, and let a log that is often behind count as it does now. That has not been built.

Or also compare the quickest of the last 16 syncs, which took at most 9 ms in the overload and 150 ms on the slow disk. [That patch](writes-get-sound-disks-shunned-quickest.patch) goes on top of the first measure. Both scripts passed once with it. It has not met the two scenarios, and may miss a log that stalls on and off.

## Its test

[`writes-get-sound-disks-shunned.py`](../../testing/open-bugs/cases/writes-get-sound-disks-shunned.py) ends once one node is shunned.
