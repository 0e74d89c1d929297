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

## What the first fix missed

It let the holder of a session that was taken over before the upgrade count on in its odd block, and a restored session offered the lost world's blocks again. We wrote both down as remote, and the independent test showed both within half an hour.
Now offers lie above the restored world's start. An old odd block admits one more resume, so that its holder can fetch its answers, and that holder ends as `superseded` at its next.

## Tests

`a_device_that_was_taken_over_never_gets_its_session_back_whichever_resumes_are_lost` failed before with "the phone is back". It also has two devices that ask at once.

## Attempts to break it

An AI model that had not written the fix reports this. Where it found a fault, the mending of that has had no such attempt.

A tester made 780 takeovers of six sessions, with three devices racing each time, a quarter of the answers dropped, and eight rounds of killed nodes. No two devices shared a block and none counted its way back, and the first case passed in all three clients. The wrong answer still came in all three when one takeover followed a backup and the other its restore, in 3 runs of 3. It also came when the first takeover was made before the upgrade to format 8, in 2 of 2. The stage `takeovers` failed its one run, since a number just below the holder's now gets an offer and not the true `highest`.

Another AI model that had not written the fix tried again later. It offered no lost block again over 12 runs of `accept-loss` with two lost takeovers each, but did after 30 quick takeovers between two that were seconds apart, in 4 of 4. The wrong answer itself came back when the backup was restored into a standby that had started before the live world's recovery or restore, in 3 runs of 3. There the lost offer is above the new one. With a standby that started later, the phone was `superseded`.
