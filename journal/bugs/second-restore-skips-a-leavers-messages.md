# `second-restore-skips-a-leavers-messages`: a leave overtook the messages before it

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

An older backup was restored, and then given up for a newer one. A player had been taken out of a guild between the two. In the second world it got `left`, none of the five messages before that, and no gap.

## Cause

A leave waited only while the channel's cursor was *below* the membership's end. A cursor of the world that was given up is far above it, and only the channel can tell where it belongs. In a listener's first turn the channel has not come yet.

## Fix

A leave waits whenever the cursor is not *at* the end, until the channel and the world's history are known. If nothing places the cursor, or the channel has been deleted, a gap comes first. It costs such a leave one more round trip.

The same tester had seen a direct message come twice after three changes of branch. A trail counted only if its *last* jump went backwards. Now any that did makes it count.

## Tests

`a_leaver_whose_cursor_is_of_a_world_that_was_given_up_gets_its_last_messages_or_a_gap` and `a_cursor_that_was_taken_back_and_then_part_of_the_way_forward_gets_nothing_twice`. Both failed before.
