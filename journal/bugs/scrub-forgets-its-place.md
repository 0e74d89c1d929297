# A node that restarted often never checked its last files

Found by an AI model that tested the system and had not written it.

## How it showed

A node ran twice for 14 s of scrubbing, with a wrong bit 22 s into a pass. It never found that.

## Cause

The scrub began ten minutes after each start, at the first file, at 8 MiB a second.

## Fix

That of [ready-before-scrubbed](ready-before-scrubbed.md): every start reads all files before the node is ready. So no place needs keeping.

## What it cost

Nothing more.

## Tests

That page's test covers it. The script that showed it passes: the damage was found within a second of the first start.

## Attempts to break it

An AI model that had not written the fix tried. It flipped a bit near the end of the first or the last large file of a world of 360 MB, three times, and killed the node four times within 150 ms of its start. Each time the damage was found before the node was seen ready, and every object read back right.
