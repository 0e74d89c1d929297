# same-era-twice: after a second `recover`, a returning node undid tasks that were acknowledged since

Fixed. Where nothing shows which of two recoveries was the later, both stop and keep their data.

## How it showed

In a review of fc20509, n2 and n3 were lost, and `recover` went on from n1. Then n1 died, n2's disk came back, and `recover` went on from that. When n1 returned it was not erased.
It led its cell again with its own log, and what had been acknowledged after the second recovery was gone. With tasks that cross cells, it panicked.

## Cause

`recover` counted on from the survivors' era, and n2 knew nothing of the first recovery. So both chose era 1, and Raft took two logs with the same terms for one.

## Fix

The new era is now above all that two witnesses know.

- **The map.** The planner notes the latest era in which each cell has had a leader. `recover` waits for that before it releases a cell, for three seconds at most, and goes above it the next time.
- **The clock,** for when etcd was down or has lost its data. An era is at least the number of seconds since 2025, by the machine on which the command runs.

That left a case. With etcd down during either recovery, and a second clock that read no later than the first, the first survivor still won, and the second erased itself. So a higher era is no longer taken for a later one.

- **An era has an origin,** which travels in the cell's membership: the eras that the map or a survivor knew of, and the boot id and uptime of the machine on which the command ran.
- **A replica that has been through a recovery is erased only on proof.** When it hears of a higher era it stops, and asks. The other side says that it was given up only if its origin names that era, or has a later reading
  of the same boot's uptime. Otherwise it stops too, and both tell the operator what to do. A replica that has been through none is erased as before, since every recovery gives it up.
- **Two recoveries never choose one era.** Its low eight bits are those of the lowest survivor's id.
- **A cell takes no mail from an era that `recover` has not named to it.** We had not foreseen this one. In the first form of the fix, cells of the lower side logged mail from the higher in the moment before they stopped, and then refused each other's for good.

## What it cost

The map has `era` for each cell, and a membership has its origin. After a recovery a cell's term has 18 digits, which a float rounds, as in the metric `term`. A term has 24 bits to count an era's elections.
Without etcd, `recover` takes three seconds longer. Two recoveries that share no etcd and were run on different machines now need an operator when they meet, even if both clocks were right.

## What is left

Until the two sides hear of each other, each serves its own players, as a lost majority that is still running does. Nothing can prevent that. The stop is kept in memory, so the same holds after a restart, until they meet again.
Two survivors whose ids differ by a multiple of 256 can still choose one era, if the clocks read the same second.

## Tests

- `a_second_recovery_outranks_a_first_of_which_its_survivor_knows_nothing`, in the simulator, whose tools have no clock, so that only the map helps.
- `two_recoveries_that_share_neither_etcd_nor_a_clock_both_stop_and_keep_their_data` is the same with etcd down, in both orders. It then does what the message says, and finds the second's task. It replaces the expected failure
  `a_second_recovery_outranks_a_first_with_neither_etcd_nor_a_clock`, which asked for the later recovery to win where nothing can say which that is. It was seen to fail without the rule about mail.
- `only_readings_of_one_clock_say_which_era_is_the_later` (`cell`).
- `the_survivor_of_an_earlier_recovery_is_erased_after_a_second_even_without_etcd`, on real processes, where only the clock helps. With fc20509's binary it fails, and nodes panic.
- The review's two tests were run again, and passed.

## Attempts to break it

One survivor was recovered without etcd, and the two lost nodes returned. Then etcd did, and a fourth node joined under checked payments, so that cells with terms of 18 digits traded slots with cells in term 2.
A backup was taken and restored, and a node killed. Nothing went wrong, and `status` printed the terms in full. No minted key has a term in it, and neither the console nor a client reads one.
