"""Midnight UTC lies between the nodes' clocks, and an account may use 10 new ids a day. The control is ten minutes later."""

import time

from lib import CONTROL, Player, World, verdict

world = World(3, "--placement even --account-ids-per-day 10")
world.set_clocks(0)
world.found()
to_midnight = 86400 - int(time.time()) % 86400
for node, skew in zip(world.nodes, [1, -19, -19], strict=True):
    node.set_clock(to_midnight + skew + 600 * CONTROL)
time.sleep(3)
players = [Player(node, "ann") for node in world.nodes]
commits = sum(players[id % 3].ask("count", id, counter="gold")["type"] == "committed" for id in range(150))
verdict(commits > 20, "an account has used more ids than two days allow", f"{commits} of 150 committed, with 10 a day")
