"""A node with `--await-restore` finds the etcd of a live world that was once restored. In the control that world never was."""

from lib import CONTROL, TOP, Player, World, tool, until, verdict

world = World(2, "--replicas 1").found(1)
first, newcomer = world.nodes
if not CONTROL:
    status, said = world.tool(f"backup --to {TOP}/backup")
    assert status == 0, said
    newcomer.data.mkdir()
    newcomer.proof.mkdir(0o700)
    world.wipe()
    first.command += " --await-restore"
    world.etcd.start()
    first.start()
    tool(f"found --nodes 1 --data {first.data}")
    status, said = world.tool(f"restore --from {TOP}/backup")
    assert status == 0, said
Player(first, "ann").call("add", counter="gold")

newcomer.command += " --await-restore"
newcomer.start()
assert until(lambda: not newcomer.is_alive() or newcomer.page("/readyz")[0] == 200)
verdict(newcomer.is_alive(), "a node that awaits a restore joins a live world", newcomer.log.read_text().splitlines()[-1])
