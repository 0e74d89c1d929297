# Renewals of watches kept a timer from firing

The simulator found this, with the seed `plain+watchers/73170`, once other fixes had changed that seed's course.

A timer's job wanted to travel to the cell that had its objects. Renewals of watches kept that cell congested, and a job is refused rather than sent to such a cell. Its alarm came back at ever longer intervals, and never got through in 100 s.
We first blamed the queue for admission, and let alarms pass the watches there. The trace did not change by a byte, so that was undone.

An alarm that is ten seconds late now stays where it is and fetches its objects, if their cell is congested. That costs such a cell some loans. Players' tasks are still refused, and sent again.

`every_seed_that_ever_failed_passes` failed before. Nobody else has tried to break the fix.
