# Two settings at their largest made a node panic

Found by an AI model that tested the system and had not written it.

At 2^64 - 1, `--session-ttl-ms` and `--max-waiting` overflowed a sum. Settings had only lower bounds. Now every time is at most a century, every count 2^32 - 1, and every size 1 PiB, and a node refuses more at its start.
We did not make the two sums saturate, since any other sum could be next. The cost is that a script which gave 2^64 - 1 for "never" must give less.

`a_time_a_count_or_a_size_that_sums_would_overflow_on_is_refused` shows it.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester started a lone node 46 times, with one of 28 settings at its bound, just above it, or at the largest 32-bit or 64-bit number. None panicked. Each refused to start, or committed a task and stopped cleanly, except that one with an election timeout of a century did not open its world.
