"""An operator's ordinary day: a restart by turns, a token for an analyst, and what is left in the logs and in etcd."""

import asyncio
import http.client
import json
import pathlib
import signal

from cluster import HUB
from fleet import amended
from stages.base import Stage

TOKENS = {"admin": "5d0c8a7e31f94b62a0d7c3e9b8146f25", "read": "c41e97b0625a4d38f1b7e0a95d3c8276"}
PASSWORD = "an argument that is secret"


class Routines(Stage):
    def prepare_turns(self) -> None:
        for i, node in enumerate(self.nodes):
            node.command = amended(node.command, zone=f"z{i % 3}")

    async def turns(self, how: str) -> None:
        """Needs --nodes 6. All are restarted twice by `next-turn`, which is asked again as soon as a turn's nodes have been started. No turn may have
        two voters of a cell, the world must go on without it, and some turn must have two nodes."""
        sizes = []
        for number in signal.SIGTERM, signal.SIGKILL:
            left = {node.name: node for node in self.nodes}
            while left:
                status, said = await self.tool("next-turn", *left, seconds=120)
                if status or not (turn := [left.pop(name) for name in said.splitlines() if name in left]):
                    return self.record.add("stall", "`next-turn` named nobody", [status, said[-300:]])
                statuses = await self.statuses()
                ids = {statuses[node]["id"] for node in turn}
                shared = {it["cell"] for status in statuses.values() for it in status["replicas"] if len(ids & set(it["voters"])) > 1}
                self.expect(f"cells with two voters among {[node.name for node in turn]}", shared, set())
                await self.kill_these(turn, number)
                await self.goes_on("a turn was stopped")
                for node in turn:
                    node.reboot()
                    node.start()
                sizes.append(len(turn))
        self.expect("a turn had two nodes", max(sizes) > 1, True)

    def token_file(self, kind: str) -> pathlib.Path:
        return pathlib.Path(self.nodes[0].disk).with_name(f"{kind}.token")

    def prepare_paper_trail(self) -> None:
        for kind, token in TOKENS.items():
            self.token_file(kind).write_text(token + "\n")
        for node in self.nodes:
            node.command = amended(node.command, admin_token_file=self.token_file("admin"), read_token_file=self.token_file("read"))

    def read_first_revision(self) -> int:
        """The HTTP status. etcd refuses a revision that has been compacted."""
        etcd = http.client.HTTPConnection(HUB, 2379, timeout=10)
        etcd.request("POST", "/v3/kv/range", json.dumps({"key": "AA==", "revision": 1}))
        return etcd.getresponse().status

    async def paper_trail(self, how: str) -> None:
        """A token that only reads opens the commands that read, and no other. An operator's task is logged, without its arguments.
        After some restarts, no node has compacted etcd."""
        folder = self.token_file("read").parent
        reading = ["inspect pulse", "list --kind list --limit 5", "export --kind list --prefix room"]
        others = [f"drain {self.nodes[0].name}", f"backup --to {folder}/backup", f"record --out {folder}/trace --seconds 1", "recover --accept-data-loss"]
        for words in reading + others:
            status, said = await self.tool(*words.split(), "--admin-token-file", self.token_file("read"))
            self.say(f"`{words}` said:", said.strip()[-160:])
            self.expect("its status, and whether it blames the token", (status, "token" in said), (0, False) if words in reading else (1, True))
        node = self.rng.choice(self.nodes)
        link, _ = await self.login(token="dev-operator:ann", node=node)
        link.send({"type": "task", "seq": 1, "name": "audit", "args": {"name": PASSWORD, "page": 0}})
        self.expect("an operator's task", (await self.hear(link))["is"], "committed")
        link.close()
        await asyncio.sleep(1)
        lines = [line for line in node.life().splitlines() if "operator" in line]
        self.say("the log has:", lines[-2:])
        self.expect("it names the operator and the task, and the outcome", [any("ann" in it and "audit" in it for it in lines), any("committed" in it for it in lines)], [True, True])
        self.expect("it has the arguments", PASSWORD in node.life(), False)
        for fault in self.kill, self.etcd_down, self.kill_all:
            await fault()
            await self.settle()
        self.expect("a read of etcd's first revision", await asyncio.to_thread(self.read_first_revision), 200)
