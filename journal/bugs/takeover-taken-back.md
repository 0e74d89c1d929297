# A device took its session back, and was given another's answer

Found by an AI model that tested the system and had not written it.

## How it showed

A phone had its session by a takeover, and sent task 111, which never arrived. A laptop took the session over during an outage, and committed task 222 under the same `seq`.
The phone then resumed, and was told that 111 had committed, with the reply of 222. All three clients did that.

## Cause

Only its number says whose a resume is. Every takeover began at 2^20, and each failed connection added 1. So two takers counted from one place, and whoever had failed more often won.

## Fix

The cell gives each program a block of 2^20 numbers of its own (`cell/src/state/takeover.rs`). The opener has block 0. Clients begin a takeover in block 1, and add a block to any `highest` that they are told.
So odd blocks now admit nobody. A resume in one is answered `superseded`, with the start of an odd block that nobody has been told before, which the session stores. The asker alone arrives in the even block above.
Clients needed no change, so those that have shipped are safe.

## What we considered

| option | why not |
|---|---|
| Clients add 2^20 for each try | It helps only those that are rebuilt |
| Refuse only the blind first try, and tell the true `highest` | Two takers that are told the same number count from one place again |
| Challenge a doubtful resume, since holders and takers answer differently | A taker whose challenge is lost adds 1, as a holder does |
| Store a hash of each task beside its answer | The phone would still get the session back, two equal tasks would count as one, and every task would pay |

## What it cost

A takeover needs two connections and two commits, where the first of a session needed one. A session that has been asked for stores up to ten more bytes. A program has 2^20 resumes, and then ends as `superseded`.
The stage `takeovers` of the outside check never followed a `superseded` as the protocol says, and now does so once. Its demands are the same.

## What remains

A session that was taken over before the upgrade may be held in an odd block. Its holder may go on counting there, since refusing would end that session. So its next takeover can still go wrong, once.
A restore forgets the offers that were made after its backup.

## Tests

`a_device_that_was_taken_over_never_gets_its_session_back_whichever_resumes_are_lost` failed before with "the phone is back". It also has two devices that ask at once.
