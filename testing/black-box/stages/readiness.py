"""An operator takes `/readyz` at its word, and stops the next node or replaces the next disk."""

import asyncio
import json
import os
import pathlib
import signal
import time

from client import within
from losses import OFF_THE_ROLL, swap
from stages.base import Stage


class Readiness(Stage):
    async def ready_too_soon(self, how):
        """Needs a low --snapshot-rate. A node is paused, or with `cut` cut off, through a muster. When it is back, and all have been ready
        for 2 s, an operator may stop another, and the world must go on. In the control the node is killed and started instead."""
        await within(asyncio.gather(*map(self.load_ballast, range(20))), 120)
        [away], second, rest = self.cast()
        if how == "control":
            await away.stop()
        elif how == "cut":
            await self.isolate([away], from_etcd=True)
        else:
            away.send(signal.SIGSTOP)
        await asyncio.sleep(OFF_THE_ROLL)
        await asyncio.gather(*(node.stop() for node in [second, *rest]))
        for node in [second, *rest]:
            node.reboot()
            node.start()
        await self.goes_on(f"a muster without {away.name}")
        await asyncio.sleep(10)
        away.start()
        away.send(signal.SIGCONT)
        await self.cut([])
        await self.all_ready_for(2)
        for node, status in (await self.statuses()).items():
            self.say(f"{node.name} has (cell, role, term, applied)", [(r["cell"], r["role"], r["term"], r["applied"]) for r in status["replicas"]])
        self.say("status:", (await self.tool("status"))[1])
        await second.stop()
        await self.must_go_on(f"all were ready, and {second.name} was stopped")
        await self.bring_back([second], any_disk=False)

    async def one_disk_at_a_time(self, how):
        """Needs --nodes 4 --rebuild and a low --snapshot-rate. A node's disk fails, and it returns with an empty one while its replicas are
        being rebuilt. When all nodes have been ready for 2 s, a second disk is replaced. In the control that is 25 s later."""
        await within(asyncio.gather(*map(self.load_ballast, range(20))), 120)
        first, second = self.pick(2)
        await first.stop()
        while not any("moving a cell's replica" in pathlib.Path(node.log).read_text() for node in self.nodes):
            await asyncio.sleep(0.1)
        self.spoil(first, "empty, reboot")
        first.start()
        await self.all_ready_for(2)
        if how == "control":
            await asyncio.sleep(25)
            await self.all_ready_for(2)
        self.say("status:", (await self.tool("status"))[1])
        await second.stop()
        os.rename(second.data, second.data + ".real")
        second.reboot()
        second.start()
        stalls = await self.must_go_on(f"all were ready, and the disk of {second.name} was replaced")
        if any("empty disks" in trouble for trouble in stalls):
            await second.stop()
            swap(second.data, second.data + ".real")
            second.start()
            await asyncio.sleep(35)  # Timers that have waited may pause for 30 s.

    async def ready_off_the_roll(self, how):
        """A node has been down for 12 s, and returns while etcd is down. If all say that they are ready, another may be stopped.
        In the control etcd goes down only once all are ready."""
        [away], second, _ = self.cast()
        await away.stop()
        await asyncio.sleep(OFF_THE_ROLL)
        if how != "control":
            await self.cluster.etcd.stop()
        away.start()
        await self.cluster.ready(20)
        await asyncio.sleep(5)
        self.say(f"{away.name} is back. Not ready:", late := await self.cluster.ready(0))
        await self.cluster.etcd.stop()
        if not late:
            self.say("status:", (await self.tool("status"))[1])
            await second.stop()
            await self.must_go_on(f"all were ready, and {second.name} was stopped")
        await self.bring_back([second], any_disk=False)

    async def readiness(self, how):
        """Needs --nodes 4 --rebuild and a low --snapshot-rate. Nodes take in the replicas of a dead one, and must not be ready until those vote."""
        await within(asyncio.gather(*map(self.load_ballast, range(20))), 120)
        [away], since, longest = self.pick(1), {}, {}
        await self.kill_these([away])
        for _ in range(150):
            await asyncio.sleep(0.2)
            for node, status in (await self.statuses()).items():
                cells = json.loads((await node.page("/map"))[1])["cells"]
                ready = (await node.page("/readyz"))[0] == 200
                for replica in status["replicas"]:
                    key = f"{node.name}, cell {replica['cell']}"
                    votes = status["id"] in replica["voters"] and replica["role"] != "recovering"
                    if ready and status["id"] in cells[str(replica["cell"])]["seats"] and not votes:
                        longest[key] = round(time.monotonic() - since.setdefault(key, time.monotonic()), 1)
                    else:
                        since.pop(key, None)
        self.say("seconds for which a node was ready, though a replica with a seat there did not vote:", longest)
        if max(longest.values(), default=0) > 2:
            self.broken("a node was ready while a replica that it should hold did not vote", str(longest))
        away.start()

    def prepare_disks_while_growing(self):
        self.hold_back(self.nodes[3:])

    async def cell_stages(self):
        return [cell["stage"] for cell in json.loads((await self.nodes[0].page("/map"))[1])["cells"].values()]

    async def disks_while_growing(self, how):
        """Needs --nodes 6, a cell to a node, a small cache, a slow drift, and low rates for moves and snapshots. Three nodes join. While their cells take their first slots, the
        disk of each is replaced in turn, a second after all nodes have been ready."""
        await within(asyncio.gather(*(self.load_ballast(part, 24_000) for part in range(20))), 120)  # Too many for one batch of slots.
        await asyncio.sleep(11)  # Objects that were used in the last ten seconds do not follow their slots.
        for node in self.nodes[3:]:
            node.start()
        while len(await self.cell_stages()) < len(self.nodes):
            await asyncio.sleep(0.2)
        await asyncio.sleep(8)
        for node in self.nodes[3:]:
            await self.all_ready_for(1)
            await node.stop()
            self.spoil(node, "empty, reboot")
            node.start()
            self.say(f"the disk of {node.name} is replaced. The cells are", await self.cell_stages())
        await self.must_go_on("three disks were replaced, one at a time")
        await self.all_ready_for(1)
