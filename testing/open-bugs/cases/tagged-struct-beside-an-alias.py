"""A `#[serde(tag)]` struct gains a field with a default, and the field that holds it is renamed with an alias.

In the control the first release stores nothing.
"""

from lib import CONTROL, Player, World, verdict

world = World(1).found()
[node] = world.nodes
if not CONTROL:
    Player(node, "ann").call("award")
node.kill()
node.env["NEW_BADGES"] = "1"
node.start()
world.wait_until_ready()
answer = Player(node, "ann").ask("read_badge")
verdict(answer.get("code") == "wrong_type", "an object cannot be read after two changes that are each allowed", answer)
