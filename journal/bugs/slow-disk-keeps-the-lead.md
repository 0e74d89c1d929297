# slow-disk-keeps-the-lead: one slow disk stalls its cells long after heavy writes have ended (open)

## How it showed

The check from outside found it, on 4ef51e1 and again on 5c923a3. Each sync of one node of three takes 300 ms, and ten players write 450 KB a task for 30 s.
In the first run, other players' tasks were then rejected as `unavailable` for over two minutes after the writers had stopped. In the second, a new player could not commit
within 30 s, and did so 6.5 s after the disk was made quick again. Two sound replicas stood by. No answer was wrong, and memory stayed within its bounds.

## Cause

This is read from the logs and the documents, and not from the code. Since [leader-outruns-its-disk](leader-outruns-its-disk.md) was fixed, a leader whose disk is a checkpoint behind
takes no tasks and lends nothing. [A disk that hangs](hung-disk-keeps-the-lead.md) makes its node give up its leads, but a slow one keeps making steps, so this node kept them.
On fc20509 the same node ran over its memory instead.

## Fix

None yet, and none has been tried. Left to try: a leader that has been ahead of its disk for some seconds hands the lead to a follower that is not.

## What it cost

Nothing.

## Tests

`make promises ONLY=slow-disk-keeps-the-lead` shows it, and is marked as expected to fail. That is not part of `make test`.
