# resumed-recording: a recording lost tasks in silence when a node went back to a snapshot

**Narrowed, and open** for a machine whose clock does not go back with it.

## How it showed

In the first seeds that resume a process, 790000000068 and 790000000399. The trace lacked tasks that the node had admitted after it was resumed, and reported no hole.

## Cause

The node went on with its take, and gave new chunks the numbers of those that it had forgotten. The recorder had those numbers, so the node threw the chunks away.

## Fix

A node that is told of a chunk which it has never sent begins a new take, so the recorder reports a hole. A take's first tape makes a chunk even if it is empty. Without that, the first of the two seeds still failed.

What a machine admitted and then forgot, with no chunk fetched meanwhile, is known to no node. But its steady clock has then lost time against the recorder's, so the recorder reports a hole whenever that is over 100 ms between two answers.

If the clock has run on, the recorder has seen just what it would of a node that was idle and out of reach. To report a hole for that would call every trace incomplete, since no node is heard all the time. The simulator's check excuses the forgotten stretch, and nothing after it.

## What it cost

One empty chunk for each gateway in each take. A machine that is only suspended, with its clock, is reported as a hole too.

## Tests

`the_first_seeds_in_which_a_process_is_resumed_pass` has both seeds. `a_node_whose_clock_has_lost_time_may_have_forgotten_tasks` failed before the rule about clocks.

**Expected to fail:** `a_node_that_has_gone_back_is_reported_though_its_clock_has_run_on`.

## Attempts to break it

The simulator's excuse was wider than this page says: it also covered a task that was first sent in the forgotten stretch, and sent again and admitted afterwards. It now covers only tasks that were last sent in it. 1,300 seeds pass with that.
The fix itself was only read.

The first form of the rule about clocks went by the estimated offset, which a slow first answer puts wrong, and so reported a hole that there was not. It now goes by the bound that the last answer proves.
