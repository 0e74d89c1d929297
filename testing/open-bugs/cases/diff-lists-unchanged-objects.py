"""Equal sets are stored again: in a field, in a flattened enum and in a `Map`. The control stores only the first again."""

import re
import subprocess

from lib import CONTROL, GAME, TOP, Player, World, tool, verdict

node = World(1, "--replicas 1").found().nodes[0]
ann = Player(node, "ann")
ann.call("store_sets", also_hidden=True)
words = f"{GAME} backup --follow --every-s 1 --to {TOP}/cuts --cluster {node.admin}".split()
follower = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
base = next(found[1] for line in follower.stdout if (found := re.search(r"stored the base of (\S+):", line)))
ann.call("store_sets", also_hidden=not CONTROL)
next(line for line in follower.stdout if re.search(r"stored the cut of \S+: [1-9]", line))

listed = []
for prefix in "plain/", "flattened/", "@map/":
    status, said = tool(f"diff --from {TOP}/cuts --since {base} --prefix {prefix}")
    assert status == 0, said
    listed += [prefix] * (f'"{prefix}' in said)
verdict(listed, "diff lists objects that are unchanged", listed)
