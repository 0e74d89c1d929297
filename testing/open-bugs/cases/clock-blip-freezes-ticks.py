"""A node's clock is an hour ahead for one tick of a `tick_every`, and is then put right. In the control it stays right."""

import time

from lib import CONTROL, Player, World, until, verdict

AHEAD_S = 0 if CONTROL else 3600
world = World(1, "--session-ttl-ms 36000000")
world.set_clocks(0)
ann = Player(world.found().nodes[0], "ann")


def last_tick_s() -> float:
    return ann.call("count", counter="ticked") / 1000


ann.call("add", counter="ticked")
ann.call("start_ticks", counter="ticked")
world.set_clocks(AHEAD_S)
wrong_time = time.time() + AHEAD_S
assert until(lambda: last_tick_s() > wrong_time), "the timer never ticked"
world.set_clocks(0)
right_time = time.time()
has_ticked = until(lambda: right_time < last_tick_s() <= time.time(), 40)  # Alarms are looked at again after 30 s.
verdict(not has_ticked, "a timer of 100 ms has not ticked for 40 s", f"its last tick was at {last_tick_s() - time.time():+.0f} s from now")
