# storms-feed-themselves: spread evenly, a storm committed less the longer it ran

## How it showed

In the cells' benchmark, `auction` fell from 85,000 tasks a second to 19,000 within four seconds. No answer was wrong.

## Cause

A player's second bid in a row ended the hold on that player's object, and a backlog makes such runs. Hot objects that were needed together were lent round and round.

## Fix

[The journal](../221-storms-that-fed-themselves.md) has each cause and its cure.

## Tests

`a_bidder_who_bids_many_times_in_a_row_is_held_as_one_who_bids_once_is` and `a_hold_outlasts_a_commit_that_stalls` are in `placement/trail.rs`.
`an_object_that_grows_hot_while_it_is_wanted_stays` is in `lending/tending.rs`.
