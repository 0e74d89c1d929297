# `upgrade-doubles-an-ids-life`: after the upgrade, a new id was kept for two periods

**Fixed.** It was found by an AI model that tested the system and had not written it. No release had it.

An account had an id from 298533c1, and used a new one after the upgrade. With a period of 20 s, that was kept for 43 s. The old build's timer, up to a period away, was taken for a running clock.

A task with an id now replaces such a timer: see [`jumps-forget-ids`](jumps-forget-ids.md). The test is `a_new_id_does_not_wait_for_the_timer_that_format_7_has_set`, in `crates/api/tests/handlers/dated_ids.rs`.
