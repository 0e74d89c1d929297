# `players-crowd-an-heir`: players' moves filled one server's network

**Partly fixed.** No answer was wrong. It came with [the rule that lets players move until answers take 100 ms](../531-what-a-move-costs.md), and was never released.

## How it showed

On forty rented servers at 400,000 tasks a second, two sound servers took over the cells of shunned ones, and drew three times the usual number of players. Their round trips rose to 460 ms, and 51,000 tasks were refused.
On twelve, one server sent 60,000 packets a second and dropped a tenth of them, in two runs of three.

## Cause

Players follow their cells, and placement evens out only the cells' threads. A player's packets cost a server far more than its forwarded tasks do, which share theirs.
Each gateway judged whether to advise a move by the mean of all its answers, in which one late node of forty does not show.

## Fix

1. On eight nodes or more, a node that leads twice its share of the cells is sent half of their players, and so on. The others stay where they are, and their tasks are forwarded.
2. Nobody is sent to a node whose own answers take 100 ms.

The two were run only together. Each run had default settings and passed its shrunken check and its audit. The builds took turns on the same servers, and the hosts stole 8 to 13% of the time:

| servers, tasks a second | build | refused | p50 / p99, ms | mean round trip, ms |
|---|---|--:|--:|--:|
| twelve, 240,000, three sets | before | 12; 69,824; 94,262 | 35 / 367, 148 / over, 62 / over | 10, 103, 43 |
| | after | 0; 0; 0 | 32 / 178, 40 / 347, 34 / 297 | 10, 11, 11 |
| forty, 400,000 | before | 4,214 | 34 / 1,278 | 45 |
| | after, twice | 11,244; 11,483 | 28 / 901, 26 / 699 | 10, 11 |

**On forty, more tasks were refused with the fix than without,** though the waits were shorter. We did not trace those refusals. On twelve, the runs with the fix came last in each set.

## What is left

A node whose one cell has far more than its share of the load still draws all of that cell's players, until its answers are late. It is then held at that edge.
A gateway would have to know how many players the others have, and turn arrivals away well before that. Nodes do not tell each other.

## Tests

In `crates/gateway/src/tests/moves.rs`: `among_many_nodes_one_that_leads_three_cells_is_sent_a_third_of_their_players` and `nobody_is_sent_to_a_node_that_answers_late_though_all_others_are_prompt`.
What is left has `known_bug_a_node_whose_one_cell_has_most_of_the_load_is_not_sent_most_of_the_players`.
