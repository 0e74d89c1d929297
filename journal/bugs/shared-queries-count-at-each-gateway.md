# `shared-queries-count-at-each-gateway`: honest players lost watches at an eighth of the limit

**Fixed.** It came with [the fix of the watches' memory](watched-views-swell-a-node.md), and a model that attacked that fix found it.

## How it showed

A node with eight gateways had 128 MiB for watches. 160 players watched 40 shared queries, 22 MB in all, and a tenth of their watches ended with `too_many_watches`. A lone player on an empty node lost views at 20 MB.

## Cause

Each gateway had an even part of the limit, and was charged in full for every query that it had a watcher of. So the more cores, the less fitted.

## Fix

The gateways keep one count, in which what a query has read counts once, where it runs. A gateway ends watches only if the node is over its limit, and its own watchers hold more than an even part.

The first try ended too many: a runner lets go of a query a turn later, and the gateway went on making room until then. It now keeps to one target for 100 ms.

## What it cost

One atomic addition in each turn that changes the count. A large reply still counts once for each gateway, though they share its bytes, and the manual now says so.

## Tests

`a_query_counts_once_though_two_gateways_have_watchers_of_it`.
