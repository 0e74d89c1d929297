# `sweep-keeps-an-erased-name`: an unfinished sweep kept an erased account's name

The manual admitted it. No release had sweeps.

## Cause

A sweep's cursor was the last key that it had visited, such as `purse/annabel`. Each step's reply had it too.

## Fix

**A sweep stores no key.** It takes keys in the order of their SHA-256. A step names the key that follows its own, and the cursor becomes the roundest number between the two hashes.
That has only the bits that tell two neighbours apart, so it cannot confirm a guess at a name either.

| option | why not. None was built |
|---|---|
| The erasure moves the cursor, or waits for the sweep | It cannot tell which keys name the account. And a list that was made before the erasure can put the key there afterwards |
| A short text between the last key and the next | Between `ann` and `anna` there is none without the name |
| The hash of the last key | Anybody who guesses the name can confirm it |

A sweep's order is now of no use to a game, and a list for a sweep hashes each key of the kind. That cost was not measured.

## Tests

`a_sweep_that_has_stopped_keeps_no_name_of_an_account_that_is_then_erased` failed, with `@sweep/gift` as a trace. Three tests of the kit relied on the order of names, and now sort theirs as a sweep does.
