"""Four players each watch three live queries that read a board. Another writes a text there that makes them loop, and takes it back.

The node has seen that query run away before. In the control the four watch the board itself.
"""

from lib import CONTROL, Player, World, live, verdict


def key(note: str, reader: int) -> str:
    return f"note/{note}" if CONTROL else live("read_note", note=note, reader=reader)


node = World(1, "--replicas 1").found().nodes[0]
vandal = Player(node, "vandal")
for note, text in ("own", "spin"), ("board", "hello"), ("harmless", "fine"):
    vandal.call("write_note", note=note, text=text)
assert Player(node, "vandal").watch(key("own", 0)).hear()["code"] == "runaway"
watchers = [Player(node, f"p{number % 4}").watch(key("board", number)) for number in range(12)]
assert all(it.hear()["type"] == "changed" for it in watchers)
vandal.call("write_note", note="board", text="spin")
assert all(it.hear()["type"] == "error" for it in watchers)
vandal.call("write_note", note="board", text="hello again")
told = [it.watch(key("harmless", 0)).hear() for it in watchers[:4]]
barred = [it["message"] for it in told if "for this account" in it.get("message", "")]
verdict(barred, "watchers are barred for what another has written", f"{len(barred)} of 4: {barred[:1] or told}")
