# A restored world gave up its calls without a try

Found by an AI model that tested the system and had not written it.

## How it showed

A backup that was older than `give_up_after` was restored. None of its 10 pending calls was sent, though the service was up.

## Cause

A call was given up by the clock alone, when it fell due.

## Fix

It is given up only once a try has begun or failed after that time. With a patience of zero that is still the first try.

## What it cost

A call may be tried once more after `give_up_after`. If a service has forgotten the idempotency key by then, it may act twice.

## Tests

`a_call_is_tried_once_more_after_an_outage_that_outlasts_its_patience` failed before the fix. In the case that first showed it, all 10 are now sent.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester who had not written the fix reran the case that first showed it, once, on the merged programs: all 10 pending calls were sent. There was no time to try a new way of breaking it.
