# `helper-threads-reserve-large-stacks`: under a limit on its data, a node died at every start

**Fixed.** It came with be51d757, and was in no release. No answer was wrong.

## How it showed

In the check from outside, `stage.py glutton --how refused --players 4` killed three nodes 3, 5 and 1 times, and then 4, 4 and 5 times. At most 2 are promised, and 92b0118b had 2, 2 and 1.

## Cause

The thread that drops a former leader's objects needs a stack of 256 MiB. The threads that file, send and ready the heap share its code, and got one too. A node that catches up files each cell's entries on a thread of its own.
So its data grew from 315 MB to 830 while it used 45, and under `ulimit -d` the next small allocation failed.

## Fix

Only the thread that frees has the large stack. The others see a game's objects only as bytes, and have 2 MiB.

## Test

That line of the check from outside.
