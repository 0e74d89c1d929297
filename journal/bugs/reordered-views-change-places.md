# `reordered-views-change-places`: a rollout that swapped two views showed each to the other's watchers

Found by an AI model that tested the system and had not written it.

## How it showed

A release only swapped the lines of `red::rule` and `blue::rule`. During the rolling restart, red was shown blue's plan in 22 of 30 battles.

## Cause

One build's rules gave a permit, and another's view was shown if their bare names agreed. That was the fix of [added-view-is-shown-to-strangers](added-view-is-shown-to-strangers.md). But names cannot show that two builds mean the same.
So a view that showed more to fewer watchers leaked too, and a permit for the whole watch outlasted a tightened rule.

## Fix

A permit holds only in the build that gave it. If the object's cell runs another, it says so, and the gateway has that very cell ask its own rules (`Work::WatchHere`). That needs no session, so it never goes to another cell.
A watcher whom they let in goes on, and is not sent the same value again. Any other gets `forbidden`. So a rollout neither ends nor stalls the watches that both builds allow.

A view's id also has the whole names and the source lines of its kind's views, since one program may add other views under other settings. Views that one line adds in a loop differ only by their order: see [looped-views-change-places](looped-views-change-places.md).

## What it cost

While a watcher's session and its object are on different builds, each new watch and each renewal takes a second ask and a new subscription. A view is also tried for a missing object, to check its id. Neither was timed. There are two new messages between nodes.

## Tests

`a_permit_is_good_only_in_the_build_that_gave_it_though_all_names_are_the_same` and `a_permit_is_not_good_where_the_same_program_has_added_its_closures_in_another_order` failed before the fix.
The first replaces `a_permit_is_good_in_another_build_with_the_same_views`, which demanded the fault. That a watch outlasts a change of build is now in `a_cell_of_another_build_judges_each_watcher_again_and_those_whom_it_lets_in_notice_nothing`.

The case that first showed it now ends without a verdict, since it waits for a leak or an ended watch. With a second plan for each battle, red got its own in all 30, and no watch ended.
In one more run on three nodes, two were given a build with a tighter rule. Ten strangers got no value from it. Ten friends kept all 240 watches up to date, half of them by a rule that reads objects, and got no message while nothing changed.
