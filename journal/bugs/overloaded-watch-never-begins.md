# A watch that began in an overload got no value

**Open.** The simulator found it on 914b4166, in `overloads+talk+watchers+packed/55213833` and `overloads+talk+watchers+packed+large/55218571`. No answer was wrong.

## How it showed

Work took 20 to 120 times as long as on a server, and a crowd watched. A hundred seconds after the players had stopped, a watch had still not had its object's value.

## Cause

An AI model that had not written the code traced most of both runs. They have about 4,000 watches, and cells that let two asks wait. The watch's first ask was sent 63 and 41 times, and got only `busy` or silence. Its cell was sent 1,700 and 5,400 asks a second, and allowed about 50 and 130.
So refusing the repeats probably uses up the slow core. Renewals and [the permits of each process](permit-outlives-its-setting.md) add to them. The cure to try is a longer back-off in the gateway's `List::ask`.

Two more seeds of that mode stalled, and were not traced: `overloads+watchers+packed/55227288`, with an unanswered task, and `overloads+watchers+packed/55229795`. In all, 5 of 19,406 new seeds of all modes failed.

## Test

`known_bug_a_watch_that_began_in_an_overload_gets_its_value` runs the first seed. Any change can send a seed another way, so that it passes later does not show a cure.
