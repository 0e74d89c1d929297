# On cloned machines, ids were forgotten at once

Found by an AI model that tested the system and had not written it. The fix of [jumps-forget-ids](jumps-forget-ids.md) caused it, so no release had it.

## How it showed

Three nodes had one boot id and three uptimes, as virtual machines have that are cloned from a running one. That was emulated with namespaces. An id of 600 s committed twice after a second.

## Cause

The boot id was taken to name one steady clock, so the difference of two machines' uptimes counted as age.

## Fix

Each process draws its own name, and counts from its own start. We could have mixed the node's name into the boot id, but a node may move between clones.

## What it cost

A restart is now like a reboot: the time for which a node was down does not age ids, though its machine stayed up.

## Tests

`no_two_processes_share_a_boot`. It was not run on the code before the fix.
