# resumed-recording: a recording lost tasks in silence when a node went back to a snapshot

**Narrowed, and open** for a machine that is running again within 0.3 s of its snapshot.

## How it showed

In the first seeds that resume a process, 790000000068 and 790000000399. The trace lacked tasks that the node had admitted after it was resumed, and reported no hole.

## Cause

The node went on with its take, and gave new chunks the numbers of those that it had forgotten. The recorder had those numbers, so the node threw the chunks away.

## Fix

A node that is told of a chunk which it has never sent begins a new take, so the recorder reports a hole. A take's first tape makes a chunk even if it is empty. Without that, the first of the two seeds still failed.

What a machine admitted and then forgot, with no chunk fetched meanwhile, is known to no node. But its steady clock has then lost time against the recorder's, so the recorder reports a hole whenever that is over 100 ms between two answers.

If the clock has run on, the recorder has seen just what it would of a node that was idle and out of reach. We first argued that nothing could be done about that. But the node knows more: it collects its tapes every 50 ms, also while
it is out of reach, and now finds a gap. Only a pause looks the same. So it reports each gap of over 200 ms as a *standstill*, and the command names the node and the time, and says that tasks may be missing if it went back.

What is left is a gap of up to 200 ms with a clock that has lost up to 100 ms. That cannot be told from a thread that was a little late. The simulator's check excuses the forgotten stretch only if no chunk was fetched in it, and it was that short or a standstill was reported.

## What it cost

One empty chunk for each gateway in each take. A machine that is only suspended, with its clock, is reported as a hole too. A pause that lost nothing is named as a standstill.
A batch has one more field, so `record` refuses the nodes of earlier builds, and says why.

## Tests

`the_first_seeds_in_which_a_process_is_resumed_pass` has both seeds. `a_node_whose_clock_has_lost_time_may_have_forgotten_tasks` failed before the rule about clocks.

`a_node_that_goes_back_a_second_while_its_clock_runs_on_is_said_to_have_stood_still` has the standstill.

**Expected to fail:** `known_bug_a_node_that_has_gone_back_is_reported_though_its_clock_has_run_on`, whose node forgets a task and shows no gap.

## Attempts to break it

The simulator's excuse was wider than this page says: it also covered a task that was first sent in the forgotten stretch, and sent again and admitted afterwards. It now covers only tasks that were last sent in it. 1,300 seeds pass with that.
The fix itself was only read.

The first form of the rule about clocks went by the estimated offset, which a slow first answer puts wrong, and so reported a hole that there was not. It now goes by the bound that the last answer proves.

A node that went back to before a recording could draw the id of the take that it had forgotten, and then no hole was reported. It now avoids the id that it is asked about:
`a_node_that_goes_back_to_before_a_recording_does_not_pass_its_new_take_off_as_the_old`.

By reading, the rule about clocks reports no false hole after a pause or a step of the wall clock: it reads only steady clocks, which run on during a pause, and a slow exchange only widens its bounds.

## What was tried

The recorder reported a hole wherever it had not heard a node for 200 ms, since the node may have gone back meanwhile. It is kept as [a patch that is not merged](resumed-recording.patch).

- The expected failure then passes, but only because its node is out of reach. The patch adds a test whose node goes back between two prompt answers, and that task is still lost in silence.
- Every slow answer becomes a hole, though nothing is missing. Three tests failed, among them `a_node_that_is_unheard_for_a_few_seconds_loses_nothing`.

A lower limit leaves the same case, until it is below the 100 ms between two requests. Then every recording is one hole.

## The argument, checked

It was checked by an AI model that had not written the argument. **It stands for a recorder that hears only gateways.** In the expected failure, the node's state after its return is byte for byte that of a node which admitted nothing.
To report that is to report every interval between two requests. To hold each task until the recorder has it would let a recording hold up players.

It is no proof for every design. A task that has run is known to its cell, so cells could log a count for each gateway while a recording lasts, and the recorder could compare. That adds to the log, and was not built.
Today a forgotten task is counted as missing only if the numbers of its session's other tasks show the gap.

Such counts would only narrow it. A task that was admitted and forgotten before it reached any cell has left no trace outside its player, so only a design that holds tasks up could report it.
