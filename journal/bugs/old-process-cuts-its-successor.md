# old-process-cuts-its-successor: a replaced node's old process disturbed the new one

**Fixed.** Nothing was lost. An AI model that tested the system and had not written it [saw it once](../282-independent-testing.md), and the author of the fix repeated it.

## How it showed

n3 was replaced on another machine. Its old machine came back without etcd, and both advertised one address, as under one host name. Each process lost its links some 80 times in ten seconds, and one player's commits fell from 1,543 to 818.
With an address of its own the old process was refused, by the fix of [copy-talks-to-its-original](copy-talks-to-its-original.md).

## Cause

A node's newest connection closes its older ones, and nothing told two processes of one node apart. Without etcd, the old one never learns that it was replaced.

A link also stayed with whichever process it had reached, even when the map gave the node another address. That fits another report, of a replacement that never caught up while the old process ran on.

## Fix

Each end of a handshake names its process, and says whether it has etcd (`node/src/peers/namesakes.rs`). If a caller is not the process that answers at its node's address:

- with etcd, it is the successor, and the link to that node connects again;
- without, it is listened to only once a probe has shown the other to be gone.

A link also connects again when its node's address changes in the map.

## What it cost

The handshake is about ten bytes longer. A process that restarts and calls before it has reached etcd waits for that probe.

## Tests

`a_second_process_of_a_node_is_refused_though_it_advertises_the_same_address`, in `cluster/tests/cluster/mistakes.rs`, and
`a_link_follows_a_node_that_has_moved_though_its_old_process_still_answers`, in `node/src/peers/link/tests.rs`, fail without the fix.

## Attempts to break it

An AI model that had not written the fix tried. It kept a replaced node's old process running, without etcd and under the same address, through 18 restarts of its successor and the others, half of them with etcd down. Each was ready within about a second, the old process never was, and none of 15,925 commits was lost. It also started a copy of a running or frozen node at another address. Once both had etcd, one of the two stopped, and the three worlds that were audited had lost nothing.
