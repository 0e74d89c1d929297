# midnight-lifts-the-quota: the daily quota of ids does not hold while clocks disagree on the day

**Open.** It was found by an AI model that tested the system and had not written it.

## How it showed

The nodes' clocks differed by 20 s, and midnight UTC lay between them. An account that may use 10 new ids a day had a session at each node, and used them in turn. All of 150 ids committed. Ten minutes later, 10 did.

## Cause

`Line::charge`, in the cell's `quota.rs`, starts the count afresh whenever the day differs from the stored one, even if it is earlier.

## The cure to try

Take a stored day that is one ahead for today. One that is further ahead should still start afresh, or a wrong clock would lock the account. None of this has been built.

## Test

[Its case](../../testing/open-bugs/cases/midnight-lifts-the-quota.py) is expected to show it, in `make test`.
