# simulated-disk-keeps-its-tenant: the simulator blamed a replica for its forerunner's writes

This is a bug in the simulator, and not in the runtime.

## How it showed

Six of about 17,000 new seeds failed with "a replica has two appends outstanding", or two writes to its store. The first was 377580824988.

## Cause

A dismissed replica can now [stay dormant](resumed-leader-forks-its-log.md), and start again on the same data with no crash in between. The simulated disk dropped the jobs of the stopped replica, but still counted them as under way.
The first guess was that a real node would have the same race. It has not: `Store::recover` waits for the writes of the replica before.

## Fix

The simulated disk ends those writes when a dormant replica starts (`Volume::vacate`). Both assertions are as they were.

## Tests

The six seeds are in `failed-seeds.txt`.

## Attempts to break it

A second AI model compared it with `Store::recover`, and saw all six seeds fail without it and pass with it. [The verdict](../bugs.md#since-fc20509) is that the simulator is as strict as before.
