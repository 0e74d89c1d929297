"""500 players each begin to watch eight live queries, which read 200 cold objects. Ten others write their own. In the control a query reads 5."""

import random

from lib import CONTROL, Crowd, Player, World, add_to_own, live, until, verdict

world = World(3, "--gateways 1").found()
watchers = [Player(world.nodes[number % 3], f"w{number}") for number in range(500)]
bystanders = Crowd(world.nodes, 10, add_to_own).warm_up(4)
for watcher in watchers:
    for _ in range(8):
        watcher.watch(live("total", count=5 if CONTROL else 200, **{"from": random.randrange(1000, 200_000)}))
is_stopped = until(lambda: bystanders.longest_wait_s() > 7, 20)
verdict(is_stopped, "live queries keep tasks out", f"a bystander waited {bystanders.longest_wait_s():.1f} s, {bystanders.outcomes()}")
