"""In a spread world 30 players each write their own object. One task reads 900 objects in turn, theirs first. In the control it names them all."""

from lib import CONTROL, DELAYS, Crowd, Player, World, add_to_own, verdict

world = World(3, f"--placement even {DELAYS}").found()
crowd = Crowd(world.nodes, 30, add_to_own).warm_up(12)
reader = Player(world.nodes[0], "reader")
reader.call("total_of", counters=[*range(900)]) if CONTROL else reader.call("total", count=900, **{"from": 0})
verdict(crowd.longest_wait_s() > 3, "a reader keeps players from their objects", f"{crowd.longest_wait_s():.1f} s, {crowd.outcomes()}")
