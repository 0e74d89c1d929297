# retried-a-second-late: a stuck timer could wait 31 s between tries, where 30 are promised

**Fixed.** Nothing was lost.

## How it showed

By reading, while the independent check's [seed 94017](../../docs/internals/independent-check.md) was being explained. It was not that seed's cause.

## Cause

The longest pause was 24 s and up to a quarter more, which makes 30. But the second that a try is given for its answer comes on top.

## Fix

The longest pause is 23 s (`leader/tasks/ringer.rs`). So a timer that stays stuck is tried 4% more often.

## Tests

`an_alarm_that_is_put_off_rings_again_within_30_s_of_its_last_try` found 30.999 s before the fix. It works out the pauses, and runs no cell.
`stuck_timers_are_tried_every_30_s` runs cells in the simulator, and found 30.7 s with the old pause.

## Attempts to break it

Another AI model read it. The longest pause is now 29.75 s, whether a try gets no answer or is refused. That is counted from the refusal, so two tries can begin up to 30.75 s apart if the first took nearly a second to be refused.
The promise is about the pauses, and holds. The test does not cover how late a busy leader rings an alarm.

An AI model that did not write it then ran it in the simulator, with four seeds for each row, and watched each timer's tries for 100 s.

| stuck timers | longest time between two tries |
|---|--:|
| 100 and 1,000 that are refused, with their alarms in memory or on sheets | 29.75 s |
| 200, on disks that take 100 ms | 29.75 s |
| 40, some of which are tried in another cell than their alarms' | 29.75 s |
| 200 that need a lost cell. All ran within 29.6 s of its nodes' start | 29.75 s |
| 200, with the leader crashed every 20 s | 29.85 s |

The last row at first showed 55 s in two seeds. That went away when the leader was asked just before each crash: its list of tries dies with it. A leader that is short of processor time was not staged.

**One attempt broke the promise,** by another cause: [a clock that was ahead for a moment](pause-outlasts-a-clock.md).
