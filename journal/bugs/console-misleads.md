# console-misleads: some of the console's figures are partial, and do not say so

**Partly open.** A model that had not written the code found these in a real browser, on nodes of ac1c0aa7 under `tidefall-load`. It saw the first twice, and each other once. The world itself is not affected.

## What is left

| how it showed | the cause | its test |
|---|---|---|
| After the busy node had restarted, the chart of tasks had a solid line at 0 for minutes in which 2,500 a second had committed | A node keeps only its own past, in memory. Another has it only if its console was open. The chart draws the sum of the rest as if it were whole | `known_bug_the_time_before_a_nodes_restart_has_its_tasks_or_a_gap` |
| When the busy node was killed, a task's commits of the last minute fell from 45,116 to 916 | The panels add up only the nodes that answer | `known_bug_the_last_minute_keeps_the_tasks_of_a_node_that_has_just_died` |
| Objects were blamed for tasks that had waited 6 ms for them, and 300 ms in queues | The diary notes which objects a task lacked, and not for how long | `known_bug_a_task_that_waits_300_ms_in_a_queue_and_6_for_an_object_blames_the_queue` |
| It said "healthy", with a p99 of 7.5 ms, while a node's freezes made 6.3% of tasks miss the tick | A task's time counts from when its gateway admits it | [`console-misleads.py`](../../testing/open-bugs/cases/console-misleads.py) |
| At a width of 1,280 px, a node's health and a task's reason were cut after a few letters | That column gets what the others leave. Its tooltip has the whole text | `known_bug_a_nodes_health_can_be_read_in_a_window_of_1280_px`, in a browser |

The first two tests check what the page is sent. If the cure is that the page marks partial figures, they must be replaced by tests in a browser.

Four blemishes have no test. The Pause button reads "Pause" while paused, a dead node "leads 0 of 0", one message reads "node n3 it is shunned", and the Objects panel does not trim its input.

## What was fixed

| how it showed | the fix | its test |
|---|---|---|
| A lead was shown as moving to a node for as long as that was shunned | A lead is under way only to a node that answers and is not shunned | `no_lead_is_on_its_way_to_a_shunned_node` |
| Resting cells had 0 tasks a second and "ok", which looked like broken balancing | The console and `top` say "rests", as `status` does | `a_cell_that_rests_is_shown_as_that`, and "a cell that rests says so" in a browser |

The overview has one more field for each cell.
