# Routing round cut links sooner

A review cut two nodes of five from two others, and left the fifth reaching all. Most players stalled for 4 to 10 s. We had promised
about two, from a cluster of [three](27-relays-and-lost-maps.md), where the only possible relay is the right one.

We ran five nodes of `bank` in network namespaces, and dropped packets with nftables for 6 s, with the sides drawn anew each time. 200 players each
paid a random other about ten times a second. It was a development build on a shared machine with a load of 25 to 70 on 32 cores, so the figures are noisy.
They are each player's longest wait for an answer, in seconds.

| cut | runs | the median player | the worst player | tasks rejected as `unavailable` |
|---|--:|--:|--:|--:|
| before: both ways | 3 | 4.67 to 5.18 | 5.39 to 8.16 | 23 to 88 |
| before: one way | 2 | 2.94 to 3.82 | 6.57 to 7.64 | 18 to 19 |
| before: cut and healed for a second each, eight times | 1 | 1.76 | 3.76 | 0 |
| now: both ways | 8 | 0.21 to 0.28 | 0.36 to 0.52 | 0 |
| now: one way | 7 | 0.27 to 0.50 | 0.51 to 0.80 | 0 |
| now: cut and healed | 1 | 0.26 | 0.76 | 0 |

## The causes

These come from reading the code. We changed them together, so we do not know what each was worth.

1. **A cut was noticed after 1.5 s.** The wait was long because the connection was then dropped, which costs a node that is only busy its packets and its leads.
2. **Relays were asked one after another.** Two of the three are of no use here, and are silent about it. One on our side took 1 s to refuse, and one on the far side 2 s to
   time out. The pause between them doubled too. Eight links each had to find the fifth node, and a task waits for the slowest that it needs.
3. **Packets were written into the dead connection, or dropped,** while the gateways and cells above doubled their waits before each resend.

TCP's own back-off matters only after a short cut, when the old connection sleeps on although the path is back. A new connection cures that too.

## What it does now

- After 200 ms without a receipt, a connection is *in doubt*. It is kept, but nothing more is written to it. A receipt ends the doubt, and nothing is lost.
  Receipts come every 100 ms instead of 200, and still only on links that carry something.
- Meanwhile the sender calls directly, and asks a third node every 20 ms at first, without waiting for answers. The pause doubles every second time, up to 1 s, as before for a dead node.
- When a relay gets through, the direct way has one more call, and 100 ms longer than the relay needed. A node that has just answered a relay is not too busy to answer that.
- A hello no longer ends the sender's last connection. The receiver changes over 100 ms after frames come on a newer one, and does not take the end of an unused one for a crash.
- A direct way that fails again within 30 s of its return is left alone four times as long each time.

| other option | why not |
|---|---|
| Only shorten the 1.5 s | It drops the connections of busy nodes, and leaves the second cause |
| Probe all links, and share who reaches whom | Its traffic grows with the square of the cluster |
| Tell a cut from a busy node by whether the kernel accepts a TCP connection | A proxy between the nodes accepts it too |
| Keep what was written, and send it again on the new connection | It costs a copy of all traffic, and the first resend from above, which now gets through, does the same |

None of those was built.

## False alarms

| | relays used |
|---|--:|
| 48 pauses of a node, of 0.1 to 2 s | 0 |
| all five nodes on one core at a low priority, beside eight busy loops, so that players waited for seconds | 0 |

A pause does cost handshakes: 12 to 17 requests to relays for each pause, among five nodes, where it was 1 or 2. That showed that `links_relayed` counted requests. It now counts uses.
Players waited for a paused node about as long as before: at worst 1.8 to 2.2 s, against 1.9 to 2.1.

## What remains

- The wire is unchanged, and old and new builds ran together. But the stall is that of the slowest link, so it is short only once every node is new.
- Nothing was measured on more than five nodes. Where few of many nodes join the two ends, each sender searches alone, and slowly.
- `peers/link/tests.rs` checks the order of events, which needs no clock. `chaos/tests/faults/bridge.rs` checks this shape for progress and right answers, and not for its speed.
