# `watcher-in-debt`: the limit on pushes disconnected an honest watcher

## How it showed

We attacked the fix of [free-bytes](free-bytes.md). A player with a signed token watched 200 objects of 200 KB, on loopback. It was disconnected twice, and had all its values after 27 s. A small watch that it started next took 6.7 s.
Without the limit it had them all within 3 s. It was never released.

## Cause

While a connection was over its limit, its values piled up. Once it had paid, the gateway sent all of them in one round. That was more than the 16 MiB that a connection may have unsent, or else a debt of many seconds.
By reading, a client whose link had stalled could be overrun in the same way before that fix.

Messages were held back for the same debt. An inbox keeps only 64 KiB, so a watcher could get gaps that no message had caused. That was only read.

## Fix

- One poll sends a connection about 256 KiB of values at most (`gateway/src/audiences.rs`). Its socket and its limit are looked at before the next.
- What it has gone without for longest comes first. Otherwise two objects that keep changing would take every turn.
- Messages have a limit of their own, and do not wait for the values' debt.

## What it cost

A connection may be pushed 2 MB a second of values, and as much again of messages. Each value that is sent costs one more lookup in a table, which was not timed.

## Tests

The first three are in `crates/gateway/src/tests/`, and each failed with its part of the fix taken out. The last is in `crates/node/src/players/conduct.rs`, and has no form without the fix.

- `a_watcher_that_is_far_behind_is_not_sent_everything_at_once`
- `a_watcher_that_cannot_keep_up_is_shown_each_object_in_turn`
- `a_client_that_has_had_too_many_watched_values_still_gets_its_messages`
- `watched_values_do_not_use_up_what_is_allowed_for_messages`

The first case was run again. The player kept its connection, and got each value once, at the rate of its limit, within 21 s. The small watch took 14 ms.

## Attempts to break it

Its author tried first. A watcher of 256 values of 260 KB kept its connection too. Tidefall's `crowd` passed its check, with its watchers' values within 100 ms.

A second AI model went for the order of turns, which all who watch an object share. Two connections watched ten and five of the same large objects, which all changed at every tick, and had room at 28 different pairs of rates.
Neither was shown an old value, and each was shown every object within any four times as many values as it watched: `watchers_of_the_same_objects_who_stall_at_different_times_are_each_shown_them_in_turn`. It fails without the order of the fix. That was a gateway alone, with no sockets.
