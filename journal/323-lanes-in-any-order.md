# The simulator runs the node's inbox, and lanes in any order

Flow control will change the order in which a replica takes its messages, and nearly every handler will come to run in a lane. The simulator could judge neither.

## The inbox

The simulator had a copy of the node's three bounds, and a queue of its own. The lanes, bounds and order are now `unzoned_host::Inbox`. The node adds a lock and the wake-ups.

The simulator also uses it for what comes between two beats, when work takes no time. So a new order reaches every mode, and not only the two that have costs. Replication still skips the inbox there, since it is free.

59 seeds of four modes gave the same counters, steps and simulated time before and after. The node was not timed. It takes the same lock once for each message, as before, and reads the clock once more for each message of replication.

## The lanes

One call did a whole batch. So lanes took their turns in the order of their numbers, and none ran while another had the turn.

| option | |
|---|---|
| Shuffle the lanes | Each would still run all three of its steps at once. Not built |
| Call the work again from inside a handler | No stacks are needed, but the inner call takes all the lanes that are left, so most orders never come. Not built |
| Real threads, which pass a baton | The planted bug, the trace's place and the clocks are all local to a thread, and each switch would wait for the kernel. Not built |
| **Coroutines,** from `corosensei` | Every order, on one real thread. It costs two `unsafe` lines in the simulator |

A thread may give way before and after each handler, which the simulator's game does by itself, so a new kind of work needs no hook. The cell has one hook, `Workers::gives_way`, since a lane that waits for the turn must not block.

That was not enough. A lane has up to 24 tasks, and few of a seed's batches have that many. So that is now `Config::lane_tasks`, and two seeds in three draw 1 to 4, from dice of their own. The order of threads has its own dice too. Every seed keeps its cluster and its mix of faults, but one with a batch of two lanes now runs another way.

If work takes time, each thread's clock shows only its own work, and the batch costs their sum. Otherwise a handler would be charged for the others', and a cold object would look hot.

The planted bug `last-lane-wins` takes an object's writes in the order of lanes, and not of turns:

| | lanes in order | interleaved |
|---|--:|--:|
| the first 41 seeds of `storms` that fail | 0 | 12 |
| the first 150 of `plain` | not run | 1 |
| its scenario | passes | fails |

So plain seeds seldom have a race. `tests/scenarios/lanes.rs` sends tasks in one instant. No real bug turned up, in those or in the seeds of `tests/seeds.rs`.

Threads do not switch within a handler or within `Order`'s methods, and there is no model of memory.

## Executions that would break batches of every kind of work

Today's batches leave ids, inserts, deletes, timers, hooks, visitors and views to one thread. A scenario of those passes for that reason now, and guards the change that lifts the bar. The scenarios are in `lanes.rs`, unless another file is named.

| | execution | scenario | planted bug |
|--:|---|---|---|
| 1 | A seal or a cut inside a batch of visitors | `visitors_hit_once_though_a_backup_is_cut_and_their_host_crashes_among_them`. It fills no entry | Waits for deferred `Host` ops. `cut-before-writes` is its like |
| 2 | Absence without a row | `of_the_lanes_that_find_an_object_absent_only_one_creates_it`, `an_id_that_two_sessions_send_in_one_instant_commits_once` | `absence-has-no-mark`, `forget-ids` |
| 3 | A minted name that was guessed | `a_task_that_relies_on_the_absence_of_a_name_comes_before_the_one_that_mints_it`. A rehearsal of the same seed shows the names | Waits for mints in lanes |
| 4 | Results in the order of lanes | `an_object_that_many_lanes_write_ends_as_the_last_turn_has_left_it`, `timers_that_are_set_and_fire_in_the_same_instants_all_run_as_often_as_they_should`. No task there clears the very alarm that another sets | `last-lane-wins`, for values. One for alarms waits for timers in lanes |
| 5 | Letters are taken while lanes run | None: a leader cannot be called during a batch | Waits until it can |
| 6 | All or nothing for a piece of work | `a_requests_first_tasks_commit_once_though_its_last_lacks_an_object`. The seeds of `hooks` have the sequels | Waits for one way to run a handler |
| 7 | A visitor that the batch leaves | None | `forget-visitors-writes` |
| 8 | A copy that was told `busy` runs | `a_task_that_was_told_busy_does_not_run_when_its_packet_comes_again`, in `single_rules.rs` | `ignore-postmarks`. None of 2,000 plain seeds catches it |
| 9 | Letters overtake each other | Most seeds | `take-letters-out-of-order` |
| 10 | Credit is held until the object comes | [The old task and the young ones](324-slow-and-full-cells.md) | Waits for credits |
| 11 | A ready job loses its object while it waits for a batch | Only [the auction](324-slow-and-full-cells.md), which asks for progress | Waits for grants after a batch |
| 12 | A hot object in every lane | None: it costs only time | |
| 13 | Eviction before filing | Seeds | `evict-before-filing`. One for a row's id waits for rows |
| 14 | Views in the batch that writes | `a_watcher_is_shown_the_last_write_of_a_batch` | Waits for views in lanes |

A first draft of the scenario for 8 repeated packets with a chance of 1. The network repeats a repeat, so that used up the machine's memory.
