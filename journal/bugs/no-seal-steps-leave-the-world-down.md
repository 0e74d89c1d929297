# `no-seal-steps-leave-the-world-down`: the changelog's repair left out a step

Found by an AI model that tested the system and had not written it.

## How it showed

It made two nodes of 298533c1 set their data aside with [`the log has no seal`](players-text-is-a-log-write.md), and then followed the changelog to the letter. No cell got a leader.
Both nodes said that their disks had lost writes. `accept-loss` brought back all 67 tasks, but an operator who believed its warning would have restored an older backup.

## Cause

The old build marks the folder when it sets its data aside. That mark is beside `store/data`, so it stayed. We had written the steps from reading, and had never run them.

## Fix

The steps delete the mark too. No code changed: a mark must outlast whatever is put in `store/data`.

## Test

The same case passed with that step, with 21 of 21 tasks. It needs the old build, and is not in `make test`.
