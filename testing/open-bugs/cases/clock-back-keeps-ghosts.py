"""A player logs in while the clock is an hour fast. It is put right, and later the node crashes. The control's clock is always right."""

import time

from lib import CONTROL, Player, World, until, verdict

world = World(3)
for node in world.nodes:
    node.env["HOOKS"] = "1"
world.set_clocks(0 if CONTROL else 3600)
n1, _, n3 = world.found().nodes
ann = Player(n3, "ann")
time.sleep(1)
world.set_clocks(0)
time.sleep(8)
ann.call("add", counter="gold")  # So the session has been used by the right clock.
n3.kill()
time.sleep(10)
bob = Player(n1, "bob")
is_dropped = until(lambda: bob.call("count", counter="drops-ann"), 25)
verdict(not is_dropped, "on_drop has not run 35 s after the player's node died", "drop_after is 6 s")
