# `duplicate-uses-up-a-purchase`, `duplicate-uses-up-a-timer`: a unique index swallowed pending work

**Fixed.** It was found twice, by AI models that tested the system and had not written it.

## How it showed

A payment service had been paid for a name and 100 gems, and another player took the name meanwhile. The task that took the service's answer broke the unique index, and the answer was deleted, with one line in the log. Timers and `on_leave` were lost in the same way.

## Cause

One function says which rejections leave work pending. It listed the runtime's codes, and took any other for the game's own. `duplicate` came later, and nobody added it.

## Fix

The codes are now declared by one macro, which also makes them the variants of an enum. `Rejection::is_verdict` matches on that with no default, so a new code does not compile until somebody has decided. That showed two more which were missing, `unavailable` and `withdrawn`. The runtime gives neither to a timer today.

We thought of going by who made the error, and not by its code. But a handler may pass the runtime's errors on, and the manual already forbids a game to use their codes.

## What it cost

An `on_login` that breaks a unique index used to refuse the player with `duplicate`. It is now given up like any login that the runtime refuses. A hook that means to refuse must ask the index first.

## Tests

`a_timer_that_would_make_a_duplicate_is_stuck_until_the_value_is_free`, in the kit, and `only_a_handlers_own_answer_is_a_verdict`. The kit and the cell ask the same function.
