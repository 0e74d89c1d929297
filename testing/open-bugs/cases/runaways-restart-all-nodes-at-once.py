"""Each of three nodes stops a handler that loops, and holds no memory. Later their caches fill, within the budget. In the control none loops."""

import time

from lib import CONTROL, Crowd, Player, World, verdict

world = World(3, "--simulate-sync-ms 2", memory_mib=1024).found()
time.sleep(4)
for number in range(0 if CONTROL else 12):
    if all(it.metric("runaways_total") for it in world.nodes):
        break
    Player(world.nodes[number % 3], f"vandal{number}").ask("spin", number=number)
    world.wait_until_ready()
    time.sleep(1)
runaways = [it.metric("runaways_total") for it in world.nodes]
Crowd(world.nodes, 3, lambda player, _: player.ask("fill", blob=player.seq % 150), rest_s=0.1)
end, most_away = time.monotonic() + 15, 0
while time.monotonic() < end and most_away < 2:
    most_away = max(most_away, sum(it.page("/servingz")[0] != 200 for it in world.nodes))
    time.sleep(0.02)
restarted = [it.name for it in world.nodes if "hold too much" in it.log.read_text()]
verdict(most_away > 1 and len(restarted) > 1, "most nodes restart themselves at once", f"{most_away} away, {restarted} restarted, after {runaways} runaways")
