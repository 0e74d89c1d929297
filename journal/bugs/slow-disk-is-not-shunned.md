# slow-disk-is-not-shunned: a leader with a far slower disk kept its lead

A model that had not written the code found it. It came with a cure for [writes-get-sound-disks-shunned](writes-get-sound-disks-shunned.md), and no release had it.

## How it showed

A leader's syncs took 150 ms, and its followers' 8 ms. With 60 players who wrote objects of 8 KB it was never shunned, and the cell ran half as many tasks as it could. Release 0.4 shunned it within 20 s.

## Cause

Replicas compared how long their disks were busy for each byte. No disk can be busy for more than all of the time, and under a steady load a sound one has a small sync under way for much of it. So the slow disk seemed only twice as slow.

## Fix

The comparison is gone, and a replica that is often ahead of its disk counts as it did in 0.4.

## What it cost

The other bug is open again. [Its page](writes-get-sound-disks-shunned.md#what-failed) has the cures that failed.

## Tests

`a_leader_whose_log_stalls_twice_a_second_hands_over_though_its_followers_are_busy` fails with the comparison, and passes without.

## What is left

A second scenario fails either way: with one player, who waits for each answer, a leader whose syncs take 600 ms still leads after 30 s. That was not traced, nor run on 0.4. Its test is `known_bug_a_leader_whose_syncs_are_far_slower_hands_over_though_its_followers_are_always_writing_too`.
