# `logout-drops-answers`: a node closed a connection before the answers ahead of `logged_out` were out

Found by an AI model that tested the system and had not written it.

## How it showed

A client of its own sent ten tasks and `logout`, and read steadily on a slow link. All ten committed, but it got three or four answers and no `logged_out`. The session was gone, so the rest could not be fetched. With a library that pings, 80 KB of answers at 10 KB/s was enough. The shipped clients wait for their answers before they log out. 298533c1 has the bug too.

## Cause

A closing connection was dropped after 2 s, however much it had yet to send. That lost what the node still held. What the kernel held was lost at the next ping, since input to a closed socket resets it.

## Fix

A player's closing connection is kept while the other end acknowledges something every 10 s, as an open one is. That goes for every close, since `refused` and `unavailable` can follow a logout too. Once all is acknowledged, the player has 60 s to hang up, because its own kernel or a proxy may still hold a good deal, and the node cannot see how fast that is read.
A stranger, and a player that has answered no ping, keep the 2 s. A stop waits for sessions and not for sockets, so it takes no longer.

The socket is also no longer shut while the end of its TLS waits for room. The next write would have failed, and dropped the connection. That was found by reading, and has no test.

A connection that breaks, or whose node stops, still loses the answers that were on their way, and so may one that needs more than a minute for what its own machine has taken. The manual now gives that as a reason to wait for them before `logout`.

## What it cost

A client that does not hang up holds its socket, and its place in the limits of its account and address, for up to a minute instead of 2 s. It could hold an open connection for ever.

## Test

`a_closing_connection_is_kept_while_its_player_reads_whether_the_node_or_the_kernel_has_the_rest` and `a_player_whose_machine_has_taken_everything_has_a_minute_to_read_it_and_hang_up` fail without the fix. `a_stranger_and_a_player_that_has_vanished_are_not_waited_for` holds the bounds.

## Attempts to break it

An AI model that had not written the fix reran the finder's script at 100 KB/s, and at 10 KB/s with pings, and got all ten answers and `logged_out` both times. It then had 416 connections with signed tokens log out and never hang up, half of them pinging. They cost 3 MiB, and all were closed after about 61 s. An account with 16 of them was refused as `too_many_connections` for that minute, as the page says, and a stop with 200 of them took under 0.1 s. It did not try TLS.
