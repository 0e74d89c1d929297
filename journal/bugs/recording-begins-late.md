# recording-begins-late: `record` waits 5 s for a paused node, and not 3

No task is lost, and no answer is wrong. It was fixed first for a node that stays paused, and then for [one that wakes](#a-node-that-wakes).

## How it showed

The independent check judges a trace from when the command prints `Recording`, and nothing bounded how late that was. [recording.md](../../docs/operate/recording.md#what-can-be-lost) says that it begins without a slow node after 3 s.
On 297e47e, with a paused node's address in `--cluster`, it took 5.1 to 5.2 s, and the times in its report were 2 s behind the command's start. Given only a live node's address, it took 3.1 to 3.2 s.

## Cause

`Nodes::find` waits up to 2 s for the addresses that it was given, and only then does `Record::record` start its clock. fc20509 did the same.

## Fix

The clock starts before the nodes are looked for.

## What it cost

If the search takes its whole 2 s, the other nodes have only 1 s left to answer before the trace begins. One that is later is named in the report.

## Tests

`make promises ONLY=absent_recording` runs the stage and its control.

`a_recording_begins_without_a_paused_node_after_three_seconds`, in `testing/cluster/tests/cluster/recording.rs`, was an expected failure until the fix.

## Attempts to break it

`operate.py` seed 9301 then saw `Recording` after 6.8 s, in the dev profile on a crowded machine with a node down. The trace does begin after 3 s, but the word is printed one round trip later, the slowest so far, since a task's time is known only to within that.
With one node dead, and another's answers delayed by 0, 0.5 and 1 s, it came after 3.05, 3.6 and 4.1 s. By reading, a round trip may take 2 s, and both moments are noticed only when some node answers or times out. That may explain the 6.8 s, which was not
reproduced. Nothing was changed: printed sooner, the word would promise tasks that the trace may lack.

## A node that wakes

Seed 55009 of `operate.py` saw `Recording` after 4.05 s, at 0680e70. Two nodes were paused as the command began, and woke 2.95 s later. A request that waits at a paused node counted as a round trip,
and `Record::record` printed the word the slowest round trip after the trace had begun. So the pause was added to the 3 s, up to the 2 s of a request's timeout.

`make promises ONLY=waking_recording` stages it, with one node down and another that wakes after 1.8 s. The word came after 4.85 s, both times (seed 57001).

Each node's quickest round trip now counts. That is enough, since every exchange can only move the recorder's idea of a node's clock towards the truth. It costs nothing.
`a_pause_is_not_taken_for_a_round_trip_and_times_are_as_good_as_the_quickest` fails if the slowest counts. A link that is always slow still delays the word by its round trip.
With seed 57234 the stage then saw the word after 3.07 and 3.03 s.

An AI model that did not write that fix saw its test fail with the slowest round trip put back. They then gave the recorder 20,000 random series of exchanges, each way taking up to 5 ms, up to 1 s, or no time.
No task's time was off by more than the round trip that the recorder claimed when the task was sent. The clocks there did not drift.
