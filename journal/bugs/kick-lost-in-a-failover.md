# kick-lost-in-a-failover: a kicked player kept its watches for 3.7 s

## How it showed

In the simulator, a node died just after a kick had committed. An idle connection at another node stayed open for 3,743 ms.

## Cause

The session's cell told the gateway once, and that notice is not logged. `on_leave` then deleted the session, so nothing was left to tell it again. The gateway found out at its next heartbeat, and had no reason to give the player.

## Fix

A session that has been ended repeats the notice every 100 ms, by its own alarm, which a new leader has too. It leaves only when its gateway has reported the connection closed, as gateways already did for `on_drop`, or after a heartbeat's time.

## Tests

`a_kick_reaches_idle_sessions_within_a_second_though_a_node_dies_just_then`.
