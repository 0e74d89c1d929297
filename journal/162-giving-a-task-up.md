# Giving a task up

**The problem.** Recovery from overload is slow, in part because clients resend all that they ever queued, such as a minute of footsteps that nobody wants. A task that is given up must still get a final answer, and run at most once.

A task that has never been sent is easy, once it takes its number when it is first sent, and not when it is queued. It is dropped, and leaves no gap. After `busy` a client sends one task at a time, so most of a backlog is of this kind.
The hard case is a task that has been sent, and may have run.

| option | result |
|---|---|
| Send it again as ever | Safe, but up to 1,024 stale tasks for each session run after all |
| Give its number to the next task, once each copy has had `busy` | The client must count copies across connections, and the protocol does not promise that an old copy is not taken for the new one. One mistake gives a task another's answer |
| Send the deadline, and let the cell refuse | It needs clocks that agree, or a change to the gateway, the log and the wire. It alone would stop a task that waits inside the cluster |
| **Send a task that no game has, under the same number** | Chosen. A number has one answer, whichever copy the session takes. `unknown_task` means that the real one never ran, and any other answer is its own. The servers do not change |

The stand-in is still admitted and logged, but it has no arguments, needs no object and runs no handler. A time to live is therefore no deadline for the commit: a task that a node has taken may commit later, and then says so.

A slot replaces only unsent tasks. The newer one goes to the back, so that tasks still commit in the order of their calls.

## What is shown, and what is not

The transcripts in `6-giving-up.txt` hold all three clients to this. On a real cluster, the C# client sends 6,000 tasks that expire at once or share a slot, while its node is frozen and then killed. Those that say that they committed
have counted 1, 2, 3 and so on without a gap, so none that was given up ran.

[Its gain in recovery from overload](210-recovering-from-a-surge.md) was measured later. The simulator's players give no task up.
