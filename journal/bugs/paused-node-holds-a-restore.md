# paused-node-holds-a-restore: one paused node keeps a restored world shut

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

One node of three was paused just after `cluster up --restore` had begun to load. No player could log in for over 40 s, though every cell had a leader within a second. The restore did finish, in two runs of two.

With `restore` on three separate nodes, the world opened about 16 s after the pause. If the node was killed instead, it opened within seconds.

## The cause

This is by reading. The command waits 15 s for each request to load objects (`LONG_TIMEOUT`, in `crates/node/src/remote.rs`), even if that cell has a new leader by then. That fits the 16 s. The 40 s were not traced.

## A cure to try

Give a request up as soon as its node no longer answers a quick question, or its cell has another leader. That has not been built.

## Its test

[`paused-node-holds-a-restore.py`](../../testing/open-bugs/cases/paused-node-holds-a-restore.py) uses `restore`, and waits 12 s.
