# resumed-recording: a recording lost tasks in silence when a node went back to a snapshot

## How it showed

In the first seeds that resume a process, 790000000068 and 790000000399. The trace lacked tasks that the node had admitted after it was resumed, and reported no hole.

## Cause

The node went on with its take, and gave new chunks the numbers of those that it had forgotten. The recorder had those numbers, so the node threw the chunks away.

## Fix

A node that is told of a chunk which it has never sent begins a new take, so the recorder reports a hole. A take's first tape makes a chunk even if it is empty. Without that, the first of the two seeds still failed.

What a machine admitted and then forgot, with no chunk fetched meanwhile, is known to nobody. The simulator's check excuses the forgotten stretch, and nothing after it.

## What it cost

One empty chunk for each gateway in each take.

## Tests

`the_first_seeds_in_which_a_process_is_resumed_pass` has both seeds. Nobody else has tried to break it yet.
