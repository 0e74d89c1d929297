# `late-map-drops-a-fresh-field`: a node whose watch of etcd had gone silent dropped what a newer build had stored

Found by a model that had not written the code.

## How it showed

Seven nodes kept `--drop-fields` after a rollback, and the next rollout began. One older node shared no cell with the newer one, and a firewall had forgotten its idle connection to etcd.
The newer build stored and acknowledged 100 gems. Eleven seconds later a task at that older node left the hero without them.

## Cause

The node took "my lease is renewed" for "my map is fresh". The lease is renewed on another connection, and a silent watch is trusted for 30 s. A frame from another build stopped the dropping for only 10 s.

## Fix

A map in which all members drop fields is now a lease (`control/src/etcd/dropping.rs`). It is good for 5 s from when the node asked for it, and the node reads it again every second.
A node that registers another build, or no flag, while any member drops fields, waits for that long before it starts. [Journal 620](../620-which-world-and-which-build.md) has the other options.

A node that starts on an old image of its folder, without etcd, registers nothing. So while its map has all members dropping, a node also refuses links with another build, unless that one has a later map.

## What it cost

Such a start takes 5.25 s longer. While all nodes drop fields, each makes one more small read of etcd a second. It relies on the machines' monotonic clocks running at the same rate, to within 5%.

## Tests

`a_node_whose_watch_is_silent_has_stopped_dropping_fields_before_another_build_starts` runs on a real etcd, behind a proxy that ignores watches. It asks a method that is new, so it was seen to fail with the wait taken out.
`another_build_gets_no_link_while_all_drop_fields_unless_it_has_a_later_map` has the links.
