# late-resume: a task ran after a resume had said that it never would

**Fixed. Every resume has a number: see [the cure](#the-cure).** The sections before that tell of the earlier fixes, of which only 1 and 3 remain.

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
4. **Unless both have numbers, a resume needs a connection that was made after the session's last resume was taken.** That is proved without a clock. A leader counts
   the resumes that it takes, stores `(cell, term, count)` in the session, and tells every node once that has committed. Before a node answers a handshake, it notes the latest that it has heard from each cell, and the
   resume carries that. If it includes the session's own, the last resume had been taken before the client could send anything on this connection. If not, the connection gets `unavailable`.
   A refusal stores and announces a new count, so a node that has missed the old one, whose cell may even be gone, refuses only once, unless [its map is too old](heard-too-much.md#what-it-cost).

Lost or late news can only cause a refusal. A node that has heard of a later term knows enough, since an earlier leader can commit nothing that it takes after that.

5. **A node catches up on what it has missed** (`node/src/peers/briefing.rs`). Each connection between nodes begins with all that its sender has heard. A node that starts, or wakes from a pause,
   calls the others, and answers no handshake until one has answered or a second has passed. A new leader announces its term, which covers all earlier ones. A restore marks each session's last resume as older than any connection.

## Wrong guesses

The first fix had, in place of 4, a guess by two gateways' wall clocks. With a clock that was ahead, a task that had been sent twice still ran, since its second copy passed for the answer to `busy`.
We then argued that a late resume cannot be told from a new one, since the bytes are the same. But the handshake is not: the node answers it, and so knows something that came before all that the client has sent.

A WebSocket ping after `opened` would not have done. A library answers pings on a connection that its program has given up, and a bare client answers none.

## Limits

A connection counts from when a node answers its handshake. If a proxy answers that itself, and reaches the node only after a later resume, the node sees exactly what a new connection would show it. Only numbers
can order those. Rule 2 was kept for that case, and stops a task that was sent once.

**A task that such a proxy delivers twice after `opened` still runs.** No fix is possible that serves these clients at all. Every byte that the node then gets, and its timing, could come from an honest client that has just connected, whose task must run.
A challenge would tell them apart, but a client that answers one could as well give a number. `a_resume_without_a_number_that_a_proxy_has_held_back_runs_no_task` shows it on real processes, and is expected to fail.
The race between the news and the player costs a refusal, and never an answer.

Another AI model tested that argument, on paper, and it holds: what the proxy sends in that test is exactly what an honest client sends. Any delay can be outlasted. To refuse a resume while the last connection is open
only makes the late one wait for that to close. A proxy need not add a header by which it could be known, and many that add one pass the handshake on.

What is left is not to serve these clients, and an operator can now choose that. With `--numbered-resumes-only` on every node, a resume without a number is `malformed`, and the bug cannot happen
(`a_node_that_takes_only_numbered_resumes_runs_nothing_that_a_proxy_has_held_back`). It is not the default, since every client that was written for fc20509 would lose its session with each connection.

## What it cost

A client without numbers gets one `busy`, and so a pause of 50 ms, at each resume but its first. It gets two if it sends tasks ahead of `opened`, as in a move.
It must connect again if its node has not yet heard of the last resume, or if it had connected before that. In 600 simulated runs under faults, with all numbers left off and without 5, which the simulator lacks but for the restore, 2,443 resumes were refused and 20,329 were taken.

Each resume costs a small packet to every node, unless it shares one, and carries up to 16 bytes for each cell. That was not measured. `resume` has a new optional field, and the wire between nodes has changed.
A stored session has its last resume at its end, if it has had one, so older backups read as before.

## Tests

- `sim/tests/scenarios/resumes.rs` has the first case, which failed before the fix. It also has it without numbers and with a clock that is ahead, which fails without 2.
- `a_task_that_trails_a_late_resume_twice_does_not_run`, there too, fails without 4, and also has one of the two resumes numbered. It was an expected failure among the gateway's transcripts, where the test itself
  played the cell and took the late resume. Now real cells decide. Two more tests show that clients without numbers are served.
- `gateway/src/tests/transcripts.rs` has tasks before and after a late `opened`, and the late copy. Those three fail without 2 and 3.
- `cell/src/state/session.rs` has the order of numbers, and a session in the old form.
- `e2e/tests/cluster/sessions.rs` resumes without a number after a node's restart, a world's restart and a restore. Both tests fail without 5. `node/src/peers/link/tests.rs` has the node that wakes.

The first case was run again on real processes: the earlier connection got `unavailable`, and nothing was bought. The 81 seeds pass, and also do with the numbers left off.

## Attempts to break it

**4 turned honest clients away.** Twelve bare clients without numbers resumed at three real nodes, on a crowded machine. These were refused at the first try:

| the node | without 5 | with it |
|---|--:|--:|
| had restarted, and was ready | 48 of 48 | 0 |
| had only just opened its port | 48 of 48 | 0 |
| had restarted with all the others | 48 of 48 | 0 |
| had been paused for 2.5 s | 72 and 85 of 96 | 0 |
| had been paused only for a failover | 0 of 48 | 0, and 6 in a run in which a pause counted only from 0.8 s |
| was well, and the client came straight from `opened` at another | 1 and 9 of 2,400 | 0 and 8 |

The last row is a race between the news and the player. It remains, though a node now looks at what it has heard just before its answer, and not when it accepts the connection. To end it, a resume or a handshake would have to wait for other nodes.
By reading, one refusal also remains if all nodes have restarted, and either the cell that took the last resume is gone, or the client connects before that cell has a leader. A cut between nodes was not run.
The TypeScript client of fc20509 then made 29,428 commits, 116 reconnections and 73 moves under faults, with no problem.

Only read: `recover` raises a cell's term, a cell's number is not used twice, and news from a cell of another history is dropped. A resume counts as a login, of which an account with a signed token gets two a second
at each node, and a leader sends one packet to each node however many resumes it has taken in a turn.

**5 could tell of a term that was yet to come.** A cell that is being founded may be founded again from nothing, and its terms then begin again. Its first leader had announced its term, and briefings would have kept that alive.
Until the cell reached it again, every connection would have passed for newer than its resumes. That was found by reading, and the late task was not staged. Such a cell now announces nothing:
`a_cell_announces_no_term_while_it_may_still_be_founded_again` failed before.

There were two more cases in which a node could have [heard too much](heard-too-much.md). Their fix came after the table above, and makes that race closer.
A restore's mark is sound, unless a connection to the new world is older than the backup. A briefing keeps players out for at most a second, after a start and after each pause.

The rest were made before 4 had its present form.

On a `--secure` cluster, one session was resumed with numbers that were lower, equal, 2^64 - 1, negative and absent, at all three nodes, and by another account. Nobody was locked out:
a resume without a number gets in even after 2^64 - 1. The protocol now says so, for a program that has lost its count.

The TypeScript client of fc20509, which gives no numbers, played three games for 50 s each, under kills and pauses, through a proxy that holds and breaks connections. It made 115,000 commits,
311 reconnections and 166 moves, and no call hung, ran twice or ran out of order.

By reading, a session's epoch after its first resume is exactly 2, or 3 with hooks, and higher after any other.

A later reading found that the fix takes two resumes on connections of one number for copies, and that a resumed machine gave numbers out again. That is [numbers-given-twice](numbers-given-twice.md).
It also found that a cell which is held after `recover` announces no term, so one that goes back to its lost majority leaves none behind.

## The cure

The limit above has no fix that serves clients without numbers, so they are no longer served. A resume without a `number` is `malformed`, with no flag to allow it, and a session takes a
resume only if its number is the highest so far. That is one comparison. It deletes 2, 4 and 5, `--numbered-resumes-only`, and the announcing of resumes. At 400 nodes and 1,200 cells each
resume had cost 400 packets, and carried up to 19 KB. A node that starts or wakes no longer keeps players out for up to a second.

- **A program that has lost its count** used to send no number. Now every `superseded` has `highest`. Only a deliberate takeover may go above it, or two devices would fight for ever.
  `highest` + 1 would not do: the other device's given-up resumes may have higher numbers, and be on their way. So a takeover adds 2^20.
- **With hooks, a login is a resume** that the gateway makes. It has the number 0, which the session takes only on its own connection.
- **Stored sessions keep their layout.** Four fields of the last resume are read past, and written as zeros.
- A client that reaches 2^64 - 1 can never resume that session again. It harms nobody else.

`a_resume_that_a_proxy_has_held_back_runs_no_task_with_a_number_or_without` was the expected failure, and now passes with the same assertion. The tests of the deleted rules went with them.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
`takeovers` sent lower, equal and missing numbers with a task behind them, after kills, reboots and an emptied disk, and with numbers above 2^63. None got in, and `highest` was right. `late_resume` passed too.
