# Limits for a packed cell, and the cost of an idle one

A packed cell may log 50 to 180 MB a second, and most other cells are idle. The figures here are from three cores of a crowded machine.

## The limits

We went through them by arithmetic. No run logged that fast.

| limit | at 180 MB a second | changed |
|---|---|---|
| Snapshots at 64 MiB a second | The log outgrows what may be kept for the snapshot, so a large cell's replica [never catches up](bugs/snapshot-slower-than-the-log.md) | While the cell logs at over half that rate, a snapshot has no limit, and chunks of four times the size |
| 96 MiB of log retained | A node that is away for a second needs a snapshot | No. Ten seconds would take 1.8 GB |
| A checkpoint after 96 MiB, and as much backlog | Two checkpoints a second, and half a second of slack | No |
| 32 appends in flight, of up to 1 MiB | Entries wait once a round trip and a sync take 32 ms | No |
| Zeros ahead of the log's end | Each write outgrows them | None after a write of 128 KiB or more |

A small program made the log's pattern of writes and syncs in a growing file, three times each in turn. These are µs for a write and its sync, without the slowest twentieth.

| KiB in a write | with zeros | without |
|--:|--:|--:|
| 8 | 358, 387, 440 | 623, 663, 524 |
| 64 | 429, 300, 592 | 527, 527, 805 |
| 128 | 777, 394, 314 | 733, 356, 396 |
| 360 | 737, 934, 800 | 613, 672, 684 |

## Where the store's time goes

One node ran 25,000 tasks a second from a cold start. For each task, the log's thread took 3.1 µs, checkpoints 1.5, merges 0.2, and deleting files nothing. Over half of the log's time was in `fdatasync`, and under a fifth in writing.
So it follows the number of syncs, and should shrink for each task as the load grows. No function had a tenth of the checkpoints' time. We found nothing cheap to cut.

## Idle cells

A follower woke for each of Raft's ticks, each heartbeat and each post of its status. It now does all three when the heartbeat comes. Three nodes had 24 idle cells, three times each in turn.

| | before | after |
|---|--:|--:|
| wake-ups of the cells' threads, a second | 6,240, 6,677, 6,761 | 3,026, 3,592, 3,546 |
| CPU of all three nodes, ms a second | 401, 436, 449 | 356, 323, 382 |

We expected the CPU to halve with the wake-ups, and it fell by a sixth. **An idle cell still costs about 15 ms a second.**

To do without a cell's heartbeats was not built. Strikes, promotions, the vigil, readiness and a node's notice of being cut off all go by them, and a node that is alive does not show that one cell's thread is.
