# late-answer-bars-a-stand-in: one late packet left a cell waiting for an operator

## How it showed

Seed 791442012473, at 12a77ae: "a cell is not back". n3 lost power and was struck off the roll. n2 died for good, and n3 returned. [It should have stood in](death-and-reboot.md), and did in two cells.
The third waited for n2. Nothing was lost. The first guess was the newest changes to musters, and that was wrong: the rule at fault is older.

## Cause

A node can stand in only while its old identity is not on the roll. So a leader removes that voter first, and if it cannot, it changes nothing unless the cell can commit as it is. An answer of the old identity
arrived five seconds late. For a tenth of a second the leader took it for alive, and itself and that one for a majority. It proposed a roll with n3 on it. That could never commit, and it barred the stand-in.

## Fix

A voter that is off the roll, and whose node etcd trusts under another lineage, is never counted again. `Membership::next` now does not count on its answers either.

## What it cost

Nothing.

## Tests

`a_late_answer_from_its_old_self_does_not_keep_a_node_from_standing_in`, in the simulator, failed first. The seed passes, and is kept.

## Attempts to break it

A second AI model could not break it, in 192 simulated runs with three replicas, or five of which two died. Answers to heartbeats, answers to appends, hellos or all packets were held back: the returning node's,
the dying node's, or both. They arrived up to 1.5 s after the return. The cell went on each time, and no history was wrong. That test was not kept.

Only read: the fix can only make a leader count on fewer voters, and those are the ones to which `Setting::counts` lets no request go. A late hello can make the old self a learner, which bars nobody.
