"""In an idle world, `on_new_world` starts twelve zones that tick every 100 ms. A round trip takes 60 ms. In the control no cell rests.

It takes that handler to run in a resting cell, as it mostly does, so up to three worlds are made.
"""

import os
import re
import time

from lib import CONTROL, World, verdict

os.environ["WITH_ZONES"] = "1"
world = World(3, "--simulate-round-trip-ms 60" + " --placement even" * CONTROL)


def runs() -> dict[str, int]:
    """An export moves nothing."""
    return {zone: int(count) for zone, count in re.findall(r'"counter/(\d+)".*"value":(\d+)', world.tool("export --kind counter")[1])}


for _ in range(3):
    world.found()
    time.sleep(12)
    before = runs()
    time.sleep(6)
    gains = sorted(count - before[zone] for zone, count in runs().items())
    if is_behind := gains[0] < 0.75 * min(gains[-1], 60):
        break
    world.wipe()
verdict(is_behind, "some periodic timers fall ever further behind", f"the zones' runs in about 6 s: {gains}")
