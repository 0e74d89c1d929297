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

## Attempts to break it

An AI model that had not written the fix had 54 timers and answers to calls ask an uncounted map of 20,000 entries for `len`, `rank` or `key_at`, and pass the error on, unwrap it or reject in its place. While they waited, it erased 18 of their accounts, and killed two of three nodes in turn. None ran before the entries were counted. Then each ran exactly once, with the right result.
