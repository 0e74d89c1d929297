# A clock that went back condemned sound disks

Found by an AI model that tested the system and had not written it.

## How it showed

The power failed on three nodes whose clocks had been a minute fast. After the boot each marked its disk as having lost writes, and the world waited for `accept-loss`.

## Cause

Milestones of different lineages were ordered by the wall clock, and every reboot begins a new lineage.

## Fix

Only the count of writes shows a loss. That count now [goes on across a node's disks](old-etcd-condemns-new-disks.md), so it also notices a return to an old folder after a short run on a new one, which only the clock did before.

A later time can still end a lineage that was proved, for the case that etcd had lost its data when the other disk began. That costs what a reboot does. A lineage that has just been drawn is left alone.

The count has since given way to [a history of the folder's runs](../285-evidence-of-a-loss.md).

## What it cost

Nothing.

## Tests

`a_clock_that_has_gone_back_is_no_sign_of_a_loss` failed before. The script that showed it passes.

`a_world_goes_on_after_a_power_cut_though_its_clocks_had_been_fast` does the same to real nodes. It fails if the store is made to take a later time for a loss again.

One assertion of `only_a_milestone_from_after_the_last_run_refutes_the_proof` said that a higher count of another lineage refutes nothing. It now says that it does.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester reran the original case once on the merged programs, and all 50 objects read back right. There was no time to read the change or to try a variation.

Another AI model that had not written the fix tried again later. It shifted all clocks at eight restarts, seven of them backwards, with and without a reboot, and no sound disk was condemned; old copies under a clock an hour behind were still refused. It found a narrow regression, `refuted-disks-serve`: if etcd was wiped while each node moved to a new disk, and all return to the machines that they had left, they log that they have been further, and serve the old state. That showed in 3 of 3 runs, and 298533c1 refused in 3 of 3.
