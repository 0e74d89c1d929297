# `record` said "Nothing was lost" when it was, and miscounted

## How it showed

1. A node was paused as a recording began. The trace had tasks from before and after those that the node took when it woke, and lacked them.
2. A node joined just before the end. Its tasks were missing, and it was not named.
3. A recorder that was killed in a lull had written none of the tasks from ten seconds before.
4. A client fetched an old answer again, and the report said that four tasks were missing, with none lost.

## Cause

1. The command wrote all that it got, but counted holes only from up to a second after the first node began.
2. It looked for new nodes twice a second, and not again at the end.
3. A block was written only when a later task came.
4. A gateway records a resend like any task. The recorder counted the gap between it and the session's next task, though those had run before it began.

## Fix

1. The trace has an exact beginning and end, and holes are counted over all of it. It begins when the last node has. Times are known only to within a round
   trip, so the command waits that long before it prints `Recording`, and goes on that long after it is told to stop.
2. It ends only after a search for nodes that set out after the end. If none succeeds, the report says so.
3. Blocks are also written by the clock.
4. A recorded task says whether it had run already. A gap that only such a task hints at is not counted as certain. If those tasks really were lost, they lay
   in a hole or were dropped, and both are reported by themselves.

The promise in docs/operate/recording.md had been narrowed to leave out the first second. It has its old words again.

## What it cost

The command takes up to half a second longer to end. A recorded task has one more byte on its way to the recorder, so the command and the nodes must be of the
same release, as before.

## Tests

One for each, in `testing/cluster/tests/cluster/recording.rs`. All four fail with fc20509's binary. The review's own four were repeated by hand, and passed.

**The first form of the stage `paused_recording` still fails** (seed 32007). It sends its tasks while the node is paused, which is before the last node has begun and before `Recording` is printed, and demands that they be
in the trace or that the node be named. The trace now begins after them, so they are no part of it. Its present form demands all from the trace's first task, and from `Recording`.

## Attempts to break it

The change was read, with an eye to resends and to tasks at either end of the trace. Nothing was found, and no new case was run.

Later the independent check's stage `paused_recording` was run with another seed, over 84,550 commits, and passed. A node of fc20509, whose tasks the command could not read, was named in its report.
