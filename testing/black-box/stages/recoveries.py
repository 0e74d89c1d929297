"""`recover` goes on from one survivor, and then the nodes that were given up return."""

import asyncio
import glob
import os
import pathlib
import signal
import uuid

from run import finishes
from stages.base import Stage

NO_PLAYERS = ["tcp dport 7001"]


class Recoveries(Stage):
    async def give_up(self, lost, under=()):
        await asyncio.sleep(9)
        status, said = await self.tool("recover", "--lost", ",".join(node.name for node in lost), "--accept-data-loss", seconds=100, under=under)
        self.expect("the status of `recover`", status, 0)
        if status:
            self.say("it said", said)

    async def before_second_recovery(self, how):
        """What is played here may be lost, so it is not recorded."""
        first, second, third = self.survivors = self.pick(3)
        await self.kill_these([second, third])
        await self.give_up([second, third])
        with self.stranger("doomed", [first]) as session:
            for i in range(3000):
                await self.insist(session, "step", tag=2, plan={"writes": [f"doomed{i % 50}"]}, hints=[])
        await self.kill_these([first])
        second.start()
        await self.give_up([first, third])
        self.spoil(third, "empty")
        third.start()
        await self.settle()

    async def second_recovery(self, how):
        """Two nodes are lost, and `recover` goes on from the third. That is lost too, and `recover` goes on from the disk of another.
        Play begins, and the first survivor returns with its disk. It must undo nothing. In the control it returns empty."""
        first, second, _ = self.survivors
        self.spoil(first, "empty" if how == "control" else "")
        first.start()
        await self.all_ready_for(2)
        await self.kill_these([second])
        await self.must_go_on(f"{first.name} came back, and {second.name} was stopped")
        await self.bring_back([second], any_disk=False)

    async def commits_at(self, nodes):
        with self.stranger("prowler", nodes) as session:
            return await finishes(self.insist(session, "pulse"), 5)

    def another_machine(self, is_early):
        """The words that run a command as on another machine, whose clock may be a day behind."""
        pathlib.Path(boot := f"{self.nodes[0].disk}/boot_id").write_text(f"{uuid.uuid4()}\n")
        clock = ["env", f"LD_PRELOAD={glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0]}", "FAKETIME=-1d", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
        return ["unshare", "-m", "sh", "-c", f'mount --bind {boot} /proc/sys/kernel/random/boot_id && exec "$@"', "sh", *clock * is_early]

    async def before_rivals(self, how):
        first, second, third = self.survivors = self.pick(3)
        await self.cluster.etcd.stop()
        await self.kill_these([second, third])
        await self.give_up([second, third])
        self.expect("the first survivor commits", await self.commits_at([first]), True)
        await self.kill_these([first])
        second.start()
        await self.give_up([first, third], () if how == "control" else self.another_machine("early" in how))
        self.cluster.etcd.start()
        self.spoil(third, "empty")
        third.start()
        await self.settle()

    async def rivals(self, how):
        """As `second_recovery`, but etcd is down for both, and the second is ordered from another machine, whose clock may be `early`.
        The first survivor may `reboot`. When it returns, both sides must stop and say so. The operator chooses the second, and nothing that
        was played there may be lost. In the control both are ordered from one machine, and the first must give way by itself."""
        first, *others = self.survivors
        await first.drop(NO_PLAYERS)  # Until the sides meet, each serves its own players.
        self.spoil(first, "reboot" * ("reboot" in how))
        first.start()
        if how != "control":

            async def unstopped():
                replicas = [(node.name, r) for node in self.nodes for r in (await self.status(node))["replicas"] or [{"trouble": None}]]
                return [(name, r.get("cell"), r["trouble"]) for name, r in replicas if "keeps its data" not in (r["trouble"] or "")]

            self.expect("replicas that have not stopped after 30 s", await self.eventually(30, unstopped), [])
            await first.drop([])
            self.expect("either side commits", [await self.commits_at(side) for side in ([first], others)], [False, False])
            self.expect("`status` says what to do", "move the folders of one side away" in (await self.tool("status"))[1], True)
            await self.kill_these(self.nodes)
            os.rename(first.data, first.data + ".rival")
            for node in self.nodes:
                node.start()
        await self.all_ready_for(2)
        await first.drop([])
        await self.kill_these(others[:1])
        await self.must_go_on(f"{first.name} joined afresh, and {others[0].name} was stopped")
        await self.bring_back(others[:1], any_disk=False)

    async def before_lost_majority_returns(self, how):
        _, *lost = self.survivors = self.pick(3)
        await self.kill_these(lost)
        await self.give_up(lost)

    async def lost_majority_returns(self, how):
        """Play has gone on at one survivor. It reboots while etcd is down, and the two that were given up return with their disks, with
        `first` 3 s before it. Once they have met it, they must serve nobody from what they had. When etcd is back, nothing may be lost.
        If etcd was `restarted`, and not only paused, the roll is doubted, and the cells may ask for `recover` again."""
        survivor, *lost = self.survivors
        await self.cluster.etcd.stop() if "restarted" in how else self.cluster.etcd.send(signal.SIGSTOP)
        await self.kill_these([survivor])
        survivor.reboot()
        await asyncio.gather(*(node.drop(NO_PLAYERS) for node in self.nodes))  # Until the sides meet, each serves its own players.
        for node in lost:
            node.start()
        await asyncio.sleep(3 * ("first" in how))
        survivor.start()
        while not (await self.status(survivor))["replicas"]:
            await asyncio.sleep(0.1)
        await asyncio.sleep(6)
        await self.cut([])
        with self.watching("without etcd"):
            await asyncio.sleep(8)
        self.cluster.etcd.start()
        self.cluster.etcd.send(signal.SIGCONT)
        if "restarted" in how:
            await self.recover_if_asked(survivor)
        await self.must_go_on("etcd came back")
        await self.all_ready_for(2)
        await self.kill_these([survivor])
        await self.must_go_on(f"{survivor.name} was stopped")
        await self.bring_back([survivor], any_disk=False)

    async def hasty_recover(self, how):
        """Needs a long election timeout. Two nodes die, and `recover` is asked at once what it would do. It must name every cell."""
        survivor, *lost = self.pick(3)
        cells = sorted(replica["cell"] for replica in (await self.status(survivor))["replicas"])
        await self.kill_these(lost)
        _, said = await self.tool("recover", "--lost", ",".join(node.name for node in lost), seconds=100)
        self.expect("cells that `recover` passed over", [cell for cell in cells if f"cell {cell}: a minority is left" not in said], [])
        await self.bring_back(lost, any_disk=False)
