# `overload-is-called-unavailable`: tasks are rejected as out of reach, though every cell answers

**Mostly gone, and the rest is kept on purpose.** A model that had not written the code saw it in [the run on 150 servers](../690-the-main-job-at-full-size.md). No answer was wrong.

## How it showed

With 1.5 million tasks a second offered and no node down, 147,000 were `unavailable`. Most came in two bursts, [which have their own cure](../720-a-cell-that-is-alive-is-waited-for.md). With that, [3,000 to 7,000 remained](../701-full-size-again.md#each-change-on-these-servers) in 15 s.

## Cause

A task that gets no further for five seconds is rejected, unless some cell has lately said that it cannot read its mail. In this overload threads had room, and the queues were for single objects. A task that found no place among the stalled ones was rejected too, however young. That one is now told `busy`.

## The cure that we took out

A late task was told `busy` if each of its objects was with a cell that answered, no cell was silent, and another stalled task had got its loan within the last second. [The patch](overload-is-called-unavailable.patch) has it, with its test.
At full size, no task of 90 million was then `unavailable`.

A model that had not written it then overloaded six objects on real nodes. Of 300 players, 20 to 35 had a task that was over 12 s old, and after a cut one was 47 s old. With ac1c0aa7 the oldest was 12.5 s.
A refused task loses its place in the queue, so it can starve for as long as the overload lasts, and its player's later tasks with it. We promise that a task which gets no further for five seconds is rejected, so we went back to that.

A better cure would let a refused task keep its age.
