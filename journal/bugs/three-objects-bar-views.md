# `three-objects-bar-views`: three objects whose view runs away bar the views of their kind

**Open.**

## How it showed

It is what is left of [`one-bars-all`](one-bars-all.md). If a game's view loops for some contents, a player who makes three such objects and watches them bars every view of that kind, for ten minutes.

## Cause

A view is worked out once for all its watchers, so it has no caller, and all views count as one account. Nothing records who made an object.

## Fix

None yet. Barring only each object would let one player cause failovers without end. Left to try: charge the offence to the accounts that were watching. The cell that works out a view would have to be told who they are.

## What it cost

Nothing.

## Tests

`objects_whose_views_run_away_bar_no_other_objects_view`, in `crates/node/src/runaway/bans.rs`, is expected to fail.
