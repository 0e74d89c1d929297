# slow-link: one large frame on a slow link stopped a session

## How it showed

A review of fc20509 asked for a reply of 250 KB over 400 kbit/s with the Rust client, and over 200 kbit/s with the TypeScript one. Neither had it after 90 s, nor the answer to any later task.

## Cause

A client counted only whole frames as signs of life, and the pong waited behind the large one. It took the node for silent, resumed, and fetched the same answer from its first byte. Its wait stopped doubling at 4 or 8 s.
A large task did the same in the other direction, and so did a large watched value.

## Fix

- **The Rust client** notes every byte that arrives, below TLS. Any is a sign of life, and a frame that has been arriving for half a second also renews its patience.
- It cannot see how far a task has got. So after a lost connection it waits twice as long each time, up to what the oldest task would take at 8 kbit/s. For a small task that changes nothing.
- **The TypeScript client** can see neither, in a browser. Each open connection that it leaves for silence, or for want of answers, doubles both waits of the next, up to 17 minutes. That ends when a connection which has outlived the wait has a reply.

## What it cost

Where progress cannot be seen, a frame is sent a few times before it gets through. A connection that was given a long wait keeps it, so if that node then dies in silence, it is left later.

## Tests

Each of these failed without the fix.

- Rust: `a_reply_that_arrives_slowly_is_waited_for`, `a_large_task_gets_through_though_the_pings_behind_it_go_unanswered` and `a_large_task_that_may_be_on_a_slow_link_gets_ever_longer`.
- TypeScript: a reply, and a watched value, "that takes a minute to arrive".

The first cases were run again. The Rust client had its reply in 5 s on one connection, and the TypeScript one in 26 s on four.

## Attempts to break it

The other direction was tried on real processes, at 100 kbit/s. The Rust client got a task of 120 KB through in 23 s, on four connections, and the TypeScript one 200 KB in 49 s, on five.

An AI model that had written none of the fixes ran the review's scripts again on 06d371e, in debug builds on a crowded machine. The Rust client had its answer after 5 s at 400 kbit/s, on one connection. The TypeScript client had it after 26 s at 200 kbit/s, on its fourth.
