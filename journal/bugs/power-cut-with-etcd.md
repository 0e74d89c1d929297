# power-cut-with-etcd: two whole disks of three wait for a node that died long before

**Open.** The world stops, and gives no wrong answer. It was found by an AI model that tested the system and had not written it.

## How it showed

n3 of three had been dead for 15 s. Then the power failed for n1, n2 and etcd, and those came back with their disks. Nothing committed in 45 s: every cell waited for n3.
Where etcd kept its power, a task committed after 3.6 s.

## Cause

The nodes cannot tell an etcd that has restarted from one that has gone back to an old copy. So after any election in etcd they doubt its record that n3 was struck off the roll, and want to hear from n3 itself.

## The argument, checked

[140](../140-a-map-is-believed-for-one-term.md) argues that no rule can go on here. That was checked by an AI model that had not written the argument, and **it stands.**
Copy n1 and etcd at the power cut. Let n3 return, and commit with n1 while n2 stays down. Put the copies back, and start n1, n2 and etcd: they have the same bytes as here, and promise 1 demands that they wait.
`an_old_disk_and_an_old_copy_of_etcd_lose_no_commit` is that run, on real processes.

| idea | why not |
|---|---|
| Tell a restart of etcd from a restore | A copy of its folder is the same folder |
| n3 counts again only once n2 has recorded its return | Then n1 and n3, a sound majority, would wait for n2 |
| An operator vouches for etcd | That still needs an operator, and `recover` already loses nothing here: `recover_loses_nothing_after_a_death_and_a_later_power_cut_that_takes_etcd` |

## Test

[Its case](../../testing/open-bugs/cases/power-cut-with-etcd.py) is expected to show it, in `make test`.
