"""Two handlers call `std::process::exit`, one after the other. In the control only one does."""

from lib import CONTROL, Player, World, verdict

node = World(1, "--replicas 1").found().nodes[0]
answers = [Player(node, f"p{status}").ask("quit", status=status) for status in range(1 if CONTROL else 2)]
verdict("blocked for too long" in node.log.read_text(), "a call of exit is taken for a handler that blocks", [it["message"] for it in answers])
