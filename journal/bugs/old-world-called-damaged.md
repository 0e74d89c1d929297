# old-world-called-damaged: the new `backup` said that a sound world of format 5 was damaged

## How it showed

The [way forward from format 5](../../docs/operate/upgrading.md#from-format-5-or-4) was tried with fc20509's program, on three nodes. An operator who took the backup with the new program by mistake
was told that "the replica's data is damaged". `recover` went to work on the old nodes too.

## Cause

Nodes checked the world's format, and the commands did not.

## Fix

`backup`, `restore`, `recover` and `stuck` refuse a cluster whose format they cannot read, and say which program to use.

## What it cost

Nothing.

## Tests

`the_commands_that_read_replicas_refuse_a_running_world_of_the_last_format` failed before the fix.

The rest of that trial went as documented. The old program's backup was restored by the new, with every wallet right. Each program refused the other's folder, without changing it, and the other's etcd.
`cluster restart` with the new program put the old one back, under checked payments, and the old world could be started again afterwards.

## Attempts to break it

The new program's commands were run against three nodes of fc20509. `backup`, `recover` and `stuck` refused with the right advice, and `backup` made no folder. `status`, `top` and `inspect` worked.
`record` could not read the old nodes' tasks. It said so, and called its trace incomplete. The old world went on serving.
