"""A sweep takes 10 ms for each of 2,000 objects, where a task may take 250. A quick one follows. In the control the first takes 1 ms too."""

from lib import CONTROL, PLAYERS, Player, World, tool, verdict

node = World(1, "--replicas 1").found().nodes[0]
ann = Player(node, "ann")
for first in range(0, 2000, 50):
    ann.call("add_each", names=[str(it) for it in range(first, first + 50)])
where = f"--as root --cluster ws://{node.ip}:{PLAYERS}/play,{node.admin}"
print(tool(f"sweep rate-in-{1 if CONTROL else 10}-ms {where}"))
status, said = tool(f"sweep rate-in-1-ms --again {where}")
runaways = node.metric("runaways_total")
verdict(status and "keeps running away" in said, "a sweep bars its operator from all sweeps", f"{runaways:.0f} runaways: {said[-300:]!r}")
