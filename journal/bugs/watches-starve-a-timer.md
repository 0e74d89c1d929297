# Renewals of watches kept a timer from firing

The simulator found this, with the seed `plain+watchers/73170`, once other fixes had changed that seed's course.

A timer's job wanted to travel to the cell that had its objects. Renewals of watches kept that cell congested, and a job is refused rather than sent to such a cell. Its alarm came back at ever longer intervals, and never got through in 100 s.
We first blamed the queue for admission, and let alarms pass the watches there. The trace did not change by a byte, so that was undone.

An alarm that is ten seconds late now stays where it is and fetches its objects, if their cell is congested. That costs such a cell some loans. Players' tasks are still refused, and sent again.

`every_seed_that_ever_failed_passes` failed before. Nobody else has tried to break the fix.

## Attempts to break it

An AI model that had not written the fix asked three nodes for 12,000 watches whose rule takes a millisecond, so that they refused 14,409 requests. Through another node it then set 40 timers, on objects that had been written through the watchers' node. All fired within about a second. So it could not starve a timer on real processes, and that run never reached the new rule for alarms that are ten seconds late.
