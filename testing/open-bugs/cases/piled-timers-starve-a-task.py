"""90,000 timers are due together, and add to six counters of three cells. A player's task adds to all six. In the control it adds to six others."""

import time

from lib import CONTROL, Player, World, verdict

world = World(3, "--placement even").found()
setters = [Player(world.nodes[number % 3], f"setter{number}") for number in range(6)]
for number, setter in enumerate(setters):
    for name in 30 * [f"timed{number}", f"other{number}"]:
        setter.call("add", counter=name)
bob, due, waits = Player(world.nodes[0], "bob"), time.time() + 12, [0.0]
for _ in range(15):
    for number, setter in enumerate(setters):
        setter.call("set_timers", counter=f"timed{number}", count=1000, due_ms=int(due * 1000))
time.sleep(max(0, due + 0.5 - time.time()))
names = [f"{'other' if CONTROL else 'timed'}{number}" for number in range(6)]
end = time.monotonic() + 7
while (began := time.monotonic()) < end:
    bob.ask("add_each", names=names)
    waits.append(time.monotonic() - began)
verdict(max(waits) > 2, "overdue timers go before a player's task", f"the slowest of {len(waits) - 1} took {max(waits):.1f} s")
