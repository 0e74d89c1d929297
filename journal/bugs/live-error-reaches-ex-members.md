# live-error-reaches-ex-members: a query's rejection went to watchers who had lost their right

**Fixed.** It was found in 0.4 by a model that had not written the code. It let players read what they no longer might.

## How it showed

Sixty players watched their guilds' plans, and were expelled. Two nodes of five were then killed, so some rules could not be asked again. Twenty seconds later the query was rejected with "the guild has moved to the cave behind hill 1", and 7 to 12 of the ex-members were sent that text.

## Cause

Values were held back once a watcher's lease had lapsed, but errors took another way, which did not look at the lease. A plain watch told such a watcher in the same way that its view had begun to panic, or had grown too large.

## Fix

One function, `Watcher::may_see`, decides for both. A watcher that has missed an error gets a fresh run or view once its right is renewed, so it is told what holds then, and nothing from the time without it.

To end its watch with a fixed text was the other option. That would still have told it when the query began to fail.

## Cost

While a rule cannot be asked, a watch that would have ended with an error waits.

## Tests

Both failed without the fix: `a_watcher_whose_lease_has_lapsed_is_told_no_error_and_gets_a_fresh_run_once_it_is_renewed` and `a_watcher_whose_lease_has_lapsed_is_not_told_that_the_view_fails`, in `crates/gateway/src/tests/`.
