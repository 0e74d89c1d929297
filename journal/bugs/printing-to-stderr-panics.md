# `printing-to-stderr-panics`: `backup` panicked at its first line of progress

Found by an AI model that tested the system and had not written it.

## How it showed

With `2>&1` to a full disk or a closed pipe, `backup` panicked and left no usable backup. So did `drain`, `export` and any command that reported an error.

## Cause

`eprintln!` panics if it cannot write. The fix of [printing-panics](printing-panics.md) had looked only at the standard output.

## Fix

The commands and the load generator use `remark!`, which drops such a line.

## What it cost

Nothing.

## Test

`a_command_does_its_work_though_its_remarks_meet_a_full_disk` fails without the fix.

## Attempts to break it

An AI model that had not written the fix ran the finder's case again: ten commands, with both outputs on a full disk and on a closed pipe. None panicked, and both backups passed `restore --check`. The load generator also finished a run with its remarks going to a full disk. A search found `eprintln!` still in the program that makes a new game, and in one example.
