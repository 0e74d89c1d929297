# `id-listed-twice-expires-early`: after `track-ids`, an id was forgotten within its period

Found by an AI model that tested the system and had not written it. It is [`track-ids-lists-twice`](track-ids-lists-twice.md), found a second time, and that page has the cause, the fix and the tests.

Here ids were kept for 24 s, and a reward was paid again after 10. The case that first showed it now passes.
