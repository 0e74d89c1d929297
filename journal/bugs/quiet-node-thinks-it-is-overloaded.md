# quiet-node-thinks-it-is-overloaded: after a quiet time, a node refuses a burst

A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

For some seconds, nine players sent about one task a second between them. Then 200 players sent 1,800 tasks in 0.4 s, which the cluster can finish in about a second. The node answered part of them with `busy`. After a time with 40 tasks a second, it took the same burst whole.

## The cause

The limiter takes the last window's rate for the cluster's capacity (`adjust`, in `crates/gateway/src/limiter.rs`). In a quiet time that is only the demand. The task that is being answered still counts as held, so under about three tasks a second for a gateway thread, every window is slow. The limit then falls to its minimum, and stays there.

## Fix

A window says nothing of capacity if it took long to fill, few tasks are held, and none was late. It is then slow only if its answers were.

The first try ignored any backlog below `min_in_flight`. That also changed how a slow world sheds a real overload, so it was narrowed.

## What it cost

Nothing that is known.

## Its test

`the_limit_stays_at_its_maximum_while_a_few_tasks_are_answered_promptly`, in that file, was the bug's expected failure.
