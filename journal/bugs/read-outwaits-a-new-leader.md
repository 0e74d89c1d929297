# read-outwaits-a-new-leader: a planned handover held some tasks for over 200 ms

## How it showed

When a node of a spread world was stopped at 100,000 tasks a second, the longest wait was 236 ms. In a packed world it was 63.

## Cause

A task that only reads another cell's objects runs there. If that cell's leader went before it had answered, the task waited out its 200 ms, though letters and wants were sent again as soon as there was a new leader.

## Fix

At the news of a new leader, a cell gives up its remote reads, and those tasks gather their objects. The longest wait fell to 140, 161 and 166 ms.

## Test

`a_task_that_was_sent_to_read_at_a_lost_leader_goes_on_as_soon_as_there_is_another`, in `failovers.rs`. Without the fix the answer came 181 ms after the election.
