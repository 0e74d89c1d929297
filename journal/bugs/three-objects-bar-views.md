# `three-objects-bar-views`: three objects whose view runs away barred the views of their kind

## How it showed

It is what is left of [`one-bars-all`](one-bars-all.md). If a game's view loops for some contents, a player who makes three such objects and watches them bars every view of that kind, for ten minutes.

## Cause

A view is worked out once for all its watchers, so it has no caller, and all views count as one account. Nothing records who made an object.

## Fix

Each runaway costs a failover, and a player can make objects without end, so at some point somebody must be refused. [A view is now put down to an account](../147-runaways-take-nothing-from-others.md): the last that wrote the object,
or else the last that asked to watch it. That account is barred, and nobody else.

## What was tried before

One cure was built, run on a real node, and thrown away: a task works out the views of all that it writes, so that the runaway is its own account's, and the object is never stored. That did cure the case above.
The player's three tasks were `runaway`, and another's watch worked. But he then made three objects that were one hit short of looping, and three other players hit them. That barred the task `hit` for everybody, where
without the cure only the views were barred. A fault in a view would so stop play, and every write would pay for the views of its kind.

A second was built and thrown away too: while a kind is barred, each view is first tried in a forked process, and runs in earnest only if that ends. A runaway then costs no thread, so only its object need be barred.
On three real nodes, sound objects were shown after three had run away, at 3 to 6 ms a view. But the cell has to wait 250 ms for each bad one, which is most of an election timeout. The player watched 40 more, and
in the next 15 s there were seven elections, and a bystander's task waited 5 s. With the bar he causes none, so that cure let him stop play, and for as long as he liked. To wait without holding up the cell, views would have to run in other
processes altogether, and he could keep those busy instead.

These were only thought through, each by itself. The fix joins the second and the fourth, and refuses no task:

- Bar only each object. One player could then cause failovers without end.
- Charge the accounts that were watching. Where a view is public those are the victims, and three of them would bar the kind as before.
- Spare the objects that have been shown before, or bar the account from new watches. A player can watch sound objects first, and spoil them afterwards.
- Charge whoever wrote the object last. As that run shows, he may be a victim. And it would have to be stored with every object, and travel with it.

## What is left

A node knows the writer only of objects that were written on it since the kind's first runaway. A player who has spoilt objects before that, and gets others to watch them, has those others charged. Three such objects bar one of them from watching the kind for ten minutes.

## Tests

`a_player_who_watches_objects_whose_views_run_away_takes_no_view_from_the_others` and `a_player_who_spoils_objects_that_others_watch_takes_no_other_view_from_them`, on a real node. In each, 40 bad objects cost four runaways.
