# Many small entries outran every snapshot

Found by an AI model that tested the system and had not written it. The fix of [memory-over-its-bound](memory-over-its-bound.md) caused it, so no release had it.

## How it showed

With log limits of 1 MiB, a snapshot of 270 s and 400 small entries a second, a node was still unready after ten minutes.

## Cause

An entry whose data is only on disk still takes 128 bytes of memory, and that had a fixed cap. The room on disk grew after each snapshot in vain, and the cap did not.

## Fix

The cap grows by as much. The entries' data stays on disk.

## What it cost

After a snapshot in vain, a leader may pass `--memory` by 128 bytes for each entry that is logged during the next.

## Tests

`after_a_snapshot_in_vain_there_is_room_for_more_small_entries` failed before the fix. In the case that showed it, the node is now ready after 430 s.

## Attempts to break it

An AI model that had not written the fix ran three nodes under a checked load, with one behind a link of 3, 8 or 40 Mbit/s and log limits of 1 MiB. With 400 small tasks a second and 3 Mbit/s, all nodes were ready within 6 s of each of six faults. Its snapshots took only seconds, so it probably never reached the cap that the fix raises. It did not read the change, or rerun the first case.
