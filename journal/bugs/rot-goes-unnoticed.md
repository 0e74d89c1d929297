# Damage to objects that nobody read was never noticed

## How it showed

The independent check once saw a node that was ready with damaged objects, and the guarantees were narrowed to say so. A review of fc20509 pointed out that such damage could gather on every replica of a cell.

## Cause

A table was checked only when it was read.

## Fix

The store *scrubs* its tables in the background (`store/src/scrub.rs`): it asks the kernel to forget each file, reads it, and compares its checksum. Damage stops the node, whose next start sets the data aside and catches up.
A pass begins ten minutes after the start, or after the last pass.

## What it cost

Up to 8 MiB a second of reads, which is 30 GB an hour. A lone node now stops for damage that it might never have met.

## What remains

Damage goes unnoticed for up to one pass. A restart begins the pass again. The log is still checked only at a start, which is also the only time that it is read.

## Tests

`damage_to_an_object_that_nobody_reads_is_found`, in `crates/store/tests/damage.rs`. The old store failed its first form, which had one large object in place of six.

## Attempts to break it

A scrub that met a table as it was merged or dropped could raise a false alarm. It ran without a pause through the [runs against a model](store-halts-at-2gb.md#attempts-to-break-it), and [on full disks](refused-flush-taken-for-damage.md#attempts-to-break-it), and raised none.
