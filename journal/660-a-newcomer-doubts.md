# A planner that has seen no other at work doubts the rolls

This was built, and is not in the product. It ends most of a loss, but stops cells in many more cases than was expected, and not all tests pass with it. [The patch](660-a-newcomer-doubts.patch) has the code, a model, tests and the manual, and applies to 6b2a17d8.

## The problem

etcd has three signs that it has gone back: [its term](140-a-map-is-believed-for-one-term.md), the length of its log, and [a stopwatch](304-a-stopwatch-in-etcd.md). A machine that is resumed with its memory shows none of them, and a restore with lease checkpoints can hide all three.
If no running node has a later map, the planner then grants a muster on an old roll, and one bad disk [loses commits](bugs/memory-goes-back.md).

## Options

| option | verdict |
|---|---|
| A fourth sign in etcd | No. A resumed etcd has the same bytes and the same memory as one that never stopped |
| Every new planner doubts | No. Users who may not ask for etcd's status have that today. A reboot of the planner beside a dead node then stops a cell, and so does its death while another node reboots |
| Only a planner that has not seen the last one outlive a lease | Sound, but a node would be a newcomer for 8 s after each start. Beside a dead node, two reboots in a row within that time would stop a cell |
| **The same, and a new edition of any roll shows a planner at work too** | Built. A reboot usually brings one at once |

## The rules

A node that has been in touch with etcd throughout has the later map, so it needs no sign. The question is only who may take itself for one. The patch's `succession.rs` has the answer, and the model `succession` finds a plan on an old map without any one of these:

| rule | without it |
|---|---|
| A node is a *newcomer* from when it takes a lease until it sees a planner at work. A newcomer that is elected doubts the map before anything else | All nodes restart, and the first plans on the old map |
| A planner's key shows life only once it has outlived its lease | A dead planner's key is in the snapshot, and lingers |
| The key has no name in it until its holder may plan, and only a named one counts | A newcomer is elected, is taken for a planner at work, and dies before its doubt |
| A node whose last renewal is a lease old, by its own clock, starts again as a newcomer | A planner sleeps through another's term, and wakes to an etcd that has its lease again |
| So does a planner that reads a map which was not made from the last that its node read | It plans before the node's watch has told it, which may be never, since the watch was on the old etcd |

The third and the last were not in the first design. A newcomer also waits a second before it stands, so that a node which would not doubt comes first. It does not wait if the map must be doubted in any case.

The model lets each write be read by every node in touch before etcd goes back, and lets no pause fall between a look at the clock and the call that follows. Two of its tests give those up, and show what is left.

## What it deletes, and what it keeps

The rule that a planner which may not ask for etcd's status assumes a restore goes. Those users then have the same availability as others.

The three signs stay. This rule guards no write and no reader. A planner's grant may be on its way while etcd is restored, and then the term stops it, or the stopwatch if the term is the same, or the log's length if leases are checkpointed too.
They also show a restore to an heir that had not yet read the last map.

## What it costs

**Availability.** Whenever no node has kept in touch with etcd, the rolls are doubted just as after an election there. That is so after a restart or a power cut of all nodes that were running, and after etcd has been out of everybody's reach for five seconds. With etcd spared, these go on by themselves today, and would wait:

| fault | waits for |
|---|---|
| One node of three is dead, and the other two lose power, or one reboots while the other's process restarts | The dead node, or `recover` |
| All nodes lose power, and one disk is lost | `recover` |
| A node that was off the roll returns, just as another dies and the third restarts | The dead node, or `recover` |
| The only survivor of `recover` reboots before others have votes, even a minute later | `recover` again |
| A world that is growing loses power, and a new node's disk | `recover` |
| The only node of a world that asks for more replicas reboots | `go-on-alone` |

In the simulator, `recover` loses nothing in the first three. In 5 of 100 random runs with crashes, pauses and one death, a cell waits for the dead node, where none did before.
That leaves out the reboot of all nodes but a paused one, with which some of those runs begin. With it, and under the third option, 23 waited.
In a larger cluster, any one node that has kept running prevents all of this.

**Time.** After such a restart a muster comes about 3 s later: the second's wait, and the stopwatch's 2.1 s. That is from the constants, and was not measured.

**etcd.** One more write at each election of a planner, and about seven reads for each node that starts. Nothing on the path of a task.

## How far it has got

The simulator's expected failure passes with it. A narrower one remains, in which the planner is resumed along with etcd. The model holds, and all unit tests of `control` pass, with seven new ones on a real etcd. Those were not run without the rules.

About 30 scenarios and tests on real nodes failed at first, nearly all because a cell now waits. The patch replaces them, and lists each. Most now assume a node elsewhere that has kept in touch with etcd.

What is left:

- **Random runs fail.** In `hooks+talk+packed+large/19` a cell waits beside a blank disk, and the simulator's judge sees no cause for that. `every_seed_that_ever_failed_passes_when_drawn_plain` and `hooks_run_once_and_in_order_under_random_faults` fail too, and were not traced. Either the judge or the rule for waiting is wrong. Most other kinds of seeds were not run.
- The replacements in the simulator's `backups.rs`, `growing.rs` and `outages.rs`, in `readiness.rs` and `rebuild.rs` on real nodes, and in the independent check's `blackout`, were written and never run.
- Of the tests on real nodes, 84 were run. The chaos tests and the independent check were not.
- No second reader has checked the replaced tests, or attacked the rule on real processes.

Much of the cost comes from one kind of doubt serving two ends. A muster that hears every seat, or whose logs show no move, may not need all that a wiped etcd calls for. That was not explored.
