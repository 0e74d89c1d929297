# `one-bars-all`: one account's runaways barred a task, or logging in, for everybody

## How it showed

A player who knew one input on which a handler loops sent it in three spellings. For ten minutes that task was `runaway` for every player. If `on_login` ran away for
his account, three logins kept everybody out. A review of fc20509 pointed it out.

## Cause

Offences were counted for each task, whoever had committed them.

## Fix

An offence names its account. Three in ten minutes bar that account from the task. The task is barred for everybody only by offences of three accounts. An offence while
arguments are decoded ahead has no account, so three of those only stop the decoding ahead, and the next happens in the sender's own name.

## What it cost

A broken task can cause seven failovers in ten minutes before it is barred for all, and not three. The frame in which nodes tell each other of an offence has one more field.

Three accounts can still bar a task for all, which we prefer to failovers without end. A view has no caller, so three objects whose view runs away bar the views of that kind, whoever made them. That is [open](three-objects-bar-views.md).

## Tests

In `crates/node/tests/process/runaways.rs`, both of which failed before the fix:

- `a_task_is_barred_for_everybody_only_once_three_accounts_have_run_away_with_it`
- `one_account_whose_logins_run_away_keeps_nobody_else_out`

The unit tests of `runaway/bans.rs` have the rest.

## Attempts to break it

Three objects do bar the views of their kind, and an expected failure now shows it. Reading found no other way for one account's calls to count as another's.
