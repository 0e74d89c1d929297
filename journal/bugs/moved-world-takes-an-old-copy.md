# `moved-world-takes-an-old-copy`: an old copy of a local world was served in its place

Found by an AI model that tested the system and had not written it. The fix of [twin-drops-the-claim](twin-drops-the-claim.md) brought it.

## How it showed

The folder of `dev` or `cluster up` is copied with `cp`, then renamed, and played. Later the whole copy is put in the place of the live folder. It is served, without the tasks that it lacks. 298533c1 said that it had lost writes, unless the machine had rebooted.

## Cause

The copy's `cluster.json` has the earlier path, so it is taken for a new copy, and gets notes of its own.

## Fix

The same steps refresh a copy for testing: copy a world, play the copy, delete it, and copy again. The files and the notes are the same in both, so no guess can be right.

So `dev` and `cluster up` ask. They refuse a folder whose path has changed, and change nothing, until they are given `--moved`, which keeps its notes, or `--copy`, which gives it new ones.
Neither flag does anything to a folder that is where it was. Otherwise a script that always passed `--copy` would drop the notes at each start.

| other option | why not |
|---|---|
| Name the notes after the path | It refuses the refreshed copy too |
| Undo the fix that brought this | An old copy of one node's folder would again be served beside the right one |
| Take it for a move if the old path is gone | The copy of a world that has since been deleted is no move. Nor is the old path gone if a new world has taken it |

## What it costs

One flag, once, for each folder that is moved or copied. A moved folder no longer counts as a reboot.

## What is left

`--copy` serves an old copy, by order. A reboot takes the notes, as for any lone node. A folder that 92b0118b found moved has new notes already, so a copy from before that move is still served.

## Tests

`an_old_copy_is_marked_in_the_place_of_a_folder_of_dev_that_has_been_moved` is the expected failure, with the refusal and the flag. `an_old_copy_is_not_served_in_the_place_of_a_clusters_folder_that_has_been_moved` does the same for `cluster up`.
The four tests of copies that run beside their originals now pass `--copy`.
