# `full-disk-output-is-a-success`: commands succeeded though their output was lost

Found by an AI model that tested the system and had not written it.

## How it showed

On a full disk, `check-release --print > FILE`, `status --json` and `inspect` wrote nothing, said nothing and exited with 0.

## Cause

They ignored every error of printing, where only a reader that had left was meant. So did `call`, `watch`, `cancel`, `stuck` and `top`.

## Fix

They all print by one function, which ignores only a broken pipe. `call` says that its task has committed, so that nobody sends it again.

## What it cost

Nothing.

## Test

`a_command_fails_if_its_output_meets_a_full_disk` failed before the fix.

## Attempts to break it

An AI model that had not written the fix reran the first case, and then ran 18 command lines into a file, a full disk and a closed pipe. On the full disk all fail but `--help` and `--version`. `token`, `types`, `next-turn`, `backup` and `restore --check` fail by a panic, with status 101, and do so on a closed pipe too.
