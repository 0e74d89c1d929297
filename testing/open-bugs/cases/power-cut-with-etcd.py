"""n3 has been dead for 15 s. Then the power fails for n1, n2 and etcd, which return with whole disks. The control spares etcd."""

import time

from lib import CONTROL, Player, World, until, verdict

world = World(3).found()
n1, n2, n3 = world.nodes
Player(n1, "ann").call("add", counter="gold")
n3.kill()
time.sleep(15)
Player(n1, "ann").call("add", counter="gold")

hit = [n1, n2] if CONTROL else [world.etcd, n1, n2]
for host in hit:
    host.lose_power()
for host in hit:
    host.start()
is_waiting = world.unready(30) and until(lambda: "waits for the nodes" in str(world.unready(0)))
verdict(is_waiting, "two whole disks of three wait for the dead node", str(world.unready(0))[:200])
