"""etcd loses its data during a drain, or after one."""

import asyncio
import re
import signal
import time

from client import within
from cluster import shell
from fleet import amended
from losses import OFF_THE_ROLL, swap
from stages.base import Stage


class Drains(Stage):
    async def see_off(self, node, seconds, at=None):
        """Orders the drain again and again until the command succeeds. On that word the machine is thrown away."""
        node.may_leave, deadline = True, time.monotonic() + seconds
        while (outcome := await self.tool("drain", node.name, seconds=20, at=at))[0] != 0:
            if time.monotonic() > deadline:
                self.say(f"the drain of {node.name} has not ended:", outcome)
                raise asyncio.TimeoutError
            await asyncio.sleep(0.5)
        await node.stop()
        node.may_leave = False
        self.spoil(node, "empty, reboot")
        self.never_founds(node)
        self.say(f"{node.name} has been drained")

    def prepare_forgotten_drain(self):
        self.hold_back(self.nodes[3:])
        for node in self.nodes[3:]:
            node.command = amended(node.command, cells_per_node=0)

    async def forgotten_drain(self, how):
        """Needs --nodes 5 --rebuild. One node hears nobody, another is drained, and two spares take their seats. The spares crash, etcd loses its
        data, the third gets an old disk, and the drained name is started with an empty folder. So only the spares know of the drain, and of the last
        commits. With `unknown`, the old maps do not even have them. In the control the drained name stays away. Nothing may be lost."""
        (deaf, leaving, old), spares = self.rng.sample(self.nodes[:3], 3), self.nodes[3:]
        for node in spares * (how != "unknown"):
            node.start()
        await self.all_ready_for(2)
        await self.back_up([old])
        await self.isolate([deaf], from_etcd=True)
        await self.kill_these(spares)
        for node in spares:
            node.command = amended(node.command, cells_per_node=1)  # A drain counts only on nodes with a share.
            node.start()
        await asyncio.sleep(OFF_THE_ROLL)
        await self.see_off(leaving, 120, at=[old])
        with self.watching("after the drain"):
            await asyncio.sleep(2)
        await self.kill_these([*spares, old])
        self.spoil(old, "old, reboot")
        await self.wipe_etcd()
        mark = len(deaf.life())
        await self.cut([])
        old.start()
        if how != "control":
            leaving.start()
        with self.watching("without the spares"):
            await asyncio.sleep(20)
        logs = old.life() + deaf.life()[mark:] + leaving.life() * (how != "control")
        self.expect("cells that went on without the spares", sorted(set(re.findall(r"cell{id=(\d+)}: leading", logs))), [])
        await leaving.stop()
        for node in spares:
            node.start()
        await self.must_go_on("the spares came back")
        await asyncio.sleep(30)  # Timers that have waited may pause for so long.

    async def drain_in_wipe(self, how):
        """Needs --nodes 4 or more. In the middle of a drain etcd is `wiped`, or `restored` to before it. With `crash` the other nodes go down with
        it, and return one by one. The drain must end, and the world must outlive another node's death right after. Then the name joins again."""
        etcd, folder = self.cluster.etcd, self.cluster.etcd.command[2]
        await within(asyncio.gather(*map(self.load_ballast, range(20))), 120)
        for _ in range(2):
            leaving, other = self.pick(2)
            etcd.send(signal.SIGSTOP)
            await shell(f"rm -rf {folder}.old; cp -a {folder} {folder}.old")
            etcd.send(signal.SIGCONT)
            drain = asyncio.create_task(self.see_off(leaving, 180))
            await self.wait(0.2, 6)
            down = [node for node in self.nodes if node is not leaving and "crash" in how]
            await asyncio.gather(etcd.stop(), self.kill_these(down))
            self.say("etcd goes back, and the drain had ended:", drain.done())
            if "restored" in how:
                swap(folder, folder + ".old")
                etcd.start()
            else:
                await self.wipe_etcd()
            for node in self.rng.sample(down, len(down)):
                await self.wait(0, 3)
                node.start()
            await drain
            await self.kill_these([other])
            await self.must_go_on(f"{leaving.name} was thrown away, and {other.name} died")
            other.start()
            leaving.start()
            await self.all_ready_for(5)
