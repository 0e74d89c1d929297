# stuck-list-crowded: one account's stuck timers hid everybody else's

## How it showed

With 5,000 stuck timers of one account, another account's was not on the list. So `stuck` did not show it, and `cancel --task` did not find it.

## Cause

A cell lists the first 1,024, and since the fix of [timers-used-up](timers-used-up.md) those may stay for good.

## Fix

Beyond those there are 1,024 more places, one for each account.

## What it cost

The list can be twice as long. To cancel 100,000 timers by their task still takes about a hundred rounds of `cancel`.

## Tests

`one_accounts_stuck_timers_keep_no_other_account_off_the_list_which_stays_bounded` failed without the fix.

## Attempts to break it

It was only read. The list stays within 2,048, whatever is forgotten and noted again. An account has one extra place, so its second stuck task can still be hidden, and 1,024 accounts can take all those places.
A timer that is not listed is still kept and tried.
