# snapshot-slower-than-the-log: a large cell that logs faster than a snapshot is pulled leaves its replica behind

**Fixed.** It was found [by arithmetic](../188-limits-for-a-packed-cell.md), and staged in the simulator.

A snapshot was pulled at 64 MiB a second at most, and the log that is kept for it at the snapshot's size and 1 GiB. A packed cell can log more than that before the snapshot has arrived.
Now the leader marks a piece as urgent while it logs at over half that rate, and the next is then pulled at once. An operator's `--snapshot-rate` is still a strict limit.

`a_snapshot_keeps_pace_with_a_log_that_grows_faster_than_the_usual_rate_of_snapshots` stages it. It failed with the rule off, and with our first rule too. That compared what had been sent with what had been logged since the snapshot began.
So the first piece was never urgent, and each time the snapshot got ahead it rested for long enough to lose its log. We wrongly slowed the test's load at first. That has been put back.
