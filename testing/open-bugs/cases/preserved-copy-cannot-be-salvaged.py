"""n3 returns with an old disk, and preserves its replicas. Two other nodes are drained, which retires cells.

Then a copy is read as docs/recovery.md says. The control has no drain.
"""

import json
import os
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib import CONTROL, TOP, Host, Player, World, until, verdict

world = World(5, "--checkpoint-after 16KiB --retained-log 16KiB --placement even").found()
n3 = world.nodes[2]
store = n3.data / "store"


def play(node: Host) -> None:
    player = Player(node, os.urandom(8).hex())
    for _ in range(40):
        player.call("fill", blob=os.urandom(8).hex(), bytes=400)


def play_and_restart(meanwhile: Callable[[], object] = lambda: None) -> None:
    list(ThreadPoolExecutor(20).map(play, world.nodes * 4))
    n3.kill()
    meanwhile()
    n3.start()
    world.wait_until_ready()


def copies() -> dict[str, Path]:
    return {it.name.split("-")[1]: it for it in n3.data.glob("preserved/cell-*")}


def seats() -> dict[str, list[int]]:
    return {cell: it["seats"] for cell, it in json.loads(n3.page("/map")[1])["cells"].items()}


def moved_on() -> list[str]:
    return [cell for cell in copies() if 3 not in seats().get(cell, [])]


for _ in range(3):
    play_and_restart(lambda: shutil.copytree(store, TOP / "old"))
    play_and_restart()
    play_and_restart(lambda: (shutil.rmtree(store), shutil.move(TOP / "old", store)))
    if until(lambda: len(copies()) >= 2, 2):
        break
assert copies(), "nothing was preserved"
for node in [] if CONTROL else world.nodes[:2]:
    status, said = world.tool(f"drain {node.name}")
    assert status == 0, said
    node.kill()
assert CONTROL or until(moved_on), "n3 has kept its seats"
cell = min(copies() if CONTROL else moved_on())
others = ",".join(set(seats()) - {cell})
for host in world.etcd, *world.nodes:
    host.lose_power()

shutil.rmtree(store)
shutil.move(copies()[cell], store)
n3.command = n3.command.replace(f"--proof-dir {n3.proof}", "--no-proof")
n3.start()
assert until(lambda: n3.page("/map")[0] == 200)
world.tool(f"recover --lost {'n1,n2,' * CONTROL}n4,n5 --accept-data-loss --patience-s 8")
status, said = world.tool(f"backup --to found --salvage --without {others} --patience-s 5")
verdict(status or "Backed up 0 objects" in said, "the salvage of a preserved copy finds no objects", said.splitlines()[0])
