"""A sum overflows on a handler's scoped thread. In the control it fits."""

import contextlib

from lib import CONTROL, Player, World, until, verdict
from websockets import ConnectionClosed

[node] = World(1).found().nodes
ann = Player(node, "ann")
with contextlib.suppress(ConnectionClosed):
    ann.ask("sum", first=200, second=1 if CONTROL else 200)
has_ended = until(lambda: not node.is_alive(), 20)
verdict(has_ended and "with overflow" in node.log.read_text(), "a panic on a handler's thread has ended the node", f"it runs: {node.is_alive()}")
