# After a restore, listeners missed messages in silence

Found by an AI model that tested the system and had not written it.

## How it showed

Twenty messages followed a backup. The world was restored, three clients resumed by themselves, and 25 more were sent. Each got the last five, and no `gap`.

## Cause

The restored channel gave out the lost world's numbers again, and a cursor is only a number. The manual told listeners to drop theirs, but our clients keep them, and tell the game of no restore.

## Fix

In a restored world, every channel and inbox skips its numbers to the world's *start*: the time of its founding in microseconds (`api/src/numbering.rs`). No channel gains a message in each microsecond, so that is above all that the lost world, or an earlier restore, gave out.
If a wrong clock makes it too low for what the backup has, the skip is 2^32, plus a part of the start. A log stores its skips, so kept messages keep their numbers. A listener crosses a skip by a `gap` with `missed` 0.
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

## What the first fix got wrong

- It skipped to the start or by 2^32, whichever was further. But 2^32 microseconds are 71 minutes, so two quick restores of a restored world both skipped by 2^32, to one place.
- It took a later world's start to be higher. A cluster that has stood by has a lower one, and its listeners were mute for good, which was worse than the bug. A cursor that is far beyond the end is now taken back to the world's start.
- A deleted channel's numbers all counted as skipped, so lost messages had `missed` 0.

The first fix also left out `recover` and `accept-loss`: see [recover-reuses-numbers](recover-reuses-numbers.md).

## Tests

`listeners_get_all_of_a_restored_worlds_messages_wherever_their_cursors_stood` has cursors behind the backup, ahead of it, and of an inbox that it lacks. It fails without the start.

## Attempts to break it

An AI model that had not written the fix reports this. Where it found a fault, the mending of that has had no such attempt.

A tester checked about 30,000 deliveries over six chains of restores, 28 in all, which began with the previous release and had nodes killed. The first case passed, but five chains failed: within 71 minutes of a restore, the next one skips by a fixed 2^32, so two worlds gave out the same numbers or went back. In a short case of that, all three clients got 5 messages of 25 with no gap, in 2 runs of 2. They got none of 25 from a standby whose node had started before an earlier restore, in 3 of 3. Ten lost messages of a deleted channel were reported as `missed` 0, in 3 of 3.

Another AI model that had not written the fix tried again later. It held, with its later mendings, over a chain of three recoveries and three restores within a few minutes: each of four listeners got all 376 messages, once. It also held in 2 restores of a recovered world into a standby that had started before the recovery, each followed by another recovery. A channel that was deleted and made again after a restore gave a `missed` that counted the skip, in 4 cases of 4.
