# dead-cells-copy-stops-writers: an object cannot be written while a dead cell has a read copy

**Open.**

## How it shows

A cell reads another's object often enough to get a copy, and then loses its majority. Tasks that write the object get `unavailable`, though its own cell is well. Nothing is lost.

## Why it stays

A write must first revoke every copy. A silent cell may only be cut off, and still answer from its copy. Only a lease could end that, and no answer's correctness may depend on a clock. [Journal 290](../290-what-cannot-be-fixed.md) has a check of this argument.

## Its test

`known_bug_an_object_of_a_sound_cell_is_written_though_a_dead_cell_has_a_copy`, in the simulator's `out_of_reach.rs`. If the dead cell had no copy, the write commits.
