# `second-founding-leaves-no-record`: a folder is not told that it lacks a second world's tasks

**Open.** The whole suite found it on a crowded machine. It probably came with [the claims of format 9](../301-a-loss-is-judged-by-places.md), but 92b0118b was not tried.

## How it shows

etcd goes back to before the world had opened, and the node starts on an empty folder. It founds the cells again, and commits a task. Then its real folder is put back.

The node stops, since the maps have parted ways. If the operator now deletes etcd's map, the node should ask for `accept-loss`, for the task in the other folder. It may not.
A world of one node still waits for `go-on-alone`. Larger worlds were not tried.

## Cause

This is from reading, and from which runs fail. A claim has one record for each cell, and a folder that lacks it can only raise it.
The second founding's log starts again from nothing. While it ends before the first one's record, it leaves no evidence.

The existing test had two logs of about one length, and so passed by chance. Forty more tasks in the first world showed the bug in 3 runs of 6.
The test now gives the second world later terms, and its twin, which is expected to fail, gives them to the first.

## What a cure takes

A claim would keep a record for each founding of a cell, or both records where neither has the other. It was not built.
