# `upgrade-doubles-an-ids-life`: after the upgrade, a new id was kept for two periods

**Fixed.** It was found by an AI model that tested the system and had not written it. No release had it.

An account had an id from 298533c1, and used a new one after the upgrade. With a period of 20 s, that was kept for 43 s. The old build's timer, up to a period away, was taken for a running clock.

A task with an id now replaces such a timer: see [`jumps-forget-ids`](jumps-forget-ids.md). The test is `a_new_id_does_not_wait_for_the_timer_that_format_7_has_set`, in `crates/api/tests/handlers/dated_ids.rs`.

## Attempts to break it

An AI model that had not written the fix killed three nodes of 298533c1 that held 100 ids of 20 s for 20 accounts, and started this build on their folders. Ten accounts then used 30 new ids, which expired after 22.5 to 23.3 s. Their old ids went after 28 to 30 s, and the other accounts' after 44 to 45 s, since those start their period again when the old timer fires. None went early.
