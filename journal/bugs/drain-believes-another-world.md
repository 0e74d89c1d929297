# `drain-believes-another-world`: `drain` said that a node had left, while it held replicas

**Fixed.** It was found by an AI model that attacked the fixes of backups and of worlds, and had written none of them.

## How it showed

`drain` was given the addresses of a live world and of staging, which had drained a node of the same name. It said at once that the node had left with nothing. `status`, `inspect` and `next-turn` took such addresses too.

## Cause

The first fix, for `sweep`, covered the commands that log in. Those that only ask admin ports believed the map with the highest version.

## Fix

Each of them makes its client in one place, which now asks every address for its world first.

## What it cost

With several addresses, one that is silent costs a further 2 s. A token that can only read cannot ask for the world, so with one, `status` and `top` still take mixed addresses.

## Tests

`a_copy_is_another_world_to_a_following_backup_and_to_any_command_at_every_start`.
