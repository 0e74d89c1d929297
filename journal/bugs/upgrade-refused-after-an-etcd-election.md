# `upgrade-refused-after-an-etcd-election`: an election in etcd made dead nodes look alive

Found by an AI model that tested the system and had not written it.

## How it showed

All nodes of 298533c1 were killed, and new ones started at once. Three seconds later etcd changed its leader. All new nodes exited, blaming an old node that did not run.

## Cause

A starting node waited 8 s for a dead one's lease of 5 s to run out. But each new leader of etcd gives every lease its full time again.

A node that came back at another address waited in the same way for its own name.

## Fix

Both waits are now one, which begins again whenever etcd's term changes (`Vigil`, in `control/src/etcd/presence.rs`). It lasts until 3 s after the end that etcd gives for the leases.

At first it only began its 8 s again, and the test still failed. etcd adds its election timeout to each lease, and the test's is 5 s.

## What it cost

A node that waits asks etcd about each lease once a term. A real clash is reported only once etcd has had one leader for 8 s or more.

## Test

`a_dead_node_keeps_nobody_out_though_elections_in_etcd_prolong_its_lease`, on an etcd of three, was refused in both ways before the fix.

## Attempts to break it

An AI model that had not written the fix reran the first case twice, and no node exited. On an etcd of three with users, it then upgraded from 298533c1, and moved all nodes to other addresses, each through three elections, once by handing etcd's lead on and once by killing its leader. All nodes were ready after 17 s in all four. A real second node of the same name was still refused, after 11 s.
