# backup-follows-every-log: a backup could not keep up with a busy world

Fixed. No backup was wrong.

One thread fetched every cell's log until the last scan ended, kept it in the backup's folder, and replayed it. Extrapolated from 15,000 tasks a second, it fell behind at about 400,000.
The command also held two files for each node, and did not raise its limit on them.

A backup now [cuts first and copies later](../195-cut-first-and-copy-later.md), and raises that limit. `a_slow_backup_keeps_its_moment_though_every_replica_has_long_dropped_that_log` shows that it needs no log after its cut.
That test was written with the new design, and has not been run on the old one.
