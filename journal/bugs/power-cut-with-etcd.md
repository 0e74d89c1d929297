# power-cut-with-etcd: two whole disks of three wait for a node that died long before

**Open.** The world stops, and gives no wrong answer. It was found by an AI model that tested the system and had not written it.

## How it showed

n3 of three had been dead for 15 s. Then the power failed for n1, n2 and etcd, and those came back with their disks. Nothing committed in 45 s: every cell waited for n3.
Where etcd kept its power, a task committed after 3.6 s.

## Cause

The nodes cannot tell an etcd that has restarted from one that has gone back to an old copy. So after any election in etcd they doubt its record that n3 was struck off the roll, and want to hear from n3 itself.

## The cure to try

Tell a restart of etcd from a restore. Failing that, let an operator vouch for etcd, with a command that accepts no loss. None of this has been built.

## Test

[Its case](../../testing/open-bugs/cases/power-cut-with-etcd.py) is expected to show it, in `make test`.
