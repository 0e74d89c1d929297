# A cancelled erasure locked its account for good

Found by an AI model that tested the system and had not written it.

## How it showed

`on_erase` failed, and the operator cancelled the stuck `$erase_account`. The cause was mended, and the account was erased again. Its logins were still refused, and nothing was listed as stuck.

## Cause

Only the erasure's timer cleared `is_being_erased`, and `erase_account` set no timer while that was true.

## Fix

[`cancel` refuses the timer](cancel-stops-events-for-good.md). We considered letting it call the erasure off, but a game would then take a half-erased account for an erased one.

An erasure now stores [its terms](erasure-skips-on-erase.md) with the account. If they are absent, `erase_account` and `mend` begin again. The terms name one chain of timers, so an
older chain ends, and cannot erase the name's next owner.

## What it cost

Only a release ends an erasure whose `on_erase` fails. If that runs away, it does so again after each ban until then.

## Tests

`an_erasure_that_has_lost_its_timer_goes_on_when_it_is_asked_for_again` failed before the fix. The script that first showed it insists that `cancel` succeeds, so it now stops there.
With that one line changed to insist on the refusal, it passes: the login opens.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester who had not written the fix reran the case that first showed it, once, on the merged programs: `cancel` was refused as `forbidden`, and the script stopped there, so what follows was not checked. There was no time to try a new way of breaking it.
