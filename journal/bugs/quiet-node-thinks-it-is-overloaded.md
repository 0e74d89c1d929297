# quiet-node-thinks-it-is-overloaded: after a quiet time, a node refuses a burst

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

For some seconds, nine players sent about one task a second between them. Then 200 players sent 1,800 tasks in 0.4 s, which the cluster can finish in about a second. The node answered part of them with `busy`. After a time with 40 tasks a second, it took the same burst whole.

## The cause

The limiter takes the last window's rate for the cluster's capacity (`adjust`, in `crates/gateway/src/limiter.rs`). In a quiet time that is only the demand. The task that is being answered still counts as held, so under about three tasks a second for a gateway thread, every window is slow. The limit then falls to its minimum, and stays there.

## A cure to try

Call no window slow while fewer tasks than `min_in_flight` are held and the answers were prompt. That has not been built.

## Its test

`known_bug_the_limit_stays_at_its_maximum_while_a_few_tasks_are_answered_promptly`, in that file, gives the limiter a minute of prompt answers.
