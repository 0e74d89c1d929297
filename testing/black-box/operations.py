"""What an operator does, right and wrong, and the faults that strike in the middle of it."""

import asyncio
import contextlib
import json
import os
import pathlib
import random
import shutil
import signal
import time

from cluster import HUB
from faults import Faults
from fleet import amended, credentials, run, until

OPERATIONS = "grow shrink swap roll bury haunt outstay second_thoughts mistakes renew".split()
GENTLE = "pause stutter split one_way partial flapping lossy".split()
BLOWS = GENTLE + "kill kill kill_all etcd_down majority_paused".split() + 2 * ["old_disk", "empty_disk", "forget_a_move"]
STORM = 18


def roll_back(node):
    shutil.rmtree(node.data)
    shutil.copytree(node.data + ".old", node.data)


class Operations(Faults):
    async def run(self, over):
        """Deals the operations from a shuffled deck until `over()`."""
        deck = []
        while not over():
            names = self.options.operations or OPERATIONS
            deck = deck or self.rng.sample(names, len(names))
            name = deck.pop()
            self.record.add("operation", name, [node.name for node in self.nodes])
            await self.back_up([n for n in self.nodes if not os.path.exists(n.data + ".old") or self.rng.random() < 0.6])
            await getattr(self, name)()

    async def amid(self, job, blows=None, least=0):
        """Faults strike until the job is done and `least` seconds are over, and then it is left in peace."""
        job, start = asyncio.ensure_future(job), time.monotonic()
        try:
            while (spent := time.monotonic() - start) < STORM and (spent < least or not job.done()):
                await self.wait(0.3, 3)
                await self.strike(self.rng.choice(blows or self.options.blows or BLOWS))
            await job
        finally:
            job.cancel()

    async def strike(self, name):
        commits = self.record.commits
        self.record.add("fault", name, None)
        await getattr(self, name)()
        self.record.add("healed", name, self.record.commits - commits)

    # The faults, changed so that they need no settled cluster.

    async def restart(self, nodes, most=3):
        number = self.rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGINT])
        rebooted = self.rebooting(nodes)

        async def bounce(node):
            async with node.down(number):
                if node in rebooted:
                    node.reboot()
                await self.wait(0, most)

        await asyncio.gather(*map(bounce, nodes))

    async def split(self):
        side = self.pick(self.rng.choice([1, (len(self.nodes) - 1) // 2]))
        await self.cut(self.across(side))
        self.record.add("split", [node.name for node in side], len(side) <= self.minority)
        await self.wait(2, 5)
        self.record.add("joined", None, None)
        await self.cut([])

    async def cut(self, pairs, match=""):
        await super().cut(pairs, match)
        await asyncio.gather(*(node.drop([]) for node in self.cluster.former))

    async def may_harm(self):
        """How many more disks may be harmed. A harmed one counts until its node has been ready, or is drained."""
        for node in list(self.nodes):
            if node.harmed and (await node.page("/readyz"))[0] == 200:
                node.harmed = False
        return self.minority - sum(node.harmed for node in self.nodes)

    async def movers(self):
        """The nodes that have a replica of a cell whose replicas are changing."""
        asked = random.choice(self.nodes)
        pages = await asyncio.gather(asked.ask("/map"), asked.ask("/status"))
        if any(code != 200 for code, _ in pages):
            return []
        plan, status = (json.loads(body) for _, body in pages)
        names = set()
        for replica in status["replicas"]:
            seats, voters = set(plan["cells"].get(str(replica["cell"]), {}).get("seats", [])), set(replica["voters"])
            if seats and voters and seats != voters:
                names.update(status["names"].get(str(number)) for number in seats | voters)
        return [node for node in self.nodes if node.name in names]

    async def harm_disks(self, harm, before=None):
        """Waits a little for replicas to move, and then aims at those."""
        if (count := await self.may_harm()) < 1:
            return await self.kill()
        deadline = time.monotonic() + 3
        while not (movers := await self.movers()) and time.monotonic() < deadline:
            await asyncio.sleep(0.05)
        choice = movers or self.nodes
        nodes = self.rng.sample(choice, min(count, len(choice)))
        if before:
            await before(nodes)
        if self.rng.random() < 0.5:
            await self.rng.choice([node for node in self.nodes if node not in nodes]).drop([f"ip saddr != {HUB}"])
            await self.wait(0.5, 2)
        for node in nodes:
            async with node.down():
                self.spoil(node, harm, bool(movers))
        await self.cut([])
        if self.rng.random() < 0.3:
            await self.wait(0, 1)
            await self.restart(self.pick(self.rng.choice([1, len(self.nodes)])), 1)

    async def forget_a_move(self):
        """One node hears no other while replicas move. Another then gets its disk from before that, and all may crash."""
        if await self.may_harm() < 1:
            return await self.kill()
        deadline = time.monotonic() + 5
        while not (movers := await self.movers()) and time.monotonic() < deadline:
            await asyncio.sleep(0.05)
        forgetful, behind = self.rng.sample(movers if len(movers) > 1 else self.nodes, 2)
        await behind.drop([f"ip saddr != {HUB}"])
        if self.rng.random() < 0.5:
            await self.back_up([forgetful])
        await self.wait(2, 6)
        async with forgetful.down():
            self.spoil(forgetful, roll_back, bool(movers))
            crashed = self.rng.choice([[], [behind], self.nodes])
            await asyncio.gather(self.restart(crashed, 1), self.cut([]))

    def spoil(self, node, harm, aimed):
        self.record.add("harm", node.name, {"moving": aimed, "draining": node.leaving})
        node.harmed = True
        for folder in (node.data, node.data + ".old"):
            os.makedirs(folder, exist_ok=True)
        harm(node)

    # The operations.

    def workers(self):
        return [node for node in self.nodes if not node.is_spare()]

    async def add(self, count, spares=True):
        for _ in range(count):
            node = await self.cluster.add(self.rng.choice([1, 2, 2, 3] + [0] * spares), self.rng.random() < 0.5)
            self.record.add("added", node.name, node.reborn)

    async def make_room(self):
        """Sees to it that a node can go, and returns those that may."""
        if len(self.workers()) <= self.options.replicas:
            await self.add(1, spares=False)
            await self.amid(asyncio.sleep(0), least=8)
        return self.rng.sample(self.nodes, min(self.rng.choice([1, 2]), len(self.workers()) - self.options.replicas))

    async def grow(self):
        if len(self.nodes) >= self.options.replicas + 3:
            return await self.shrink()
        await self.add(self.rng.choice([1, 2]))
        await self.amid(asyncio.sleep(0), least=STORM)

    async def shrink(self):
        await self.see_off(await self.make_room())

    async def swap(self):
        """A node is drained while the one that replaces it is still empty."""
        old = self.rng.choice(self.nodes)
        await self.add(1, spares=False)
        await self.see_off([old])

    async def see_off(self, nodes, blows=None):
        await self.amid(self.drain(nodes), blows)
        if not all(node.departed for node in nodes):
            await self.drain(nodes)  # One that lost its disk as it left has joined as new.
        for node in nodes:
            if not node.departed:
                self.record.add("stall", "a node was not drained", node.name)
                raise Stuck
            self.cluster.remove(node)
            self.record.add("drained", node.name, None)
            if self.rng.random() < 0.5 and os.path.exists(node.data + ".old/map.json") and not node.reborn:
                shutil.rmtree(node.data, ignore_errors=True)
                shutil.copytree(node.data + ".old", node.data)
            if os.path.exists(node.data + "/map.json"):
                self.refused("a drained node is started again", await run(node.command, 15), "drained")

    async def drain(self, nodes):
        """The command is interrupted, or refused while nodes are away, and then run again."""
        deadline, seconds = time.monotonic() + STORM + 120, self.rng.choice([2, 60])
        for node in nodes:
            node.leaving = True
        while time.monotonic() < deadline and (names := [node.name for node in nodes if not node.departed]):
            status, words = await self.cluster.tool("drain", *names, seconds=seconds)
            self.record.add("command", "drain", [status, words[-400:]])
            if status == 0:
                for node in nodes:
                    node.departed |= node.holds > 0 and node.buried
                await until(lambda: all(node.departed for node in nodes), 10)
                return
            seconds = 60
            await asyncio.sleep(1)

    async def second_thoughts(self):
        """A drain is called off, unless it was too quick."""
        node = (await self.make_room())[0]
        node.leaving = True
        await self.amid(self.cluster.tool("drain", node.name, seconds=self.rng.uniform(1, 8)))
        status, words = await self.cluster.tool("drain", "--cancel", node.name, seconds=30)
        self.record.add("command", "drain --cancel", [status, words[-400:]])
        await self.amid(asyncio.sleep(0), GENTLE + ["kill"], least=5)
        if status or node.departed:
            return await self.see_off([node])
        node.leaving = False

    async def bury(self):
        """A dead node is drained. Nothing crashes meanwhile, since that would need it back."""
        node = (await self.make_room())[0]
        if not await self.settle():
            raise Stuck
        async with node.down():
            node.buried = True
            await self.see_off([node], GENTLE)
            node.buried = False

    async def haunt(self):
        """While etcd is down, a drained node returns with a disk from before, and players call on it."""
        if not self.cluster.former:
            await self.shrink()
        ghost = self.cluster.former[-1]
        if not os.path.exists(ghost.data + ".old/map.json") or not await self.settle():
            return
        await self.cluster.etcd.stop()
        os.makedirs(ghost.data, exist_ok=True)
        roll_back(ghost)
        ghost.departed = False
        self.nodes.append(self.cluster.former.pop())
        ghost.start()
        await self.amid(asyncio.sleep(0), ["kill", "kill_all", "pause", "flapping"], least=7)
        self.cluster.etcd.start()
        if not await until(lambda: ghost.departed, 30):
            self.record.add("stall", "a drained node went on though etcd was back", ghost.name)
            raise Stuck
        self.cluster.remove(ghost)

    async def outstay(self):
        """A node stays away until its replicas are being rebuilt, and returns with its own disk or an old one."""
        await self.make_room()
        [node], old = self.pick(1), await self.may_harm() > 0 and self.rng.random() < 0.6
        async with node.down():
            await self.wait(7, 7)
            await self.amid(asyncio.sleep(0), GENTLE, least=self.rng.uniform(1, 5))
            if old:
                self.spoil(node, roll_back, bool(await self.movers()))
        await self.amid(asyncio.sleep(0), least=8)

    async def roll(self):
        """Each node is stopped with SIGTERM, and comes back as another build, perhaps with another share."""

        async def in_turn(build):
            for node in self.rng.sample(self.nodes, len(self.nodes)):
                if not await self.settle():
                    return
                start = time.monotonic()
                async with node.down(signal.SIGTERM) as status:
                    self.record.add("stopped", node.name, [status, time.monotonic() - start])
                    node.set(build=build)
                    if self.rng.random() < 0.3:
                        node.set(cells_per_node=self.rng.choice([1, 2, 3]))

        await self.amid(in_turn(f"build-{self.rng.randrange(10**6)}"))

    async def renew(self):
        """The authority is replaced, in the three steps of docs/operate/security.md."""
        if not self.options.secure:
            return
        ours, new = pathlib.Path(self.cluster.secrets), pathlib.Path(self.cluster.data, f"authority{time.monotonic()}")
        await self.cluster.certify(new, ours / "node.key")

        async def steps():
            both = (ours / "ca.pem").read_text() + (new / "ca.pem").read_text()
            for name, text in ("ca.pem", both), *((name, (new / name).read_text()) for name in ("node.pem", "ca.pem")):
                (ours / "next").write_text(text)
                (ours / "next").rename(ours / name)
                await asyncio.sleep(5)

        await self.amid(steps())

    def refused(self, name, outcome, reason=""):
        lines = [line for line in outcome[1].splitlines() if line.split()[1:2] not in (["INFO"], ["WARN"])]
        self.record.add("mistake", name, [outcome[0], reason, "\n".join(lines)[-900:]])

    async def mistakes(self):
        if not await self.settle():
            raise Stuck
        fleet, [node, other], stranger = self.cluster, self.pick(2), self.cluster.stranger
        too_many = [node.name for node in self.workers()[self.options.replicas - 1 :]]
        self.refused("too many are drained", await fleet.tool("drain", *too_many, seconds=15))
        self.refused("an unknown node is drained", await fleet.tool("drain", "nobody", seconds=15))
        self.refused("a backup goes into a full folder", await fleet.tool("backup", "--to", node.disk, seconds=15))
        self.refused("a second process takes a folder", await run(amended(stranger.command, data=node.data), 15))
        self.refused("another game joins", await run(amended(stranger.command, game="other"), 15), "game")
        unlocked = [word for word in stranger.command if word != "--insecure"]
        self.refused("a node has no locks", await run(unlocked, 15), "--insecure")
        await self.back_up([other])
        async with node.down():
            theirs = amended(node.command, data=other.data + ".old")
            self.refused("a node has another's folder", await run(theirs, 15))
            self.refused("a node is another game", await run(amended(node.command, game="other"), 15), "game")
            if "--await-restore" not in node.command:
                node.command.append("--await-restore")  # It counts only when a world is made.
        await self.settle()
        outcome = await fleet.tool("recover", "--lost", f"{node.name},{other.name}", "--accept-data-loss", seconds=30)
        self.record.add("command", "recover, with nothing lost", [outcome[0], outcome[1][-400:]])
        if self.options.secure:
            foreign = f"{fleet.data}/foreign{time.monotonic()}"
            await fleet.certify(foreign)
            self.refused("a node has a foreign authority", await run(amended(stranger.command, **credentials(foreign)), 15))
            for path in ("/map", "/world", "/api/object?key=list/boss"):
                for token in (None, "metrics.token"):
                    self.record.add("intrusion", path, (await other.ask(path, token))[0])
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(stranger.data)


class Stuck(Exception):
    """The cluster is in no state for more operations. Its world is still audited."""
