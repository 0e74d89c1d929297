"""A node dies for good just as another restarts, returns or is replaced. A majority is sound, so the world must go on."""

import asyncio

from losses import OFF_THE_ROLL
from stages.base import Stage


class Deaths(Stage):
    async def death_then_reboot(self, how):
        """One node of three dies for good. 3 s later another reboots, with its disk whole. In the control, 12 s later."""
        [dead], second, _ = self.cast()
        await self.kill_these([dead])
        await asyncio.sleep(OFF_THE_ROLL if how == "control" else 3)
        await self.kill_these([second])
        second.reboot()
        second.start()
        await self.must_go_on(f"{dead.name} died and {second.name} rebooted", how == "recover" and dead)
        await self.bring_back([dead], any_disk=False)

    async def after_muster(self, how):
        """A node that a muster did without comes back, and another dies before it is ready. In the control, after."""
        [away], second, rest = self.cast()
        await self.kill_these([away])
        await asyncio.sleep(OFF_THE_ROLL)
        await self.kill_these([second, *rest])
        for node in [second, *rest]:
            node.reboot()
            node.start()
        await self.must_go_on(f"a muster without {away.name}")
        await self.settle()
        away.start()
        while not (await self.status(away))["replicas"]:
            await asyncio.sleep(0.01)
        if how == "control":
            await self.settle()
        self.say(f"{away.name} is back:", await away.page("/readyz"))
        await second.stop()
        await self.must_go_on(f"{away.name} came back and {second.name} died", how == "recover" and second)
        await self.bring_back([second], any_disk=False)

    async def two_voters(self, nodes, seconds):
        """Waits until one of these nodes has a replica that knows of only two voters."""
        async with asyncio.timeout(seconds):
            while True:
                for node, status in zip(nodes, await asyncio.gather(*map(self.status, nodes))):
                    for replica in status["replicas"]:
                        if len(replica["voters"]) == 2:
                            return node, status, replica

    async def death_in_replacement(self, how):
        """Needs --nodes 4 --rebuild. A node is being replaced. One of the two voters that are left dies, and the first
        returns, so three nodes of four are up. In the control, the death comes 3 s later."""
        [away] = self.pick(1)
        await self.kill_these([away])
        _, status, replica = await self.two_voters([node for node in self.nodes if node is not away], 40)
        second = self.named(status, next(voter for voter in replica["voters"] if voter != replica["leader"]))
        if how == "control":
            await self.settle()
            await asyncio.sleep(3)
        await second.stop()
        self.say(f"cell {replica['cell']} had the voters {replica['voters']}, and {second.name} is killed")
        away.start()
        await self.must_go_on(f"{second.name} died as {away.name} was replaced, and {away.name} came back", how == "recover" and second)
        await self.bring_back([second], any_disk=False)

    async def cold_start_without_etcd(self, how):
        """operations.md: "The world resumes by itself when each cell's replicas are back, even without etcd."
        All machines reboot. In the control, only their processes end."""
        await self.cluster.etcd.stop()
        await self.kill_these(self.nodes)
        for node in self.nodes:
            if how != "control":
                node.reboot()
            node.start()
        await self.must_go_on("all nodes came back, without etcd")
        self.cluster.etcd.start()
