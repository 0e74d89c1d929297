# After a restore, listeners missed messages in silence

Found by an AI model that tested the system and had not written it.

## How it showed

Twenty messages followed a backup. The world was restored, three clients resumed by themselves, and 25 more were sent. Each got the last five, and no `gap`.

## Cause

The restored channel gave out the lost world's numbers again, and a cursor is only a number. The manual told listeners to drop theirs, but our clients keep them, and tell the game of no restore.

## Fix

In a restored world, every channel and inbox skips its numbers to the world's *start*: the time of its founding in microseconds (`api/src/numbering.rs`). No channel gains a message in each microsecond, so that is above all that the lost world, or an earlier restore, gave out.
If a wrong clock makes it too low for what the backup has, the skip is 2^32. A log stores its skips, so kept messages keep their numbers. A listener crosses a skip by a `gap` with `missed` 0.
Gateways apply the skip to what they see before any task has stored it, so a new listener gets no such gap.

## What we considered

| option | why not |
|---|---|
| Refuse a cursor that is beyond the end | It fails once the channel has grown past it |
| A mark of the world in the cursors | Clients that have shipped would not send it back |
| Rewrite channels as the backup is loaded | It misses an inbox that was made after the backup |
| One object that has the start | Every first message would depend on that object's cell |
| Renumber or drop the kept messages | Listeners would get them twice, or never |

## What it cost

About 45 bytes in each channel and inbox of a restored world. Numbers there need 64 bits, and stay below 2^53.

## What remains

`recover` and `accept-loss` may lose a cell's last tasks without founding a world, so numbers do not skip then. We have not tried listeners across those.

## Tests

`listeners_get_all_of_a_restored_worlds_messages_wherever_their_cursors_stood` has cursors behind the backup, ahead of it, and of an inbox that it lacks. It fails without the start.
