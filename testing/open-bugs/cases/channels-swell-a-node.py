"""A node with 64 MiB has 80 players, each in 64 channels of its own, whose windows are full. They listen. In the control they do not."""

import json

from lib import CONTROL, OVERHEAD_MIB, Player, World, until, verdict

BUDGET_MIB = 64
node = World(1, "--replicas 1", memory_mib=BUDGET_MIB).found().nodes[0]
players = [Player(node, f"p{number}") for number in range(80)]
for number, player in enumerate(players):
    for first in range(0, 64, 16):
        player.call("chat", channels=[f"c{number}-{it}" for it in range(first, first + 16)])
before = node.peak_mib()
for player in [] if CONTROL else players:
    player.link.send(json.dumps({"type": "listen"}))
    assert player.hear()["type"] == "listening"
is_over = until(lambda: node.peak_mib() > BUDGET_MIB + OVERHEAD_MIB, 10)
verdict(is_over, "quiet channels hold memory beyond the budget", f"from {before} to {node.peak_mib()} MiB")
