# A task that was given up was told to try again

Found by an AI model that tested the system and had not written it.

A client sends `$expired` in place of a task that has outlived its time, and takes `unknown_task` to mean that the real one never ran. While builds were mixed, nodes turned every `unknown_task` into `unavailable`, so games were told to send the task again.
Nodes now leave that one name alone, which also cures clients that have shipped. It costs nothing.

`while_builds_are_mixed_a_task_that_was_given_up_is_not_told_to_try_again` shows it.
