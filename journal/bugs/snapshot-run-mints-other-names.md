# `snapshot-run-mints-other-names`: a task that runs again in its turn mints other names

**Open.** An independent reader of the lanes found it, and a unit test shows it.

## How it shows

Two tasks of one batch conflict. The second has run on the snapshot and minted a name. It is overtaken, runs again in its turn, and mints another.
The manual says that a task's attempts get the same names.

The first run is thrown away whole, and fetches nothing. So no object is lost or doubled, and the task settles. Only a handler's side effects, such as its log, show the first name.
In 92b0118b the snapshot run got a placeholder, so the names differed there too.

## Cause

`Work::run` starts from the names in the job's turn, and a lane drops an overtaken run with all that it has minted.

## What a cure takes

The run would keep its names by task, since a request has several. They must also reach the job when the batch has no time or room for the second run. It was not built.
