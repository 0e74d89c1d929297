# `dense-fast-cuts-hide-the-later`: after a fast clock, `--at` gave the earlier command's state

**Fixed.** It was found by an AI model that attacked the fixes of backups and of worlds, and had written none of them.

## How it showed

One follower ran with a clock 25 s ahead, and then one with a right clock, until the world died. `--at` with the present time gave the first one's state, under a time that looked right.

## Cause

Only the four nearest cuts by their dates were compared, and all were the first follower's.

## Fix

The cut that was stored last, of those at or before the time, is taken if its command went on beyond that time, or if no cut is dated later. Otherwise, if another is nearer, the time is refused and both are named.

The tester proposed always to take the one stored last. But the folder looks the same if the later follower's clock was slow, and then that gives the wrong state.

A second attack (`slow-start-hides-earlier-cuts`) broke the first form of this. A follower began with a clock an hour behind, which was mended 2 s later. Its command "went on", so its first cuts answered for that whole hour. It must now have gone on by its ticks.

## What it cost

After a clock was set back, some times that gave the right cut by luck are refused. An exact time always works. The tester's script can no longer judge, since it expects a value: a copy of it showed the refusal. A test of this release expected the nearest cut for such a time, and now expects the refusal.

## Tests

`a_time_after_every_label_means_the_last_cut_though_earlier_ones_have_later_labels` and `a_cut_by_a_slow_clock_does_not_stand_for_the_time_by_which_that_is_set_forward`.
