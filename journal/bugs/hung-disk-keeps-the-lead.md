# A node whose disk hung kept its cells, and said that it was ready

## How it showed

A review of fc20509 made the disk of one node of three hang, under Tidefall's load. The node went on leading, since it commits through its followers, and every task that needed an object from its disk was rejected.
That went on for as long as the fault did: 533 tasks in its second half.

## Cause

Nothing timed a request to the disk, or any other thread.

## Fix

The threads of the log, loads, checkpoints, gateways and replicas, and the supervisor, each count their steps, and say whether they have work. Another thread looks at them ten times a second (`node/src/stalls.rs`).

| one step has taken | the node |
|---|---|
| 5 s | is not ready, says which thread it waits for, hands over its leads and takes none, until 5 s after the last stall |
| 2 minutes | stops, and says why |

A step is small: one write to the log, one object, one batch. A checkpoint that waits for compaction counts each table that is written. So a slow disk does not stop a node. Time is counted in
the watching thread's own ticks, so nor does a pause. A handler that takes long is left to the watchdog of runaways.

## What it cost

One more thread, and an atomic counter for each step. A node whose syncs take over 5 s is not ready. If the disks of all nodes hang for two minutes, all stop, and must be started again.

## Tests

`crates/node/tests/process/disks.rs` hangs the log, the checkpoints and the gateway of a real node in turn. It must step aside, and get its lead back afterwards. All three fail without the watching thread.
The stop after two minutes, and that a slow or idle thread is left alone, are covered only by the unit tests in `stalls.rs`.

The first case was run again. The node had given up its lead within ten seconds. 11 tasks were rejected until then, and none afterwards.

## Attempts to break it

Four clusters of three real nodes were run, each with six players. None did anything wrong.

| fault | what happened |
|---|---|
| All nodes were paused for 135 s, while their checkpoints hung | No stall was reported, and they went on |
| On all nodes, each sync of objects took up to 7 s, for 140 s | Each reported 20 stalls. None stopped, no lead moved, and tasks went on |
| The same, for the log | The same, but tasks were as slow as the log |
| One node's syncs of objects hung for good | It handed over its lead, and stopped after two minutes with the reason. The others went on |
