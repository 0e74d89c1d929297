# no-recovery-while-loading: a C# session waited for a busy game thread to resume

## How it showed

An AI model that tested the system and had not written it found this. With `GetToken`, a client whose node stopped while the game loaded for 12 s stayed `Reconnecting`, and lost its session.

## Cause

Each connection waited for `GetToken`, which runs on the game's thread.

## Fix

While it waits for a token, the session checks that the game's thread runs callbacks. If that has run none for 250 ms, it tries the last token, unless that has been refused. A function that is merely slow is still waited for.
TypeScript has only one thread, and Rust has no token function.

## What it cost

A node may be shown one expired token. A session whose token has expired still needs the game's thread.

## Tests

`a session recovers with its last token while the game's thread is busy, unless that is refused` failed without the fix. In the first case the client is connected, and its next task commits.

## Attempts to break it

An AI model that had not written the fix only read this page and the script that showed the bug. It neither read the change nor ran anything, so this is no attempt to break it.

An AI model that had not written the fix later reran the first case, which passes. Clients with signed tokens then went 28 s without a poll, through six cuts and a killed node, while each sent about 280 tasks. All ran once and in order. A client whose token expired meanwhile had all its answers 1.1 s after its game polled again.
