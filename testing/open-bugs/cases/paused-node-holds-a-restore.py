"""One node of three is paused just after a restore has begun to load. In the control it is killed."""

import signal
import threading

from lib import CONTROL, TOP, Player, World, tool, until, verdict

world = World(3, "--placement even").found()
*others, paused = world.nodes
ann = Player(paused, "ann")
for number in range(60):
    ann.call("fill", blob=number)
status, said = world.tool(f"backup --to {TOP}/backup")
assert status == 0, said

world.wipe()
for node in world.nodes:
    node.command += " --await-restore"
for host in world.etcd, *world.nodes:
    host.start()
tool(f"found --nodes 3 --data {others[0].data}")
threading.Thread(target=world.tool, args=[f"restore --from {TOP}/backup"], daemon=True).start()
assert until(lambda: sum(it.stat().st_blocks * 512 for it in paused.data.rglob("*")) > 3e6)
paused.process.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
is_open = until(lambda: others[0].page("/servingz")[0] == 200, 12)
leads = sum(it.metric("cell_leader{") for it in others)
verdict(not is_open and leads == 3, "a paused node keeps a restored world shut", f"{leads:.0f} cells are led, {others[0].page('/servingz')}")
