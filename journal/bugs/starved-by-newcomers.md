# starved-by-newcomers: watchers that kept joining a key left its other watchers with nothing

## How it showed

It was suspected from the fix for [stale-first-value](stale-first-value.md), and tests of both clients showed it. If a program added a watcher to a key more often than once a round trip, no watcher of that key got a value.

## Cause

Each newcomer starts the watch afresh, and the client dropped all that came for the key before the newest `pong`. That `pong` was always still on its way.

## Fix

- **TypeScript:** each watcher waits only for its own `pong`. An earlier watch's values and its refusal go to the watchers that it was made for. Newcomers also wait, as in Rust.
- **Rust:** newcomers wait until the last start of the watch has shown something, and then start it afresh together. Values that the session had read and not yet handed over are dropped then.

## What it cost

In both clients, a watcher that joins a key whose watch is just starting waits one round trip more.

## Tests

`watchers_that_keep_joining_starve_none_and_get_nothing_older_than_themselves` in Rust, and "watchers that keep joining do not starve the earlier ones, nor share their refusal" in TypeScript. Both failed before the fix.

## Attempts to break it

The TypeScript client watched an object that changed 40 times a second, on three real nodes, for 3 s at a time. With a newcomer every 100 ms or 16 ms, the first watcher got about 60 values, as it did alone.
**With one every 8 ms it got one value, and with one every 4 ms none.** Each newcomer still starts the watch afresh at once, and the node needs about 10 ms to show a first value, or longer if the cell is slow.
No value was out of order.

So now its newcomers wait too. "watchers that join faster than a node starts a watch do not starve the earlier ones" fails without that, and also bounds each newcomer's wait. The older test had three watchers join at once, and
expected a start for each. Its third now joins after the second has had a value, and all must see what they had to before. The Rust client was read again, and nothing was found.

The mended TypeScript class then had 20,000 random runs against a model of a node, with joins, stops, refusals and lost connections, in a script that is not kept. Of 1.3 million values none was older than its watcher or went back, and every
watcher ended on the latest.
