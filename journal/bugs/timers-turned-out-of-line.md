# `timers-turned-out-of-line`: a long line dropped timers, which then ran late

**Fixed.** It was found by an AI model that tested [the line](numbered-objects-starve.md) and had not written it.

## How it showed

3,000 timers numbered objects from one counter, and 870 times one was turned away. All ran in the end, when their alarms rang again.

## Cause

The limit of a line, a quarter of `--max-waiting`, held for every job. A player is told `busy`, but an alarm is only put off, for twice as long each time.

## Fix

The runtime's own errands have `--max-waiting` places in a cell's lines, which do not count against players. Merely lifting the limit would have let timers fill the cell, and have its bystanders refused.
Beyond those places an alarm is still put off, so that memory stays bounded.

## What it cost

A cell may hold 4,096 more waiting jobs.

## Test

`timers_keep_their_places_in_a_line_that_is_too_long_for_requests_and_take_none_from_players` failed before the fix.

## Attempts to break it

An AI model that had not written the fix tried. It had 6,000 timers fall due on one counter, with `--max-waiting 16`, while each node was killed in turn. The counter stood at exactly 6,000 about 4 s after they were due. A recorded soak with 55,784 timers, 64 places and 27 faults showed no violation.
