# A scan that began after a very long key stopped the node

## How it showed

A review of fc20509 suspected it from reading. We staged it: a scan after a key of 70,000 bytes made the engine panic, and the store raised a fault. Only an operator's query can name such a key.

## Cause

The engine takes keys of up to 65,535 bytes. A load checked that, and a scan did not.

## Fix

The scan begins after as much of the key as the engine takes. No stored key lies between the two.

## What it cost

Nothing.

## Tests

`a_scan_may_begin_after_a_key_that_is_too_long_to_store`, in `crates/store/tests/serving.rs`, failed on the old store.

## Attempts to break it

Only by reading. A listing's bounds are slots, and a load checks its key's length, so no other read takes a key to the engine unchecked.
