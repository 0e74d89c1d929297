# `accepted-loss-is-not-held`: a cell went on over an accepted loss without being compared

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

Two of five nodes started on old folders, and `accept-loss` was run on one straight after the other. In 11 worlds of 15 a cell was founded again in its old era, so it was not held. It served until it met "mail that its books cannot explain". Nobody was seen to get a wrong value, but nothing prevented that.

## Cause

The first acceptance let a muster be called. The second node pledged as one that has lost writes, and took its own acceptance while the muster waited for etcd. Its pledged report had two flags, and only one was brought up to date. So it now seemed to have lost nothing.

The simulator had both flags set to false for good.

## Fix

The two flags are one value with three states, `LostWrites`, from the store to the report. The simulator can set it. It cost nothing.

## Tests

`a_cell_begins_a_new_era_though_the_second_loss_is_accepted_during_its_muster`, in the simulator.
