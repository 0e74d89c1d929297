# A simulated cell did not come back

**Open.** The simulator found it on 914b4166, in `repeated-watches+packed+large/3305227805`, among 19,406 new seeds. After the faults had ended, a cell was not back within 100 s. It has not been traced.

## Test

`known_bug_every_cell_of_a_large_strained_world_comes_back` runs the seed. Any change can send a seed another way, so trace it on that commit.
