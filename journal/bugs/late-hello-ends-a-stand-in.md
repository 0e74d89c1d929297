# late-hello-ends-a-stand-in: a stand-in ended its own vote for a muster that nobody else joined

## How it showed

Seed 791932808461, at 7a4b93d: "a cell is not back". n1 was dead. n2, the stand-in, had founded the cell with n3 at 6.97 s, and n3 was elected. A cut held back its heartbeats.
At 7.44 s a hello arrived that n3 had sent before the muster. n2 called a second muster, and the cell waited for n1 from then on. Nothing was lost. Seed 791079584967 had ended alike, at 848d000.

## Cause

By the old hello, n3 had lost its vote and had never heard of the first muster. n3 refused the summons, since it was no longer as described. But the caller summons itself too, and had ended its own identity at once.
That was a voter of the first muster, for which a stand-in [cannot vouch](found-comes-late.md#cause). So no later muster could do without n1.

## Fix

A caller that does without a node, and does not vouch for etcd, summons itself only when all the others have reported (`Round::joins_last`). Until then it keeps its vote.

**Why it is safe.** It only delays one packet, as the network may. The model's slow musters take reports in any order, so it was not changed.

## What it cost

Such a muster takes up to 75 ms and one sync longer. No encoding has changed.

It protects only the caller. With five replicas, another member can still join a muster that a third refuses, and the cell may then [wait for the dead node](death-and-reboot.md#what-is-left). That is an expected failure there, and is older than this fix.

## Tests

`a_hello_from_before_the_muster_does_not_cost_the_stand_in_its_vote` failed before. Seed 791932808461 passes, and is kept.

## Wrong guesses

At first every caller that does without a node joined last. That is more than is needed, since a later muster can rely on one that vouches.

## Attempts to break it

Another AI model read it, and the model: a slow muster offers each awaited node's report at any time, so the caller's may be the last. Its test failed on the code from before. The random tests of [found-comes-late](found-comes-late.md#attempts-to-break-it) have it in.
