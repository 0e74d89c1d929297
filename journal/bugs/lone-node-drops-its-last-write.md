# A lone node dropped a damaged last write in silence

## How it showed

The manual admitted it, and no test had it. `dev` answered a task and was killed. The end of its log was zeroed, from inside that task's write, and it started without its note, as after a reboot.
It served, without the task, and said nothing.

## Cause

A power cut can tear the log's last write, so a start must drop a bad last write. Nothing in the log tells that from a write which was whole, was answered, and was damaged afterwards.
The note in the machine's memory does, but it goes with a reboot. etcd's milestones lag, and `dev` has no etcd. With other replicas it does not matter, since a node without a proof catches up before it votes.

## Fix

While a node has the only copy of any cell, each write of the log is followed by a *receipt*: the write's number, synced to `data/receipt` before the answer (`store/src/log/receipt.rs`).
A start whose log ends before its receipt records a loss, and the cell waits for a backup or `accept-loss`, as it does when the note shows one. That covers any number of writes at the end.

The file has two slots in different sectors, written in turn, so a torn receipt leaves the one before. Its write was not answered.
The supervisor turns receipts on and off with each map. The flag that the store is opened with would not do: it would stay on after a world has grown, and misses a cell that is made later.

The test on a real node is `a_lone_node_that_has_rebooted_waits_for_an_operator_if_its_last_answered_write_is_damaged`. `store/tests/receipts.rs` has damage all along the write, and power cuts at each step.

## Options that were not built

| option | why not |
|---|---|
| Sync the receipt beside the write, and not after it | A power cut could keep the receipt and tear the write. An ordinary power cut would then need an operator |
| Follow each write by an empty one in the log | The same second sync, and one bad sector or one truncation takes both |
| Refuse any start whose last write is bad | The same false alarm, and a log that is cut or zeroed between two writes shows no bad write |
| Write the receipt without a sync | It is then lost in just the case that needs it, a power cut soon after the answer |

## What it costs

A node whose cells all have other replicas reads one flag for each write, and writes nothing. A node with an only copy syncs twice for each group of commits, one after the other.

These are 2,000 small appends in a row, in three alternating runs of a dev build. The disk was shared with several compilers, so they say little more than "about twice".

| | medians, ms | p99, ms |
|---|---|---|
| without receipts | 4.0, 2.1, 0.5 | 8.0, 10.6, 8.0 |
| with them | 8.0, 1.8, 7.1 | 15.8, 16.0, 15.0 |

## What is left

- Damage to both the end of the log and the receipt is not noticed, nor is an old copy of the whole folder.
- Receipts stop when the map says that a second node has the cell's data, which may be a moment before that one votes.
