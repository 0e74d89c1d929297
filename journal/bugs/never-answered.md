# never-answered: a long task was started afresh every 8 s, and blocked its session

## How it showed

On six healthy nodes, 4 ms apart, a task that found 1,000 objects one by one never got a final answer. Every 8 s the gateway closed the connection, the client resumed, and the task began again from nothing.

## Cause

A cell lets a task go on for as long as it gets further. Three other clocks knew nothing of that, and each ends in a resume, which ends the job:
the gateway's 8 s, the session's `drop_after` in a game with hooks, and the Rust client's patience of 10 to 20 s.

## Fix

When an attempt is abandoned and the session has been quiet for a second, the cell touches the session and answers `Alive`. The gateway counts that as progress.
The Rust client doubles its patience each time that it runs out, up to 16 times as long, until an answer comes. The TypeScript client had no such limit.

One deadline for the whole task would have been simpler, but then a task within the documented limits could never commit.

## What it cost

- A long task writes its session once a second.
- The Rust client still starts a task afresh after 10 to 20 s, and after twice that. An older one does so every time, so it never finishes a task that takes over 20 s.
- A long task that stalls must regain its record within its deadline. If it cannot, it is `unavailable`, which is final and true.
- Hooks are not covered: an `on_login` or `on_resume` that takes over 4 s to find its objects still gives `unavailable`.

## Tests

`a_task_that_keeps_getting_further_outlasts_the_patience_of_its_gateway_and_its_session` failed without the fix. `a_long_task_is_given_twice_as_long_after_each_resume` is the client's part, and fails with the doubling taken out.

The review's case was run again on six real nodes: the task of 1,000 objects commits after 14.5 s, on its first connection.

## Attempts to break it

`Alive` does not keep a hopeless task going. Only a new record starts its deadline afresh, and the limit on objects bounds the records.
The tasks that were tried for [falsely-unsettled](falsely-unsettled.md) all ended within 13 s.
