# Renewals of watches kept a timer from firing

The simulator found this, with the seed `plain+watchers/73170`, once other fixes had changed that seed's course.

A cell had one place for jobs that need other cells, and renewals of watches kept the queue for it jammed. By the trace, a timer's alarm came at ever longer intervals, and never got in within 100 s.
Our first guess was the new line behind reservations, but the trace showed only watches.

An alarm that finds the queue jammed now goes in before the first watch there. That costs a watch one more turn. Players' tasks are still refused by such a queue, and sent again.

`every_seed_that_ever_failed_passes` failed before. Nobody else has tried to break the fix.
