"""A node with 64 MiB has 900 objects of 1 MB. 90 players each have one task at a time, which reads 30. The control has one player."""

import random

from lib import CONTROL, OVERHEAD_MIB, Crowd, Player, World, until, verdict

BUDGET_MIB, BLOBS = 64, 900
node = World(1, "--replicas 1", memory_mib=BUDGET_MIB).found().nodes[0]
ann = Player(node, "ann")
for number in range(BLOBS):
    ann.call("fill", blob=number)
before = node.peak_mib()
crowd = Crowd([node], 1 if CONTROL else 90, lambda player, _: player.ask("weigh", blobs=random.sample(range(BLOBS), 30)), rest_s=0)
is_over = until(lambda: node.peak_mib() > BUDGET_MIB + OVERHEAD_MIB, 15)
verdict(is_over, "waiting tasks hold memory beyond the budget", f"from {before} to {node.peak_mib()} MiB, {crowd.outcomes()}")
