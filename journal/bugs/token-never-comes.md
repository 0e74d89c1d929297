# `token-never-comes`: one lost request for a token leaves the player offline

**Fixed.** Nothing was lost, but calls waited for ever.

## How it showed

A phone changes network, which cuts its socket and its next request for a token. After 60 s the TypeScript client had not asked again. If the login service answered
with a 502 page instead, the page was sent as the token, and `bad_token` ended the session.

## Cause

The wait for the game's own function was the one wait with no limit. And `bad_token` was final, though the option's comment said that the function would be asked again.

## Fix

After 10 s the function is asked again, and whichever token comes first is used, so a service that always takes 15 s still works. An open session asks again after `bad_token`, and ends
after 30 in a row, which is about 20 s. Without that end, a banned player would ask the login service once a second for ever. The first login still fails at once, since there is no session to lose.
The C# client does the same. The Rust client has no such function: it is handed tokens.

## Tests

`clients/transcripts/tokens.txt`, of which three failed before, and "a function that keeps giving bad tokens ends the session in the end". On a real node, a call is now answered 10 s after the lost request.
