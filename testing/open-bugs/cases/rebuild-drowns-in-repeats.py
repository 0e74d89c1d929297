"""A node of an idle world of 30 MB gets a new disk, behind a link that could carry it all in 15 s.

The control has an election timeout of 5 s, so that no chunk is asked for twice.
"""

import shutil
import time

from lib import CONTROL, Player, World, shell, verdict

WORLD_MB = 30
flags = "--placement even --drift-after-ms 1000 --move-rate 64MiB --checkpoint-after 1MiB --retained-log 1MiB"
world = World(3, flags + " --election-timeout-ms 5000" * CONTROL).found()
ann = Player(world.nodes[0], "ann")
for number in range(WORLD_MB * 10):
    ann.call("fill", blob=f"b{number}", bytes=100_000)
time.sleep(12)
world.wait_until_ready()

n3 = world.nodes[2]
n3.kill()
shutil.rmtree(n3.data)
shell(f"tc qdisc add dev {n3.cable} root handle 1: htb default 1")
shell(f"tc class add dev {n3.cable} parent 1: classid 1:1 htb rate 16mbit burst 128k quantum 65536")
n3.start()
late = world.unready(50)
sent_mb = int(shell(f"tc -s class show dev {n3.cable}").split("Sent ")[1].split()[0]) // 10**6
verdict(sent_mb > 2 * WORLD_MB, "a rebuild has sent over twice the world's size", f"{sent_mb} MB for {WORLD_MB}; unready: {list(late)}")
