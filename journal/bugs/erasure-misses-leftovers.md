# An erasure missed a removed topic's events, and a cancelled call

Found by an AI model that tested the system and had not written it.

## How it showed

A later backup had an erased account's event, after a release had removed its topic. It had the account's request, after an operator had cancelled the stuck `$call_due`.

## Cause

An erasure searched the topics of the build that ran it, and likewise the eyes of its spaces. A call is found only by its timer, and `cancel` deleted only that.

## Fix

The world stores a list of its topics, which each part adds to once. An account lists its eyes. Cancelling a call's timer ends the call as `Unknown`, so its second task still runs once.

For what format 7 has left, `mend` lists a topic, and deletes a call that has no timer. An eye that was opened in format 7, in a space that is removed before its account's erasure begins, is found once `mend` has [listed it](mend-leaves-an-eye.md).

## What it cost

Opening or closing an eye touches the account's object, if accounts are tracked.

## Tests

`an_erasure_finds_the_events_of_a_topic_and_the_eye_of_a_space_that_have_been_removed` and `a_call_that_an_operator_cancels_ends_as_unknown_and_leaves_nothing` failed before the fix.
Both cases that first showed it now pass.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester who had not written the fix reran the case that first showed it, once, on the merged programs: the later backup had nothing of the account. There was no time to try a new way of breaking it.
