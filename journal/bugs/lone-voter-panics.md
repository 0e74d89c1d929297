# lone-voter-panics: a lone voter stood for election before its log was on disk

Found by reading the use of the `raft` crate. Nobody has brought it about on real processes, since it takes a learner with a later term.

## Cause

Raft asserts that a new leader's whole log is persisted. A vote request leaves only after the sync, which normally makes sure of that. A lone voter sends none.
So one that was deposed while a write took longer than an election timeout stood again, won at once, and panicked.

## Fix

A replica whose own vote is a quorum does not stand while it has entries that are not persisted. That holds for its ticks, and for a `MsgTimeoutNow`, which had the same panic.

## Tests

`a_lone_voter_that_is_deposed_waits_for_its_disk_before_it_stands_again` and `a_lone_voter_that_is_told_to_stand_waits_for_its_disk_too`. Both panicked without the fix.
