# overtaken-appends-are-dropped: under load, a replica behind a slow link never caught up

**Fixed.** Nothing was lost, and no release had it: it came with the fix of [batch-too-long-to-send](batch-too-long-to-send.md). The simulator found it, once its links had a bandwidth.

## How it showed

A learner was sent one entry of some megabytes again and again, and stayed at the entry before it for 100 s.

On real nodes, one was rebuilt behind a link of 40 Mbit/s, while the log grew by 1 MB a second. After 50 s the link had carried 249 MB for a world of 78, and the node was not ready.

## Cause

A heartbeat tells how far its leader has got. A follower drops any append whose sender had got less far, since that leader may have gone back in time (`Witness::refutes`).
Once heartbeats overtook a backlog, that met every append that had waited while something committed.

## Fix

A heartbeat that overtakes does not tell how far its own sender has got (`Message::for_overtaking`). So the follower learns that in order, as it did before heartbeats overtook. Its rule is unchanged.

## What it cost

While its link has a backlog, a follower's knowledge of its leader's progress stands still, so it is a weaker witness against [a leader that goes back with its memory](memory-goes-back.md).

## Tests

`a_heartbeat_refutes_an_older_append_unless_it_has_overtaken_it`, in `replica/src/evidence/witness.rs`, shows the append dropped without the change to the heartbeat, and taken with it.

The real node is now ready after 12 s, with 59 MB for a world of 41.

## Attempts to break it

An AI model that had not written the fix ran three nodes under a checked load, with one behind a link of 3, 8 or 40 Mbit/s and log limits of 1 MiB. After each of 18 wipes, pauses and cuts, all nodes were ready within 11 s. The checker found nothing wrong in 65,163 committed tasks. The same runs were not made without the fix.

## The simulator's jitter did the same

In `slow-links+watchers+packed+large/19096043` a newcomer stayed `Recovering`, with nothing applied. We take that for a fault of the simulator, by reading the node's code. **The seed still fails.**

An append took 1.5 s on its link. That backlog was too small for heartbeats to overtake, so they queued behind it, and told how far their leader had got. They all left with its last byte, and each then drew its own jitter, so one nearly always arrived first.
One newcomer dropped 12 such appends and took the next, and another dropped all 15. On a real node, such heartbeats are in the append's lane of one connection, and keep their order.

We had guessed at the fix of [a-cell-is-not-back](a-cell-is-not-back.md). The seed fails at the same microsecond without it.

[A patch that is not merged](overtaken-appends-are-dropped.patch) holds a heartbeat for one jitter more, if it has been queued for longer than that. With that switched on only as the second newcomer began, it had its vote 2 s later. Packets that the weather makes late are still passed, and other packets are reordered as before.
It makes the simulator a little gentler, shifts all runs on links with a bandwidth, and came too late to be checked well. A network that always reordered so would still starve a newcomer under load.

The patch has a scenario that fails without it.
