# An earlier release restored a backup that it could not read

Found by an AI model that tested the system and had not written it.

## How it showed

4caf4877 restored a backup of 298533c1, and opened the world. Tasks were then rejected as `wrong_type`.

## Cause

What is stored had changed, and the backup's format was still 1.

## Fix

New backups have format 2, which all earlier releases refuse. Both formats are read.

## What it cost

A backup from after the upgrade is no way back.

## What remains

Backups that 298533c1 has already made still say 1.

## Tests

`a_new_backup_has_a_format_that_earlier_releases_refuse` failed before. The restores of the backups of formats 5 and 7 show that format 1 is still read.

The script that showed it passes, with a small game of the same tasks in place of the new `bank`.

## Attempts to break it

An AI model that had not written the fix tried. It gave 298533c1 a backup that new nodes had written with `--shared`, and had the old program back a new cluster up. Both were refused, with the reason. A backup of 298533c1 with 34 pending calls, four erasures and unread events was restored whole by the new build. The new program makes no backup of an old cluster, but wrongly says that its cells have no leader (new-tool-calls-an-old-world-dead).
