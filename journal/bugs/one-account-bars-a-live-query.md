# one-account-bars-a-live-query: one account gets a live query barred for everybody

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

A live query looped for some arguments. One account started 24 such watches at once. They ran away 11 times, during which no task ran, and the query was then barred for all players. That should take over ten accounts. If the watches were started one after another, four ran away, and only that account was barred.

## The cause

A query's run has no caller. Its watcher is noted only once the node knows of an offence, and each query that was allowed before then counts as an account by itself (`Guard::deeds`, in `crates/node/src/runaway/guard.rs`). And a run that is put down to a watcher is not checked against that account's ban.

## A cure to try

Send a watcher's account with each run, and charge and check that. By itself this would make [live-runaway-bars-its-watchers](live-runaway-bars-its-watchers.md) worse, so the two need one cure. That has not been built.

## Its test

[`one-account-bars-a-live-query.py`](../../testing/open-bugs/cases/one-account-bars-a-live-query.py) shows it on a lone node.
