# deleted-comes-back: a leader whose own log hung read an object that had been deleted

## How it showed

A review of fc20509 staged it in the simulator. A task found a flag whose deletion had been answered `committed` over 20 s before.
Seeds 350000000247 and 350000000505 showed it too.

## Cause

A leader commits by way of its followers while a write to its own log hangs. It applies nothing meanwhile, so its overlay and its
store stand still. That is safe as long as the cache keeps every object that has changed since. But when another cell kept an object,
the cache forgot it at once, while the overlay or the store still had its old bytes.

An object usually comes back with a value. It can also come back with its slot, and with no title, if it has been deleted meanwhile. The leader then read the old bytes.

## Fix

An object's leaving is a change like any other. The cache remembers it until the overlay has that entry, and until then loads the object as absent (`cell/src/leader/objects/cache.rs`).

## What it cost

Two copies of a key, for each object that has left and whose entry has not been applied. No encoding changed.

## Tests

`a_deleted_object_does_not_come_back_with_its_slot_while_the_leaders_log_hangs`, in `sim/tests/scenarios/slots.rs`, is the case that first showed it.
`an_object_that_has_left_is_not_read_back_before_the_overlay_knows_of_that` pins the rule in the cache alone. Both failed before the fix. The review's own test and the two seeds pass, though the seeds' timing may have shifted since.

## Attempts to break it

The cache was read for an object that leaves, comes back and leaves again, and for one whose slot comes and is handed on while the store still lists it. The note of its leaving
is dropped before any entry is evicted, so no stale bytes get through. New seeds with moving slots, deletions and a hanging disk all passed, also with a handover cut into pieces of one key.
