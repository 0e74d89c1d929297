# map-too-large: the largest world that the documents allow did not fit in etcd

## How it showed

A review of fc20509 measured the map of 1,000 nodes with 8 cells each at 1,619 KiB. etcd takes values of up to 1,536 KiB, so no roll or muster could have been written.

## Cause

The map is one value, in JSON.

## Fix

A value of more than 32 KiB is gzipped (`control/src/etcd/packing.rs`). With random seats and a muster in every cell, 8,192 cells take 389 KiB on 1,024 nodes, and 504 KiB on 8,192. Cells that have retired [add to that](forked-map.md#attempts-to-break-it).

## What it cost

A large map must go through `gunzip` to be read with `etcdctl`. Each write of one is compressed, and each read unpacked, which was not timed.

## Tests

`the_map_of_the_largest_world_takes_half_of_what_etcd_allows`. With the packing taken out it fails, at 2,151 KiB. A real cluster was started by hand with a map of 119 KiB, which etcd held gzipped. No world of that size was run.
The review's own test measures the JSON, and so still fails. Made to measure what is sent to etcd, it finds 161 KiB.

## Attempts to break it

Three real nodes had their map padded to 3.6 MB, which is over twice etcd's limit, and 235 KiB when packed. They held musters after a power cut, put the map back into a wiped etcd, and outlived another power cut.
By reading, unpacking is bounded at 64 MiB, and no JSON begins with the bytes that mark gzip.
