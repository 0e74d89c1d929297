# sent-after-its-time: a task was first sent long after its time to live

## How it showed

An AI model that tested the system and had not written it found this. A task with 1 s to live waited unsent while the TypeScript or C# client stalled for 10 s. It was then sent, and committed.

## Cause

Only a timer marked it as expired, and answers that had come meanwhile were handled first. The Rust client was thought to be right, but it started the time only when the session took the task, which a busy thread delays too.

## Fix

TypeScript and C# look at the clock before each send and resend. They go by the steady clock or the date, whichever has moved more, since the first may stop while a machine sleeps. In Rust the time counts from the call.
A task still has one chance to be sent at once, even with no time at all. In Rust, that means within 100 ms of the call.

## What it cost

If the date is put forward, TypeScript and C# give waiting tasks up early. The Rust client has only the steady clock, so on Linux it does not count a sleep of the machine.

## Tests

The shared transcript `a task is neither sent nor sent again after its time, though the client's timers are late` failed in TypeScript and C#, and `a_task_is_not_sent_if_its_time_ran_out_while_the_thread_was_busy` in Rust. In the first case on real nodes, the task now expires in all three.

## Attempts to break it

An AI model that had not written the fix tried. It made 4,800 calls, with times to live from 0 to 1.5 s or none, in TypeScript, C#, Rust and a Rust group. Each waited without a connection, or was sent into a dead one, and the client's process was then paused past its time, in some runs with a logout pending. Every call with a time to live was `expired` and never ran, every other committed, and every logout finished.
