# `added-view-is-shown-to-strangers`: a rollout that added an owner's view showed it to everybody

Found by an AI model that tested the system and had not written it.

## How it showed

Anybody might watch how many cards a hand has. A release put the owner's view, with the cards, ahead of that one, and both had one type. During a rolling restart a stranger was shown the cards of 22 players of 30. A watch that began then went on showing them after the rollout.

## Cause

One build's rules give a permit, and another's view may be shown. A view was known by its type and its place, so the old public view and the new private one had the same id.

## Fix

An id is made from the kind's whole list of views: each one's type, and the names of its rule and its function (`crates/api/src/watch.rs`). If any differs, the watch ends with `forbidden`, as the manual says.

With the build in the id, no view could ever be taken for another. We did not build that, since every rollout would then end or stall the watches whose session and object are on different builds.
That left a release that keeps all of those names and types, yet shows more to fewer watchers. [reordered-views-change-places](reordered-views-change-places.md) has since replaced this fix.

## What it cost

Adding a view, or renaming a rule, now ends the watches of the kind's other views too, where two builds meet.

## Tests

`a_permit_is_good_for_no_other_view_of_the_same_type_in_another_build`, in `crates/api/tests/handlers/views.rs`, failed before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix tried. It rolled out a release that only swaps the lines of two views of one type, with 30 watches open on three nodes. With rules of different names, 22 watches ended with `forbidden`, and none leaked. With `red::rule` and `blue::rule`, whose bare names are equal, red was shown blue's view of 22 objects of 30, in 3 runs of 3 (`reordered-views-change-places`).
