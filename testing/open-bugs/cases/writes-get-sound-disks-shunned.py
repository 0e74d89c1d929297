"""Three nodes are alike, with their disks in memory. 100 players write objects of 1 MB as fast as they are let. The control has one player."""

import random

from lib import CONTROL, Crowd, World, until, verdict

world = World(3, "--gateways 1", memory_mib=64).found()
crowd = Crowd(world.nodes, 1 if CONTROL else 100, lambda player, _: player.ask("fill", blob=random.randrange(100)), rest_s=0.1 * CONTROL)


def shunned() -> list[str]:
    return [it.name for it in world.nodes if it.metric('shunned{ailment="disk"}')]


verdict(until(shunned, 35), "a sound disk is shunned", f"{shunned()}, {crowd.outcomes()}")
