# rebuild-drowns-in-repeats: a rebuild over a slow link sends the same chunks again and again

**Open.** Nothing is lost, but the cell stays a replica short. It was found by an AI model that tested the system and had not written it.

## How it showed

A node of an idle world of 200 MB got an empty disk, behind a link of 100 Mbit/s. After 100 s the link had carried 1,250 MB, the node had 80 MB, and it was not ready.
With `--election-timeout-ms 2000` it was ready after 19 s.

## Cause

A pull of a chunk is repeated at each election timeout, and the leader answers each repeat with the whole chunk (`replica/src/snapshot.rs`). Once a chunk takes longer than that, the queue only grows.
When it takes 30 s, the pull starts again from nothing.

## The cure to try

Back off between repeats, by the time that the last chunk took. Do not answer a repeat while its chunk is queued on a live connection. `PullBooks` is repeated in the same way. None of this has been built.

## Test

[Its case](../../testing/open-bugs/cases/rebuild-drowns-in-repeats.py) is expected to show it, in `make test`.
