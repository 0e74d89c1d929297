# any-new-leader-resends-all: any cell's new leader has every waiting request sent again

A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

400 players used only the first cell of six. Six changes of leader in a resting cell cost exactly 2,400 more requests. No answer was wrong, and the cost in throughput was not measured. On 150 servers, the gateways counted up to 529,000 such copies a second, beside 914,000 requests.

## The cause

`Flight::resend_on_news` assumes that a request which is 20 ms old may have travelled to any cell. The copy is marked as urgent, so it also passes the test that spares a long queue its copies. By reading, `Watches::ask_again` does the same for watches.

## Fix

For news of the cell that it went to, a request is sent again at once, as before. For another cell's news, it is sent again only if all of these hold:

- It has taken four times as long as answers usually do. So a slow cluster sends few, and they come no sooner than its timeouts.
- Its cell has answered a younger one, or nothing for 100 ms. Otherwise it still stands in the queue.
- It has no second copy yet. If the first has travelled, the second waits for the session in that one's cell, and a third would add nothing.

A resume is still sent again at any news, since its session's home keeps no copy. A watch's ask gets one such copy, and none if it was refused.

The cell that hands a request on could send it again itself, but would have to keep every visitor's task. That was not tried.

## What it cost

In a nearly idle cluster, a task that was with a lost leader is sent again after up to 100 ms, and not 20. One that is forwarded twice to a lost leader, since its session has just moved there, waits for its next timeout.

## Tests

The case that showed it now has 144,552 requests for as many tasks, with six new leaders.

At first `a_settled_world_of_400_cells_keeps_up_when_one_becomes_slow` failed with this fix, though no leader changes in it. Of six seeds it failed three with the fix, and one without. It has passed since another change has kept anchors from slow cells, and was not changed.

`a_new_leader_of_a_cell_that_nobody_uses_costs_no_requests` was the bug's expected failure. `a_request_that_may_have_travelled_is_sent_again_only_once_however_many_cells_get_new_leaders` is beside it, in `crates/gateway/src/tests/moves.rs`.
