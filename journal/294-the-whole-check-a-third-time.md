# The whole check from outside, a third time

An AI model that had written neither the check nor the runtime ran it on aef51a5a, for the first time since [page 291](291-the-whole-check-again.md).

**Of 263 lines, 261 passed, two showed the open bugs that they are marked with, and none failed.**

`SEED` was 930000, with ten runs at a time, a release build and the folders on disk. The machine was shared, with a load of 56 to 413 on 32 cores. It took 52 minutes, and there were 8.3 million commits.
The marked lines are 930122 for [memory-goes-back](bugs/memory-goes-back.md), and 930153 for [death-and-reboot](bugs/death-and-reboot.md).
The lines that had failed for [waits-after-a-wipe](bugs/waits-after-a-wipe.md), and those for which we blamed the machine, passed with their new seeds. That does not show that they cannot fail.

A first start was stopped after a minute, with one line passed and none failed. Its shell had left SIGINT ignored, which would have spared the commands that the check interrupts. The seed stayed the same.

## The check that was changed

This was done before the series. A tester's run of `operate.py`, with seed 888005 on 7795c6e4, had failed `messages`: a listener's inbox did not end beyond the skip of the restore.

**The judge was wrong.** That inbox had three entries, which all came, and none after the restore. [The protocol](../docs/reference/protocol.md#channels-and-direct-messages) has numbers jump "at the next entry".
The gateway has waited for one since 975de5b7, so that a cursor keeps its meaning if the world is given up for another backup. The series of page 291 ran before that. The manual of 298533c1 promised no gap: it had clients discard their cursors after a restore.
A listener that starts without cursors is put beyond the skip, so the judge failed only by chance.

Now a listener may end before a skip that nothing follows, and a gap across such a skip is an error. All else is demanded as before.
`planted_operations.py` has a new anomaly for each side: `skip_too_soon`, and `nothing_after_the_skip`, in which an entry follows and never comes.

The tester's record passes, as did three new ones: of a restore, a recovery and the features. All anomalies that were planted in the four were caught: 31, 31, 9 and 52.

## What it does not cover

The runtime changed after aef51a5a, for cursors that another world took back, logins that are put off, and skipped defaults. **The series has not run with those changes.**
