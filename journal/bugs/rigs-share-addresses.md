# rigs-share-addresses: a fault test failed because its ports were taken

This is a bug in the tests, and not in the runtime.

## How it showed

In one `make test`, `a_rolling_restart_has_no_election_but_its_handovers` failed with "the port 127.5.46.3:9701 is already in use". The first guess, a port that a restarted node still held, was wrong:
etcd and the nodes had failed so at their first start.

## Cause

Each rig drew its addresses, `127.x.y.*`, at random, and all use the same ports. About 25 rigs run together, so by our count two draw the same in one run of 200. The other rig's folder was not kept.

## Fix

A rig listens on an unused address of its range for as long as it lives, and draws again if another already does. No test's faults, limits, timing or checks have changed.

## Tests

`two_rigs_that_draw_the_same_addresses_get_different_ones`, in `testing/rig/src/subnet.rs`.
