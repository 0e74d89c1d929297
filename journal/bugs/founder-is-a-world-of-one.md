# A founder that goes back with etcd takes itself for the whole world

Found by an AI model that tested the system and had not written it. **It is open.**

## How it showed

A world was founded on n1, and grew to three replicas. Then n1's folder and etcd's went back to a copy from before the growth, and both started while the other nodes were down.
n1 committed on the old state: 10 gold became 11, where there had been 110. When the others returned, n1 panicked.

## Cause

Nothing that n1 can reach knows of the growth.

## Why no rule keeps both promises

Take two histories from the moment of the copy. In one the world never grows, and its machine only loses power. In the other it grows, and the machine is restored from the copy.
In both, n1 and etcd boot with the same bytes, and hear from nobody. So they do the same. [The guarantees](../../docs/guarantees.md#what-keeps-working) say that the first goes on by itself, and promise 1 needs the second to wait.

None of these was built:

| option | why not |
|---|---|
| A world of one waits for an operator after a power cut with etcd | No such world would go on by itself after a power cut |
| Only one that has asked for more replicas than it has | Three is the default. And `--replicas` can be raised after the copy |
| It waits some seconds for other nodes to reach etcd | That only narrows the case: they may be down |
| A folder notes its files' inodes and times of birth, which a copy changes | A snapshot of the disk keeps them. And a sound folder that has moved to a new disk would wait |
| Growth leaves a mark | Every place that n1 can see goes back with it |

## What has changed

The panic went with [accept-loss-tears-the-world](accept-loss-tears-the-world.md). In one run of the script since, n1 still answered 11. When the others returned it reported that the logs had forked, both were kept, and all three nodes answered 110.

## Test

`known_bug_a_founder_that_goes_back_with_etcd_to_before_the_world_grew_serves_nothing_old`

## The argument, checked

It was checked by an AI model that had not written the argument. **It stands.** The copy is older than anything that the growth could write, and a reboot takes the machine's note.
So only a witness outside the copy could tell, and the bad run has every such node down. A fix would have to withdraw one of two things: that a lone node and its etcd come back from a power cut by themselves, or that such a world may grow.
