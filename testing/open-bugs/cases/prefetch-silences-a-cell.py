"""One timer prefetches 45 objects of 1 MB, over links of 20 Mbit/s. The control leaves the links fast."""

from lib import CONTROL, Player, World, shell, until, verdict

BLOBS = 45
world = World(3).found()
ann = Player(world.nodes[0], "ann")
for number in range(BLOBS):
    ann.call("fill", blob=number)
for node in [] if CONTROL else world.nodes:
    shell(f"tc qdisc add dev {node.cable} root tbf rate 20mbit burst 256k latency 50ms")
ann.call("survey_later", blobs=BLOBS)
is_stuck = until(lambda: "cannot be reached" in world.tool("stuck")[1], 40)
verdict(is_stuck, "a timer cannot reach an object of a sound cell", world.tool("stuck")[1][-200:].replace("\n", " "))
