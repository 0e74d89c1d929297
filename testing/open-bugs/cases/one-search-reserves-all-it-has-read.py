"""In a packed world 30 players each write their own object. One task picks an object by the first one's value, and then reads 900 in turn.

In the control it picks by a value that nobody changes.
"""

from lib import CONTROL, DELAYS, Crowd, Player, World, add_to_own, verdict

world = World(3, DELAYS).found()
crowd = Crowd(world.nodes, 30, add_to_own).warm_up(24)
Player(world.nodes[0], "reader").call("search", pointer="still" if CONTROL else 0, count=900)
verdict(crowd.longest_wait_s() > 3, "a search keeps out all writers of what it has read", f"{crowd.longest_wait_s():.1f} s, {crowd.outcomes()}")
