# recording-begins-late: `record` waits 5 s for a paused node, and not 3

**Open.** No task is lost, and no answer is wrong.

## How it showed

The independent check judges a trace from when the command prints `Recording`, and nothing bounded how late that was. [recording.md](../../docs/recording.md#what-can-be-lost) says that it begins without a slow node after 3 s.
On 297e47e, with a paused node's address in `--cluster`, it took 5.1 to 5.2 s, and the times in its report were 2 s behind the command's start. Given only a live node's address, it took 3.1 to 3.2 s.

## Cause

Not confirmed in the code. From outside, it seems to wait 2 s for each address that it was given to answer, and only then to start its clock.

## Fix

None yet. Left to try: start the clock before the nodes are looked for.

## What it cost

Nothing so far.

## Tests

`make promises ONLY=absent_recording` runs the stage, which is marked as open, and its control.
