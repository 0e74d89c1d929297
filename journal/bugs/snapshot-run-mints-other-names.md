# `snapshot-run-mints-other-names`: a task that runs again in its turn mints other names

**Fixed within one cell's batches.** An independent reader of the lanes found it, and a unit test showed it.

## How it shows

Two tasks of one batch conflict. The second has run on the snapshot and minted a name. It is overtaken, runs again in its turn, and mints another.
The manual says that a task's attempts get the same names.

The first run is thrown away whole, and fetches nothing. So no object is lost or doubled, and the task settles. Only a handler's side effects, such as its log, show the first name.
In 92b0118b the snapshot run got a placeholder, so the names differed there too.

## Cause

`Work::run` starts from the names in the job's turn, and a lane drops an overtaken run with all that it has minted.

## Cure

A run that is thrown away gives the names that only it knows back to the mint, each under its task's session, number and place. The next run of that task takes them from there, whether in this batch or a later one.
So a name has one holder at a time: the mint, a run or a job.

The tests are `a_task_that_runs_again_in_its_turn_gets_the_same_minted_names` and `a_task_that_a_full_batch_has_left_gets_the_same_minted_names`.

## What is left

The manual of 92b0118b says, with no exception, that "a task's attempts get the same random numbers and minted names". That never held of names. A task gets others:

- if it is refused as `busy` after an attempt, and sent again;
- if its session moves while it waits, or it leaves the cell between a run that was thrown away and the next;
- after a failover;
- if 16,384 other names are given back before its next run.

No such attempt has had any effect, so only a handler's side effects show it. The task fetches what it has named after the old name for nothing, and goes on with the new one.
`known_bug_a_task_that_is_refused_after_an_attempt_gets_the_same_minted_names_when_it_is_sent_again` is expected to fail.

[Names that are derived from the task](../560-the-last-wrong-answers.md#minted-names) pass that test, and were not kept. No name can be the same in every cell while `insert` never waits for another.
