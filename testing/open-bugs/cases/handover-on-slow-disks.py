"""Syncs take 50 to 300 ms. A node is killed, and comes back while players read. In the control it stays away."""

import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Player, World, until, verdict

world = World(3, "--simulate-sync-ms 50 --simulate-sync-jitter-ms 250", cells_per_node=2).found()


def logged(text: str) -> int:
    return sum(it.log.read_text().count(text) for it in world.nodes)


def is_settled() -> bool:
    before = logged("cell{")
    time.sleep(7)
    return before == logged("cell{") and "6 of 6 cells seen have a leader" in world.tool("status")[1]


def play(number: int) -> list[str | None]:
    player, end, codes = Player(world.nodes[0], "ann"), time.monotonic() + 30, []
    while time.monotonic() < end:
        codes.append(player.ask("count", counter=f"c{number}-{len(codes)}").get("code"))
        time.sleep(0.05)
    return codes


world.nodes[2].kill()
assert until(is_settled, 80), "the leaders never settled"
before, players = logged("handing over"), ThreadPoolExecutor(10).map(play, range(10))
time.sleep(2)
if not CONTROL:
    world.nodes[2].start()
codes = [code for some in players for code in some]
evidence = f"{codes.count('unavailable')} of {len(codes)}, with {logged('handing over') - before} handovers"
verdict("unavailable" in codes, "tasks are unavailable after a node has returned", evidence)
