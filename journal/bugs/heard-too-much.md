# heard-too-much: a node's news of resumes could let a late one in

Gone with its cause: [every resume has a number](late-resume.md#the-cure), and nodes hear no news of resumes.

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

The news leaves with the player's answer, and no longer a commit before it. So a client without numbers that goes straight from `opened` to another node will more often have to connect twice.
These were refused, of 600 such resumes in turn at three real nodes, from the same machine. None was if the client stayed at one node, and none of 300 on the slower cluster if it paused for 2 ms.

| between nodes | before | after |
|---|---|---|
| loopback | 1 | 43 |
| 2 to 4 ms a round trip, and 3 ms a sync | 0 | 192 |

**A node that loses etcd while a cell is being founded refuses such clients of that cell until it has a newer map.** It does not know how the cell was founded, so it drops all its news. Other nodes take them.
On real nodes, one was killed during a founding and started again without etcd. It refused two sessions of the new cell six times each, and before the fix took both at once.
By reading, if that node comes to lead the cell, it is the others that refuse. No encoding changed.

## Tests

Both failed without their fixes.

- `a_task_that_trails_a_late_resume_does_not_run_though_its_leader_has_gone_back` (simulator)
- `news_of_resumes_is_taken_only_if_its_cell_is_known_to_be_the_same`

## Wrong guesses

Counts could skip by the clock, as a gateway's tickets do. But these must rise, not only differ, and the clock may go back with the machine.

## Attempts to break it

Another AI model took the measurements above. The lasting refusal was kept: such a node cannot tell which of two foundings its news is of, and a resume does not carry the birth, so to take the news is the second case again.

They also resumed sessions without numbers at every real node, 20 ms apart, after an election, a restart, `cluster add`, a drain, a wipe of etcd, `recover` and a restore, in `dev`, and beside a node of the build before. None was refused as older.
By reading, a new leader's count of 0 and the later news can only lower what a node has heard, so no resume gets in that was refused before.
