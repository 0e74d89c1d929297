# The main job, and the number

## The job

A player sends a task, and has its durable answer within one 50 ms tick.

Our reference customer runs Tidefall ([rules and traffic](../games/tidefall-load/README.md)): 300,000 players in one world,
40 million objects in 200 GB, and 1.5 million tasks a second, each touching 2 to 10 objects. Its developers want
to write single-threaded handlers, and never to think of servers.

## The number

**Tasks committed a second, with the slowest 1% inside the tick**, in every 10 s window and for every kind of
task. Three replicas sync to disk. Load is open loop, and is raised only by adding players. A run whose answers
fail the check has no result.

We chose it over plain throughput because a system can always buy throughput with queues, and over median
latency because a player with five tasks a second meets the slowest 1% three times a minute. Windows and kinds
are there so that an average cannot hide a stall, or one starved task.

## What fails only at scale

| | why it is hard | what answers it |
|---|---|---|
| 30,000 tasks a second on one object | Any design that holds the object for a round trip or a sync stops near 1,000 | The owner runs ahead of the commit, and the tasks come to it |
| Objects that bounce between nodes | Pulling objects to their users moves a shared one at every use | The light side travels, and every move starts as a loan |
| A node with 100,000 objects dies in mid-commit | Fencing it and re-owning its objects takes time in proportion to them | The owner is a Raft group, so nothing changes hands |

## The order of work

Right answers come first, then evidence for them, then speed. No figure counts until the promises hold, because
almost any speed can be had by breaking one.
