"""Worlds that began otherwise than they go on: under an earlier release, or on one node."""

import asyncio
import collections
import pathlib
import shutil
import time

from client import within
from cluster import Node
from fleet import amended, run
from losses import swap
from stages.sizes import Sizes
from workload import TIMER_PAUSE

SLABS = 600


def conversion(node: Node) -> str:
    """How far the node has come in copying the objects of format 6, by the names of its files."""
    names = {path.name for path in pathlib.Path(node.data).glob("store/data/objects/*")}
    if "manifest" in names:
        return "deleting" if "version" in names else "done"
    is_copying = any(name[0].isdigit() and not name.endswith(".jnl") for name in names)
    return "copying" if is_copying else "not begun"


class Beginnings(Sizes):
    def begin_with_old_release(self) -> None:
        founders = sum(node.is_founder for node in self.nodes)
        self.cluster.needs_order = False
        for node in self.nodes[:founders]:
            node.command[node.command.index(self.options.binary)] = self.options.old_binary
            node.command = amended(node.command, initial_nodes=founders)

    def take_new_release(self, node: Node) -> None:
        at = node.command.index("--initial-nodes")
        del node.command[at : at + 2]
        node.command[node.command.index(self.options.old_binary)] = self.options.binary

    prepare_from_format_6 = begin_with_old_release

    async def convert_among_kills(self, node: Node, kills: collections.Counter[str]) -> None:
        for aim in "not begun", "copying", "copying", "copying", "deleting", "done":
            node.start()
            deadline = time.monotonic() + 20
            while aim != "not begun" and conversion(node) not in (aim, "done") and time.monotonic() < deadline:
                await asyncio.sleep(0.001)
            await asyncio.sleep(self.rng.uniform(0, 0.15) * (aim != "deleting"))
            await node.stop()
            kills[conversion(node)] += 1
            if self.rng.random() < 0.3 + 0.5 * self.options.power:
                node.reboot()
        node.start()

    async def from_format_6(self, how: str) -> None:
        """Needs --old-binary, of format 6. All its nodes are killed in the middle of an auction, and this build is killed again and again
        while it converts their folders. One node may be `behind` by then, or `learning` from snapshots. With `spoiled`, one later goes
        back to its unconverted folder. With `gently` nothing is killed but the old release, and etcd restarts."""
        await within(asyncio.gather(*(self.load_ballast(part, 2000) for part in range(20))), 120)
        for round in 1, 2:
            await self.temper_all(round - 1, round, SLABS)
        odd, kills = self.pick(1)[0], collections.Counter[str]()

        async def upgrade() -> None:
            if "behind" in how or "learning" in how:
                await self.kill_these([odd])
                await asyncio.sleep(3)
            if "learning" in how:
                self.spoil(odd, "empty")
                odd.start()
                await asyncio.sleep(5)
            await asyncio.gather(*(node.stop() for node in self.nodes))
            if "spoiled" in how:
                shutil.copytree(odd.data, odd.data + ".old")
            for node in self.nodes:
                self.take_new_release(node)
            if "gently" in how:
                await self.cluster.etcd.stop()
                await self.bring_back(self.nodes, any_disk=False)
            else:
                await asyncio.gather(*(self.convert_among_kills(node, kills) for node in self.nodes))
            if "learning" in how:  # The old map is doubted, so an empty disk and a reboot may need an operator. Nothing may be lost.
                await self.recover_if_asked(odd)
                await asyncio.sleep(TIMER_PAUSE)
            await self.must_go_on("the upgrade")

        self.blow = upgrade
        await self.auction()
        del self.blow
        self.say("the kills met conversions that were", dict(kills))
        await self.all_ready_for(2)
        if "spoiled" in how:
            await self.kill_these([odd])
            self.spoil(odd, "old")
            odd.start()
            await self.all_ready_for(2)
        self.expect("the conversions", {conversion(node) for node in self.nodes}, {"done"})
        self.expect("disks that were set aside", [node.name for node in self.nodes if pathlib.Path(node.data, "store/damaged").exists()], [])
        await self.temper_all(2, 3, SLABS)
        for fault in self.kill_all, self.auction, self.kill if self.options.power else self.empty_disk:
            await fault()
        await self.temper_all(3, None, SLABS)
        await asyncio.sleep(TIMER_PAUSE / 3)

    def prepare_from_format_8(self) -> None:
        for node in self.nodes:
            node.command[node.command.index(self.options.binary)] = self.options.old_binary
        self.cluster.binary = self.options.old_binary

    async def from_format_8(self, how: str) -> None:
        """Needs --old-binary, of format 8. This build must be refused while an old node runs. Then all are killed in the middle of an auction,
        and start with this build. With `behind`, one has missed the last seconds. With `spoiled`, one later goes back to its old folder."""
        await within(asyncio.gather(*(self.load_ballast(part, 2000) for part in range(20))), 120)
        await self.temper_all(0, 1, SLABS)
        [odd] = self.pick(1)

        def upgraded(node: Node) -> list[str]:
            return [self.options.binary if word == self.options.old_binary else word for word in node.command]

        await odd.stop()
        status, said = await run(upgraded(odd), 20)
        self.expect("a new node's status beside old ones, and whether it names the wire", (status, "wire" in said), (1, True))
        odd.start()
        await self.all_ready_for(2)

        async def upgrade() -> None:
            if "behind" in how:
                await self.kill_these([odd])
                await asyncio.sleep(3)
            await self.kill_these(self.nodes)
            shutil.copytree(odd.data, odd.data + ".old")
            await asyncio.sleep(8)  # Their leases run out.
            for node in self.rebooting(self.nodes):
                node.reboot()
            for node in self.nodes:
                node.command = upgraded(node)
                node.start()
            await self.must_go_on("the upgrade")

        self.blow = upgrade
        await self.auction()
        del self.blow
        await self.all_ready_for(2)
        if "spoiled" in how:
            await self.kill_these([odd])
            self.spoil(odd, "old")
            odd.start()
            await self.all_ready_for(2)
        await self.temper_all(1, 2, SLABS)
        await self.kill_all()
        await self.temper_all(2, None, SLABS)
        await asyncio.sleep(TIMER_PAUSE / 3)

    def prepare_one_to_three(self) -> None:
        self.hold_back(self.nodes[1:])
        if "old" in self.options.how:
            self.begin_with_old_release()

    async def is_short(self) -> bool:
        return "of 3 replicas" in (await self.tool("status"))[1]

    async def one_to_three(self, how: str) -> None:
        """A world of one node, perhaps of the `old` release, gains two. Meanwhile any node is killed or rebooted, and the first is now and then
        started on an empty folder, and gets its own back. As soon as `status` no longer warns and all are ready, that folder is lost for good."""
        first, *others = self.nodes
        await within(asyncio.gather(*(self.load_ballast(part, 4000) for part in range(20))), 120)
        if "old" in how:
            await first.stop()
            self.take_new_release(first)
            first.start()
            await self.all_ready_for(1)
        self.expect("`status` warns of one replica", await self.is_short(), True)
        for node in others:
            node.start()
        for _ in range(12 * (how != "control")):
            await self.wait(0.3, 4)
            voters = {node.name: [len(it["voters"]) for it in status["replicas"]] for node, status in (await self.statuses()).items()}
            self.say(blow := self.choose("blow", ["kill", "kill", "all", "pause", "hide"]), voters)
            if blow == "pause":
                await self.freeze(self.pick(1), 0.5, 2)
            elif blow == "hide":
                await self.hide_folder(first)
            else:
                await self.restart(self.pick(3 if blow == "all" else 1), 1)
        deadline = time.monotonic() + 150
        while await self.cluster.ready(0) or await self.is_short():
            if time.monotonic() > deadline:
                self.record.add("stall", "the world did not grow", [await self.cluster.ready(0), await self.tool("status")])
                return
            await asyncio.sleep(0.1)
        await first.stop()
        await self.must_go_on("the first node was lost")
        self.spoil(first, "empty")
        first.start()
        await self.all_ready_for(2)
        await asyncio.sleep(TIMER_PAUSE)  # Timers may have waited for cells of one or two replicas.

    async def hide_folder(self, node: Node) -> None:
        """The node runs on an empty folder, as after a reboot at which its volume was not mounted."""
        aside = pathlib.Path(node.data + ".aside")
        await node.stop()
        aside.mkdir()
        swap(node.data, str(aside))
        node.reboot()
        node.start()
        await self.wait(4, 7)
        await node.stop()
        swap(node.data, str(aside))
        shutil.rmtree(aside)
        node.reboot()
        node.start()
