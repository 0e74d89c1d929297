"""A task waits 450 ms for a node that is frozen. In the control it waits as long for a slow disk."""

import json
import signal
import threading
import time

from lib import CONTROL, Player, World, until, verdict

node = World(1, "--replicas 1" + " --simulate-sync-ms 450" * CONTROL).found().nodes[0]
ann = Player(node, "ann")


def slowest_ms():
    """As the console's chart has it, once it has a task."""
    return max((it["task_ms"][1] for it in json.loads(node.page("/api/overview")[1])["history"] if it["task_ms"]), default=None)


assert until(lambda: json.loads(node.page("/api/overview")[1])["history"])
time.sleep(2.2 - time.time() % 2)  # The chart's steps end on even seconds, and one that ends late is left out.
if not CONTROL:
    node.process.send_signal(signal.SIGSTOP)
    threading.Timer(0.45, node.process.send_signal, [signal.SIGCONT]).start()
began = time.monotonic()
ann.call("add", counter="gold")
took_ms = (time.monotonic() - began) * 1000
assert until(slowest_ms)
verdict(slowest_ms() < took_ms / 2, "a task's wait is not shown", f"it took {took_ms:.0f} ms, and {slowest_ms()} are shown")
