# `fast-clock-misdates-later-cuts`: one run with a fast clock misdated all later cuts

Found by a model that had not written the code.

## How it showed

After two cuts by a clock that was two hours ahead, a command with a right clock dated its cuts two hours ahead too. `--at` gave an old state, and `history` left out eight changes with no word.

## Cause

Names were kept in order by raising a layer's time above the last, and that time was also the cut's. `history` passed over cuts whose times overlapped.

## Fix

Layers are ordered by a number, and a clock only labels them ([600](../600-the-folder-of-a-follower.md)). `history` goes by the numbers, and passes over nothing.

## What it cost

After a clock has been set back, two cuts may fit one time. The later is taken, unless the time is exactly the other's. Cuts that 0.4 has misdated keep their dates.

## Tests

`every_reported_cut_outlasts_bad_storage_bad_clocks_and_a_second_follower`, in `sim/tests/seeds.rs`, reads each cut by its reported time, and compares a history with them.
