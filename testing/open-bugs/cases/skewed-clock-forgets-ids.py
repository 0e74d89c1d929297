"""Ids are kept for 1,280 s, and n2's clock is 100 s slow. An account uses n1 and n2 in turn, and then retries its first id.

In the control all clocks are right.
"""

import time

from lib import CONTROL, Player, World, until, verdict
from websockets import ConnectionClosed

world = World(3, "--placement even")
for node in world.nodes:
    node.env["IDS_EXPIRE"] = "1"
world.nodes[1].set_clock(0 if CONTROL else -100)
world.found()
time.sleep(12)
players = [Player(node, "ann") for node in world.nodes[:2]]


def send(side: int, name: str, id: int | None, counter: str) -> object:
    for _ in range(20):
        try:
            return players[side].ask(name, id, counter=counter).get("reply")
        except ConnectionClosed:
            players[side] = Player(world.nodes[side], "ann")
    raise TimeoutError


def is_paid_twice() -> bool:
    time.sleep(1)
    send(0, "add", 1000, "paid")
    return send(0, "count", None, "paid") == 2


send(0, "add", 1000, "paid")
for turn in range(96):
    send(turn % 2, "add", turn, f"other{turn % 2}")
    time.sleep(0.4)
verdict(until(is_paid_twice, 60), "a task with an id has committed twice within two minutes", "ids are kept for 1,280 s")
