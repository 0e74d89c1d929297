# `innocent-killer`: a harmless call is barred if its node is killed twice while it runs

**Open.**

## How it showed

A node was sent `SIGKILL` during a slow call, and again during the same call after it had restarted. The call was then `runaway`. Since [`two-killers`](two-killers.md), that lasts until the node runs another build, or
`breadcrumbs/` is deleted. The refusal is explicit and changes nothing, and a timer stays pending.

## Cause

A process cannot learn who killed it. A call that runs to its end between the two deaths is cleared, so a busy task is in no more danger than a rare one: the second death must fall within
the first whole run of the very same call on that node.

## Fix

None yet. All that a node can know is the same for this call as for one that has its own process killed, which must be barred after two deaths.

The expected failure shows why no rule can do both. Its handler writes a file, and the test kills the node when it sees that file. So that handler does get its process killed, twice, and nothing on the node
says whether the killer will stop there. If it would not, the call must be barred now. If it would, the call must run. Only a third run can tell, and that is the third death.

One cure was built, run on a real node, and thrown away: a call that has been convicted is tried in a forked process, and runs in earnest if that ends. The innocent call was then answered, and two timers that kill their own
process still did so only twice each. But a fork does not contain a killer that reaches further, as one does when a container is killed as a whole for its memory. A timer that kills the node by its process id stood in for that.

- With a trial at each attempt, it had killed the node four times when we stopped. That is [the worse bug](two-killers.md) again.
- With one trial for each call, it killed the node twice in the one run. Probably the trial was spent on an attempt that ended on a missing object, which shows nothing, and would leave an innocent call barred too.
  A trial that does get as far as the harm is a third death, where two are promised.

So it trades a refusal that changes nothing for another death of each node, and needs a `fork` in a process with many threads.

A second cure was built and thrown away: count a death only if the kernel's count of kills for lack of memory has risen since the last start. The innocent call then ran. But the two timers killed their node a fifth time,
and in `a_handler_that_kills_its_process_twice_is_rejected` no answer came in 90 s. A supervisor that kills for memory by a plain signal would be missed in the same way.

These were only thought through:

- Let the ban lapse, after twice as long each time. A timer that really kills would then take its nodes down again.
- Convict only if the attempt had allocated much. That fails as the second cure did.
- Allow more deaths where there is no such evidence. That only moves the bug to a later death.

## What it cost

Nothing.

## Tests

`known_bug_a_call_during_which_its_node_is_killed_twice_from_outside_is_not_barred`, in `crates/node/tests/process/runaways.rs`, is expected to fail.
