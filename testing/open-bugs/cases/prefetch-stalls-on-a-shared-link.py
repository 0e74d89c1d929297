"""One timer prefetches 45 objects of 1 MB. All that goes to a node shares 5 Mbit/s. The control leaves the links fast."""

import re

from lib import CONTROL, Player, World, shell, until, verdict

BLOBS = 45
world = World(3, "--placement even").found()
ann = Player(world.nodes[0], "ann")
for number in range(BLOBS):
    ann.call("fill", blob=number)
for node in [] if CONTROL else world.nodes:
    shell(f"tc qdisc add dev {node.cable} root tbf rate 5mbit burst 256k latency 50ms")
ann.call("survey_later", blobs=BLOBS)
complaints: list[str] = []


def is_stuck() -> bool:
    complaints.extend(re.findall(r"survey .*cannot be reached", world.tool("stuck")[1]))
    return bool(complaints)


verdict(until(is_stuck, 40), "a timer cannot reach an object of a sound cell", complaints)
