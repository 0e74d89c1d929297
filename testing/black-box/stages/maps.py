"""etcd loses its data or goes back, and cells are spread over zones."""

import asyncio
import base64
import collections
import contextlib
import http.client
import json
import signal
import time

from cluster import HUB, shell
from fleet import amended
from losses import OFF_THE_ROLL, swap
from stages.base import Stage


def clear_etcd():
    keys = {"key": base64.b64encode(b"/unzoned/").decode(), "range_end": base64.b64encode(b"/unzoned0").decode()}
    connection = http.client.HTTPConnection(HUB, 2379, timeout=10)
    for _ in range(100):
        with contextlib.suppress(OSError), contextlib.closing(connection):
            connection.request("POST", "/v3/kv/deleterange", json.dumps(keys))
            if json.load(connection.getresponse()).get("deleted"):
                return
        time.sleep(0.1)
    raise RuntimeError("the cluster's keys could not be deleted")


class Maps(Stage):
    async def old_etcd(self, how):
        """etcd loses its last changes, and so does one node's disk, while the node that has the last commits is paused.

        `how` is `restored` or `wiped` for etcd, and then `old` or `empty` for the disk. In the control etcd is unharmed.
        A restored etcd may be `cleared` of the cluster's keys, as docs/operate/recovery.md says to.

        The third node leaves the roll just about when the pause begins. Beside an empty disk that decides what is safe, so there the pause
        comes `soon`, and the world must go on by itself, or when that node has been `struck`, and it must wait for `recover` and lose nothing."""
        [keeper], second, [behind] = self.cast()
        etcd, folder = self.cluster.etcd, self.cluster.etcd.command[2]
        await self.kill_these([keeper])
        await asyncio.sleep(OFF_THE_ROLL)
        await self.back_up([second])
        etcd.send(signal.SIGSTOP)
        await shell(f"cp -a {folder} {folder}.old")
        etcd.send(signal.SIGCONT)
        await self.kill_these([behind])
        keeper.start()
        await self.must_go_on(f"{behind.name} crashed, and {keeper.name} came back")
        with self.watching(f"with {keeper.name} and {second.name} up"):
            await asyncio.sleep(1 if "soon" in how else OFF_THE_ROLL if "struck" in how else 3)
        keeper.send(signal.SIGSTOP)
        await self.kill_these([second])
        self.spoil(second, "empty, reboot" if "empty" in how else "old, reboot")
        if "wiped" in how:
            await self.wipe_etcd()
        elif "restored" in how:
            await etcd.stop()
            swap(folder, folder + ".old")
            etcd.start()
        if "cleared" in how:
            await asyncio.to_thread(clear_etcd)
        second.start()
        behind.start()
        with self.watching(f"with {keeper.name} paused"):
            await asyncio.sleep(15)
        keeper.send(signal.SIGCONT)
        if "struck" in how:
            await asyncio.sleep(5)
            self.expect("nodes that wait", len(await self.cluster.ready(0)), len(self.nodes))
            await self.recover_if_asked(second)

    async def machine_with_etcd_lost(self, how):
        """A power cut destroys the machine that has both etcd and a node. The others reboot, and then may need `recover`, which must lose
        nothing. In the control only their processes end, and the world must go on by itself. With `dead`, one has left the roll, which is as bad as a reboot."""
        [late], lost, _ = self.cast()
        if "dead" in how:
            await self.kill_these([late])
            await asyncio.sleep(OFF_THE_ROLL)
        await asyncio.gather(self.cluster.etcd.stop(), self.kill_these(self.nodes))
        await self.wipe_etcd()
        for node in self.nodes:
            self.spoil(node, "reboot, empty" if node is lost else "reboot" * ("control" not in how))
            node.start()
        if "control" not in how or "dead" in how:
            await self.recover_if_asked(lost)
        await self.must_go_on("a machine was replaced")

    def prepare_etcd_goes_back(self):
        self.hold_back(self.nodes[3:])

    async def etcd_goes_back(self, how):
        """Needs --nodes 5 or more. etcd is saved, n4 joins and takes its share, and etcd is then `restored` or `wiped`. No disk is harmed.

        With `running` the nodes stay up. Otherwise all crash with etcd, or `reboot`, and some start 25 s before the others: each `newcomer` from n5 on, or n1.
        With `stale`, which needs --rebuild, n1 has been down since etcd was saved. With `edited`, n5 is started again and again
        as another build, and each time it edits the old map. With `late`, n4 starts 20 s after the others. In the control etcd keeps its data."""
        etcd, folder, [n1, _, _, n4, n5, *more] = self.cluster.etcd, self.cluster.etcd.command[2], self.nodes

        async def show(what):
            maps = collections.defaultdict(list)
            for node in self.nodes:
                if node.process and (page := await node.page("/map"))[0] == 200:
                    plan = json.loads(page[1])
                    seats = {cell: c["seats"] for cell, c in plan["cells"].items()}
                    maps[f"version {plan['version']}, nodes {[n['id'] for n in plan['nodes']]}, seats {seats}"].append(node.name)
            for plan, names in maps.items():
                self.say(f"{what}, the map of {' '.join(names)} has", plan)

        etcd.send(signal.SIGSTOP)
        await shell(f"cp -a {folder} {folder}.old")
        etcd.send(signal.SIGCONT)
        await show("as etcd is saved")
        if "stale" in how:
            await n1.stop()
        n4.start()
        await asyncio.sleep(30)
        await show("before etcd goes back")
        await self.kill_these([] if "running" in how else self.nodes)
        for node in self.nodes * ("reboot" in how):
            node.reboot()
        if "wiped" in how:
            await self.wipe_etcd()
        elif "restored" in how:
            await etcd.stop()
            swap(folder, folder + ".old")
            etcd.start()
        for node in [n5, *more] if "newcomer" in how else [n1]:
            node.start()
        for edit in range(25 * ("edited" in how)):
            await asyncio.sleep(0.6)
            await n5.stop()
            n5.command = amended(n5.command, build=f"try-{edit}")
            n5.start()
        await asyncio.sleep(25)
        await show("25 s later")
        for node in self.nodes:
            if node is not n4 or "late" not in how:
                node.start()
        if "late" in how:
            with self.watching("without n4"):
                await asyncio.sleep(20)
            await show("without n4")
            n4.start()
        await self.must_go_on("all nodes were started")
        await asyncio.sleep(15)
        await show("in the end")

    def prepare_zones(self):
        for i, node in enumerate(self.nodes):
            node.command = amended(node.command, zone=f"z{i % 3}", cells_per_node=self.options.share)
        self.latecomers = [self.nodes[i] for i in {"grow": [3, 4, 5], "founded": [2, 4, 5]}.get(self.options.how, [])]
        self.hold_back(self.latecomers)

    async def zones(self, how):
        """Needs --nodes 6 --rebuild: two nodes in each of three zones. A zone is away until it has been rebuilt, and returns. Within
        a minute each cell must be in all three zones again, and the world must outlive the loss of any. With `node`, one node is
        away. With `grow`, three nodes join the first three, and with `founded` those were in only two zones. The control is the same without --rebuild."""

        async def crowded():
            """The cells that have a majority in one zone, and that zone."""
            plan = json.loads((await next(node for node in self.nodes if node.process).page("/map"))[1])
            zone = {node["id"]: node["profile"]["zone"] for node in plan["nodes"]}
            replicas = [replica for status in (await self.statuses()).values() for replica in status["replicas"]]
            zones = {r["cell"]: sorted(zone[voter] for voter in r["voters"]) for r in replicas if r["role"] == "leader"}
            return {cell: found[1] for cell, found in zones.items() if len(set(found)) < 3}

        for first in range(1 if self.latecomers else 3):
            if self.latecomers:
                for node in self.latecomers:
                    node.start()
            else:
                await self.kill_these(away := [self.nodes[first]] if how == "node" else self.nodes[first::3])
                await self.must_go_on(f"{[node.name for node in away]} were lost")
                await asyncio.sleep(16)
                await self.bring_back(away, any_disk=False)
            await asyncio.sleep(20)
            for _ in range(40):
                await asyncio.sleep(bool(await crowded()))
            self.say("cells that have a majority in one zone:", left := await crowded())
            if left:
                self.broken("a minute after all zones were up, cells had a majority in one", left)
                self.say("status:", (await self.tool("status"))[1])
                zone = int(min(left.values())[1:])
                await self.kill_these(away := [node for node in self.nodes[zone::3] if node.process])
                await self.must_go_on(f"the zone z{zone} was lost")
                await self.bring_back(away, any_disk=False)
                return await asyncio.sleep(35)  # Timers that have waited may pause for 30 s.

    def prepare_second_world(self):
        self.hold_back(self.nodes[3:])

    async def second_world(self, how):
        """Needs --nodes 6, or 4. etcd loses its data while new nodes wait for it, and they reach it 8 s before the old ones do.
        They must not make a world of their own, nor keep the real one out of etcd: it must then outlive a loss of power."""
        old, new = self.nodes[:3], self.nodes[3:]
        await self.cluster.etcd.stop()
        for node in new:
            node.start()
        await asyncio.gather(*(node.drop([f"ip saddr {HUB} tcp sport 2379"]) for node in old))
        await self.wipe_etcd()
        with self.watching("with only the new nodes at an empty etcd"):
            await asyncio.sleep(8)
        await self.cut([])
        await self.all_ready_for(2)
        await asyncio.sleep(10)
        await self.kill_these(old)
        for node in old:
            node.reboot()
            node.start()
        await self.must_go_on("the old nodes rebooted")
