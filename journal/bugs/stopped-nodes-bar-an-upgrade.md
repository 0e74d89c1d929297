# stopped-nodes-bar-an-upgrade: after all nodes were stopped for a new wire version, the first new one was refused

## How it showed

`cluster down` with 4caf4877, and then `cluster up` with wire 10. The first node exited: it could not work together with n2, which was not running. A second try failed in the same way.

## Cause

A node that stops leaves its lease to run out, and etcd renews all leases when it starts. So the stopped nodes seemed to be alive.

## Fix

A node that is kept out only by others' leases waits eight seconds for them to run out, as it already did for a lease on its own name.

## What it cost

A node that really does not fit the running ones is refused eight seconds later.

## Tests

`nodes_of_another_wire_version_that_have_just_been_stopped_keep_nobody_out`, on real processes.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
`from_format_6` killed three nodes of 4caf4877 under load, and started the new program at once. It was not refused.
