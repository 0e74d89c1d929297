"""Nodes come back with another disk than they left with."""

import asyncio
import os
import pathlib
import re
import shutil
import signal
import struct
import time

from client import within
from cluster import Node, shell
from fleet import amended, until
from losses import OFF_THE_ROLL, swap
from operations import roll_back
from stages.base import Stage
from stages.maps import clear_etcd
from strains import BALLAST


def set_generation(node, counter):
    """Writes in place what Linux's vmclock-abi.h describes: the magic, the size, the flag that there is a counter, and the counter."""
    page = os.open(f"{node.disk}/vmclock", os.O_WRONLY | os.O_CREAT)
    os.write(page, struct.pack("<4sI16xQ72xQ3984x", b"VCLK", 4096, 1 << 8, counter))
    os.close(page)


class Disks(Stage):
    def prepare_resumed_snapshot(self):
        for node in self.nodes * ("counter" in self.options.how):
            set_generation(node, 1)
            node.command = amended(node.command, vmclock=f"{node.disk}/vmclock")

    async def take_snapshot(self, node):
        node.send(signal.SIGSTOP)
        while any(stat.read_text().rpartition(") ")[2][0] != "T" for stat in pathlib.Path(f"/proc/{node.process.pid}/task").glob("*/stat")):
            time.sleep(0.001)
        shutil.copytree(node.memory, node.memory + ".old")
        await shell(f"rm -rf {node.data}.old; cp -a {node.data} {node.data}.old")
        node.send(signal.SIGCONT)

    async def resumed_snapshot(self, how):
        """A running machine is frozen, its disk and its tmpfs are saved, and it runs on. Later it goes back to both.

        A copy of the note is believed if the file's own times agree with what is in it, as they do in a real snapshot.
        So it is copied at the instant of the freeze, and put back by renaming its folder. In the control only the disk goes back.
        With `unwitnessed`, etcd is down and the node that is behind has been cut off since before the snapshot. With `counter`, a file
        stands in for the hypervisor's generation counter. First that changes under a running node, which must stop."""
        [slow], second, [behind, *_] = self.cast()
        if "counter" in how:
            process, second.process = second.process, None  # So that its end is not taken for a fault of its own.
            set_generation(second, 2)
            self.expect("its status within 2 s of a new generation", await until(process.poll, 2), 1)
            process.kill()
            await self.start_proving(second, False)
            await self.all_ready_for(2)
        if "unwitnessed" in how:
            await self.cluster.etcd.stop()
            await self.isolate([behind])
        await self.take_snapshot(second)
        await asyncio.sleep(3)
        await self.isolate([behind])
        await asyncio.sleep(1)
        with self.watching(f"with {behind.name} cut off"):
            await asyncio.sleep(1.5)
        await self.kill_these([second])
        roll_back(second)
        if how != "control":
            swap(second.memory, second.memory + ".old")
        if "counter" in how:
            set_generation(second, 3)
        await self.cut(self.across([slow]))
        await self.start_proving(second, None)
        self.say(f"{second.name} has gone back, and says:", self.last_line(second, "proved to be current"))
        with self.watching(f"with {slow.name} cut off"):
            await asyncio.sleep(8 if "unwitnessed" in how else 4)
        await self.cut([])
        self.cluster.etcd.start()

    async def start_afresh(self):
        """A new world, so that the run can come to its verdict."""
        await self.kill_these(self.nodes)
        await self.wipe_etcd()
        for node in self.nodes:
            self.spoil(node, "empty, reboot")
            node.start()
        await shell(f"{self.options.binary} found --nodes {sum(node.is_founder for node in self.nodes)} --data {self.nodes[0].data} >/dev/null")
        await self.settle()

    async def before_forked_logs(self, how):
        """One branch is given up, so nothing that is played here is recorded."""
        [keeper], second, [behind] = self.cast()
        names = [f"branch{i}" for i in range(80)]

        async def write(nodes, tag, times):
            with self.stranger(f"brancher{tag}", nodes) as session:
                for _ in range(times):
                    answer = await self.insist(session, "step", tag=tag, plan={"writes": names}, hints=[])
            self.expect(f"the last write of the tag {tag}", answer["type"], "committed")

        async def silent():
            return [r["cell"] for r in (await self.status(keeper))["replicas"] or [{"cell": None}] if "differ at entry" not in (r.get("trouble") or "")]

        await self.cluster.etcd.stop()
        await self.isolate([behind])
        await asyncio.sleep(3)
        await self.take_snapshot(second)
        if "term" in how:
            await self.kill_these([keeper, second])
            keeper.start()
            second.start()
        await within(write([keeper], 2, 20), 60)
        await self.kill_these([second])
        roll_back(second)
        swap(second.memory, second.memory + ".old")
        await self.cut(self.across([keeper]))
        second.start()
        await within(write([second, behind], 4, 1000 if "late" in how else 40), 120 if "late" in how else 60)
        if "restart" in how or "reboot" in how:
            await self.kill_these([keeper])
            self.spoil(keeper, how)
            keeper.start()
            await asyncio.sleep(1)
        await self.cut([])
        self.cluster.etcd.start()
        await asyncio.sleep(10)
        self.expect(f"cells of {keeper.name} that report no fork", await self.eventually(20, silent), [])
        self.expect("`status` reports it", "differ at entry" in (await self.tool("status"))[1], True)
        await self.kill_these(self.nodes)
        for node in self.nodes:
            node.reboot()
            node.start()
        await asyncio.sleep(10)
        self.expect("and after a reboot", await self.eventually(20, silent), [])
        await self.kill_these([second, behind])
        for node in second, behind:
            self.spoil(node, "empty")
            node.start()
        await asyncio.sleep(9)
        status, said = await self.tool("recover", "--accept-data-loss")
        self.expect("the status of `recover`", status, 0)
        if status:
            self.say("it said", said)
            return await self.start_afresh()
        await self.settle()
        with self.stranger("auditor") as session:
            lists = [(await self.insist(session, "audit", name=name, page=0)).get("reply") for name in names]
        self.expect("lists that are not those of the old branch", [it for it in lists if it != [20, [2] * 20]][:3], [])

    async def forked_logs(self, how):
        """As in `resumed_snapshot --how unwitnessed`, two nodes go on without commits that the third has. With `term`, both branches are of one term.
        Before the third meets them it may `restart` or `reboot`, and if it is `late` their logs have moved on.
        It must say so, and keep them though all reboot. The operator then chooses its branch, which must be whole."""
        await self.must_go_on("the old branch was chosen")

    async def moved_and_back(self, how):
        """A node runs for a while on another machine. Then it is started on the first again, with the folder that it left there.
        In the control that machine has rebooted."""
        [slow], second, [behind] = self.cast()
        usual = second.command
        await self.kill_these([second])
        shutil.copytree(second.data, second.data + ".old")
        os.mkdir(second.memory + "/other")
        second.command = amended(usual, proof_dir=second.memory + "/other")
        second.start()
        await self.settle()
        await self.isolate([behind])
        await asyncio.sleep(1)
        with self.watching(f"with {behind.name} cut off"):
            await asyncio.sleep(1.5)
        await self.kill_these([second])
        second.command = usual
        self.spoil(second, "old, reboot" if how == "control" else "old")
        await self.cut(self.across([slow]))
        await self.start_proving(second, None)
        self.say(f"{second.name} has gone back, and says:", self.last_line(second, "proved to be current"))
        with self.watching(f"with {slow.name} cut off"):
            await asyncio.sleep(6)
        await self.cut([])

    def prepare_twin_elsewhere(self):
        self.cluster.spare = Node(100, self.options, os.path.dirname(self.nodes[0].disk))

    async def twin_elsewhere(self, how):
        """A paused node is taken for dead, and a copy of its folder is started on another machine. Then it wakes, without etcd, beside a node
        that is cut off from the rest, and players call on both sides. That node has been cut off for `long` or `briefly` before the pause,
        or only `later`. When the first process reaches etcd again, it must stop."""
        [steady], sleeper, [behind] = self.cast()
        twin = self.cluster.spare
        if how != "later":
            await self.isolate([behind], from_etcd=True)
            await asyncio.sleep(OFF_THE_ROLL if how == "long" else 1)
        sleeper.send(signal.SIGSTOP)
        await sleeper.drop(["ip saddr 192.0.2.0/25", "tcp sport 2379"])
        await asyncio.sleep(0.2)
        await shell(f"cp -a {sleeper.data} {twin.data}")
        twin.command = amended(twin.command, name=sleeper.name)
        self.nodes.append(twin)
        twin.start()
        if how == "briefly":
            await asyncio.sleep(OFF_THE_ROLL)
        else:
            await self.must_go_on(f"{sleeper.name} was started elsewhere")
        if how == "later":
            await within(self.is_ready(twin), 40)
        for node in self.nodes:
            others = [steady, twin] if node in (sleeper, behind) else [sleeper, behind]
            await node.drop([f"ip saddr {other.ip}" for other in others] + ["tcp sport 2379"] * (steady in others))
        sleeper.send(signal.SIGCONT)
        with self.watching(f"with {sleeper.name} awake beside {behind.name}"):
            await asyncio.sleep(10)
        process, sleeper.process = sleeper.process, None  # So that its end is not taken for a fault of its own.
        try:
            await self.cut([])
            self.expect("the first process has stopped within 30 s", await until(process.poll, 30), 1)
            self.say("it said", sleeper.last_words())
        finally:
            process.kill()
        await self.must_go_on("the links were back")
        await self.all_ready_for(2)
        await self.kill_these([steady])
        await self.must_go_on(f"{steady.name} was stopped")
        await self.bring_back([steady], any_disk=False)

    async def is_ready(self, node):
        while (await node.page("/readyz"))[0] != 200:
            await asyncio.sleep(0.2)

    async def two_empty_disks(self, how):
        """Needs --nodes 4. A node is drained while another hears no peer. Two disks are then emptied, so that the deaf node has
        the only data of some cell. That cell must refuse to go on. Then the real disks come back. In the control nobody is drained."""
        leaving, deaf, *others = self.pick(4)
        before = {r["cell"]: r["voters"] for r in (await self.status(deaf))["replicas"]}
        await self.isolate([deaf])
        drain = how != "control" and asyncio.create_task(self.tool("drain", leaving.name, seconds=100))
        changed, deadline = [], time.monotonic() + (60 if drain else 4)
        while not changed and time.monotonic() < deadline:
            await asyncio.sleep(0.2)
            now = {r["cell"]: r["voters"] for node in others for r in (await self.status(node))["replicas"]}
            changed = [(cell, before[cell], now[cell]) for cell in before if len(now.get(cell, [])) == 3 and set(now[cell]) != set(before[cell])]
        self.say(f"changes of voters that {deaf.name} has missed:", changed)
        with self.watching("before the loss"):
            await asyncio.sleep(2)
        founded = await self.empty_and_restore(others)
        for cell, _, voters in changed:
            if cell in founded:
                self.broken(f"cell {cell} went on, though two of its voters {voters} had empty disks")
        if drain:
            drain.cancel()
            await self.tool("drain", "--cancel", leaving.name)
        await self.settle()
        await asyncio.sleep(30)  # Timers that have waited may pause for so long.

    async def empty_and_restore(self, nodes):
        """Returns the cells that went on while the disks were empty."""
        await self.kill_these(nodes)
        marks = {node: os.path.getsize(node.log) for node in self.nodes}
        for node in nodes:
            os.rename(node.data, node.data + ".real")
            node.start()
        await self.cut([])
        with self.watching(f"with {[node.name for node in nodes]} empty"):
            await asyncio.sleep(15)
        logs = "".join(pathlib.Path(node.log).read_bytes()[mark:].decode() for node, mark in marks.items())
        founded = sorted({int(cell) for cell in re.findall(r"cell{id=(\d+)}: founded the cell", logs)})
        self.say("cells that were founded again:", founded)
        self.say("troubles:", {r["cell"]: r["trouble"] for status in (await self.statuses()).values() for r in status["replicas"] if r["trouble"]})
        self.say("not ready:", await self.cluster.ready(0))
        await self.kill_these(nodes)
        for node in nodes:
            shutil.rmtree(node.data)
            os.rename(node.data + ".real", node.data)
            node.start()
        return founded

    async def failed_sync(self, how):
        """One node's syncs fail, or with `hang` take 20 s. It must stop and say why, or at least hold nobody up."""
        for _ in range(3):
            await self.settle()
            [node], trouble = self.pick(1), "delay_enter=20s" if how == "hang" else "error=EIO"
            self.slow_syncs(node, trouble)
            process, node.process = node.process, None  # So that its end is not taken for a fault of its own.
            await asyncio.sleep(4)
            await self.must_go_on(f"the syncs of {node.name} got {trouble}")
            with self.watching("later"):
                await asyncio.sleep(8 if how == "hang" else 1)
            self.say(f"{node.name} has the status {process.poll()}:", node.last_words())
            if how != "hang" and (process.poll() in (None, 0) or not node.last_words()):
                self.broken("a node went on after a failed sync, or did not say why it stopped")
            process.kill()
            self.end_slow_syncs()
            await asyncio.to_thread(process.wait)
            node.start()

    async def first_machine(self, how):
        """One node leaves the roll. A second is started on another machine, with an empty folder, and holds a muster with the third.
        Then it goes back to its first machine, as the first node returns. In the control that machine has rebooted."""
        [away], mover, _ = self.cast()
        usual = mover.command
        await self.kill_these([away])
        await asyncio.sleep(OFF_THE_ROLL)
        await self.kill_these([mover])
        os.mkdir(mover.memory + "/other")
        mover.command = amended(usual, data=mover.data + ".other", proof_dir=mover.memory + "/other")
        mover.start()
        await self.must_go_on(f"{mover.name} moved to another machine")
        await self.settle()
        await asyncio.sleep(2)
        await self.kill_these([mover])
        mover.command = usual
        self.spoil(mover, "reboot" if how == "control" else "")
        mover.start()
        away.start()
        with self.watching(f"with {mover.name} on its first machine"):
            await asyncio.sleep(12)
        await self.must_go_on("all were back")

    async def forgotten_muster(self, how):
        """As `first_machine`, but the third node, which alone has the muster's commits, is paused before the others return, and etcd is `wiped`,
        or `restored` to before the muster. A restored etcd may be `cleared` of the cluster's keys. In the control etcd is unharmed."""
        [away], mover, [keeper] = self.cast()
        etcd, folder, usual = self.cluster.etcd, self.cluster.etcd.command[2], mover.command
        await self.kill_these([away])
        await asyncio.sleep(OFF_THE_ROLL)
        await self.kill_these([mover])
        etcd.send(signal.SIGSTOP)
        await shell(f"cp -a {folder} {folder}.old")
        etcd.send(signal.SIGCONT)
        os.mkdir(mover.memory + "/other")
        mover.command = amended(usual, data=mover.data + ".other", proof_dir=mover.memory + "/other")
        mover.start()
        await self.must_go_on(f"{mover.name} moved to another machine")
        await self.settle()
        await asyncio.sleep(2)
        keeper.send(signal.SIGSTOP)
        await self.kill_these([mover])
        if "wiped" in how:
            await self.wipe_etcd()
        elif "restored" in how:
            await etcd.stop()
            swap(folder, folder + ".old")
            etcd.start()
        if "cleared" in how:
            await asyncio.to_thread(clear_etcd)
        mover.command = usual
        mover.start()
        away.start()
        with self.watching(f"with {keeper.name} paused"):
            await asyncio.sleep(20)
        keeper.send(signal.SIGCONT)
        await self.must_go_on("all were back")

    async def hung_disk(self, how):
        """One node's disk hangs for 40 s. From 20 s on, the others must serve as they would if it were paused, and it must not be ready."""
        await within(asyncio.gather(*map(self.load_ballast, range(20))), 120)
        [node] = self.pick(1)
        node.may_fail = True
        self.slow_syncs(node, "delay_enter=60s")
        await asyncio.sleep(20)
        with self.watching(f"with the disk of {node.name} hung") as got:
            await self.goes_on("a disk hung")
            await asyncio.sleep(10)
            ready = (await node.page("/readyz"))[0] == 200
        self.expect("tasks that were unavailable, and whether it was ready", (got["rejected unavailable"], ready), (0, False))
        self.end_slow_syncs()
        await asyncio.sleep(3)

    async def late_rot(self, how):
        """Bytes rot deep in a node's largest file of objects, behind a good note. Tasks then read every list, also while that node
        leads. The judge allows it to stop once for that, and never to serve what is damaged."""
        await within(asyncio.gather(*map(self.load_ballast, range(20))), 120)
        [node] = self.pick(1)
        await node.stop()
        files = [path for path in pathlib.Path(node.data).glob("store/data/objects/**/*") if path.suffix in (".heads", ".bulks")]
        path = max(files, key=lambda path: path.stat().st_size)
        self.flip(node, path, path.stat().st_size // 3, self.rng)
        node.start()
        await self.settle()
        for other in self.nodes:
            if other is not node:
                await self.restart([other], 0)
                await self.settle()
        await asyncio.sleep(15)  # It is handed its cells again, one every five seconds.
        with self.workload.session("reader") as session:
            for at in range(0, BALLAST, 100):
                await session.call(**self.workload.step({"reads": [f"ballast{i}" for i in range(at, at + 100)]}))
        await asyncio.sleep(3)

    async def before_unread_rot(self, how):
        await within(asyncio.gather(*map(self.load_ballast, range(20))), 120)
        [node] = self.pick(1)
        await asyncio.sleep(10)
        await node.stop()
        node.start()
        start = time.monotonic()
        await self.settle()  # The scrub that follows a start has ended, so only the next can find the damage.
        files = [path for path in pathlib.Path(node.data).glob("store/data/objects/**/*") if path.suffix in (".heads", ".bulks")]
        path = max(files, key=lambda path: path.stat().st_size)
        self.flip(node, path, path.stat().st_size // 3, self.rng)
        process, node.process = node.process, None  # So that its end is not taken for a fault of its own.
        status, seconds = await until(process.poll, 660), time.monotonic() - start
        process.kill()
        self.say(f"after {seconds:.0f} s it has said:", node.last_words())
        self.expect("its status, and whether it names the file", (status, f"{path} fails" in node.last_words()), (1, True))
        if seconds < 590:
            self.record.add("stall", "something read the damage, so the scrub was not tried", seconds)
        await asyncio.to_thread(process.wait)
        node.start()
        await self.settle()
        self.expect("the damaged file was set aside", any(pathlib.Path(node.data).glob(f"store/damaged/**/{path.parent.name}/{path.name}")), True)

    async def unread_rot(self, how):
        """As `late_rot`, but nobody plays or reads for ten minutes. The scrub must then stop the node, which must set its data aside and catch up."""
        await self.must_go_on("the damage was found")

    async def hanging_disks(self, how):
        """A node's syncs hang for seconds at a time, while another hands its cells over or links flap. Give it a quick drift."""
        end = time.monotonic() + self.options.seconds
        while time.monotonic() < end:
            node, other = self.pick(2)
            node.may_fail = True
            self.slow_syncs(node, f"delay_enter={self.rng.choice([200, 1000, 3000])}ms")
            if self.choose("meanwhile", [True, False]):
                await asyncio.gather(other.stop(signal.SIGTERM), self.flapping())
                other.start()
            await self.wait(2, 4)
            self.end_slow_syncs()
            await self.goes_on("a disk hung")
            await self.settle()
