# `prefetch-stalls-on-a-shared-link`: on a very narrow link, a timer that prefetches much begins again and again

**Open.** Found by an AI model that tested the system and had not written it. It is what is left of [prefetch-silences-a-cell](prefetch-silences-a-cell.md), and ffc20696 has it too. No wrong answer or lost task was seen.

## How it showed

All traffic of three nodes, etcd and four players shared one link of 12 or 18 Mbit/s. A timer prefetched 45 objects of 1 MB. In three runs of four it had not run after 80 s, though 112 to 147 MB had crossed.
`stuck` said that an object "cannot be reached". At 25 Mbit/s it ran after 11 s.

## Cause

Heartbeats and signs of life overtake only what is still in a node's outbox. They wait behind the chunks of 256 KiB that are being written, and behind all that the socket holds (`node/src/peers/outbox.rs` and `caller.rs`).
At 12 Mbit/s, `ss` showed 160 to 630 KB in each busy socket. Where several shared the link, that was up to 2 s of a socket's traffic.

An election begins after 0.3 s of silence, and a cell is taken for lost after 1.6 s. So sound leaders are replaced, and a new one fetches the objects again. Or the timer is put off: in one run the link then idled for 6 s.

With only the timeout changed, at 12 Mbit/s on a busy machine:

| `--election-timeout-ms` | runs | the timer ran after | changes of leader | sent |
|---|---|---|---|---|
| 300, the default | 2 | 44 s, and not within 60 s | 10 in the second | 93 MB in the second |
| 2000 | 4 | 24 to 34 s | none | 41 to 52 MB |

The players are not needed: without them it had not run after 60 s either, and a cell was in its 25th term.

## What was tried

Smaller socket buffers are no cure. With `tcp_wmem` limited to 32 KiB, one run had 24 changes of leader and took 45 s. The chunks were as large as before.
No change to the code was tried. Smaller chunks and buffers would only move the limit, at a cost to fast links. A connection of their own for heartbeats and signs of life might cure it, but changes how nodes call, relay and judge each other.

## What to do

Raise `--election-timeout-ms` on such links. Failovers then take longer.

## Test

[`prefetch-stalls-on-a-shared-link.py`](../../testing/open-bugs/cases/prefetch-stalls-on-a-shared-link.py) is expected to fail. It gives each node 5 Mbit/s, and waits for `stuck` to list the timer. It showed the bug in two runs of three, so it is marked `timing` and never fails the build.
