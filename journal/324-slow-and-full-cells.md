# Scenarios of slow and full cells

Twelve servers committed less when they were offered more, with most threads half idle behind one slow host. The simulator's one test of a slow node asked only that an overloaded world commit twice its usual load. These scenarios ask for more, before the cure is built. [The bug's page](bugs/one-slow-cell-holds-all-down.md) has today's figures.

## A slow cell

`slow_cells.rs` has 40 or 400 cells. From five seconds after one has become slow, or after a cold start with one, 95% of what is offered must commit, nobody may be refused, and the p99 must be under 500 ms. Bystanders, who need no object of that cell, may never be refused.

A task costs the simulator about half a millisecond in the test profile, so a minute has room for about 100,000. What that led to:

| tried | what came of it |
|---|---|
| 60 times a server's costs, 50 tasks a second in each cell, and a cell that becomes three times slower | Nothing: threads were 17 to 27% busy by then. It took 47 s on a crowded machine |
| 120 times, and 70 tasks a second | The world collapsed with no slow cell at all. Even at 40, players were refused before the cell was slowed |
| **120 times, and 30** | Threads are a third busy once settled. With no slow cell, the world keeps up |
| 400 cells on 41 nodes | Players were refused with no slow cell, at a mean load of a quarter. Not traced |
| **400 nodes, with one player each, and ten on the slow one** | As many tasks as at 40, and the slow cell has 399 peers |
| Founding 400 cells at those costs | It had not ended after 100 s, and two cells took none of each other's letters. Each cell asks for `$world`, and repeats that, which by arithmetic fills a thread several times over. At a server's costs it would take 120 times as many cells. The scenarios found their worlds for free |

Each cell has one replica, since replication costs a simulated thread nothing. Each scenario takes 6 to 35 s of one core.

An expected failure is worth little if no design could meet it. So each was also run with no slow cell:

| | with no slow cell |
|---|---|
| settled, 40 or 400 cells, and a cold start of 400 | Every demand is met. The first is a plain test |
| a cold start of 40 | All are met, but that 1 and 8 tasks of bystanders are refused, in two seeds of three |
| five times the load | It recovers, but commits go 1,867, 1,254, 1,211 and 1,316 a second, and one bystander's task is refused |

So the last two ask for more than a cure for slow cells.

One test makes all three demands, and names those that are not met. Bystanders are refused in only some seeds, so an expected failure for that alone would come and go.

## Executions that would break credits between cells

There are no credits yet. So `full_cells.rs` says only what players must see. Its limits are loose: they tell a stall from a wait.

| execution | test | today |
|---|---|---|
| A bid holds the lot, and then learns of a cell for which it has no credit | `known_bug_an_auction_goes_on_though_some_who_are_outbid_are_in_a_cell_that_is_full` | **fails:** [it stalls for seconds](325-tests-that-hang-on-luck.md) |
| Young tasks hold all credit, and wait for what an older one has pinned | `an_old_task_gets_an_object_from_a_cell_that_young_tasks_which_wait_for_it_have_asked_first` | passes, in 0.6 to 0.9 s. One other seed in about 80 took over its 2 s |
| A boss's visits take all credit for its cell | `known_bug_a_raid_on_a_boss_has_nobody_refused_who_needs_other_objects_of_its_cell` | **fails** |
| An object is offered twice what it can do | `an_object_that_is_offered_twice_what_it_can_do_commits_on_and_refuses_the_rest_soon` | passes. A task may hear nothing for 2.2 s |
| Its visitors hold their loans | `known_bug_a_raider_who_waits_for_an_overloaded_boss_keeps_nobody_from_its_own_objects` | **fails** |
| A full cell never serves its own players | `a_cell_that_others_fill_still_serves_each_of_its_own_players` | passes |
| A stalled cell catches the others' players | The scenarios of a slow cell, and `outages.rs` for a lost one | fails, for a slow one |
| A letter overtakes another | The planted bug `take-letters-out-of-order` | caught |
| A quiet peer must ask for credit first | Waits for credits | |
| An id is sent again after ids have moved to their accounts | Waits for that move | |

No planted bug shows yet that the passing three can fail. Each should get one with the rule that it guards.

A first draft of the raid offered four times what the boss can do. A first draft of the limit on silence was 2 s, which one seed in ten exceeded. It is 4 s, below a task's deadline.
