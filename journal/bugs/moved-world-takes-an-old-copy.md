# `moved-world-takes-an-old-copy`: an old copy of a local world is served in its place

**Open.** Found by an AI model that tested the system and had not written it. The fix of [twin-drops-the-claim](twin-drops-the-claim.md) brought it.

## How it shows

The folder of `dev` or `cluster up` is copied with `cp`, then renamed, and played. Later the whole copy is put in the place of the live folder. It is served, without the tasks that it lacks. 298533c1 said that it had lost writes, unless the machine had rebooted.

## Cause

The copy's `cluster.json` has the earlier path, so it is taken for a new copy, and gets notes of its own.

## Why it stays

The same steps refresh a copy for testing: copy a world, play the copy, delete it, and copy again. The files and the notes are the same in both, so one cannot be refused and the other served.
To name the notes after the path would refuse both. To undo the fix would too, and would again serve an old copy of one node's folder beside the right one, which nobody can mean. Here an operator has replaced a whole world by a copy, and gets that copy.

## Test

`known_bug_an_old_copy_is_marked_in_the_place_of_a_folder_that_has_been_moved`.
