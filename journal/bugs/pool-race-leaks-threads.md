# `pool-race-leaks-threads`: a runaway in a batch could leave its leader's other threads behind

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

A handler aborted while others of its batch were slow. After ten such runaways there were 48 to 74 extra threads, where at most 17 were explained.

## Cause

The supervisor sends a lost leader's threads away by a flag. The leader was still at work, and cleared that flag when its batch ended or another began. A thread that had been in a handler meanwhile never saw it.

## Fix

Nothing clears the flag (`node/src/replicas/gang.rs`).

## What it cost

Nothing.

## Tests

`a_gang_that_was_sent_away_is_not_called_back_by_the_beginning_or_the_end_of_a_run`, in that file, failed before the fix.

The case that showed it now has 12 such threads after ten runaways.

## Attempts to break it

An AI model that had not written the fix tried. It sent two aborting tasks at once among slow ones, with 12 handler threads and 24 players, for six rounds. There were six runaways, and 11 threads of the pool afterwards, so none had leaked.
