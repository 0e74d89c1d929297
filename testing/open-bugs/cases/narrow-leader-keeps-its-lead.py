"""The working leader of a packed world can send only 1 Mbit/s, and its players are at the two other nodes. The control narrows a follower."""

import time

from lib import CONTROL, Crowd, World, add_to_own, shell, verdict

world = World(3, "--no-player-moves").found()
leader = next(it for it in world.nodes if it.metric('cell_leader{cell="0"}'))
sick = next(it for it in world.nodes if (it is leader) != CONTROL)
crowd = Crowd([it for it in world.nodes if it is not sick], 60, add_to_own, rest_s=0.05).warm_up(40)
shell(f"{sick.inside} tc qdisc add dev e0 root tbf rate 1mbit burst 16k latency 50ms")
time.sleep(20)
crowd.warm_up(0)
time.sleep(5)
wait_s = crowd.median_wait_s()
shell(f"{sick.inside} tc qdisc del dev e0 root")
is_leading = leader.metric('cell_leader{cell="0"}')
verdict(is_leading and wait_s > 0.05, "a leader with a narrow link keeps its lead", f"half of all tasks took over {wait_s * 1000:.0f} ms")
