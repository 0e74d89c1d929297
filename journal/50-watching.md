# Watching: feeds that are never repaired, and objects without versions

A watcher must see only committed state, never go backwards and end on the latest, while the object is lent, kept and
failed over. Thousands may watch one boss. A game that watches nothing must pay nothing. The alternatives below were
weighed on paper: only the design that we chose was built. Its figures are in [51](51-what-watching-costs.md).

## Order

| way | why not |
|---|---|
| A version in every object | It is logged and stored with every write, watched or not, and must outlive a deletion. |
| The index in the log | Two cells' indices cannot be compared, and the object moves. |
| **A fresh read at each subscription** | Chosen. |

A gateway numbers its batches of orders in *rounds*, and an update names the round that it answers. The gateway drops rounds from before it
last subscribed. The same number serves a player who joins an audience that exists: it waits for a round that was sent after it came, since
it may have seen a newer value at another node. That wait is the price, and it is paid once.

The read must really be fresh. An owner's value of a lent object may be older than what the borrower has acknowledged, so a subscription is answered
only after a moment at which the object was at home. A hot object can return and leave again between two looks, so the return itself is noted.

## Who shows it

If borrowers showed their writes, subscriptions would have to travel with loans, and most loans last a few milliseconds. So only the owner does,
and a watched object that stays away for 30 ms is recalled. In one overloaded run of `crowd`, at 30,000 tasks a second, that was 3,174 recalls a second.

## Lost packets

Renewing each subscription would cost in proportion to all that is watched, even when nothing changes. Instead all subscriptions between a gateway and a
leader share one numbered *feed*, renewed as a whole. We do not retransmit: a gap starts a new feed, which is the path that a change of leader needs anyway.
Links are TCP, so gaps are rare. That overloaded run had none. Orders go one batch of 512 at a time, which paces the recovery.

Orders and pushes travel as requests and responses. So the drivers did not change, and a push waits for a commit by the same code as an answer.

## The tick

One push a tick for each gateway would make every change wait 25 ms on average, though most ships change three or four times a second. So the tick belongs
to the object: a pass every 10 ms shows whatever has rested for 50 ms. A boss still costs one update a tick for each gateway. The gateway keeps the tick again for
each watcher, because the network bunches packets. The cell's period is the longer of the two, so that second wait drains away and does not build up.

## Rules and views

One function of watcher and object would be the simplest to write, but would run for each watcher on each change. So it is split. The *rule* sees the watcher and
the world, and runs once, as a job of the session. The *view* sees only the object. Both go through the same call as a task, so a panic or an endless loop is contained
as a handler's is.

A right can be taken away, as when a player leaves a guild. To notice at once, the cell would have to watch all that each rule had read, on whatever cell.
We ask again every five seconds instead, and only where a rule read something. At first that meant an object, so a rule that looked only at the
clock was never asked again. Now the time and random numbers count too.
