# new-world-at-format-6: every founder rewrote the map

A new map had the oldest format that the build reads. So a new world at once went through an upgrade: each node wrote the whole map to say that it had saved format 7, and every other node read it.
At 150 nodes that took 171 s.

## Fix

The planner gives a world its format and its game in the write that founds it (`settle_founders` in `control/src/versions.rs`). No folder has that world yet, and no node starts before it has saved it, so the second step of an upgrade has nothing to wait for.

The map in which founders register begins at format 7 too. I had missed that at first: a map of format 6 is [always written whole](../190-the-map-as-changes.md), and each of 99 founders was sent 477 KiB.

## Test

`a_new_world_has_the_newest_format_and_its_game_so_no_founder_need_write_the_map_again`
