"""30 players use objects of all three cells. One handler blocks for 2.5 s, which is allowed. The control pauses a whole node for as long."""

import random
import signal
import time

from lib import CONTROL, Crowd, Player, World, verdict

world = World(3, "--placement even --handler-threads 1 --no-player-moves").found()
*others, slow = world.nodes
sleeper = Player(slow, "sleeper")
crowd = Crowd(others, 30, lambda player, _: player.ask("add", counter=random.randrange(10**9))).warm_up(8)
for _ in range(3):
    if CONTROL:
        slow.process.send_signal(signal.SIGSTOP)
        time.sleep(2.5)
        slow.process.send_signal(signal.SIGCONT)
    else:
        sleeper.ask("nap", ms=2500)
    time.sleep(2)
    if crowd.outcomes()["unavailable"]:
        break
verdict(crowd.outcomes()["unavailable"], "tasks are unavailable though every node is up", crowd.outcomes())
