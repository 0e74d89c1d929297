# Two ideas that lost: a warm start, and leaders that leave a stalling machine

## A warm start

When everybody starts at once on a cold world, tasks are refused for three to five seconds. Each player's objects are at their homes, on disk and spread over the cells, and the session is in yet another.
The idea was to begin where the objects are. Both steps are in 78b5cb1.

One machine, six nodes with delays, 12,000 players. Tasks refused in the cold start, in one or two runs each:

| | refused |
|---|--:|
| as it is | 15,000 to 26,000 |
| All objects with one name have one home | 16,000 |
| That, and a session opens at its account's home | 22,000 to 26,000 |
| 4,096 places at admission, for 256 | 2,000 to 12,000 |
| No limit at admission at all | 20,000 |

**It gained nothing here.** It has not been tried on separate machines, where the cold start is much longer. A player's first task is drawn to the place where the player is, and the household follows. So whatever begins together still moves once, and the two seconds that it takes here are spent on the processor, not in waiting.
A hash of the name alone would also have changed every stored key's home. Wider admission helps a cold start and [hurts a storm](106-fewer-cells-and-wider-admission.md#admission-256-places-at-least), so it stays at 256.

What is left is to make a move cheaper, or to remember where each account last played. The second would help a restart, and not a first launch.

**It can be far worse than five seconds.** On six machines, two runs of about 25 took 20 s to get through their cold start, and 18,000 players never did. 994c586 once took over 30.

## Leaders that leave a stalling machine

On rented machines the slowest 1% follow the time that the host steals from the *worst* server. With 13% stolen from it, a run was within the tick. With 37%, the p99 was 60 to 83 ms. A commit needs only two replicas of three,
so a slow follower costs nothing. The idea was to have the slow machine only follow.

**By late wake-ups** (edc299f). A replica whose thread had overslept by 0.3 s in about ten handed its lead over. We stopped one node of six for 20 to 80 ms, about three times a second, and the p99 fell from 69 ms to 37.
But on real machines it never fired, even with 37% stolen. The host takes its time in slices too short to count.

**By stolen time** (d329003). That fired in every run. Six machines, 12,000 players, 20 s timed, in turn:

| | p99 | `bid` p99 | busiest node's CPU, over the mean | its share of the commits |
|---|---|---|---|---|
| leaders stay | 84, 38, 49, 44 | 129, 54, 71, 63 | 1.14, 1.15, 1.10, 1.15 | a sixth |
| leaders move | 68, 41, 37, 40 | 96, 59, 53, 56 | 1.76, 1.60, 1.74, 1.67 | a third to a half |

The tail is a little better, and no run was within the tick. In three runs of four, some handovers cost a second with refusals, since the new leader's cache is cold. And the leaders piled up: one machine ended with three cells of six.
That works at a third of a machine's capacity, and would be an outage at two thirds. **We removed it.** It would need the planner to choose the successor, and a cache that is warm before the handover.
