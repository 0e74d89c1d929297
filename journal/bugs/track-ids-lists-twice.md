# `track-ids-lists-twice`: after `track-ids`, a task with an id committed twice

Found by an AI model that tested the system and had not written it.

## How it showed

An operator ran `export --kind '$id' | track-ids`. A player used an id again after it had expired, and retried 6 s later. The retry committed too, though ids were kept for 16 s.

## Cause

The export has every id, so those that were listed got a second entry, under another time. That entry later deleted whatever had the key. An id that had gone was listed as well, which brought back the name of an erased account.

## Fix

The list is keyed by the id, so it cannot have one twice (`accounts/ids.rs`). `track-ids` leaves an entry as it is, and skips an id that does not exist.
The time could not go into the id's own object, which is the reply, byte for byte.

The old lists are moved into the new ones at each account's next expiry, where double entries become one.

## What it cost

Finding old ids now takes a pass over the account's whole list, 1,000 to a task. See also [`clock-forgets-ids`](clock-forgets-ids.md).

## Tests

`an_id_that_an_operator_has_listed_again_holds_for_a_whole_period_when_it_is_next_used` and `listing_an_id_that_has_gone_leaves_no_trace_of_its_account`, in `crates/unzoned/tests/kit/ids.rs`, failed before the fix.
`crates/api/tests/handlers/dated_ids.rs` starts from a double entry as 298533c1 wrote it. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reports this.

A game on 298533c1 committed 1,630 ids for four accounts, and `track-ids` listed them twice. After the upgrade no retry ran again, in three runs. One run went on for 90 s, with `track-ids` nine times more, an erasure and a killed node. All old ids expired, and ids with a period of 32 s held for 36 to 37 s, six times of six, also when they were used anew.
