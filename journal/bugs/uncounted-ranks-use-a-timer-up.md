# `uncounted-ranks-use-a-timer-up`: a timer that asked for ranks too early never ran

Found by an AI model that tested the system and had not written it.

## How it showed

A timer called `key_at` on a `RankedMap` whose entries were not counted yet, and unwrapped the `wrong_type`, or rejected in its place. The timer was used up, where it should have waited.

## Cause

That error was not noted as a misfit. It is [`hidden-misfit`](hidden-misfit.md), in code that came later.

## Fix

It is noted (`collections/ranked_map.rs`). We read every other place in `crates/api` that gives a handler `wrong_type` or `outdated`, and each notes it.

## What it cost

Nothing. A timer that was used up is gone.

## Tests

`a_timer_that_needs_ranks_waits_until_they_are_counted_whatever_it_does_with_the_error`, in `crates/unzoned/tests/kit/ranks.rs`, failed before the fix. The case that first showed it now passes.
