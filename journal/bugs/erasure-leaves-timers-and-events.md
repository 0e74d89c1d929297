# erasure-leaves-timers-and-events: a backup still named an erased account

## How it showed

The manual listed it as a limit. A pending timer or call kept the account as its caller, and then ran as the name's next owner. An unread event kept its key and body.

## Cause

Nothing led from an account to its timers or events.

## Fix

An account lists its timers, and the outboxes that may hold its events. [Journal 240](../240-timers-and-events-of-an-erased-account.md) says what an erasure does with each, and why.

## Tests

`an_erasure_goes_on_through_a_failover_and_a_later_backup_has_no_trace_of_the_account`, `an_erased_accounts_timers_run_once_and_never_as_its_next_owner_through_failovers`, and `crates/unzoned/tests/kit/erasure.rs`.
