# A quota threw a service's answer away

Found by an AI model that tested the system and had not written it.

## How it showed

A player's calls had filled a quota of 20 timers. The service answered each with 200 and 2 KiB. Each call was sent again every 11 s, and ended as `Unknown`.

## Cause

The answer is stored in the second task's timer, which counts by its size. The quota refused `$report_call`, and the node ignored the rejection.

## Fix

A quota counts what the runtime's own tasks store, and refuses none of them, as for hooks. A node logs a claim or a report that has failed.

## What it cost

An account may be over its quota from an answer until the task that takes it has run.

## Tests

`an_answer_is_taken_though_it_is_larger_than_its_callers_quota`, on a real node, failed before the fix. In the case that first showed it, all 20 calls are now answered, each at its first try after the service is back.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester who had not written the fix reran the case that first showed it, once, on the merged programs: 20 calls were answered in 20 tries. There was no time to try a new way of breaking it.
