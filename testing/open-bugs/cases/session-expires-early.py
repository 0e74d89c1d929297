"""Sessions live for 60 s without a connection. A player idles for 8 s, and is away for 55 s. In the control it does not idle."""

import time

from lib import CONTROL, Player, World, verdict

[node] = World(1, "--session-ttl-ms 60000").found().nodes
ann = Player(node, "ann")
time.sleep(0 if CONTROL else 8)
left = time.monotonic()
ann.link.close()
time.sleep(55)
answer = Player(node, "ann", ann.greeting["session"]).greeting
away = time.monotonic() - left
assert away < 60, "the machine was too slow to tell"
verdict(answer.get("code") == "unknown_session", "a session has ended before its time", f"{answer['type']} after {away:.0f} s of 60")
