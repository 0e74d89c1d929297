"""A node dies for good just as another restarts, returns or is replaced. A majority is sound, so the world must go on."""

import asyncio
import time

from client import within
from losses import OFF_THE_ROLL
from stages.base import Stage

TRIES = 8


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

    async def reboot_then_death(self, how):
        """One node is down for a reboot until it has left the roll. Another dies for good, and the first returns with its disk whole."""
        [dead], second, _ = self.cast()
        await self.kill_these([second])
        second.reboot()
        await asyncio.sleep(OFF_THE_ROLL)
        await self.kill_these([dead])
        second.start()
        await self.must_go_on(f"{second.name} rebooted and {dead.name} died")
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

    async def changed_voters(self, away, seconds):
        """Waits until the voters begin to change in a cell that had this node. Returns a replica that shows it, and the node of another
        voter that was kept and does not lead. A replica that is catching up shows older voters, which is no change."""
        statuses = (await self.statuses()).values()
        replicas = [replica for status in statuses for replica in status["replicas"]]
        names = {int(number): name for status in statuses for number, name in status["names"].items()}  # A later status names only later voters.
        before = {replica["cell"]: replica for replica in sorted(replicas, key=lambda it: it["applied"])}
        async with asyncio.timeout(seconds):
            while True:
                for status in await asyncio.gather(*(self.status(node) for node in self.nodes if node is not away)):
                    for replica in status["replicas"]:
                        old = before[replica["cell"]]
                        if replica["applied"] < old["applied"] or set(replica["voters"]) == set(old["voters"]):
                            continue
                        kept = [self.named(status, voter) for voter in set(old["voters"]) & set(replica["voters"]) - {replica["leader"]}]
                        others = [node for node in kept if node is not away]
                        if others and any(names[voter] == away.name for voter in old["voters"]):
                            return replica, others[0]

    async def death_in_replacement(self, how):
        """Needs --nodes 4 --rebuild. A node is being replaced. Just as the voters change, one of the two that are left dies, and the first
        returns, so three nodes of four are up. In the control, the death comes 3 s later.

        The change takes a few milliseconds, so the death may come too late. Then it is all done again, until it has come in time."""
        for _ in range(TRIES):
            if await self.kill_as_voters_change(how) or how == "control":
                return
            await self.all_ready_for(10)
        self.broken("the stage has shown nothing", f"none of {TRIES} deaths came while the voters were changing")

    async def kill_as_voters_change(self, how):
        """Returns whether the death left a cell between its old voters and its new ones."""
        [away] = self.pick(1)
        await self.kill_these([away])
        replica, second = await self.changed_voters(away, 40)
        if how == "control":
            await self.settle()
            await asyncio.sleep(3)
        await second.stop()
        self.say(f"cell {replica['cell']} had the voters {replica['voters']}, and {second.name} is killed")
        left = [it for status in (await self.statuses()).values() for it in status["replicas"] if it["cell"] == replica["cell"]]
        # Two of its three old voters are down, so a change that its leader has not finished cannot go on.
        in_time = len(max(left, key=lambda it: it["applied"])["voters"]) != 3
        self.say("the change was still under way:", in_time)
        away.start()
        await self.must_go_on(f"{second.name} died as {away.name} was replaced, and {away.name} came back", how == "recover" and second)
        await self.bring_back([second], any_disk=False)
        return in_time

    async def lone_replica(self, how):
        """One node is cut off, first from its peers and then from etcd too, and reboots. The world goes on, so `status` must not
        advise `recover`, which can lose tasks."""
        [alone] = self.pick(1)
        for from_etcd, reboots in (False, False), (False, True), (True, False), (True, True):
            await self.settle()
            await self.isolate([alone], from_etcd)
            if reboots:
                await alone.stop()
                alone.reboot()
                alone.start()
            await asyncio.sleep(OFF_THE_ROLL)
            await self.must_go_on(f"{alone.name} was cut off")
            said = (await self.tool("status"))[1]
            self.say("`status` ends:", said.strip().splitlines()[-3:])
            self.expect("`status` names the node, and advises `recover`", (alone.name in said, "`recover`" in said), (True, False))
            await self.cut([])

    async def power_cuts(self, how):
        """Needs --power. One, most or all machines lose power, often again as they start, or just after a mere crash, when a node has read what
        it never synced. With `lying` the syncs of the last two seconds do nothing, so the judge must find commits missing."""
        await within(asyncio.gather(*map(self.load_ballast, range(20))), 120)
        end = time.monotonic() + self.options.seconds
        while time.monotonic() < end:
            nodes = self.pick(self.choose("machines", [1, self.minority + 1, len(self.nodes), len(self.nodes)]))
            if how == "lying":
                nodes, end = self.nodes, 0
                for node in nodes:
                    self.slow_syncs(node, "retval=0")
                await asyncio.sleep(2)
            for loses_power in [True] if how == "lying" else self.choose("in a row", [[True], [True, True], [False, True]]):
                await asyncio.gather(*(node.stop() for node in nodes))
                for node in nodes * loses_power:
                    node.reboot()
                for node in nodes:
                    node.start()
                await self.wait(0.1, 2)
            self.end_slow_syncs()
            await self.goes_on("a power cut")
            await self.wait(0, 2)

    async def cold_start_without_etcd(self, how):
        """All machines reboot while etcd is down. Every replica must say that it needs etcd, and the world must go on when that is
        back. In the control only their processes end, and it must go on without."""
        await self.cluster.etcd.stop()
        await self.kill_these(self.nodes)
        for node in self.nodes:
            if how != "control":
                node.reboot()
            node.start()
        if how == "control":
            await self.must_go_on("all nodes came back, without etcd")
        else:
            await asyncio.sleep(12)
            replicas = [(await self.status(node))["replicas"] or [{"trouble": "no answer"}] for node in self.nodes]
            troubles = {replica["trouble"] or "nothing" for of_a_node in replicas for replica in of_a_node}
            self.expect("troubles that do not name etcd", [trouble for trouble in troubles if "etcd" not in trouble], [])
        self.cluster.etcd.start()
        await self.must_go_on("etcd came back")
