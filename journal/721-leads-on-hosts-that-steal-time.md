# Leads on hosts that steal time

## The problem

On 150 servers the hosts stole 10 to 75% of the time. A commit took 45 ms where they stole 30%, and 5 to 21 elsewhere, and every cell waits for a slow one's loans. [Shunning](370-one-rule-for-sick-machines.md) helped, and wore off: 52 nodes were shunned at the start, and 22 by the end.

- The median node lost 11%, so one had to lose 49% to be shunned. Beside leaders that were 60% busy it had to lose 85%.
- A node was compared only with the four that shared its cells.
- A shunned node has no leads and no players, so it did well, and got its lead back after 30 s. Those were probably 47 of the 76 handovers.

## The changes

| before | now | why |
|---|---|---|
| Beside busy fellows, any lost processor time was partly excused | Only waits for a core are | No work of a node's own can freeze a thread that has a core. Lost packets were split in the same way |
| Four times the median and 5 points more | That, or twice the median and 10 points more | Beside 11% it takes 32%, and not 49. Quiet machines are judged as before |
| A pause counted for at most 100 ms | One that follows another within 3 s counts for up to 300 | A process that ran for 100 ms in 400 read 25% |
| The median of its fellows | And of twelve nodes that are spread over the layout | Neighbours may all be sick, or all be lucky |
| A lead went back once the ban was over | For five more minutes, only an idle cell's does. Nor does one in use go to a node that does clearly worse than its holder | Doing well without work shows nothing |
| A leader that had to go took the layout's next choice | It takes a follower that is not clearly worse than the other, and then one that is not on probation | |

An echo now brings its sender's fitness. While its cells are in use, a node probes one of its twelve every 250 ms. That is eight packets a second, and at most twelve more links, in a cluster of any size.

## On real processes

Seven nodes on six cores, with leaders that were 60 to 95% busy. One was stopped for about 300 ms of every 330, for 20 s. One run each, side by side.

| | before | now |
|---|---|---|
| It was shunned | never | after 1.3 s, for 62 s |
| It was handed its lead | after 17 s, while it was still starved, and again 4 s later | not in the 75 s that followed |
| New leaders | 3 | 1 |

No task was `unavailable`, and no sound node was shunned, in either. Commits did not differ, since all nodes shared their cores.

## What was not chosen

- **The median from the planner.** Every report would change all the time, and so would the map.
- **The median from cells' mail.** Only leaders write, and the sick have stopped leading. So the median would fall, and shun ever more.
- **A ban that does not run out under load.** One bad minute would keep a node idle for good.
- **A node on probation goes on telling the worst that it has seen.** Of three nodes, two on probation would then keep a sick leader in office.
- **The kernel's count of stolen time.** It misses a CPU limit, and could not be tried here.

## What it cost

After a passing ailment, one node leads two cells for five minutes longer. Probation is a wait, and no proof: a host that is still bad under load costs a handover there and back, less often each time.

## Tests

In the simulator, `a_node_that_has_limped_gets_no_lead_back_while_the_cell_is_in_use` and `a_follower_that_limps_is_neither_handed_the_lead_nor_elected` fail without the changes. The measure has unit tests in `host/src/checkup`.
The thresholds rest on the kernel's figures from those servers. What the nodes' own measure read there was not recorded.
