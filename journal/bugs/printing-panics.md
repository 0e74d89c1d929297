# `printing-panics`: commands panicked if they could not print

Found by an AI model that tested the system and had not written it, beside [full-disk-output-is-a-success](full-disk-output-is-a-success.md).

## How it showed

`token`, `types`, `next-turn`, `backup` and `restore --check` panicked on a full disk or a closed pipe.

## Cause

They used `println!`, as did a dozen others.

## Fix

None does any more. A command whose output fails finishes its work, and then says so and fails. A closed pipe is no failure.

To return the error at once was tried first. But that would stop `recover` half way for want of a line.

## What it cost

Nothing. `--help` and `--version` still succeed on a full disk.

## Test

`a_command_fails_if_its_output_meets_a_full_disk` now runs `types` too. Only the tester saw that fail.

## Attempts to break it

An AI model that had not written the fix ran ten commands, most of them against five real nodes, with a full disk and with a closed pipe as their output. None panicked if only the standard output failed. With `2>&1`, `backup`, `drain`, `export` and every command that reported an error still panicked, in 3 of 3 runs, and `backup` left no usable backup. So did 298533c1's `backup`.
