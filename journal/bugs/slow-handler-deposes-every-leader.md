# `slow-handler-deposes-every-leader`: one slow timer caused elections without end

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

A timer's handler slept for a second. Three nodes then had about 140 new leaders in 100 s, hardly anybody could log in, and a restart did not help. The timer neither committed nor was barred.

## Cause

Handlers run on the thread that sends heartbeats. Followers stand for election after 300 ms, but a handler that blocks is a runaway only after 3 s. In between, each leader was deposed before it could commit, and its successor rang the same alarm.

A job's patience and deadline also ran from the start of the turn. So a slow handler that lacked an object had used them up before it began to wait.

## Fix

The supervisor, which already watches each handler, *excuses* a long turn to the followers (`node/src/replicas/excuses.rs`), and their election clocks stand still meanwhile. It does so while a handler, hook or view is running, which the watchdog bounds,
and for up to 3 s while the runtime itself is computing. A thread that waits for anything else gets no excuse, and nor does a paused process, so those are replaced as before. When a runaway's thread is stopped, the followers are told to wait no longer.

A job counts as waiting from the end of its attempt.

To bar a handler that has cost two elections was not chosen. A leader also loses its office when its machine is busy, and the task that happened to be running would be blamed.

## What it cost

A runtime that loops in its own code is replaced after 3 s more. A handler that blocks on only one node holds its cell up until it returns or is barred, where another node used to take over.

## Tests

These failed before the fix:

- `a_timer_that_blocks_for_longer_than_an_election_takes_and_is_no_runaway_commits`, in `crates/node/tests/process/runaways.rs`, which reached term 68
- `a_slow_attempt_uses_up_none_of_the_time_that_its_job_may_wait`, in `crates/cell/src/leader/tasks/mod.rs`

The case that showed it now has no new leader. The timer runs once, and 40 of 40 other players are served.

## Attempts to break it

An AI model that had not written the fix reports this.

Another tester had a player send a handler that slept for 2.5 s, on three nodes. It ran once with no new leader, and 16 of 16 other players were served; three handlers of 0.9 s at once also cost no election. A timer that slept for 4 s was still caught as a runaway.
