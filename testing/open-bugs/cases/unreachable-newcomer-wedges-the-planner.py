"""n4 joins behind a firewall: it reaches etcd, and no node. The operator drains it. The control has no firewall."""

import time

from lib import CONTROL, World, verdict

TIMED_OUT = 124
world = World(4, "--replace-after-ms 3000").found(3)
*founders, n4 = world.nodes
if not CONTROL:
    n4.ignore(founders)
    for node in founders:
        node.ignore([n4])
n4.start()
time.sleep(20)
status, said = world.tool("drain n4", 60)
assert status in (0, TIMED_OUT), said
verdict(status, "the drain of an unreachable newcomer has not ended in 60 s", f"unready: {list(world.unready(0))}")
