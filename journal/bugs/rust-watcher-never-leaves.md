# rust-watcher-never-leaves: a Rust client without tasks stayed on a dead connection

## How it showed

An AI model that tested the system and had not written it found this. A client that only watched got no value and no error for 90 s. Either it had one URL, whose node froze, or it shared a `Lookout`, and only its own connection died.

## Cause

A session had no deadline unless a task was out. The lookout judges an address by all connections to it, and is ignored if there is only one address.

## Fix

A connection with no tasks is pinged after 3 s of quiet, as in the other clients. It is left if nothing comes within `silence`, plus what its handshake took (`keep_alive.rs`). That holds whether or not it watches.

## What it cost

One WebSocket ping every 3 s for each idle session.

## Tests

`a_client_with_one_address_and_no_tasks_leaves_a_connection_that_has_died` failed without the fix. In the first case on real nodes, all the Rust clients caught up in about 3 s.

## Attempts to break it

An AI model that had not written the fix tried. It silenced the connections of listening Rust clients and groups 84 times, one way or both, with and without a task that expires. Each was replaced within 6 s, and every message came once. Eight watchers whose round trip suddenly rose to 2.4 or 5 s all settled, after at most nine connections, and got their next value.
