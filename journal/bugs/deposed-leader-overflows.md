# `deposed-leader-overflows`: a long linked list ended each node that lost the lead

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

An object was a list of 100,000 links, which serde stored flat. Whenever a leader that had read it was deposed, its node aborted with an overflow of the stack.

## Cause

A deposed leader's cache was dropped on a thread of the store's, which had a stack of 2 MiB. Dropping such a list takes a frame for each link.

## Fix

The replica hands its former leader to its driver, which drops it on a thread with a stack of 256 MiB (`node/src/replicas/stage.rs`).

An object that is replaced or evicted is still dropped on the leader's own thread, which has a handler's 32 MiB. By reckoning, that is too little for about a million links. It was not tried.

## What it cost

Address space, of which only what is touched takes memory.

## Tests

`a_long_linked_list_can_be_dropped`, in that file, aborts with a stack of 2 MiB.

In the case that showed it, no node now dies in three changes of leader.

## Attempts to break it

An AI model that had not written the fix reports this.

Another tester reran the case with a list of 100,000 links and three pauses. No node died. A million links were not tried.
