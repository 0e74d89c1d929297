# An orderly stop lost sessions that `kill -9` kept

## How it showed

A game with hooks had a grace period of 5 s and 300 players. The cluster was down for 10 s.

| how it was stopped | sessions that expired early, before | after |
|---|--:|--:|
| `kill -9` of all nodes | 0 | 0 |
| `cluster down` | 128 | 0 |
| SIGTERM to one node, and then to the other two | 88 | 0 |
| SIGTERM to one node at a time | 0 | 0 |

Their players got `unknown_session`, and could not learn what had become of their last tasks. Each figure is one run.

## Cause

On SIGTERM a node sends its players away over 3 s, and its cells go on committing meanwhile. The gateway reported each of those connections as closed. So `on_drop` ran, and the grace period
began, while every other node was turning players away too. It then ran out with the cluster down. After `kill -9` nothing commits, so `on_drop` runs only once the cluster is back.

One node at a time lost nothing, since there was always a node to resume at for as long as there was a majority.

## Fix

From SIGTERM on, a node is to a session what a dead node is.

- A gateway that is leaving sends no farewells, whichever end closed the connection. A load balancer may close them all when the node stops serving. A player who resumes elsewhere still gets `on_drop` and `on_resume`.
- A leader whose node is stopping neither drops nor expires a quiet session. It sets the alarm a second later, for its successor.

The first rule alone cured the table above. It is not enough where the stop outlasts `drop_after`: the sessions then fall silent under leaders that still commit. The simulator's test failed until the second rule was in.

The tests are `full_stops.rs` on real nodes, and `a_full_stop_that_takes_long_starts_nobodys_grace_period` in the simulator.

## Options that were not built

| option | why not |
|---|---|
| Stop the grace period's clock while the cluster is down | An idle cell writes nothing, so it cannot tell an outage from quiet. Sessions also move between cells, whose outages differ |
| Give every dropped session a new grace period under each new leader | With an hour's grace and a failover each hour, `on_leave` would never run |
| Run `on_drop` at once, and start the grace period later | A new stored state, and `on_leave` would no longer be one grace period after `on_drop` |
| Only the leader's rule, with farewells ignored there | Signals do not arrive together. A leader that has not had its own yet would drop the players of a node that has |

## What it costs

If a node that stops or drains sends a player away, and the player does not resume, `on_drop` runs after `drop_after` and not at once. That is as after the node's death.

## What is left

The grace period of a player who had dropped before the stop runs on while the cluster is down, as it does after a crash. So does the hour of a session in a game without hooks.
