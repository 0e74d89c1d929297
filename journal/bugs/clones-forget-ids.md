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

## Attempts to break it

An AI model that had not written the fix retried ids of 16 s at three nodes of one machine, which share a boot id, and killed and restarted a node four times, so that the processes' uptimes differed. All 216 that expired did so after 17.6 to 19.3 s. It did not emulate clones with different system uptimes. It found that a restart now hides a late timer: after a clock had been a day ahead for a second, new ids of 4 s were still there after 25 s, in three runs of three, and not without the restart or on 298533c1 (`jump-and-restart-keep-ids`).
