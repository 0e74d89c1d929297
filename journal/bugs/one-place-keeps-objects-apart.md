# one-place-keeps-objects-apart: cells that admitted one task at a time served 25 a second

**A fault of the test, and not of the runtime.** The simulator found it, in `storms+talk+watchers+packed/88281408`. It takes a setting that only the simulator makes, so no real node was affected.

## How it showed

Sixty players sent 4,000 tasks to two channels and five inboxes. A hundred seconds later, with no fault at all, some were still unanswered. No task was stuck: the world answered about 25 a second throughout, and said `busy` to the rest.

## Cause

The seed's cells begin with one place for tasks that gather objects. A real cell has at least 256.

Objects that are needed together come together as loans are kept, and a loan is kept once six tasks have used it. With one place each loan served one task, and went back. So nearly every task needed another cell, and many loans were recalled.
Admission control adds places only while few are, so the one place stayed one.

Objects also move by their weight, but the seed's caches keep shrinking, and an object that is evicted loses that.

## Fix

Storms with talk now begin with twelve places. All other seeds keep their few. These are the lengths of twelve runs of the seed's world, with other dice:

| places | 1 | 2 | 4 | 6 | 8 | 12 |
|---|---|---|---|---|---|---|
| simulated seconds | 15 to over 100, and five failed | 8 to 96 | 7 to 47 | 6 to 40 | 5 to 26 | 5 to 25 |

## Wrong guesses

- The players' 4,400 reconnections were a result. With patient clients the run still took 71 s.
- The seed sends idle objects home after 79 ms. Without that one run took 10 s, and another 57 s.
- The load was spread and gathered seven times. Worlds that are never packed were no faster.
- We let tasks that were refused a place add to their objects' weight. One run of the twelve still failed, and five more took over 75 s.

## What it cost

Storms with talk no longer meet a shortage below twelve places.

The first cure was a floor of twelve in the cell itself. An AI model that had not written it found that this changed no real node, and took a lasting shortage away from every seed. It agreed that to demand progress at this setting is wrong. So the floor was taken out.

## Test

`a_backlog_on_a_few_channels_is_soon_served_by_cells_that_begin_with_twelve_places_to_gather`, in `sim/tests/scenarios/contention.rs`, allows each of its three runs 25 s. With one place they took 40, 98 and 15 s. The seed passes.

One run once took 31 s, but only beside other tests. The simulator's panic hook hid the runtime's if it was installed later, so a rejection lacked the panic's place, and the run took another course. A world now installs it first.
