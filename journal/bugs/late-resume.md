# late-resume: a task ran after a resume had said that it never would

## How it showed

A review of fc20509 sent `resume` and a purchase to a node that was paused. The player resumed at another node, and was told that the
purchase had not run, and so never would. Then the first node woke, took the session back, and ran it. The simulator showed the same in
81 of 12,621 seeds, once its players sent tasks right behind a resume.

## Cause

Resumes were ordered by their gateways' wall clocks, at the moments at which they were *read*. One that was read late, or by a clock that
was ahead, counted as the newer. The tasks behind it then ran under its new epoch.

There was a second way. If a late *copy* of a connection's resume took the session back, the gateway adopted the new epoch, and went on with its tasks.

## Fix

Only the client knows in which order it sent its resumes, so it now says.

1. **A resume may have a `number`.** The session keeps the highest, and answers any that is no higher with `superseded`. No clock is involved. Both
   bundled clients number their resumes, and may still send tasks right behind them.
2. **Behind a resume without a number, nothing runs until the client has asked twice.** All new tasks that come before `opened` get `busy`, and so does the
   first that comes after it, since that may have been sent long ago too. `busy` holds back all later tasks. A client that has given the connection up sends nothing again. This needs
   no clock either. A session's first resume is spared: no other can have been answered before it.
3. **A connection keeps its first epoch.**
4. For resumes without numbers, the guess by the clocks now uses the moment at which the connection was made, which a later pause does not move. So as a rule the
   late one is refused altogether. That is only a hint, and 2 does not rely on it.

## What is left

This concerns only clients that do not number their resumes, and only when the guess in 4 is wrong.

The cluster cannot tell a late resume from one that the client has only just sent: the bytes are the same. It takes it. A task
that the client sends there *after* it has heard `busy` runs, as after any resume. By the letter, that too breaks promise 4.

Nor does the old protocol have a client repeat anything that the node has said. So whatever it sends in answer to `busy`, it could also have sent
beforehand. If it sent the same task twice on the connection that it gave up, and both copies reach the node after the late `opened` has left, the second passes for that answer,
and runs. No rule at the node can separate the two cases. These were considered:

- A WebSocket ping after `opened` would prove that the client had heard it. But a bare client that answers no pings is served today, and would get `busy` for ever.
- Connections could be ordered without a clock if each asked one counter before its handshake. Then every login would depend on one cell.

`a_task_that_trails_a_late_resume_twice_does_not_run` is the expected failure.

## What it cost

A client without numbers gets one `busy`, and so a pause of 50 ms, at each resume but its first. It gets two if it sends tasks ahead of `opened`, as in a move.
`resume` has a new optional field, and `Work::Resume` has changed between nodes. A stored session has the number at its end, unless that is 0, so older backups read as before.

## Tests

- `sim/tests/scenarios/resumes.rs` has the first case, which failed before the fix. It also has it without numbers and with a clock that is ahead, which fails without 2.
- `gateway/src/tests/transcripts.rs` has tasks before and after a late `opened`, and the late copy. Those three fail without 2 and 3.
- `cell/src/state/session.rs` has the order of numbers, and a session in the old form.

The first case was run again on real processes: the earlier connection got `unavailable`, and nothing was bought. The 81 seeds pass, and also do with the numbers left off.

## Attempts to break it

The fix had reworded promise 4, so that what is left did not break it. The promise has its old words again, and the rest stands as an open bug. No fuller cure was found.

On a `--secure` cluster, one session was resumed with numbers that were lower, equal, 2^64 - 1, negative and absent, at all three nodes, and by another account. Nobody was locked out:
a resume without a number gets in even after 2^64 - 1. The protocol now says so, for a program that has lost its count.

The TypeScript client of fc20509, which gives no numbers, played three games for 50 s each, under kills and pauses, through a proxy that holds and breaks connections. It made 115,000 commits,
311 reconnections and 166 moves, and no call hung, ran twice or ran out of order.

By reading, a session's epoch after its first resume is exactly 2, or 3 with hooks, and higher after any other.
