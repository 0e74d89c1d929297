# `id-listed-twice-expires-early`: after `track-ids`, an id was forgotten within its period

Found by an AI model that tested the system and had not written it. It is [`track-ids-lists-twice`](track-ids-lists-twice.md), found a second time, and that page has the cause, the fix and the tests.

Here ids were kept for 24 s, and a reward was paid again after 10. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reports this.

A game on 298533c1 committed 1,630 ids for four accounts, and `track-ids` listed them twice. After the upgrade no retry ran again, in three runs. One run went on for 90 s, with `track-ids` nine times more, an erasure and a killed node. All old ids expired, and ids with a period of 32 s held for 36 to 37 s, six times of six, also when they were used anew.
