# recover-erases-the-longest-log: the advice of `recover` erased the best copy

Found by an AI model that tested the system and had not written it.

## How it showed

Two nodes died just as a spare had taken its snapshot, and the node that the spare was replacing returned. `recover` said to name the spare in `--lost`. That kept 3 of about 240 additions, and the spare erased the rest at its next start.

## Cause

A survivor whose objects are ahead of every log cannot go on in place, so the command preferred any other, however stale. It did not say how far apart they were, or that a salvage was possible. `--lost` then allowed the erasure.

## Fix

If the rebuilt survivor has the longest log, the refusal gives both ends, and offers the salvage first. A replica that is given up is preserved, unless the cell shows that it has its whole log and its objects are no further on.

At first the proof went in a message of its own, before the one that gives the replica up. Two scenarios failed, since replicas were then erased before their nodes had reached etcd. It now goes inside that message.

## What it cost

Room for the copy. A node that died as a leader often has entries that never committed, and preserves those replicas too.

## Tests

- `a_node_that_was_given_up_preserves_the_commits_that_its_cells_lack`, in the simulator, failed before.
- `a_salvage_is_offered_if_the_survivor_that_was_rebuilding_has_the_longest_log` checks the words.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester ran the original case three times, and each refusal gave both ends of the log and offered the salvage. Twice the spare was given up, and it preserved its three replicas before it joined afresh. Once the salvage was taken, and it had 208 of 219 acknowledged additions, where going on in place kept 3. The preserved copies were counted, but not read back.
