# Packets and wake-ups in a large cluster

**The problem.** Outside its leader a task [cost 87 µs](360-what-a-task-costs-outside-its-leader.md). Among forty or eighty nodes nearly every mail is a write and a wake-up of its own, and rented servers pay for each packet in a tunnel.
On twelve of them that tunnel took two thirds to three quarters of a core under load.

**The result.** There are fewer mails where the network is slow, and fewer wake-ups where packets are many. **On six nodes the CPU outside the leader has not fallen.**

## The profile is flat

`perf` on three of six nodes, in spread `peak` that was working off a backlog at 134,000 tasks a second, with no core idle:

| threads | µs a task | in the kernel | the largest parts |
|---|--:|--:|---|
| gateways | 12 | 64% | Sending 45%, of which half is the loopback's delivery to the player. No function of ours has 2% |
| the reader | 6 | 35% | Receiving 22%, of which half is sending TCP's acknowledgements. Copies 7% |
| the log | 3 | 64% | Syncs 32%, writes 25%, copies 9% |
| the sender | 2.5 | 33% | Writes 27%, copies 17% |

So a gateway with full rounds on warm cores is at [the floor's 11 µs](155-the-floor.md). On an idle machine the same code takes 24. We take the difference for cold caches and for waking the players' threads, and did not prove that.
We found nothing in a turn or a round that grows with the number of nodes. Each link in use has a receipt and two timers in 100 ms, which we reckon at 2 or 3 µs a task among eighty.

## Hints wait for a commit

On six nodes a task had 0.08 mails with letters, and 0.17 with only hints, nearly all of them wants. A leader sent those at every turn.

A leader has four entries in flight at most. So when commits take over 8 ms, they come a quarter of a commit apart. Hints now wait for the next of them while there is no room for an entry. Letters and replies never wait.
On a quick network nothing changes, and the slower it gets, the more shares a packet.

`cells --waits --counted --shrunk`, which repeats exactly, before and after:

| | round trip, ms | mails a task | p99, ms |
|---|--:|--:|--:|
| `peak`, 12 cells, 180,000 a second | 10 | 0.46, **0.24** | 100, 112 |
| `peak`, 24 cells, 120,000 a second | 8 | 0.71, **0.63** | 59, 60 |
| `boss`, 12 cells, overloaded both times at 70,000 a second | 10 | 0.58, **0.41** | |

That model charges nothing for a packet on the network, so it shows the price and not the gain. Eighty cells at full load are as sparse as the second row, so expect a tenth there.
To hold hints whenever any entry is in flight saved no more in that row, and would slow quick networks too. **No real cluster has been run with it and without it.**

## The reader rests

While over 10,000 reads come in a second, the reader sleeps for 0.15 ms after each pass. A small C program wrote 1,000 bytes at random moments to 40 sockets on a busy machine, in turn with the rest and without:

| packets a second | µs for each, in the reader | in the writer, which wakes it | passes for each |
|--:|--:|--:|--:|
| 6,000 | 6.7, 8.7 | 11.5, 7.2 | 0.97, 0.65 |
| 12,000 | 6.0, 5.3 | 10.0, 4.3 | 0.93, 0.37 |
| 24,000 | 5.2, 3.9 | 8.6, 3.8 | 0.88, 0.18 |

On real nodes with about 5,500 reads a second it saved nothing, and added 0.2 ms to the round trip. So the threshold went from 6,000 to 10,000. Real nodes above it have not been compared.

## What was not built

- **Fewer acknowledgements.** The links had 0.39 for each segment of data. As far as we know Linux acknowledges every second small segment once it is read, whatever `TCP_QUICKACK` says. One connection for both directions would, by arithmetic, bring a half down to a third, for a new design of relays, receipts and doubt.
- **Compression.** The tunnel also charges for bytes, 3 KB a task. But [LZ4 saved only a sixth](150-objects-in-files-of-our-own.md) of the log, and most of those bytes are objects that move.
- **Direct writes to the log.** We reckon on a third of that thread's time, and the last sector would need new rules.
- **A cheaper hash for a call's fingerprint.** It is keyed so that no player can aim a ban at another, and costs about 0.2 µs.
