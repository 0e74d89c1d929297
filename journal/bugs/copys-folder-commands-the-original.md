# copys-folder-commands-the-original: a command on a copied folder acted on the original

Found by an AI model that tested the system and had not written it.

## How it showed

A cluster's folder was copied to rehearse `recover`. The command was given the copy, and the original lost ten tasks.

## Cause

A copy's `cluster.json` has the original's addresses until its first `cluster up`. Only the `cluster` commands checked for that.

## Fix

The check is now where any `--cluster` folder is read: a node's folder in it must be the very one that the file names. After `cluster up`, tools look for that folder's nodes where the file says,
since the map has the original's address of a node that has yet to register.

## What it cost

A folder that was moved while its nodes run is refused too. One with only `cluster.json` still works, as it can mean no other cluster.

## Tests

`a_command_on_a_copy_that_has_not_been_started_does_not_reach_the_original`, in `cluster/tests/cluster/mistakes.rs`, failed before.

## Attempts to break it

An AI model that had not written the fix tried. It gave a copied folder to nine commands while the original ran: status, drain, backup, call, record, stuck, next-turn, recover and events. All refused it, and `cluster down` on the copy stopped nothing. A symbolic link to the original was accepted.
