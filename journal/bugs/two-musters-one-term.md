# two-musters-one-term: a replica kept the membership of a forgotten muster

## How it showed

In the simulator, in an attempt to break [found-comes-late](found-comes-late.md). The cell had a leader and committed, but one replica stayed `Recovering`, so the cell never counted as whole. Nothing was lost.

## Cause

A muster did without n3, and only n1 took up its outcome. n3 returned, and heard of the new membership in a hello, which does not raise its term. n1 then got an old disk.
No report to the next muster had the first one's term, so it chose the same. A membership's version is its muster's term, and n3 took the new one for no newer than its own. Its new identity was no voter in the one that it kept.

## Fix

A muster's term is later than that of each membership that is reported, as well as each term (`Founding::of`). To skip terms is always safe.

The model orders musters by their grants and not by their terms, so it could not show this. It was not changed.

## What it cost

Nothing.

## Tests

`a_voter_that_has_heard_of_a_forgotten_muster_takes_up_the_next` failed before.

## Attempts to break it

Another AI model read it, and saw its test fail on the code from before. The new term cannot carry a muster into a later era: a replica hears only of memberships in which it votes, and a decree gives votes only to those who have joined it.
The model gives a muster the lowest term that the reports allow, which is the likeliest to have been used.
