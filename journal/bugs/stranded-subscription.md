# stranded-subscription: a watch stayed with a lost cell that its object had left

## How it showed

A review of fc20509 suspected it from reading. A unit test then showed it: a subscription that is sent on to a cell which answers nothing is never shown a value, though
the object's home has it. It was not staged on real processes.

## Cause

Tasks and asks go to the key's home now and then, when the cell that they were sent to is silent. Subscriptions did so only when that cell had been retired.

## Fix

When a feed's orders have had no push for five seconds, by which time its cell would have dropped it, its subscriptions go back to their keys' homes.

## What it cost

While an object really is in a lost cell, its home is asked about it every five seconds.

## Tests

`a_subscription_that_was_sent_to_a_cell_which_is_then_lost_asks_the_home_again`, which failed before the fix.

## Attempts to break it

By reading only. A subscription that goes back to its home takes a new round, so nothing that the silent cell sends later can take a watcher backwards. A pause of the gateway itself costs only a detour.
