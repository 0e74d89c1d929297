# During a rollout, the old build had a call barred on the mended one

Found by the check from outside, in `runaway_hooks` with the seed 910263.

## How it showed

A release cured an `on_leave` that looped. After the rollout, one player's `on_leave` had still not run 80 s later.

## Cause

A node tells the others of each runaway, and they bar that call until they restart. The hook looped on an old node a second after n1 had started with the new build, so n1 barred it.

## Fix

A node takes no such word from another build (`node/src/peers/inbound.rs`). Its own list of killers was already dropped with the build.

## What it cost

While two builds run, a call that runs away in both costs a failover in each.

## Tests

`a_call_is_not_barred_for_what_it_did_in_another_build` failed without the fix.

## Attempts to break it

An AI model that had not written the fix rolled three nodes from a build whose task loops to one where it does not, and had six players send that task after each step. Three calls were rejected as `runaway` while the builds were mixed. After the last step all six committed, and each counter matched its answers. It ran this once, and did not try hooks or timers.
