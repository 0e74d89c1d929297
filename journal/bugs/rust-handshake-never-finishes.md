# rust-handshake-never-finishes: the Rust client gave every handshake the same 2 s

## How it showed

It was known, and is noted in [options-at-their-extremes](options-at-their-extremes.md). On a link whose handshake takes longer than `silence`, the client never connected.

## Cause

Its wait for a connection did not grow, so that it would pass dead nodes quickly.

## Fix

The wait doubles after every three silent nodes, up to four times `silence`, which is also the other clients' limit.

## What it cost

From the fourth silent node in a row, each takes longer to pass. The lookout is unchanged: it gives up sooner on a node whose handshake it has once seen to be quick.

## Tests

The shared transcript `a link that takes long over a handshake is given that long in the end` failed in Rust without the fix. It was not tried on a real slow link.

## Attempts to break it

An AI model that had not written the fix tried. It put all three clients behind proxies that hold a handshake for 3, 5 or 7 s, or have round trips of 2.4 or 5 s, with one address and with three. All 30 connected, committed a task, and then stayed 25 s without a reconnect. On the slowest links Rust needed seven tries and 24 to 29 s, where the others needed three and 11 to 16 s.
