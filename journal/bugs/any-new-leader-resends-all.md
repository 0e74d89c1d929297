# any-new-leader-resends-all: any cell's new leader has every waiting request sent again

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

400 players used only the first cell of six. Six changes of leader in a resting cell cost exactly 2,400 more requests. No answer was wrong, and the cost in throughput was not measured. On 150 servers, the gateways counted up to 529,000 such copies a second, beside 914,000 requests.

## The cause

`Flight::resend_on_news` assumes that a request which is 20 ms old may have travelled to any cell. The copy is marked as urgent, so it also passes the test that spares a long queue its copies. By reading, `Watches::ask_again` does the same for watches.

## A cure to try

Leave it to the cell that has handed a request on, which knows where it went. Or send at most one copy for news in each timeout, and none behind a long queue. That has not been built.

## Its test

`known_bug_a_new_leader_of_a_cell_that_nobody_uses_costs_no_requests`, in `crates/gateway/src/tests/moves.rs`, counts the copies.
