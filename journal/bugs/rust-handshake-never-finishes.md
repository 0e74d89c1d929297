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
