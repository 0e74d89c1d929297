# restore-outlives-a-recover: a restore opened a world that lacked objects

Found by an AI model that tested the system and had not written it.

## How it showed

Two nodes died during a restore, and `recover` went on from a third that was behind. `restore` then reported all objects restored, and the world lacked 15% of them.

## Cause

Cells were sealed on the strength of acknowledgements from an earlier era. A new run also skipped the load if any one cell was sealed.

## Fix

Each step names the era in which the cell was last seen, and the cell ignores it in any other. The command always takes the step that the least advanced cell needs, so it loads again.
If a cell has lost its seal after another was opened, `recover` calls the world torn, and `restore` fails.

## What it cost

After such a `recover`, the whole backup is read again.

## Tests

`a_restore_opens_no_world_from_which_recover_has_taken_objects`, in `sim/tests/scenarios/overlapping.rs`, failed before. It had 5 objects of 11.

## Attempts to break it

An AI model that had not written the fix tried. It put a lone node back to an older copy of its folder in the middle of a restore, and ran `accept-loss`. It also killed the command and all three nodes of another restore, recovered from the node that had died first, and ran two restores at once, one with `--shared`. In one run of each, the world opened with all 12,000 objects of the test.
