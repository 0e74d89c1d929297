# Views that a loop added were shown to the wrong watchers

Found by an AI model that tested the system and had not written it, in the fix of [reordered-views-change-places](reordered-views-change-places.md).

## How it showed

A game added one view for each team in a `HashSet`. With no rollout and no fault, 97 to 132 of 180 watches were shown another team's plan.

## Cause

Such views differ only in what their closures hold, and each node had them in another order under the same ids.

## Fix

If two views of a kind cannot be told apart, that kind's ids are drawn afresh in each process. The cell that shows the object then judges its watchers, as it does for another build's.

## What it cost

A watch of such a kind takes a second ask, as does each renewal, whenever its session and its object are on different nodes.

## Tests

`a_permit_is_not_good_where_one_line_has_added_its_views_in_another_order` failed before the fix.

## Attempts to break it

An AI model that had not written the fix ran six teams' views from a `HashSet` on three nodes, once packed and once spread, with 12 kills and 4 pauses in all. Of 786,839 values for 5,720 watches, none was another team's, went back or reached a stranger, and all 1,920 permitted watches that were still connected ended on the latest state. But a loop with one team is not noticed: when a rolling restart changed that setting from red to blue, red's watchers were shown blue's view, in 2 runs of 2. Likewise a permit outlived an account's removal from a list that its rule held, in 3 of 3 (permit-outlives-its-setting).
