# numbers-given-twice: a node that was resumed from a snapshot could give a player another's session

Fixed.

## How it showed

By reading, in an attack on [late-resume](late-resume.md), and then with two gateways that had the same past. One took Ann's login. The other stood for the same machine after it had gone back to before that, and took Bob's.
The cell's answer to Ann's login then came, and Bob had Ann's session. The same would have happened to the answer to a task, and to the word `superseded`, which a cell sends when a forgotten player resumes elsewhere.

In the same way, a watcher was shown the value of an object that a forgotten player had asked for.

The simulator resumes processes too, but could not show the first. It numbers connections for the whole world, where a node counts its own.

## Cause

Cells know a connection by a counter that begins at random with each start. A resumed machine has no start, and so counts the same stretch again. So it does with a feed's subscriptions and rounds.

## Fix

- A connection's number also has 24 bits from the microsecond at which it came, by both clocks (`gateway/src/names.rs`). A response to any other number is dropped. Dice would not do, since they go back too.
- A batch of orders skips up to 65,535 rounds, by the same reading. A feed starts again if its cell has taken a round that the gateway does not remember sending.

It is a matter of chance, as the random start is. Two connections are mixed up only if they have the same count, and their clocks read the same in those bits.

## What it cost

One more lookup for each response, and about two more bytes in each update of a feed. No encoding changed.

## Tests

In `gateway/src/tests/watching.rs`. Both failed before the fix. No real process has been put back.

- `a_gateway_that_has_gone_back_gives_no_player_the_session_of_one_that_it_has_forgotten`
- `a_gateway_that_has_gone_back_shows_nobody_an_object_that_a_forgotten_player_watched`

## Attempts to break it

None yet. A connection that is older than the snapshot keeps its number, rightly: it is the same player.
