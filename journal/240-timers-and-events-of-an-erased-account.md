# The timers and events of an erased account

[The first erasure](205-ending-and-erasing-accounts.md) left both, so [a later backup still named the account](bugs/erasure-leaves-timers-and-events.md). Only the chosen designs were built, but for the first list of keys below.

## Timers

| option | why not |
|---|---|
| Cancel them all | It leaves the least. But the boss that the player killed never returns, and the player's auction keeps its bidders' gold for ever. That cannot be undone. |
| Wait until they have run | A periodic one never ends, and the rest would make again what `on_erase` deletes. |
| Cancel those whose arguments hold the name | The auction names its seller, and account 17 looks like 17 gold. |
| **Take their caller away, and cancel the tasks that the game names** | Chosen. A game that forgets to name a task leaves that task's arguments until it has run, which `traces_of` shows in a test. |

To find them, the account has a sorted map of their names. The usage object is written by nearly the same tasks, but one flat list would be copied at each change, and a hook's timers have no quota to bound it.

A rejected task changes nothing, so it cannot take its own timer off the list. Pruning old entries later would make some task fetch each of them. Instead the timer becomes one of the runtime's own, which does only that.

## Events

To delete at once would let a cheater destroy the last 100 ms of evidence. To wait for every reader would let one that has stopped block all erasures. So an erasure waits 5 s, and a game can set any other time, or for ever.
Events are searched before `on_erase` runs, so that it can emit one which tells a warehouse to forget the account too.

An event carries a hash of its account. The parts are simply scanned, so an erasure takes 16 small tasks for each topic, and longer behind a reader that has stopped. Listing each event would have made the forwarding task fetch up to 256 accounts.

Outboxes cannot be enumerated, so the account lists the keys that it uses besides its own name. **Our first list kept them for good.** A test then found the erased name in the list of another player, who had used it as a key.
A timer now takes a key off the list once its outbox has none of that account's events.
