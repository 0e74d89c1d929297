# slow-disk-drops-wants: a task was `unavailable` though every cell was well

One of 3,000 new seeds failed on ead5dc2f: `storms+watchers/98929714`. After the faults, a task waited for an object of a cell that was in a storm, and was rejected at its deadline.

## The cause

The trace shows six wants for the object in three seconds, which reached its owner and had no answer. That cell's checkpoints were tiny, so it was often ahead of its disk, and such a cell dropped wants as if they were lost.
We did not confirm that it was ahead at each of the six moments. The rule is old. But since 99f25d0e wants are repeated up to 800 ms apart, so a deadline has a quarter as many chances.

## The cure

A want is queued like any other. The cell lends nothing while it is ahead, and looks again at each sweep. So any moment at which the disk has caught up will do.

The seed is kept, and passes. `a_want_that_comes_while_the_disk_is_behind_is_met_once_it_has_caught_up` tests the wait. It enters below the place where wants were dropped, so only the seed showed the bug.
