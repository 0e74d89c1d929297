# `copy-loses-its-name`: a copy became its original again at the next change of flags

**Fixed.** It was found by an AI model that attacked the fixes of backups and of worlds, and had written none of them.

## How it showed

A copy from 0.4 was given `cluster up -- --copy-name staging`, as the changelog says. The next `cluster up` with other flags dropped the name, and the copy's follower then took the original's folder. A copy that `--copy` had named refused a name of the operator's.

## Cause

Node flags replace the earlier ones, and the name was one of them. It came with the fix of this release.

## Fix

The name is kept unless another is given, as `dev` does.

## What it cost

To take a name away, edit `cluster.json`.

## Tests

`a_copy_is_another_world_to_a_following_backup_and_to_any_command_at_every_start`.
