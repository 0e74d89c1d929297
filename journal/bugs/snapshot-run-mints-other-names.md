# `snapshot-run-mints-other-names`: a task that runs again in its turn mints other names

**Fixed.** An independent reader of the lanes found it, and a unit test showed it.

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

A task gets other names still if it leaves the cell, or is refused, before that next run. The mint also forgets a name once 16,384 others have been given back.

The tests are `a_task_that_runs_again_in_its_turn_gets_the_same_minted_names` and `a_task_that_a_full_batch_has_left_gets_the_same_minted_names`.
