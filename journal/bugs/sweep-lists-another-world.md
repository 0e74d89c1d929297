# `sweep-lists-another-world` and `tracking-lists-another-world`: a command listed one world, and marked another as done

Found by models that had not written the code.

## How it showed

`sweep` was given one world's address for players, and the admin address of a restored copy. It said `done`, and the unique index then let a duplicate in. After the same slip with `track-accounts`, an erasure ended and left a session, two ids and a timer.

## Cause

Both list keys through an admin port, and send them through a session. Nothing compared the two. `cancel --task` had the same fault.

## Fix

A command that logs in gets at the admin ports only through `OneWorld` (`unzoned/src/cli/login/one_world.rs`). Each of its sessions first has a random number echoed, by the operators' task `$echo`, and the admin port must show that reply in the session.
[Journal 620](../620-which-world-and-which-build.md#two-addresses) has the other options.

## What it cost

One task and one look at an object for each session, which is one in 500,000 keys.

## `mend` and `track-ids`

These take an export, and said `Checked` or `Tracked` of every line, whosever it was. They mark nothing as done. Now they count only the objects that the world has, say how many it lacks, and fail if it has none.
That is no proof: an export of a copy looks like an older export of the world, which is allowed. To put the world's id into each line was rejected, since the exports of a backup and of its restored world could then no longer be compared.
`mend_and_track_ids_do_not_report_another_worlds_objects_as_done` failed without this.

## Test

`a_command_with_the_players_address_of_one_world_and_the_admin_address_of_another_does_nothing` has all three commands, and failed without the fix.
