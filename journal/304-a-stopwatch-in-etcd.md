# A stopwatch in etcd

## The problem

`snapshot restore` can bring etcd back to the very [term](140-a-map-is-believed-for-one-term.md) that the map names. The only other sign was a log that is too short, and [leases can make it long again](bugs/second-restore-of-etcd.md).
All that a node could read was then in the snapshot, but for one thing: when a lease ends. Each new leader of etcd gives every lease its full life again.

So two leases with the same long life, granted 2.1 s apart, are a stopwatch. While their ages differ, etcd has had one leader.

## Options

| option | verdict |
|---|---|
| Each new planner assumes a restore | No. A planner's death and one reboot would stop a cell |
| The pair in a key of its own, and no map is taken until it runs | [Built](bugs/second-restore-of-etcd.patch), and dropped. The cells begin to confirm only after the 2.1 s |
| Plan during the 2.1 s, and hold back only the end of the doubt | Not built. A grant of a muster from those seconds could be restored, and nodes would take it |
| One lease, and the reader's own clock | No. A node that has just started has nothing to compare it with |
| A gap of 1.1 s | No. etcd tells whole seconds, and a new leader renews its leases one by one. So a stopped pair can differ by 1, and a running one must differ by 2 |
| **The doubt at once, the plans after the second lease, and the pair in the map** | Chosen |

## The rules

The planner takes the first lease, writes the doubt, waits, takes the second, and writes both ids into the map. It plans nothing in between.
A map of that time has only doubted rolls and no grant, so nodes take it unchecked, and their cells confirm while the planner waits. For any other new map, a node asks for both ages after it has read it.

`testing/model`'s `stopwatch` has two planners, a reader and two restores, with a pause allowed between any two calls. It holds in 404,314 states, and each rule that is taken out gives a way to believe a restored map:

| without | the way |
|---|---|
| The pair is in the map | A node reads the old map, pauses, and checks the next planner's pair |
| A planner ends only its own doubt | The doubt is a restored one, and so are the reports that would end it |
| It checks by its own clock that the first lease has aged | etcd is restored between the two leases, which then differ all the same |
| A reader checks that the second is older than its own first question | A second restore between its two calls makes the second lease young, which looks like the gap |

Slow calls hide the gap. The first form then doubted a sound map. Now the reader times its calls, and looks again unless the answer is certain.

The leases last 68 years, so each has a key, by which the next stopwatch's planner revokes it. A lease that is gone reads as 0 s left, which would pass for a very old first lease. It counts as stopped.

## What it costs

Three nodes and an etcd of one member on four busy cores, with debug builds:

| | 92b0118b | now |
|---|--:|--:|
| From etcd's first answer after a restart until no roll is doubted, five times each | 0.2 to 0.3 s | 2.3 s |
| `cluster up` of a new world, once each | 1.6 s | 3.4 s |

The guarantees had allowed about two seconds for the first. A muster after a power cut that took etcd too waits as long. A node makes two more calls for each new map, and the planner two in each round. That was not measured in a large cluster.

### Why a new world waits too

A map that was never founded has no roll to misbelieve. But the maps that follow it have. None of these was built:

| option | why not |
|---|---|
| Believe a new world's maps until its second lease is due | A restored map of those seconds looks just as young, for just as long. That is the snapshot from an etcd's first moments with which the bug began |
| Found the world during the gap, and only open it afterwards | From the founding to the opening took 0.3 to 0.4 s in two logs of a world of one node. So it saves that much, for a second kind of map that nodes take unchecked |
| Open it on doubted rolls | A new voter counts only once a map without a doubt lists it, so nothing would commit |
| Start the stopwatch before `found` is given | It helps only an operator who types for two seconds. `cluster up` gives the order before any node runs |

## What is left

- An etcd that checkpoints its leases, so the test of the log's length stays.
- The two checks by a node's own clock miss a pause that its clock does not count. That takes a frozen machine, and a restore within the pause which the log's length misses too.
- A node needs one call to etcd to take less than a second, now and then. Otherwise it takes no new map.
- The simulator's etcd has no leases. Its doubts end without the wait.
