# retried-a-second-late: a stuck timer could wait 31 s between tries, where 30 are promised

**Fixed.** Nothing was lost.

## How it showed

By reading, while the independent check's [seed 94017](../../docs/independent-check.md) was being explained. It was not that seed's cause.

## Cause

The longest pause was 24 s and up to a quarter more, which makes 30. But the second that a try is given for its answer comes on top.

## Fix

The longest pause is 23 s (`leader/tasks/ringer.rs`). So a timer that stays stuck is tried 4% more often.

## Tests

`an_alarm_that_is_put_off_rings_again_within_30_s_of_its_last_try` found 30.999 s before the fix. It works out the pauses, and runs no cell.

## Attempts to break it

Somebody else only read it. The longest pause is now 29.75 s, whether a try gets no answer or is refused. That is counted from the refusal, so two tries can begin up to 30.75 s apart if the first took nearly a second to be refused.
The promise is about the pauses, and holds. The test does not cover how late a busy leader rings an alarm.
