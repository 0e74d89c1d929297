# On narrow links, a timer that prefetches much never runs

**Open.** Found by an AI model that tested the system and had not written it, in the fix of [prefetch-outlasts-its-deadline](prefetch-outlasts-its-deadline.md).

## How it shows

A timer that prefetched 120 objects of 1 MB had not run after 90 s, in 3 runs of 3 at 20 Mbit/s and 2 of 3 at 30. `stuck` said that one "cannot be reached". One by one, it read them in 32 s. At 50 Mbit/s it ran.

## Cause

Not confirmed. Answers to probes probably wait behind the copies, so a sound cell is taken for lost. A scene of two cells in which a letter arrived only every 3 s did not show it.

## The cure to try

Count arriving bytes as a sign of life, or keep fewer copies in flight. Neither has been built.

## Test

[Its case](../../testing/open-bugs/cases/prefetch-silences-a-cell.py) runs in `make test`.
