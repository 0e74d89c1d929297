"""The faults. Each stays within what docs/concepts/guarantees.md says is survived, and undoes itself."""

import asyncio
import os
import pathlib
import random
import shutil
import signal
import time

from cluster import HUB, Process, shell

NAMES = (
    "kill pause stutter kill_all empty_disk old_disk corrupt_disk split split one_way partial flapping lossy "
    "etcd_down majority_paused majority_killed overload flood runaway"
).split()
# These run only when asked for, as they are long, or stop nodes on purpose.
EXTRAS = (
    "long_partial long_one_way long_split long_majority_paused most_disks_empty twin full_disk "
    "damaged_map damaged_identity"
).split()


class Faults:
    def __init__(self, cluster, workload, record, options):
        self.cluster, self.nodes, self.workload, self.record = cluster, cluster.nodes, workload, record
        self.rng, self.options = random.Random(f"faults {options.seed}"), options
        self.minority = (options.replicas - 1) // 2
        self.power, self.no_reboots_until = random.Random(f"power {options.seed}"), 0

    async def run(self, over):
        """Deals the faults from a shuffled deck until `over()`."""
        deck = []
        await self.back_up(self.nodes)
        while not over():
            names = self.options.faults or NAMES
            deck = deck or self.rng.sample(names, len(names))
            name, commits = deck.pop(), self.record.commits
            self.record.add("fault", name, None)
            await getattr(self, name)()
            self.record.add("healed", name, self.record.commits - commits)
            await self.wait(0.2, 1.5)

    async def wait(self, least, most):
        await asyncio.sleep(self.rng.uniform(least, most))

    def pick(self, count):
        nodes = self.rng.sample(self.nodes, count)
        self.record.add("victims", None, [node.name for node in nodes])
        return nodes

    async def settle(self):
        late = await self.cluster.ready(40)
        if late:
            self.record.add("stall", "not ready 40 s after the last fault", late)
        return not late

    def rebooting(self, nodes):
        """Of the nodes that are stopped together, none, some or all lose their machine's memory too."""
        chance = self.power.choice([0, 0.5, 1, 1]) * (time.monotonic() > self.no_reboots_until)
        chosen = [node for node in nodes if self.power.random() < chance]
        self.record.add("reboots", None, [node.name for node in chosen])
        return chosen

    async def restart(self, nodes, most=3):
        number = self.rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])
        await asyncio.gather(*(node.stop(number) for node in nodes))
        for node in self.rebooting(nodes):
            node.reboot()
        for node in nodes:
            await self.wait(0, most / len(nodes))
            node.start()

    async def freeze(self, nodes, least, most):
        for node in nodes:
            node.send(signal.SIGSTOP)
        await self.wait(least, most)
        for node in nodes:
            node.send(signal.SIGCONT)

    async def kill(self):
        await self.restart(self.pick(self.minority))

    async def pause(self):
        await self.freeze(self.pick(self.minority), 1, 5)

    async def stutter(self):
        for _ in range(6):
            await self.freeze(self.pick(1), 0.01, 0.8)

    async def kill_all(self):
        for _ in range(self.rng.choice([1, 2])):
            await self.restart(self.pick(len(self.nodes)), 1)
            await self.wait(0.1, 1.5)

    async def majority_paused(self):
        await self.freeze(self.pick(self.minority + 1), 3, 7)

    async def majority_killed(self):
        await self.restart(self.pick(self.minority + 1), 7)

    async def back_up(self, nodes):
        for node in nodes:
            node.send(signal.SIGSTOP)
            await asyncio.sleep(0.1)
            await shell(f"rm -rf {node.data}.old; cp -a {node.data} {node.data}.old || true")
            node.send(signal.SIGCONT)
            if node.image:
                await shell(f"find {node.data}.old -exec sync {{}} + || true")

    async def harm_disks(self, harm, before=None):
        """Harms a minority of disks while all others are whole, and may crash others before they catch up."""
        if not await self.settle():
            return
        nodes = self.pick(self.minority)
        if before:
            await before(nodes)
        if self.rng.random() < 0.5:
            # Another node falls behind first, so that the harmed disk was needed for the last majority.
            behind = self.rng.choice([node for node in self.nodes if node not in nodes])
            await behind.drop([f"ip saddr != {HUB}"])
            await self.wait(1, 2)
        await asyncio.gather(*(node.stop() for node in nodes))
        for node in nodes:
            if self.power.random() < 0.25:
                node.reboot()
            harm(node)
            node.start()
        await self.cut([])
        if self.rng.random() < 0.5:
            await self.wait(0, 1)
            await self.restart(self.pick(self.rng.choice([1, len(self.nodes)])), 1)
        await self.settle()

    async def empty_disk(self):
        await self.harm_disks(lambda node: shutil.rmtree(node.data))

    async def old_disk(self):
        async def recent_copy(nodes):
            await self.back_up(nodes)
            await self.wait(0.5, 2)

        def restore(node):
            shutil.rmtree(node.data)
            shutil.copytree(node.data + ".old", node.data)

        await self.harm_disks(restore, self.rng.choice([None, recent_copy]))

    def flip(self, node, path, at, rng):
        self.record.add("damage", node.name, ["flip", str(path.relative_to(node.data)), at])
        with open(path, "r+b") as file:
            file.seek(at)
            file.write(noise := rng.randbytes(8))
        node.rot.append((path, at, noise))

    async def corrupt_disk(self):
        rng = random.Random(self.rng.random())

        def damage(node):
            files = sorted(p for p in pathlib.Path(node.data).rglob("*") if p.is_file() and p.stat().st_size)
            for path in rng.sample(files, min(len(files), rng.choice([1, 3, 8]))):
                used = len(path.read_bytes().rstrip(b"\0")) or 1  # A log has zeros ahead of its end.
                how, at = rng.choice(["flip", "flip", "cut", "remove"]), rng.randrange(used)
                if how == "flip":
                    self.flip(node, path, at, rng)
                    continue
                self.record.add("damage", node.name, [how, str(path.relative_to(node.data)), at])
                if how == "cut":
                    os.truncate(path, at)
                    node.rot.append((path, at, b""))
                else:
                    path.unlink()

        await self.harm_disks(damage)

    async def scramble(self, pattern):
        """Damages the files that fit `pattern`, which `corrupt_disk` hits only by chance."""
        rng = random.Random(self.rng.random())

        def damage(node):
            for path in sorted(pathlib.Path(node.data).glob(pattern)):
                old, how = path.read_bytes(), rng.choice(["noise", "cut", "digit"])
                digits = [at for at, byte in enumerate(old) if chr(byte) in "0123456789"]
                at = rng.choice(digits) if digits else 0
                self.record.add("damage", node.name, [how, str(path.relative_to(node.data)), at])
                if how == "digit" and digits:
                    path.write_bytes(old[:at] + bytes([old[at] ^ 1]) + old[at + 1 :])
                else:
                    path.write_bytes(old[:at] if how == "cut" else rng.randbytes(len(old)))

        await self.harm_disks(damage)

    async def damaged_map(self):
        await self.scramble("map.json")

    async def damaged_identity(self):
        await self.scramble("store/identity*")

    async def cut(self, pairs, match=""):
        """Each pair's second node stops hearing its first."""
        rules = {to: [f"ip saddr {source.ip} {match}" for source, b in pairs if b is to] for to in self.nodes}
        await asyncio.gather(*(node.drop(matches) for node, matches in rules.items()))

    def across(self, side):
        return [(a, b) for a in self.nodes for b in self.nodes if (a in side) != (b in side)]

    async def cut_for(self, pairs, least, most, match=""):
        await self.cut(pairs, match)
        await self.wait(least, most)
        await self.cut([])

    async def split(self, least=3, most=8):
        await self.settle()
        side = self.pick(self.rng.choice([1, (len(self.nodes) - 1) // 2]))
        await self.cut(self.across(side))
        self.record.add("split", [node.name for node in side], len(side) <= self.minority)
        await self.wait(least, most)
        self.record.add("joined", None, None)
        await self.cut([])

    async def one_way(self):
        side, end = self.pick(1), self.rng.randrange(2)
        pairs = [pair for pair in self.across(side) if pair[end] in side]
        await self.cut_for(pairs, 2, 4, self.rng.choice(["", "tcp dport 7003"]))

    async def partial(self):
        a, b = self.pick(2)
        await self.cut_for([(a, b), (b, a)], 3, 6)

    async def flapping(self):
        for _ in range(4):
            await self.cut_for(self.across(self.pick(1)), 0.1, 0.9)

    async def lossy(self):
        await self.cut_for(self.across(self.pick(2)), 2, 4, "numgen random mod 100 < 15")

    async def etcd_down(self):
        await self.cluster.etcd.stop()
        await self.kill()
        await self.wait(2, 3)
        self.cluster.etcd.start()

    async def during(self, jobs, meanwhile):
        tasks = [asyncio.create_task(job) for job in jobs]
        await self.wait(3, 4)
        await meanwhile()
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    async def overload(self):
        crowd = [self.workload.crowd_member(f"crowd{i}") for i in range(20)]
        await self.during(crowd, self.rng.choice([self.kill, self.pause]))

    async def flood(self):
        floods = [self.workload.flood(node, read) for node in self.pick(2) for read in (True, False)]
        await self.during(floods, lambda: self.wait(0, 1))

    async def runaway(self):
        await self.settle()
        await self.run_away()

    async def run_away(self):
        how = self.rng.choice(["loop", "block", "overflow", "abort", "exit"])
        try:
            answer = await asyncio.wait_for(self.workload.run_away(how), 40)
        except asyncio.TimeoutError:
            answer = {}
        named = any("runaway task `run_away`" in pathlib.Path(node.log).read_text() for node in self.nodes)
        if answer.get("code") != "runaway" or not named:
            self.record.add("stall", f"a runaway ({how}) was not rejected and named", answer)

    async def long_partial(self):
        a, b = self.pick(2)
        await self.cut_for([(a, b), (b, a)], 30, 30)
        await self.wait(5, 5)

    async def long_one_way(self):
        """One node can dial nobody, then nobody can dial it, and then the same for all its packets."""
        for match in ("tcp dport 7003", ""):
            for end in (0, 1):
                await self.settle()
                side = self.pick(1)
                await self.cut_for([pair for pair in self.across(side) if pair[end] in side], 12, 12, match)
                await self.wait(4, 4)

    async def long_split(self):
        await self.split(25, 25)

    async def long_majority_paused(self):
        """Hermits use nothing shared, so some of them should carry on if there are more nodes than replicas."""
        hermits = [self.workload.hermit(f"hermit{i}") for i in range(20)]
        await self.during(hermits, lambda: self.freeze(self.pick(self.minority + 1), 25, 25))

    async def most_disks_empty(self):
        """Cells must refuse to go on, and never start afresh. Then the real disks come back."""
        await self.settle()
        nodes = self.pick(self.rng.randint(self.minority + 1, self.options.replicas))
        await asyncio.gather(*(node.stop() for node in nodes))
        for node in nodes:
            os.rename(node.data, node.data + ".real")
            node.start()
        await self.wait(6, 8)
        self.record.add("note", "with most disks empty", await self.cluster.ready(0))
        await asyncio.gather(*(node.stop() for node in nodes))
        for node in nodes:
            shutil.rmtree(node.data)
            os.rename(node.data + ".real", node.data)
            node.start()
        await self.settle()

    async def twin(self):
        """A paused node is taken for dead and started again from a copy of its disk. Then it wakes."""
        await self.settle()
        [node] = self.pick(1)
        await self.back_up([node])
        node.send(signal.SIGSTOP)
        command = [word.replace(":700", ":701").replace(node.data, node.data + ".old") for word in node.command]
        twin = Process(node.name + "-twin", command, self.options.out)
        twin.start()
        try:
            await self.wait(1, 3)
            node.send(signal.SIGCONT)
            await self.wait(3, 4)
        finally:
            await twin.stop()
        await self.restart([node], 1)
        await self.settle()

    async def full_disk(self):
        nodes = self.pick(self.rng.choice([1, len(self.nodes)]))
        fillers = [pathlib.Path(node.data).with_name("filler") for node in nodes]
        for node in nodes:
            node.full = True
        await asyncio.gather(*(shell(f"cat /dev/zero >{filler} 2>/dev/null || true") for filler in fillers))
        await self.wait(3, 6)
        for filler in fillers:
            filler.unlink()
        await self.wait(2, 2)
        for node in nodes:
            node.full = False
        await self.settle()

    async def lose_node(self, over):
        """One node stays away, and others crash while its replicas are rebuilt. Returns it."""
        await self.settle()
        [lost] = self.pick(1)
        self.record.add("fault", "lose_node", None)
        await lost.stop()
        self.no_reboots_until = time.monotonic() + 20  # While it is on a roll, a reboot may need it back.
        self.nodes = [node for node in self.nodes if node is not lost]
        await self.wait(4, 12)
        while not over():
            await self.rng.choice([self.kill, self.kill, self.stutter, self.flapping, self.kill_all])()
            await self.wait(0.5, 4)
        return lost
