# An answer was lost if the try outlasted the node's session

Found by an AI model that tested the system and had not written it.

## How it showed

With `--session-ttl-ms 4000`, a service answered 200 after 8 s, five times in 45 s. The second task never ran.

## Cause

The node's own session expired during the try, and the report went with it.

## Fix

A report that gets no answer, or `unavailable`, is [sent again in a new session](dead-cell-stops-others-calls.md). Keeping the session alive more often would have cured only this one way of losing it.

## What it cost

Nothing.

## Tests

`an_answer_is_taken_though_it_comes_after_a_sessions_time_to_live`, on a real node, failed before the fix. In the case that first showed it, the service now gets the call once, and the answer is taken.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester who had not written the fix reran the case that first showed it, once, on the merged programs: the service got the call once, and its answer was taken. There was no time to try a new way of breaking it.
