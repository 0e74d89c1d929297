# A founder that went back with etcd took itself for the whole world

Found by an AI model that tested the system and had not written it.

## How it showed

A world was founded on n1, and grew to three replicas. Then n1's folder and etcd's went back to a copy from before the growth, and both started while the other nodes were down.
n1 committed on the old state: 10 gold became 11, where there had been 110. When the others returned, n1 panicked.

## Cause

Nothing that n1 can reach knows of the growth.

## Fix

A cell whose doubted roll has one node holds no muster if the world has asked for more than one replica (`control/src/alone.rs`). It says so, and waits for a node with a later map, or for `go-on-alone`.
That command leaves the rolls' editions in the node's folder, and the node notes the word in the map if those are still etcd's. Each doubt clears the note, and draws new editions. So neither a copy of the file nor one of etcd carries the word over.

`cluster up` gives the word itself, once every node in `cluster.json` is in touch with etcd. Each has then put its own map back, if that was later.

The rule only withholds a muster, so the models stand as they were. None of them has growth.

## What it costs

No rule can keep both promises. Take two histories from the moment of the copy. In one the world never grows, and its machine only loses power. In the other it grows, and the machine is restored from the copy.
In both, n1 and etcd boot with the same bytes, and hear from nobody. An AI model that had not written this argument checked it.

So the harmless twin waits too: a node that runs alone with the default `--replicas 3`, and loses power together with its etcd. With `--replicas 1`, or without etcd, it goes on as before.

## What was tried

None of these was built:

| option | why not |
|---|---|
| Every world of one waits | One that means to stay alone would need an operator after each power cut |
| A world that was founded with `--replicas 1` may never raise that | It closes the rest. But such a world could then grow only by a backup, and it has no minority to spare in any case |
| `recover` as the operator's word | It works, with no new command. But it watches for 8 s, and begins a new era, which `cluster up` would do after each reboot |
| A flag of the node's | It would stay in a configuration, and vouch for every later copy |
| It waits some seconds for other nodes to reach etcd | That only narrows the case: they may be down |
| A folder notes its files' inodes and times of birth, which a copy changes | A snapshot of the disk keeps them. And a sound folder that has moved to a new disk would wait |
| Growth leaves a mark | Every place that n1 can see goes back with it |

## What is left

A copy from when the world asked for one replica is a silently old majority, and is served. So is a copy of the whole folder of `cluster up`, whose `cluster.json` names one node.

When the other nodes return, the cells that were born after the copy have one blank disk and two that have rebooted, on a doubted roll. They [wait for `recover`](waits-after-a-wipe.md), which loses nothing.

## Tests

In `testing/cluster`, `etcd_copies.rs`. The expected failure did not wait for the growth, since `cluster add` returns before the new nodes have replicas. So its last commit could be on the founder's disk alone, where no fix could save it.
`a_founder_that_goes_back_with_etcd_to_before_the_world_grew_waits_for_the_others` waits for it. Without the rule it fails, as do `up_does_not_let_such_a_founder_go_on_while_another_of_its_nodes_is_unheard` and `a_world_of_one_needs_an_operators_word_after_each_power_cut_with_etcd`.
`a_world_that_asked_for_one_replica_goes_on_by_itself_after_a_power_cut_with_etcd` has the promise that stays.
