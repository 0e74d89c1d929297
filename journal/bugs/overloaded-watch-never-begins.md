# A watch that began in an overload got no value

**Open.** The simulator found it on 914b4166, in `overloads+talk+watchers+packed/55213833` and `overloads+talk+watchers+packed+large/55218571`. No answer was wrong.

## How it showed

Work took 20 to 120 times as long as on a server, and a crowd watched. A hundred seconds after the players had stopped, a watch had still not had its object's value.

## Cause

It has not been traced. Suspect [the permits of each process](permit-outlives-its-setting.md), and the renewals of [a crowd that now watches](../287-the-eased-modes.md#what-came-of-it).

## Test

`known_bug_a_watch_that_began_in_an_overload_gets_its_value` runs the first seed. Any change can send a seed another way, so that it passes later does not show a cure.
