# watches-of-a-fat-session: one player's watches had other players' tasks refused

## How it showed

On a `--secure` cluster of Tidefall, one account left 1,000 rejections of 1 KiB unacknowledged in each of 16 sessions, and then started watches at the rate that it may. Twenty honest players had 924 of 1,600 tasks answered,
with a median of 121 ms, and got `busy` 614 times.

## Cause

To put a watch to the game's rules, a cell decoded the watcher's whole session, of a megabyte, though it needs only the account. A connection may have eight such asks under way, so they filled the cell's queue.

## Fix

The identity is stored first, and a watch reads no further.

## What it cost

A session that has logged out, and whose `on_leave` has been put off, keeps its watches until its connection closes. No encoding changed.

## Tests

`a_watch_is_judged_without_reading_its_sessions_answers` failed before the fix. In a rerun of the attack, honest players had 1,495 tasks answered, with a median of 6 ms, and no `busy`.

## Attempts to break it

It was read, and nothing was found. A session that fc20509 stored also begins with its identity, and a key of another kind is never read as a session.
The independent check's stage `fat_session` was run, and passed. The attack with watches was not repeated.
