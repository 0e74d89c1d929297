# own-code-missing: a game's rejection was taken for an object that is being fetched

**Fixed.** An AI model that tested the system and had not written it suspected it from the code, and the author of the fix showed it.

## How it showed

`reject!(code = "missing", "")` printed as "an object is being fetched". From `on_erase` it used up the erasure's timer, where any other rejection leaves that pending.

## Cause

The runtime knew its own error by its code and its empty message, which a game can give too.

## Fix

An error has a private source, and no game can make one with that of a missing object. It costs nothing. An erasure that has stopped in this way is not started again.

## Tests

`a_games_own_rejection_as_missing_is_not_the_error_that_ends_an_attempt` and `an_erasure_outlasts_a_handler_that_rejects_with_the_code_missing` failed before the fix.

## Attempts to break it

An AI model that had not written the fix rejected a task with the code `missing` and no message, on three nodes: the client got that code, and nothing was written. An `on_erase` that rejected so was listed by `stuck`, and the erasure ended within a second once it stopped rejecting.
