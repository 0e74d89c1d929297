# `new-reach-blinds-eyes`: after a change of reach, an eye lost each member that moved

Found by an AI model that tested the system and had not written it.

## How it showed

A release changed a space's reach. A player who stood still then saw nobody who had moved, even ten units away, in its watch and in `in_sight`. The manual says that members are seen again once they move.

## Cause

Tiles are as wide as the reach. An eye stored the reach that it was set under, and so went on looking into the old tiles, which members leave.

## Fix

An eye is read under the reach of the build that reads it, by handlers and by gateways. A shorter reach shortens its radius.
We thought of sending the reach with the permit to watch. But that is given once, perhaps by a node of the old build. We also thought of looking into both sets of tiles, but then two eyes in one place would see different members.

## What it cost

An old eye no longer sees the members that have not moved, as a new one never did.

## Test

`an_eye_that_an_earlier_build_set_sees_those_who_have_moved_as_far_as_the_new_reach_allows` and `an_eye_that_an_earlier_build_set_looks_into_the_tiles_of_this_one` fail without the fix.

## Attempts to break it

An AI model that had not written the fix read the change, and reran the finder's script once on real nodes, with the reach raised from 100 to 200. The player who stood still saw the member that had moved, in its watch and in `in_sight`. It did not try a shorter reach.
