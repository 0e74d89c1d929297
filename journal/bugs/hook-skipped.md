# hook-skipped: a connection that broke right behind a remote read got no `on_drop`

## How it showed

Seed 202007400457 found a session whose diary had no drop. A review of fc20509 then showed it on real processes, with no fault:
each of 200 sessions sent one task that only reads, and had its connection reset. For 38 of them `on_drop` never ran.

## Cause

A cell recognises the copies of a request by its connection and by the time at which the gateway first saw it. A gateway reads
its clock once a round, and in one round it can send a task on and then find the socket broken. The `Drop` then had the task's
time, so the cell took it for a newer copy, and put it into the task's job. That job was waiting for the answer to a remote read.
When the answer came, it passed for the hook's, and the hook did not run. A `Logout` could lose its `on_leave` in the same way.

## Fix

The kind of work is part of a request's identity (`ErrandId`, in `cell/src/wire/errand.rs`), so a job never changes its kind.

The other uses of a wall clock in the cell and the gateway were read for the same mistake:

- Two requests for tasks may still share an instant. A job starts afresh when its next task has another number, so nothing passes from one task to another.
- Connections, feeds, remote reads and reads from disk are named by random numbers and counts, and minted keys by places in the log.
- An alarm is named by its time and its key. The object decides whether anything happens.
- Ages only order conflicts.
- Resumes were ordered by their gateways' clocks. That is `late-resume`.

## What it cost

Nothing. No encoding changed.

## Tests

`sim/tests/scenarios/instants.rs` has the drop and the logout, with a gateway's clock that stands still. Both failed before the fix.
The case on real processes was run again, and all 200 sessions got their `on_drop`.
The seed is in `failed-seeds.txt`. The seeds from 300,000,000,000 have clocks that move in steps, and players who leave right behind a task.

## Attempts to break it

The other kinds of work were read for two requests that could still share an identity, and none was found to be harmed by it. New seeds with coarse clocks,
hasty players and rash logouts all passed: see the long runs in `testing/sim/README.md`.
