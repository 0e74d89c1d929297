# Events go through an outbox, and only a ranked map counts

## Events

A trial game inserted each trade into a sorted map, which a service polled and deleted from. All trades wrote its last leaf, and a cursor by time could miss rows.

| option | why not |
|---|---|
| One log for a topic | One order for all, and one hot object in every task that emits. A game can still have this, by using one key. |
| Tasks write one of sixteen parts | Each task waits for a shared object, and placement would draw the parts and their writers into one cell. Not built. |
| A log in each cell | No order for a key whose objects move. Not built. |
| **An outbox for each key, forwarded to sixteen parts by a timer** | Chosen. The outbox of a player is named after the player, so it lives with the session. The price is a second task for each key that has emitted in 100 ms. |

## Ranks

Counting those ahead took 52 ms at rank 10,000, and failed at 50,000. A count for each child of a branch gives a rank from one object on each level. But every insertion then writes the root, which cells
could copy before. So counts are kept only by a type of its own, with branches of 64 children in place of 256, since each change now copies them.

A branch has all of its counts or none, and one with counts has only counted branches below it. That rule lets an older map be counted from the bottom up, a branch in each task, while it is in use.

A rank now takes 2 ms at any size up to a million. Changes to a million entries were 8%, 35% and 37% slower than in a plain map. We tried no other width than 64.
