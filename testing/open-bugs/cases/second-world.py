"""etcd loses its data while the world's node is down, and `found` is run beside a new one. In the control the old node is back first."""

import shutil

from lib import CONTROL, Player, World, tool, verdict

world = World(2, "--replicas 1").found(1)
old, new = world.nodes
Player(old, "ann").call("add", counter="gold")
old.kill()
world.etcd.kill()
shutil.rmtree(world.etcd.data)

world.etcd.start()
if CONTROL:
    old.start()
    world.wait_until_ready()
new.start()
_, said = tool(f"found --nodes 1 --data {new.data}")
world.wait_until_ready()
gold = Player(new, "ann").call("count", counter="gold")
verdict(gold == 0, "a second world is served", f"ann has {gold} gold. {said}")
