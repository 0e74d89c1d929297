# panics-told-to-players: players were sent panics' text, source paths and libraries' errors

Fixed.

## How it showed

A task that panicked was answered with the panic's text and its place in the source. So were a watch whose rule or view panicked, and a login. `?` sent any library's error, and an object that did not fit
its type sent serde's, which quotes stored values.

## Fix

The gateway screens what it is about to send (`gateway/src/discretion.rs`). A player gets the code and a reference, and the log gets the reference and the words.

| where to screen | verdict |
|---|---|
| where the error is made | Each new kind of error must remember to. The console and the test kit would lose the detail, and answers that are already stored would keep it |
| in the node's guard around the game | The same for the console and stored answers, and it would log attempts that are run again |
| last, at the gateway | **Chosen.** One place, for all that goes to a player |

The code says whether a message is private, but for a library's error, whose code stays `rejected`. That message begins with a mark, which is stored with it, so no format changes.

The reference is a hash of the words. A random one would break the promise that all answers to a task are equal. It also lets the log have each only once a minute.

## Limits

- A game that passed its own error type on with `?`, meaning players to read it, must now say so with `reject!`.
- A library's error that format 6 stored in a session has no mark. It is sent as it was, until it is acknowledged or its session ends.
- Somebody who has the game's source can test guesses at a panic's text against its reference.

## Tests

The three in `node/tests/process/discretion.rs` failed before.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
In `unread_logs`, a task's panic told its player neither its text nor a path. Watches and logins were not tried.
