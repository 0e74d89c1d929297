# cut-zone-freezes-its-watchers: players who only watch stay in a zone that is cut off

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

Six nodes in three zones kept five replicas, so the two nodes of a zone shared cells. One zone was cut off for 30 s. Its watchers got no value and no error, while the world went on. Their pings were answered, though the nodes' `/readyz` gave 503. Players who sent tasks waited 8 s for `unavailable`, and 4 s more at each further node of that zone.

If one node alone was cut off, its players were sent away within 0.2 s.

## The cause

This is by reading. A node sends its players away only if it hears no other node at all (`crates/node/src/peers/isolation.rs`), and the two hear each other. Watches have no deadline. `crates/host/src/reach.rs` also assumes that the nodes of a zone share no cell.

## A cure to try

Send players away once the node has had no leader for any of its cells for 1.5 s, and hears a majority of none. Or close a connection whose watches have gone unanswered for 8 s. That has not been built.

## Its test

[`cut-zone-freezes-its-watchers.py`](../../testing/open-bugs/cases/cut-zone-freezes-its-watchers.py) waits 15 s for a value or an error.
