"""Six nodes in three zones keep five replicas. One zone is cut off, and a player who only watches is there. The control cuts off one node."""

import time

from lib import CONTROL, Player, World, verdict

world = World(6, "--replicas 5")
for number, node in enumerate(world.nodes):
    node.command += f" --zone z{number // 2}"
world.found()
side = world.nodes[: 1 if CONTROL else 2]
writer, watcher = Player(world.nodes[-1], "writer"), Player(side[0], "watcher")
writer.call("add", counter="score")
assert watcher.watch("counter/score").hear()["value"] == 1
for inside in side:
    for outside in {world.etcd, *world.nodes} - {*side}:
        inside.stop_reaching(outside)
        outside.stop_reaching(inside)
time.sleep(3)
Player(world.nodes[-1], "writer").call("add", counter="score")
try:
    told = watcher.hear(12)
except TimeoutError:
    told = None
verdict(not told, "a watcher is told nothing while the world goes on", f"it heard {told}, and its node's /readyz gives {side[0].page('/readyz')[0]}")
