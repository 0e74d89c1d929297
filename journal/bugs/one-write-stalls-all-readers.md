# one-write-stalls-all-readers: a rare write to an object that every cell reads stopped its readers for seconds

**Fixed.** It cost time, and no answer was wrong.

## How it showed

In a spread `peak` with long round trips, the p99 of every kind of task rose to seconds, every ten seconds, while the leaders were a quarter busy.
That is how often a lot is settled, which writes `house`. Every `bid` reads that, and a player's later tasks wait behind its bid.

## Cause

The owner called in the copies for the writer, and then lent the object to the oldest task that wanted it. Nearly every cell had a bid that was older than the `settle`, so each got a loan in turn, and kept it while that bid gathered its other objects.
That took about 200 ms for each cell, at a round trip of 25 ms. Cells that had borrowed it also took it for a heavy object, and sent their bids to it.

## Fix

A reader of an object that is often read and seldom written gives way to a writer, whatever their ages, until it has asked three times. See `gives_way` in `rights/tending.rs`, and [the designs that lost](../511-what-a-long-round-trip-adds.md#one-write-stopped-every-bid).

If such a reader has pinned something else that the writer needs, both now wait until the reader's patience runs out, after 250 ms. Its age used to settle that at once.

## Test

`a_popular_object_goes_to_its_writer_before_an_older_reader_unless_that_has_waited_long`, in that file.
