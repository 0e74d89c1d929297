# heard-too-much: a node's news of resumes could let a late one in

Fixed. Both cases need a client that does not number its resumes.

## How it showed

By reading, in an attack on [late-resume](late-resume.md). A connection counts as newer than a session's last resume if its node had heard of that resume's count, or a higher one. There were two ways to hear too high a count.

1. **A leader goes back to a snapshot.** It had announced three resumes that reached no follower, so nothing refuted it, and it gave the first of those counts to a later resume.
   In the simulator, an older connection then took the session back, and ran a task that the player had been told would never run.
2. **etcd goes back,** and two cells get one number. A node that did not yet know its own cell of that number took the other's news, and kept it. That it takes the news was shown in a unit test. The late task was not staged.

## Cause

A node keeps this news for good, but was told it before it was certain.

## Fix

1. A count is announced only when its entry has committed. A leader that forgets a commit is refuted, as far as [memory-goes-back](memory-goes-back.md) allows. A new leader announces only its term.
2. A node takes the news only if it knows the cell by exactly the birth that the sender does (`node/src/births.rs`).

## What it cost

The news leaves with the player's answer, and no longer a commit before it. So a client without numbers that goes straight from `opened` to another node will more often have to connect twice. That was not measured.
It must also do so once at a node whose map lacked a new cell when the news came. No encoding changed.

## Tests

Both failed without their fixes.

- `a_task_that_trails_a_late_resume_does_not_run_though_its_leader_has_gone_back` (simulator)
- `news_of_resumes_is_taken_only_if_its_cell_is_known_to_be_the_same`

## Wrong guesses

Counts could skip by the clock, as a gateway's tickets do. But these must rise, not only differ, and the clock may go back with the machine.
