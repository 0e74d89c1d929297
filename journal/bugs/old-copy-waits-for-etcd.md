# A preserved copy with an earlier release's map could not be read

Found by an AI model that tested the system and had not written it.

## How it showed

In the manual's steps for reading a copy, with a map that 298533c1 had saved, the node waited for etcd for ever. Those steps forbid any etcd.

## Cause

[An earlier fix](new-node-not-refused-without-etcd.md) has the first start after an upgrade wait, so that a member's folder is not taken from the old program. It went by the map alone.

## Fix

The node waits only if there is such a folder to protect. There is none if it is started with `--no-proof` in a folder in which no node has run, or if the store already has a format that the old program cannot read.

A mark in the copy itself would not do, since those that exist have none.

## What it cost

A member that runs with `--no-proof`, and is moved by copying only its `store` and `map.json`, is not held back at its first start there.

## Tests

`a_copy_with_the_map_of_an_earlier_release_is_read_without_etcd` failed before the fix. The case that first showed it now passes, and its copy, which 298533c1 had made, was salvaged and restored.

## Attempts to break it

An AI model that had not written the fix tried. It read a copy that 298533c1 had made in six ways: in both layouts, after a restart of each, and after a first start with a wrong name or a taken port. Each gave a whole salvage of 57 objects without etcd. A real member that was started with `--no-proof` still waited, and the old program then took its folder back.
