# same-era-twice: after a second `recover`, a returning node undid tasks that were acknowledged since

Fixed, unless etcd is down and a clock is wrong as well.

## How it showed

In a review of fc20509, n2 and n3 were lost, and `recover` went on from n1. Then n1 died, n2's disk came back, and `recover` went on from that. When n1 returned it was not erased.
It led its cell again with its own log, and what had been acknowledged after the second recovery was gone. With tasks that cross cells, it panicked.

## Cause

`recover` counted on from the survivors' era, and n2 knew nothing of the first recovery. So both chose era 1, and Raft took two logs with the same terms for one.

## Fix

The new era is now above all that two witnesses know.

- **The map.** The planner notes the latest era in which each cell has had a leader. `recover` waits for that before it releases a cell, for three seconds at most, and goes above it the next time.
- **The clock,** for when etcd was down or has lost its data. An era is at least the number of seconds since 2025, by the machine on which the command runs.

## What it cost

An era has 32 bits in place of 16, and the map has `era` for each cell. After a recovery a cell's term has 18 digits, which a float rounds, as in the metric `term`. Without etcd, `recover` takes three seconds longer.

## What is left

If etcd is down during either recovery, **and** the second command's clock reads no later than the first's did, the second era is not the higher. The first survivor then still undoes the second's work if it returns.

The two recoveries then share no node, no etcd and no clock, so nothing can say which was the later. What is left to try is to give up on knowing: have each era name the one that it was made from, and have two that are
siblings both stop, and keep their data for an operator. Or `recover` could refuse to work without etcd.

## Tests

- `a_second_recovery_outranks_a_first_of_which_its_survivor_knows_nothing`, in the simulator, whose tools have no clock, so that only the map helps.
- `a_second_recovery_outranks_a_first_with_neither_etcd_nor_a_clock` is the same with etcd down. It is the expected failure for what is left, and shows what happens without the map.
- `the_survivor_of_an_earlier_recovery_is_erased_after_a_second_even_without_etcd`, on real processes, where only the clock helps. With fc20509's binary it fails, and nodes panic.
- The review's two tests were run again, and passed.

## Attempts to break it

One survivor was recovered without etcd, and the two lost nodes returned. Then etcd did, and a fourth node joined under checked payments, so that cells with terms of 18 digits traded slots with cells in term 2.
A backup was taken and restored, and a node killed. Nothing went wrong, and `status` printed the terms in full. No minted key has a term in it, and neither the console nor a client reads one.
