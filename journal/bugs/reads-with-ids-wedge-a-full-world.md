# reads-with-ids-wedge-a-full-world: ids and logins used up a full disk's reserve

A model that had not written the code found it in [the account of a disk](../630-one-account-of-a-disk.md), before that was released.

## How it showed

A world had stopped growing on disks of 50 MB. Players went on with tasks that wrote nothing, but had ids. Within 30 s no node logged anything, so nothing could be read or deleted, also after a restart.
New players who only logged in did the same. `status` said that all nodes were ready.

## Cause

The check for room left out the object that keeps an id, and the first 1 KiB of its reply. It let every hook add 1 KiB, and never looked at new sessions.

## Fix

- An id and its reply count like any other write. A refused task leaves no id, and a repeat is answered before the check, so each id still takes effect once.
- A new step, `Closed`, begins at half a reserve beside the room for the largest merge. There no player's session is opened, and hooks and players' built-in tasks may add nothing. `on_leave` may add as much as its session frees. Operators still log in.
- `status` names each node whose disk is full.

To stop logins as soon as the reserve is touched was weighed and dropped. Rewrites alone take a full world there, and its players could then not come in to delete.

With ids, the script now has all 1,312 deletions and reads answered. **With logins it still fails,** since it wants new players to get in after some 12,000 others have. The node stays at 3.2 MB free of 40, where it can log,
and players are kept out until sessions expire or an operator deletes something. Any room for logins can be used up by logins.

## What it cost

A full world refuses a read or a rewrite that has an id, and a deletion that frees less than its id takes. It can refuse players' logins. A disk on which the largest merge does not fit refuses logins and rewrites, however much is free.

## What is left

By reading, replies that a session keeps until they are acknowledged are not counted. Only the number of sessions bounds them.

## Tests

`reads_with_ids_are_refused_before_their_ids_fill_the_reserve`, `logins_are_refused_before_their_sessions_fill_the_disk` and `logins_and_rewrites_stop_while_the_largest_merge_still_fits`.
