# copy-talks-to-its-original: a copied cluster reaches its original, whose players then fail

**Open.** No wrong value has been seen. It was found by an AI model that tested the system and had not written it.

## How it showed

A stopped cluster of five was copied, and both were started. One node of the copy was 7 s late, and players tried the copy meanwhile. Thirty seconds after the copy had stopped for good,
21 to 57 of 100 players of the original got `unavailable`. `status` said that all nodes were ready.

## Cause

The copy keeps the cluster's id, and its maps keep a node's old address until that node registers. So the original accepts the copy's links.
By reading, its nodes then learn the copy's far higher terms, and never go back, so the real leaders drop their packets.

## The cure to try

Give a copy an incarnation of its own, which nodes compare when they meet. Or blank the addresses in its maps before it starts. None of this has been built.

## Test

[Its case](../../testing/open-bugs/cases/copy-talks-to-its-original.py) is expected to show it, in `make test`.
