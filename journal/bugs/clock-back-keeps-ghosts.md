# clock-back-keeps-ghosts: `on_drop` is late by as much as the clocks were put back

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

A player logged in while the clocks were an hour fast. They were put right, the player committed a task, and its node was killed. With a `drop_after` of 6 s, neither `on_drop` nor `on_leave` ran in 35 s.
By the code, they wait for the hour. A game that allows one login at a time locks the player out meanwhile.

## Cause

A session's alarm kept its time from the old clock. A use corrected the session's `used_ms`, but not its `alarm_ms`.

## Fix

The alarm of a session with hooks has a reach, and rings early if it is further ahead than that: see [`clock-blip-freezes-ticks`](clock-blip-freezes-ticks.md). The session then counts from now, or from its last use if that is earlier.

To correct the alarm at the session's next use would have missed a player whose node dies before that, and one who has dropped already.

## What it cost

If a clock is wrongly put back and then right, the second step is a jump ahead. As any such jump does, it may now drop players or end their grace early.

## Tests

`a_dead_nodes_player_drops_and_leaves_though_the_clock_has_gone_back_since_its_login`, in `crates/node/tests/process/clocks.rs`, fails without the fix. The case that first showed it no longer does.

## Attempts to break it

An AI model that had not written the fix tried. It killed the node of 60 players, of whom 20 had just closed their connections, and only then put the clocks back, in three steps. It did so four times, with one clock or all wrong, by up to 400 days. Each of the 240 had one `on_drop` and one `on_leave` within 25 s, and none of 40 who logged in just after the last step was dropped.
