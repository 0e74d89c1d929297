# `fast-clock-deletes-every-cut`: a clock that was ahead for three seconds deleted every earlier cut

Found by a model that had not written the code.

## How it showed

With `--keep 7d` and a clock that was eight days ahead for 3 s, all earlier cuts went. So they did when the command was started once on a machine with a wrong date.

## Cause

Ages were the difference of two readings of wall clocks.

## Fix

A layer's name has the time for which the folder had been followed, by monotonic clocks, and ages go by that ([600](../600-the-folder-of-a-follower.md)).

## What it cost

The time in which no follower runs does not count. After a pause of two days, cuts and the erased accounts in them stay two days longer.

## Tests

`every_reported_cut_outlasts_bad_storage_bad_clocks_and_a_second_follower`, in `sim/tests/seeds.rs`, sets clocks ahead and back by up to 200 days.
