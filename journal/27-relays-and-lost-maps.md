# Relays, and lost maps

The [independent check](../docs/internals/independent-check.md) found no wrong answer, but two ways to stop the world with a small fault.

## One cut link

With the link between two of three nodes cut, 1,800 commits a second fell to 3 in 30 s. Raft was content: each leader still had
a follower, so none was replaced. But a gateway must reach every leader, and so must the other leaders. Nearly every session soon
needed something from across the cut, and a session's tasks run in order. Our own fault tests had cut such links all along. They
judge answers during a fault and progress only after it, so they never minded.

| option | for | against |
|---|---|---|
| Move all leaders to the node that reaches both | no new traffic | needs a shared view of who reaches whom, and strands the gateways in larger clusters |
| Forward each packet through a third node | no new connections | the relay needs queues and limits, and the sender a new way to learn that packets are lost |
| **Have a third node splice a TCP connection** | checksums, receipts, lanes and back-pressure work from end to end, unchanged | two more sockets on the relay for each cut link |

Only the last was built. A sender calls directly, and if that has not worked after 100 ms it also asks the other nodes in turn, less
and less often, down to about one a second. So a dead node costs little, and its return is noticed as soon as before. A relay
always calls directly, so a clean split stays one. While relayed, the sender keeps calling directly, and changes over when it can.

`run.py --seed 10 --seconds 10 --faults long_partial`, on a shared machine, so only the shape of these figures means much:

| commits a second | before the cut | its second second | the rest of its 30 s |
|---|--:|--:|--:|
| without relays (`e785f01`, the same fault in a longer run) | 1,811 | 0 | 0 or 1 |
| with relays | 6,711 | 145 | 2,902 to 8,632 |

The gap is the 1.5 s that a sender waits for a receipt. We left that alone: a shorter wait would drop the connections of nodes that are only busy.

A node that can call nobody, or that nobody can call, has no relay. It is a minority, and sends its players away. One such fault had
shown three seconds without a commit, which looked like the same bug. The logs show that a healthy node lost its majority just
then, perhaps because the machine was very busy. We did not see it again. In `long_one_way` with relays, no second fell below 2,298 commits.

Our first test of this passed with relays switched off, probably because its wallets had gathered in one place. It now also uses new
keys in every cell, from both ends of the cut, and fails without relays.

## A damaged map

A node refused to start on a `map.json` that it could not parse. It now sets the file aside and asks etcd. The file was also what kept a
node from joining another cluster, or founding a new one in a wiped etcd. The store's identity names the cluster too, so it takes over that duty.

The folder's other files showed two more holes. Damage that left valid JSON was believed, so the map now has a checksum. And a store with
both copies of its identity damaged was refused for good. It is now set aside, if the map shows that the folder was a node's.
The lock file is never read, and the breadcrumbs make sense of any bytes.
