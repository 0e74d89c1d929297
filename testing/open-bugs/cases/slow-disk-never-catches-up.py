"""Under a light load n3 reboots with its disk, whose syncs now take 250 ms. In the control they stay quick."""

import json
import threading
import time

from lib import CONTROL, Player, World, verdict

world = World(3).found()
n1, _, n3 = world.nodes


def play(number: int) -> None:
    player, end = Player(n1, f"p{number}"), time.monotonic() + 60
    while time.monotonic() < end:
        player.ask("add", counter=f"c{number}")
        time.sleep(0.001 * number)


for number in range(8):
    threading.Thread(target=play, args=[number], daemon=True).start()
time.sleep(2)
n3.lose_power()
n3.command += "" if CONTROL else " --simulate-sync-ms 250"
n3.start()
late = world.unready(30)
its, leaders = (max(it["applied"] for it in json.loads(node.page("/status")[1])["replicas"]) for node in (n3, n1))
verdict("catch" in late.get("n3", ""), "a node is still catching up after 30 s", f"it has applied {its} entries of {leaders}")
