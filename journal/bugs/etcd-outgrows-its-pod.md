# etcd-outgrows-its-pod: at 400 nodes, etcd needed more memory than `deploy/` gave it

## How it showed

A review of fc20509 wrote a map of 400 KiB to a real etcd again and again. It passed the manifest's 1 GiB at write 1,254, and needed more than that to start again. Growing to 400 nodes takes about 5,000 writes.

## Cause

Every change writes the whole map, and by default etcd keeps up to 100,000 writes in memory.

## Fix

Large maps are [gzipped](map-too-large.md), so that of 400 nodes has 69 KiB. The manifest has `--snapshot-count=100`, which leaves the 5,000 writes that etcd keeps for slow members, and 2 GiB. "Sizing" gives the rule.

## What it cost

Each etcd pod asks for 2 GiB in place of 1.

## Tests

`the_maps_of_four_hundred_nodes_fit_in_the_memory_that_etcd_is_given` holds the map's size against the manifest, and fails with the packing taken out, at 504 KiB. The review's measurement was repeated with 12,000 writes of 69 KiB and that flag, on etcd 3.4:
memory levelled off at 756 MiB, and a restart needed 31. Neither the manifest's etcd 3.5 nor a real limit on memory was tried.

## Attempts to break it

Another AI model repeated the measurement: at most 759 MiB at the looks that it prints, and 20 for a restart. By reading, milestones are small, and push maps out of the writes that etcd keeps in memory.
