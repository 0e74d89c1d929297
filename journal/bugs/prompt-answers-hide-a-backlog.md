# `prompt-answers-hide-a-backlog`: a surge piled up for seconds behind the busiest players

**Fixed.** It came with credits, and was in no release. No answer was wrong.

## How it showed

Six cells in `cells --waits --counted` were offered three times their capacity for 8 s. The gateway's limit did not fall until that had ended. Four seconds later, 77,000 tasks were still unanswered, which was four seconds of work.

## Cause

The gateway took it for overload only if nine tasks in ten were late, [or the cells' own queues were long](waits-hide-an-overload.md). But a session has one request under way, so the backlog stood at the gateway, behind each busy player's own tasks.
Quiet players were answered promptly, and they sent more than a tenth. A task that has been admitted cannot expire.

## Fix

It is overload too if the tasks that a gateway holds would take over 300 ms to finish. While many are still prompt, the limit holds only for players whose oldest task has waited 200 ms, so a storm's bystanders get in.

## Test

`a_backlog_is_kept_short_though_many_others_are_answered_and_none_of_those_is_refused`, in `crates/gateway/src/tests/overload.rs`.
