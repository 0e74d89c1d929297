# live-runaway-bars-its-watchers: one player's write gets a live query's watchers barred

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

A live query looped on a text that players can store. Fourteen players watched it, each with other arguments, and another wrote that text once. There were ten runaways, and the query was barred for all fourteen, and then for everybody. Four players with three queries each were all barred, and the writer was not. If they watched the object itself, there was one runaway, and nobody was barred.

## The cause

`Blame::note_success`, in `crates/node/src/runaway/blame.rs`, notes a writer only under the key that was written. A query's key is one that nobody writes, so only its watchers can be blamed.

## A cure to try

Note which objects a run had read when it was stopped. Refuse other runs of that query which read the same bytes, without running them, and charge the writer. The cure must also end [one-account-bars-a-live-query](one-account-bars-a-live-query.md). That has not been built.

## Its test

[`live-runaway-bars-its-watchers.py`](../../testing/open-bugs/cases/live-runaway-bars-its-watchers.py) shows it with the four players.
