# `costly-arguments`: fourteen frames a second stalled Tidefall

## How it showed

One player sent `broadside` with 260,000 targets, the last of the wrong type, on 16 connections. Each took about 100 ms of a cell's thread, and honest players had 305 of
2,000 tasks answered. He kept to every limit. A review of fc20509 found it.

## Cause

Arguments were bounded in bytes and in depth, but a reference can take one byte. All were decoded before the handler could look at their number. On an error they were decoded
again, more slowly, to name the argument at fault. And the rate counted tasks, whatever their size.

## Fix

Decoding a client's arguments stops at 8,192 values, with `bad_arguments` (`depth.rs`). Plain numbers do not count, since they cost little and JSON has no other way to send bytes.
Arguments of over 4 KiB are not decoded a second time. Scheduled tasks have no such limit, so every timer that is stored can still be read.

The gateway counts each full KiB of arguments as one more task against the connection's rate.

## What it cost

A client can no longer send more than 8,192 references, strings or structs in one task. The rejection of large arguments does not name the one at fault. At the default rate, a connection can send about two of the largest frames a second. No encoding changed.

## Tests

In `crates/api/tests/handlers/arguments.rs`:

- `decoding_stops_after_some_thousands_of_values` counts what is decoded. It failed before the fix.
- `plain_numbers_and_the_arguments_of_a_scheduled_task_are_not_counted` guards against refusing too much.

The gateway's part has `a_large_task_gets_in_and_then_counts_once_more_for_each_kib`.

The first case was run again, in debug builds and with the limit on values alone. Honest players had 1,960 of 2,000 tasks answered, as many as with no attacker, and 99% within 13 ms.
With fc20509 they had 280.

## Attempts to break it

One account sent Tidefall arguments just under each limit, on a `--secure` cluster of debug builds on a crowded machine. Honest players had 1,180 of 1,200 tasks answered with no attacker, with a median of 4 ms.

| his tasks | connections | honest: answered | `busy` | median |
|---|--:|--:|--:|--:|
| 260,000 references | 16 | 1,160 | 0 | 7 ms |
| 8,000 references | 16 | 1,140 | 19 | 27 ms |
| 990 references | 48 | 1,164 | 0 | 24 ms |

So he can still keep a cell's thread busy, since the rate is for each connection, but the others are served. By reading, the size is charged after a task is let in, so the largest gets in at any rate.

By reading only. Stored timers are decoded without the limit, both when they are set and when they run. Numbers do count within a tagged or untagged enum or a flattened struct, which the documents now say.
They have to: serde buffers those before anybody knows whether a number is a reference.

An AI model that had written none of the fixes ran the review's scripts again on 06d371e, in debug builds on a crowded machine. Beside 16 connections that sent the largest frames, honest players had 1,960 of 2,000 tasks answered, with no `busy` and 99% within 15 ms. With no attacker it was 1,960 and 13 ms.
Large frames that are no new tasks were still free: [free-bytes](free-bytes.md).
