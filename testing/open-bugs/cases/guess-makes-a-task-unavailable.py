"""Players strike a boss, and then its cell stops. Others send the same task, which names the boss but does not use it.

In the control the first players use a task of another name, so that nothing is learnt about this one.
"""

import re
import time
from collections import Counter

from lib import CONTROL, Crowd, Player, World, verdict

world = World(3, "--replicas 1 --placement even --no-player-moves").found()
others = [(node, f"{node.name}-{number}", Player(node, f"{node.name}-{number}")) for node in world.nodes for number in range(10)]
for _, account, player in others:
    for _ in range(30):
        player.call("add", counter=account)
raid = Crowd(world.nodes, 30, lambda it, _: it.ask("add", counter="boss") if CONTROL else it.ask("strike", boss="boss", hits=True), rest_s=0)
raid.warm_up(100).stop()
dead = world.nodes[int(re.findall(r"owner +cell \d+, led by n(\d)", world.tool("inspect counter/boss")[1])[0]) - 1]
dead.kill()
time.sleep(3)
well = [player for node, account, player in others if node is not dead and player.ask("add", counter=account)["type"] == "committed"]
well[0].ask("add", counter="boss")
outcomes = Counter(it.ask("strike", boss="boss", hits=False).get("code", "committed") for it in well)
verdict(outcomes["unavailable"], "a task fails for an object that it does not use", outcomes)
