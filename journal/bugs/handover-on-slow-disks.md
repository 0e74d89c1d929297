# handover-on-slow-disks: handing over the lead fails again and again on slow disks

**Open.** Nothing is lost. It was found by an AI model that tested the system and had not written it.

## How it showed

Three nodes' syncs took 50 to 300 ms, by `--simulate-sync-ms`. One was killed, and started again. Tasks were `unavailable` in 5 to 14 of the next 30 seconds. With syncs of 20 to 80 ms, none was.

## Cause

The old leader gives a handover up after 300 ms, leads again, and is then deposed. By reading, a vote needs two syncs in a row, which outlast an election timeout that never grows.
If another node wins, `Steward::successor` hands over again, since it remembers no failure.

## The cure to try

Make no voluntary handover while commits take much of the election timeout. Back off after one that fails, and lengthen the timeout after each election that fails. None of this has been built.

## Test

[Its case](../../testing/open-bugs/cases/handover-on-slow-disks.py) is expected to show it, in `make test`.
