# live-query-outlasts-its-build: a quiet live query kept the old build's reply

**Fixed.** It was found in 0.4 by a model that had not written the code. Another found it too, as `live-query-keeps-the-old-build`. It was a wrong answer, after an ordinary rolling restart.

## How it showed

A new build doubled a price, and closed a query to players. 30 s after the rollout, 11 to 13 of 30 watchers still had the old price, and as many still had the forbidden watch.
Where the new build read other objects, watchers went on following the old ones for good.

## Cause

A query ran again only for a new watcher, or when an object that it had read changed. Nothing noticed that the process which had given the reply and the permit was gone.

## Fix

A reply carries its leader's term, and so does each push of a feed. A gateway keeps a feed to every cell that has given one of its replies. When that shows a later term, or the cell is retired or silent for 5 s, its queries run again.
Another process then turns the permit down, and its own rule is asked.

To go by the news of elections, as was first proposed, would not have done: that can be lost, and in a large cluster most nodes get none. [610](../610-what-a-live-query-depends-on.md) has the options.

## Cost

After a change of leader, each of that cell's queries runs once or twice more and its watchers are judged again, spread over up to 2 s. A cell that has run a query answers that gateway twice a second, as for any watch. The wire has two more fields.

## Tests

`every_watcher_ends_on_what_its_query_replies_as_a_task_after_bulk_edits_failovers_and_rollouts`, in the simulator's scenarios, failed without the fix. In half of its seeds gateways get no news of elections.
`crates/gateway/src/tests/live.rs` has each case alone: a new leader, one that comes while a reply is on its way, a cell that is gone, and one that is silent.
