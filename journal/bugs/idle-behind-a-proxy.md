# idle-behind-a-proxy: a hidden tab was cut off every minute, and a vanished player was not noticed

Fixed.

## How it showed

A browser slows a hidden tab's timers to one a minute, so its client stopped pinging. nginx then cut the idle connection every 61 s, and the game ran `on_drop` and `on_resume` four times in five minutes.
With a longer timeout at the proxy, the game heard of a vanished player only when the proxy did. Every close had the code 1000, whatever its reason.

## Cause

The node sent no pings. It relied on TCP's keep-alive, which ends at the proxy.

## Fix

The node sends WebSocket pings on quiet connections, which browsers answer without a timer, and closes those that stay silent (`node/src/players/pings.rs`). That covers all that TCP's keep-alive did, so that is deleted.

- Silence is counted in looks, four to the limit, and not by the clock. A node that was paused for an hour pings everybody before it gives anybody up.
- Input that has not been read yet counts as life, and so does a backlog, which has its own limit.
- A busy connection is never pinged, and costs one look in 15 s.

We weighed sparing a client that has never answered a ping, since a hand-written one may not know how. But a player who vanishes in the first half minute looks just the same, and RFC 6455 demands the answer.
So a program that stops reading its socket for a minute, or for the game's `drop_after`, is now dropped, where its kernel used to answer for it.

## Tests

Both in `node/tests/process/closing.rs` failed before.
