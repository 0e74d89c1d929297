"""Four nodes reach each other only along the line n1, n2, n3, n4. In the control n1 also reaches n3, which can relay to n4."""

from collections import Counter

from lib import CONTROL, Player, World, until, verdict

world = World(4, "--replicas 1 --placement even --no-player-moves").found()
n1, n2, n3, n4 = world.nodes
maker = Player(n4, "maker")
for far in (f"c{number}" for number in range(100)):
    maker.call("add", counter=far)
    if "led by n4" in (found := world.tool(f"inspect counter/{far}")[1]):
        break
assert "led by n4" in found, found
players = [Player(n1, f"p{number}") for number in range(2)]
for one, other in [(n1, n4), (n2, n4)] + [(n1, n3)] * (not CONTROL):
    one.stop_reaching(other)
    other.stop_reaching(one)

outcomes = Counter()


def commits():
    outcomes[players[outcomes.total() % 2].ask("add", counter=far).get("code", "committed")] += 1
    return outcomes["committed"]


until(commits, 5)
verdict(not outcomes["committed"], "a task fails though a chain of nodes joins its cells", outcomes)
