"""A copy of a world, on other machines, is followed into the original's folder. In the control it has a `--copy-name`."""

import shutil
import subprocess

from lib import CONTROL, GAME, TOP, Host, World, verdict

world = World(2, "--replicas 1").found(1)
original, copy = world.nodes


def follow(node):
    """What a follower prints until it has stored something, or has ended."""
    words = f"{GAME} backup --follow --to {TOP}/cuts --cluster {node.admin}".split()
    follower, said = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True), ""
    for said in follower.stdout:
        if "stored the" in said:
            break
    follower.terminate()
    follower.wait()
    return said.strip()


assert "stored the" in follow(original)
original.kill()
shutil.copytree(original.data, copy.data)
etcd = Host("other-etcd")
etcd.command = world.etcd.command.replace(world.etcd.ip, etcd.ip).replace(str(world.etcd.data), str(etcd.data))
copy.command = copy.command.replace("--name n2", "--name n1").replace(world.etcd.ip, etcd.ip) + " --copy-name staging" * CONTROL
etcd.start()
copy.start()
world.wait_until_ready()
said = follow(copy)
verdict("stored the" in said, "a copy is stored in the original's folder", said)
