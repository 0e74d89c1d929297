"""etcd goes back to before n2 joined, and n3 joins while the others are down. In the control the others are back first."""

import json
import shutil

from lib import CONTROL, TOP, World, until, verdict

world = World(3, "--replicas 1").found(1)
n1, n2, n3 = world.nodes
for node, name in (n2, "east"), (n3, "west"):  # A name with a number would get that number.
    node.command = node.command.replace(f"--name {node.name}", f"--name {name}")


def number_of(node):
    def shown():
        status, text = node.page("/status")
        return status == 200 and json.loads(text).get("id")

    assert until(shown), node.log.read_text()
    return shown()


world.etcd.kill()
shutil.copytree(world.etcd.data, TOP / "copy")
world.etcd.start()
n2.start()
world.wait_until_ready()
numbers = [number_of(n2)]
for host in world.etcd, n1, n2:
    host.kill()
shutil.rmtree(world.etcd.data)
(TOP / "copy").rename(world.etcd.data)

world.etcd.start()
if CONTROL:
    n1.start()
    n2.start()
    assert until(lambda: n2.metric("etcd_reachable"))
n3.start()
numbers.append(number_of(n3))
verdict(numbers[0] == numbers[1], "two nodes have one number", numbers)
