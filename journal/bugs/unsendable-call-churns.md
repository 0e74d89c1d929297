# Calls that could never be sent were tried for a day

Found by an AI model that tested the system and had not written it.

## How it showed

A player gave 22,000 `%` to `segment`. 478 calls were accepted and none was sent. A node logged 24 MiB in the next 30 s.

## Cause

A request was measured before it was escaped, and a URL may have 65,534 bytes. The node tried again after any error. A call counted as one timer, whatever its size.

## Fix

`tx.call` builds the URL with the node's own code, and refuses it as `too_large`. A call for which no request can be built, as one that was stored before, ends as `Unknown` at once. A call counts one more for each KiB.

## What it cost

`tx.call` builds a URL. Large calls fill a quota sooner.

## Tests

New cases in `a_task_that_is_rejected_calls_nobody_and_nor_does_a_request_that_could_not_be_sent`, and `a_call_counts_against_the_quota_by_its_size`, failed before the fix. The case that first showed it is now refused. No test has such a call from before.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester who had not written the fix reran the case that first showed it, once, on the merged programs: the call was refused as `too_large`. There was no time to try a new way of breaking it.
