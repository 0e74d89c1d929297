# waiting-tasks-swell-a-leader: tasks that wait for large objects hold memory beyond the budget

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

A node with `--memory 256MiB` had 6,000 objects of 500 KB. 3,000 players each had one task at a time, which read ten of them. The node grew to 2,951 MiB, where all that the manual lists comes to 900. With 20 players it stayed at 262 MiB.

**memory-cap-kills-each-heir** is the same bug on machines of the size that the manual advises. A node that passed 1,280 MiB was killed and started again, as in a container. Its heir was sent the same tasks, and died too: 4 and 11 kills in two runs of 70 s. Nothing was lost.

## The cause

A waiting task pins all that it has gathered, and a pinned object is never dropped (`crates/cell/src/leader/objects/`). Admission counts the waiting tasks, and not their bytes (`is_fuller_than`), and each load starts at once.

## A cure to try

While the cache and the copies are over their limit, let only the oldest task gather more, and say `busy` to new ones. That has not been built.

## Its test

[`waiting-tasks-swell-a-leader.py`](../../testing/open-bugs/cases/waiting-tasks-swell-a-leader.py) shows the growth on a lone node. It does not stage the kills.
