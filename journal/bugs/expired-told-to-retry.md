# A task that was given up was told to try again

Found by an AI model that tested the system and had not written it.

A client sends `$expired` in place of a task that has outlived its time, and takes `unknown_task` to mean that the real one never ran. While builds were mixed, nodes turned every `unknown_task` into `unavailable`, so games were told to send the task again.
Nodes now leave that one name alone, which also cures clients that have shipped. It costs nothing.

`while_builds_are_mixed_a_task_that_was_given_up_is_not_told_to_try_again` shows it.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester ran the first case twice, with one node of three as another build, and tried nothing beyond it. The Rust client, and the TypeScript and C# clients of the previous release, reported `expired` both times.
