# A node that failed at every start was never replaced

Found by an AI model that tested the system and had not written it.

## How it showed

A node's disk filled, and its supervisor started it every 2 s. It stayed on every roll, and the spare got nothing. A minute later another node's reboot stopped the world.

## Cause

A node takes its lease before it opens its store, and the planner took any lease for the end of an absence.

## Fix

A node that is still starting after five seconds is left out of all that the planner sees (`control/src/planner/relapses.rs`). So it leaves the rolls, is given no seats, and is replaced.

A node may also fail just after its start. Its absence is therefore counted on through any life of under ten seconds, unless it came back with the lineage that it had. A fault of the disk ends the lineage, and a hiccup of etcd does not.

A tester then killed a node 7 s into each life, and it was not replaced within 81 s. There were three causes. A dead node's report stays for 5 s, so a life must now seem to last 16 s. A quick start can fall between two plans, so a new lineage now counts as one.
And each life called the replacement off, so a lost node that has come back in vain before now stays lost until it is steady.

## What we considered

| option | why not |
|---|---|
| Count every node that is starting as away | A running node says that too, for a moment, whenever it takes a new lease |

## What it cost

A node that takes over five seconds to open its store leaves the rolls meanwhile. One that takes over `--replace-after-ms` is replaced. One that is mended after such a loop counts as away for 16 s more.

## Tests

`a_node_that_never_gets_past_its_start_leaves_the_rolls` and `a_node_whose_disk_fails_at_or_soon_after_every_start_is_replaced` failed before. `a_node_that_keeps_losing_touch_with_etcd_for_a_moment_is_not_away` guards what worked.
`a_node_that_lives_for_seven_seconds_at_a_time_is_replaced_however_soon_it_is_started_again` failed before the second fix.

The script that showed it passes. With lives of 7 s and a limit of 10 s, real nodes that were restarted after 0, 4 and 7 s were replaced after 21, 22 and 28 s. Before the second fix the first took 35 s, and the second was not replaced in 80 s. Curing only the first two causes changed neither.

## Attempts to break it

An AI model that had not written the fix tried. It looped a node on a log that could not be read, and on lives of half a second without its note, and the spare had its replicas after 21 and 13 s, with a limit of 10 s. Three power cuts after which stores took up to 22 s to open all healed. A node that was killed 7 s into each life, without its note, was replaced after 56 s once, and not within 81 s another time. One that kept its note was not replaced in two runs, as designed.
