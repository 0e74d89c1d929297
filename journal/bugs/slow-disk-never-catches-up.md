# slow-disk-never-catches-up: a node with slow syncs never counts as caught up

**Open.** Nothing is lost, but one more death stops the world. It was found by an AI model that tested the system and had not written it.

## How it showed

Under a load of 460 entries a second, n3 rebooted with a disk whose syncs took 250 ms. It applied every entry, a steady 0.2 to 0.4 s late, and was unready for all of 30 s.
So it had no vote, and n1's death stopped the world. With syncs of 80 and 150 ms it stayed unready too, but the world outlived the death.

## Cause

A replica has caught up when it is within 64 entries of its leader (`NEARLY`, in `replica/src/steward.rs`). A busy leader writes those in 130 ms, and a follower lags by one or two syncs.

## The cure to try

Judge by time: a replica has caught up if it has all that had committed a second ago, and its lag does not grow. Keep the strict rule for handing over the lead. None of this has been built.

## Test

[Its case](../../testing/open-bugs/cases/slow-disk-never-catches-up.py) is expected to show it, in `make test`.
