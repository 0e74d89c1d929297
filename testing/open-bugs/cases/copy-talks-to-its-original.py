"""A stopped cluster is copied to other hosts, and both are started. The copy's n5 is late, so the others use its old address.

Players try the copy, which is then stopped for good. Then players try the original. In the control no node is late.
"""

import contextlib
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from lib import CONTROL, Host, Player, World, verdict

world, copy = World(5).found(), World(5)


def play(where: World, seconds: float) -> None:
    end = time.monotonic() + seconds

    def one(number: int) -> None:
        while time.monotonic() < end:
            with contextlib.suppress(Exception):
                player = Player(where.nodes[number % 4], f"p{number}")
                while time.monotonic() < end:
                    player.ask("add", counter=f"c{random.randrange(200)}")
                    time.sleep(0.01)
            time.sleep(0.1)

    ThreadPoolExecutor(20).map(one, range(20))
    time.sleep(seconds)


def commits(node: Host, number: int) -> bool:
    return Player(node, f"p{number}").ask("add", counter=f"c{number}")["type"] == "committed"


play(world, 3)
originals, copies = [world.etcd, *world.nodes], [copy.etcd, *copy.nodes]
for host in reversed(originals):
    host.kill(signal.SIGTERM)
for original, copied in zip(originals, copies, strict=True):
    shutil.copytree(original.data, copied.data)
    original.start()
world.wait_until_ready()
for host in copies if CONTROL else copies[:-1]:
    host.start()
play(copy, 10)
if not CONTROL:
    copies[-1].start()
copy.wait_until_ready()
for host in copies:
    host.kill()
time.sleep(30)

pool = ThreadPoolExecutor(100)
done, _ = wait([pool.submit(commits, node, number) for node in world.nodes for number in range(20)], 20)
failed = 100 - sum(it.result() for it in done)
verdict(failed, "the original's players fail 30 s after its copy has stopped", f"{failed} of 100; unready: {list(world.unready(0))}")
