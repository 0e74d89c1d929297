# Checking a run without moving its history

**The problem.** A run from several machines left each one's whole history, to be joined in one place, and the first machine read the whole world
before and after. At full size one machine's history of twenty is 200 MB compressed, so 4 GB would travel, and 200 GB would be read twice through one
machine. Reading it first also warms the caches that the run is meant to find cold.

## The shrunken check

| option | why not |
|---|---|
| For each key: count, least, greatest and sum of revs | Millions of keys are written, so it is not small. And 0, 2, 2, 2, 4 passes for 0 to 4. |
| One sum of hashes of (key, rev) | The audit must hash every rev of every object to compare. One unanswered task spoils the sum, and a failure names nothing. |
| A sum for each slot | An unanswered `deposit` or `bid` could be in any slot, and would excuse them all. |
| **Differences of hashes, in an invertible Bloom lookup table** | Chosen. |

Noting a write as "leaves rev r, reaches r + 1" makes a right history telescope, so an audit needs two marks for an object however often it was
written. That also made an audit the opening of the next run, and let runs be checked together. The table turns "the sum is not zero" into objects and
revs, which is what lets each unanswered task excuse its own writes and no more. We wrote its hundred lines ourselves, since it must take a mark
several times and with either sign, which the usual form with XOR cannot.

With a made-up history of 6.7 million tasks, a summary is 711 KB and takes 4.5 s.

## Items that occur twice

No digest helps, since nobody knows which items should exist: packs scrap theirs. Sending every item that has left its maker would be up to one for each
`buy`, 6.75 million in a run. But items only ever go to those who play, so each machine reads their packs too: 15% more objects, and nothing to send.

## A wrong guess: drawing the traffic

Every process draws all of the traffic, since who is near whom depends on all of it. We expected to have to split that. One thread drew 8.4 million tasks a
second, and 90 s of full size in 19.7 s, on a busy machine. A fifth of a core is cheaper than changing what every seed means, so it stayed.

## Who is affected by a fault

On one machine a census says so, before anybody has waited. Here each loader would need the whole world's. The timeline of all players is no substitute:
with 1,000 nodes, those who wait for one can be under 1% from the start. So sessions are chosen by their waits, and the rest are reported beside them. The
threshold is 150 ms and not the tick, or each second's ordinary slow tasks would be chosen too, and make any recovery look like a second.
