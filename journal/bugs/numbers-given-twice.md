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

A connection that is older than the snapshot keeps its number, rightly: it is the same player.

An AI model that did not write the fix went through every counter and every source of random numbers in `cell`, `gateway`, `node` and `recording`. No hole was found in the fix itself, by reading. But it had other cases:

| what was given twice | what came of it | cure | its test, which failed before |
|---|---|---|---|
| A leader's seed | A replica that went back, caught up and led again gave handlers the very numbers from `tx.rng()` that committed tasks had had | A new lineage reseeds the replica's dice, which also draw its identities and its musters' nonces | `a_replica_that_has_gone_back_and_leads_again_gives_handlers_other_random_numbers` |
| A gateway's postmarks | A cell dropped all that the gateway sent, until it had sent as many packets again or the cell had a new leader. A task there had no answer after 20 s | After 1.5 s of silence a gateway takes another name towards that cell, and again whenever the silence has doubled | `a_cell_hears_a_gateway_that_has_gone_back_however_many_packets_it_has_forgotten` |
| The ticket of a watch, on an idle connection that outlasts the return | The leave to watch one object was taken for another's | Tickets skip by the clock, as rounds do | `a_gateway_that_has_gone_back_takes_no_verdict_on_a_forgotten_ask_for_one_on_a_new_watch` |
| A letter's number, in an advance | A player was answered from an old value | Advances are [removed](advance-of-an-old-value.md) | `a_leader_that_has_gone_back_advances_no_old_value` |

A lineage now also depends on the nanosecond at which it is drawn, for a machine that goes back to one snapshot twice. That has no test. A leader keeps about 40 bytes for each name of a gateway, until its term ends.

Only read: minted keys and sessions' names leave a cell only behind a commit, so they repeat only where memory-goes-back loses that commit. The tickets of disks and of operators' queries never leave the process.
A replica that nobody refutes keeps its dice. And if a connection with a task in flight outlasts the return, a copy that the forgotten process sent can run after `busy`. That is [busy-after-going-back](busy-after-going-back.md), and is open.

The seeds from 790,125,000,000 now have moves, talk, watchers, hooks and advances. Over 1,900 of them passed before these cures, and 400 after. They close all of the node's connections and number them for the whole world, and found none of the above.

Seed 790734622807 looked like a task that ran after `busy`, but the simulator was wrong. A task got `busy` just after the snapshot, was sent again and committed, and its connection was closed. The resumed process then wrote the same `busy`
once more, and the simulator delivered that, so it was taken for the answer to the second copy. A real connection is past that place in its stream. A resumed process's messages are now dropped on a connection on which
the forgotten one had written, and on no other. The checker is unchanged.
