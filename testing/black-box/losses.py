"""Faults around a node that is dead for good, around what a restart can prove, and around lost cells and links."""

import asyncio
import itertools
import json
import math
import os
import pathlib
import re
import shutil
import signal
import time

from client import within
from cluster import HUB, Process, shell
from fleet import amended, run
from operations import roll_back
from strains import Strains
from workload import RING_WITHIN, ROOMS, TIMER_PAUSE

LOSSES = "bereaved blackout window stale_roll relay churn fork rot mongrel deaf_twin lost_cells two_from_two resumed_machine".split()
# Twice the time in which docs/concepts/guarantees.md says that a dead node leaves the roll.
OFF_THE_ROLL = 12
# The words by which a replica shows journal/bugs/waits-after-a-wipe.md.
MAY_HAVE_MOVED = "may have been moved"


class Losses(Strains):
    def __init__(self, cluster, *more):
        super().__init__(cluster, *more)
        self.fresh, self.decks, self.spare = itertools.count(), {}, cluster.spare
        self.listings, self.reachable = [], list(self.nodes)

    def cast(self):
        """The nodes that will die, the one that is struck next, and the rest."""
        nodes = self.pick(len(self.nodes))
        return nodes[: self.minority], nodes[self.minority], nodes[self.minority + 1 :]

    def choose(self, what, choices):
        """Deals each choice once before any comes again."""
        deck = self.decks[what] = self.decks.get(what) or self.rng.sample(choices, len(choices))
        self.record.add("choice", what, deck[-1])
        return deck.pop()

    async def kill_these(self, nodes, number=signal.SIGKILL):
        await self.count()
        await asyncio.gather(*(node.stop(number) for node in nodes))

    async def isolate(self, nodes, from_etcd=False):
        await asyncio.gather(*(node.drop(["ip saddr 192.0.2.0/25"] + [f"ip saddr {HUB} tcp sport 2379"] * from_etcd) for node in nodes))

    async def goes_on(self, what):
        """Within 30 s, a new player must commit a task that needs so many new names that it needs every cell."""

        async def probe():
            with self.workload.session("prober") as session:
                names = [f"fresh{next(self.fresh)}" for _ in range(80)]
                while (await session.call(**self.workload.step({"writes": names})))["type"] != "committed":
                    await asyncio.sleep(0.1)

        start = time.monotonic()
        try:
            await within(probe(), 30)
            self.record.add("went_on", what, time.monotonic() - start)
        except asyncio.TimeoutError:
            pages = {node.name: await node.page("/status") for node in self.nodes if node.process}
            self.record.add("stall", f"the world did not go on: {what}", [await self.cluster.ready(0), pages])

    async def start_proving(self, node, wanted):
        """Starts a node, and notes whether it takes its disk for current."""
        node.start()
        for _ in range(100):
            await asyncio.sleep(0.05)
            log = pathlib.Path(node.log).read_bytes()[node.born_at :]
            if b"proved to be current" in log:
                return self.record.add("proof", node.name, [wanted, b"the disk is proved to be current" in log])

    def spoil(self, node, how):
        if "reboot" in how:
            node.reboot()
        if "old" in how:
            roll_back(node)
        if "empty" in how:
            shutil.rmtree(node.data)

    async def wipe_etcd(self):
        await self.cluster.etcd.stop()
        if os.path.exists(folder := self.cluster.etcd.command[2]):  # Since the last wipe it may not have lived to make one.
            shutil.rmtree(folder)
        self.cluster.etcd.start()

    async def bring_back(self, dead, any_disk=True, blank=None, were_struck=False):
        """`blank` is a node whose disk was emptied beside a wiped etcd, and the time at which that fault began."""
        any_disk = any_disk and await self.settle()
        self.cluster.etcd.start()
        for node in dead:
            self.spoil(node, self.rng.choice(["", "reboot"] + ["old", "empty"] * any_disk))
            node.start()
        if blank and (were_struck or any(node.rebooted_at > blank[1] for node in self.nodes if node is not blank[0])):
            await self.recover_if_asked(blank[0])
        await self.settle()

    async def recover_if_asked(self, blank):
        """With a wiped etcd, an empty disk and another's reboot or strike, a cell cannot tell that its replicas have not moved, and waits for an operator.
        It must say so, and have a replica on that `blank` node. Since a majority has its disks, the judge still allows nothing to be lost."""
        asked = 0
        for _ in range(30):
            if not await self.cluster.ready(1):
                return
            statuses = await self.statuses()
            cells, emptied = cells_asking(statuses), {replica["cell"] for replica in statuses.get(blank, {}).get("replicas", [])}
            asked = asked + 1 if cells and cells <= emptied else 0
            if asked > 7:  # `recover` leaves alone a cell that has had a leader in the last six seconds.
                return await self.run_recover()

    async def run_recover(self):
        cluster = ",".join(f"http://{node.ip}:7002" for node in self.nodes)
        status, said = await run([self.options.binary, "recover", "--cluster", cluster, "--accept-data-loss"], 60)
        self.record.add("stall" if status else "note", "a cell needed `recover`", [status, said[-500:]])

    async def settle(self):
        """A wait is a stall, and fails the run. If it is that of waits-after-a-wipe, the operator then does as docs/operate/recovery.md says,
        so that the audit can still show whether anything was lost."""
        if await super().settle():
            return True
        statuses = await self.statuses()
        cells, logs = cells_asking(statuses), "".join(node.life() for node in statuses)
        are_logged = all(re.search(rf"cell\{{id={cell}\}}: etcd may have lost data, .*{MAY_HAVE_MOVED}", logs) for cell in cells)
        if not cells or not are_logged or len(statuses) < len(self.nodes):
            return False
        self.record.add("open_bug", "waits-after-a-wipe", f"all nodes ran, and the cells {sorted(cells)} waited for `recover`")
        await self.run_recover()
        await self.goes_on("`recover`")
        await asyncio.sleep(TIMER_PAUSE)  # Any timer may have waited for those cells.
        return await super().settle()

    async def bereaved(self):
        """With a node dead, other processes end. The world goes on when they are back, even without etcd."""
        await self.settle()
        dead, second, rest = self.cast()
        if without_etcd := self.choose("without etcd", [True, False]):
            await self.cluster.etcd.stop()
        await self.kill_these(dead)
        await asyncio.sleep(self.rng.choice([0, 0, 1, 6]))
        for _ in range(3):
            how = self.choose("bereaved", ["SIGKILL", "SIGTERM", "SIGINT", "all", "runaway"])
            if how == "runaway":
                await self.run_away()
            else:
                nodes = [second, *rest] if how == "all" else [self.rng.choice([second, *rest])]
                await self.kill_these(nodes, getattr(signal, how, signal.SIGKILL))
                await asyncio.gather(*(self.start_proving(node, True) for node in nodes))
            await self.goes_on(f"a death, then {how}" + ", without etcd" * without_etcd)
        await self.bring_back(dead)

    async def share_a_cell(self, dead, struck):
        """Whether some cell has no majority without these nodes, and still has a dead one, by any running node's map or replica."""
        groups = []
        for node, status in (await self.statuses()).items():
            groups += [(status["names"], replica["voters"]) for replica in status["replicas"]]
            if (page := await node.page("/map"))[0] == 200:
                groups += [(status["names"], cell["seats"] + cell["leaving"]) for cell in json.loads(page[1])["cells"].values()]
        groups = [{names.get(str(number)) for number in numbers} for names, numbers in groups]
        dead, struck = ({node.name for node in nodes} for nodes in (dead, struck))
        return not groups or any(group & dead and len(group & (dead | struck)) * 2 >= len(group) for group in groups)

    async def blackout(self):
        """A node has been dead for some seconds. Then machines reboot, or one loses its disk, and etcd may fail too."""
        await self.settle()
        dead, second, rest = self.cast()
        await self.back_up([second])
        await self.kill_these(dead)
        await asyncio.sleep(OFF_THE_ROLL)
        for _ in range(2):
            began = time.monotonic()
            how = self.choose("blackout", ["reboot", "all reboot", "old", "empty", "old, all reboot"])
            etcd = self.choose("etcd", ["up", "up", "late", "wiped"])
            if etcd != "up":
                await self.cluster.etcd.stop()
            others = rest if "all" in how else []
            may_wait = await self.share_a_cell(dead, [second, *others])
            await self.kill_these([second, *others])
            self.spoil(second, how)
            for node in others:
                node.reboot()
            await asyncio.gather(*(self.start_proving(node, False) for node in [second, *others]))
            if etcd != "up":
                await self.wait(1, 4)
                await self.wipe_etcd() if etcd == "wiped" else self.cluster.etcd.start()
            if etcd != "up":
                # Nothing now shows that the dead node has no later commits, as it has in the stage `old_etcd`. So the world may wait for it.
                # An etcd that has restarted looks like one that was restored.
                if not may_wait:
                    await self.goes_on(f"a death, later {how}, etcd {etcd}, and no cell has both")
                await asyncio.sleep(OFF_THE_ROLL)
                await self.bring_back(dead, any_disk=False, blank=may_wait and how == "empty" and (second, began), were_struck=True)
                return await self.goes_on(f"a death, later {how}, etcd {etcd}, and the dead are back")
            await self.goes_on(f"a death, later {how}, etcd {etcd}")
            if not await self.settle():
                break
        await self.bring_back(dead)

    async def window(self):
        """Only two have the last commits. One dies, and the other forgets them. Nothing may be lost."""
        await self.settle()
        dead, second, rest = self.cast()
        await self.back_up([second])
        await self.isolate(rest, from_etcd=(seconds := self.choose("behind for", [1, 3, 6, 7, 10])) > 3)
        await self.wait(seconds, seconds + 1)
        await self.kill_these([*dead, second])
        began = time.monotonic()
        self.spoil(second, how := self.choose("window", ["old", "old, reboot", "empty"]))
        if wiped := self.choose("window's etcd", ["up", "up", "wiped"]) == "wiped" and seconds <= 3:
            await self.wipe_etcd()  # No roll has changed yet, so no map is old.
        second.start()
        await self.cut([])
        if self.rng.random() < 0.5:
            await self.restart(rest, 1)
        await self.wait(8, OFF_THE_ROLL)
        await self.bring_back(dead, any_disk=False, blank=wiped and how == "empty" and (second, began))

    async def stale_roll(self):
        """As `window`, but the old disk, and perhaps etcd, are from a time when the node that dies was off the roll."""
        await self.settle()
        dead, second, rest = self.cast()
        etcd, folder = self.cluster.etcd, self.cluster.etcd.command[2]

        async def rewind():
            await etcd.stop()
            swap(folder, folder + ".old")
            etcd.start()

        await self.kill_these(dead)
        await asyncio.sleep(OFF_THE_ROLL)
        await self.back_up([second])
        etcd.send(signal.SIGSTOP)
        await shell(f"rm -rf {folder}.old; cp -a {folder} {folder}.old")
        etcd.send(signal.SIGCONT)
        await self.bring_back(dead, any_disk=False)
        await asyncio.sleep(2)
        if (how := self.choose("stale_roll", ["rewound before", "rewound", "wiped", "up"])) == "rewound before":
            await rewind()
            await self.wait(0, 4)
        await self.isolate(rest)
        await self.wait(1.5, 2)
        if how in ("rewound", "wiped"):
            await etcd.stop()
        await self.kill_these([*dead, second])
        self.spoil(second, "old")
        second.start()
        await self.cut([])
        await self.restart(rest * self.rng.randrange(2), 1)
        await self.wait(1, 2)
        if how in ("rewound", "wiped"):
            await (rewind() if how == "rewound" else self.wipe_etcd())
        await self.wait(10, 10)
        await self.bring_back(dead, any_disk=False)

    async def rot(self):
        """Stored objects are damaged behind a good note, always on one node, as nobody can tell when it is whole again."""
        await self.settle()
        node, rng = self.nodes[0], self.power
        await node.stop()
        for path in sorted(pathlib.Path(node.data).glob("store/data/objects/*.heads"), key=os.path.getmtime)[-1:]:
            self.flip(node, path, rng.randrange(1 + path.stat().st_size // 2), rng)
        node.start()
        await self.wait(1, 2)
        await self.restart([self.rng.choice(self.nodes[1:])], 4)
        await self.wait(6, 8)

    async def mongrel(self):
        """As `window`, but the note and most of the folder are current, and only one part is old or damaged."""
        await self.settle()
        node, dead, rest = self.nodes[0], self.nodes[1 : 1 + self.minority], self.nodes[1 + self.minority :]
        how = self.choose("mongrel", list(MONGRELS))
        await self.back_up([node])
        await self.wait(0, 2)
        await self.isolate(rest)
        await self.wait(1, 2)
        await self.kill_these([node, *dead])
        MONGRELS[how](pathlib.Path(node.data, "store/data"), pathlib.Path(node.data + ".old", "store/data"), self.power)
        await self.cut([])
        await self.start_proving(node, None)
        await self.wait(4, 4)
        await self.bring_back(dead, any_disk=False)

    async def relay(self):
        """A node that has left the roll returns just as another dies. Later the third forgets, and they swap again."""
        await self.settle()
        dead, second, rest = self.cast()
        away, how = dead[0], self.choose("relay", ["killed", "paused", "cut off"])
        await self.back_up(rest)
        if how == "killed":
            await self.kill_these(dead)
        elif how == "paused":
            away.send(signal.SIGSTOP)
        else:
            await self.isolate([away], from_etcd=True)
        await self.wait(6, OFF_THE_ROLL)
        if etcd_late := self.choose("relay's etcd is late", [False, False, True]):
            self.cluster.etcd.send(signal.SIGSTOP)  # After a restart it might have been restored, and the cell would wait for the dead node.

        async def returns():
            await self.wait(0, 0.6)
            away.start()
            away.send(signal.SIGCONT)
            await self.cut([])

        async def dies():
            await self.wait(0, 0.6)
            await second.stop()

        await asyncio.gather(returns(), dies())
        await asyncio.sleep(2 * etcd_late)
        self.cluster.etcd.send(signal.SIGCONT)
        await self.goes_on(f"a node that was {how} returns as another dies")
        if await self.settle():
            await self.kill_these([away, rest[0]])
            self.spoil(rest[0], "old")
            rest[0].start()
            second.start()
            await self.wait(3, 8)
        await self.bring_back([node for node in self.nodes if not node.process], any_disk=False)

    async def churn(self):
        """Deaths, returns, reboots, cuts and etcd's failures in any order. Only a minority of disks is ever harmed."""
        await self.settle()
        await self.with_outages(self.churn_nodes)

    async def churn_nodes(self):
        harmed, wiped, etcd = set(), False, self.cluster.etcd
        for _ in range(14):
            harmed = {node for node in harmed if not node.process or (await node.page("/readyz"))[0] != 200}
            node, how = self.rng.choice(self.nodes), self.rng.choice("die die return return return return reboot old old empty cut join etcd wipe copy".split())
            down = [node for node in self.nodes if not node.process]
            self.record.add("choice", "churn", [how, node.name])
            if how == "return" or len(down) > self.minority and self.rng.random() < 0.7:
                etcd.start()
                for node in self.rng.sample(down, min(1, len(down))):
                    node.start()
            elif how == "die":
                await node.stop()
            elif how == "reboot" or how in ("old", "empty") and not wiped and len(harmed | {node}) <= self.minority:
                await node.stop()
                os.makedirs(node.data, exist_ok=True)
                self.spoil(node, how)
                harmed |= {node} if how != "reboot" else set()
                node.start()
            elif how == "cut":
                await self.cut([])
                await self.isolate([node], self.rng.random() < 0.5)
            elif how == "join":
                await self.cut([])
            elif how == "etcd":
                await etcd.stop()
            elif how == "wipe" and not harmed:
                wiped = True
                await self.wipe_etcd()
            elif how == "copy":
                await self.back_up([node])
            await asyncio.sleep(self.rng.choice([0, 0.1, 0.5, 1, 2, 4, 7]))
        await self.cut([])
        await self.bring_back([node for node in self.nodes if not node.process], any_disk=False)
        await self.goes_on("churn")

    async def fork(self):
        """A node stops cleanly or not, lives another life, and returns to the folder that it left. That one is old now."""
        await self.settle()
        dead, second, rest = self.cast()
        how = self.choose("fork", ["copy", "other path", "empty", "no proof", "other machine", "rebooted", "to and fro"])
        usual, aside = second.command, second.data + ".aside"
        await self.kill_these([second], self.rng.choice([signal.SIGKILL, signal.SIGTERM]))
        shutil.copytree(second.data, aside)
        os.makedirs(second.memory + "/other", exist_ok=True)
        second.command = {
            "other path": amended(usual, data=aside),
            "no proof": [*usual, "--no-proof"],
            "other machine": amended(usual, proof_dir=second.memory + "/other"),
        }.get(how, usual)
        self.spoil(second, how)
        second.start()
        await self.settle()
        await self.isolate(rest)
        await self.wait(1.5, 2.5)
        await self.kill_these([second, *dead])
        if how != "other path":
            swap(second.data, aside)
        second.command = [*usual, "--no-proof"] if how == "other machine" else usual
        await self.cut([])
        await self.start_proving(second, False)
        second.command = usual
        await self.wait(2, 3)
        if how in ("to and fro", "other machine"):
            await second.stop()
            if how == "to and fro":
                swap(second.data, aside)
            second.start()
            await self.wait(2, 3)
        shutil.rmtree(aside)
        await self.bring_back(dead, any_disk=False)

    async def deaf_twin(self):
        """Like `twin`, but the first process cannot hear from etcd that its name is taken, and each is heard by one side."""
        await self.settle()
        dead, second, rest = self.cast()
        no_etcd = f"ip daddr {second.ip} tcp sport 2379"
        await second.drop([no_etcd, *(f"ip saddr {node.ip} ip daddr {second.ip}" for node in rest)])
        second.send(signal.SIGSTOP)
        await asyncio.sleep(0.2)
        shutil.rmtree(second.data + ".twin", ignore_errors=True)
        shutil.copytree(second.data, second.data + ".twin")
        command = [word.replace(second.data, second.data + ".twin").replace(second.ip + ":", self.spare.ip + ":") for word in second.command]
        command[: len(second.enter.split())] = self.spare.enter.split()
        await self.spare.drop([f"ip saddr {node.ip}" for node in [second, *dead]])
        for node in dead:
            await node.drop([f"ip saddr {other.ip}" for other in [self.spare, *rest]] + ["tcp sport 2379"])
        twin = Process(second.name + "-twin", command, self.options.out)
        twin.start()
        try:
            await self.wait(1, 2)
            second.send(signal.SIGCONT)
            await self.wait(6, 8)
        finally:
            await twin.stop()
        await second.stop()
        await self.cut([])
        second.start()
        await self.settle()

    async def resumed_machine(self):
        """The note goes back together with the disk, while another node is behind and the third is slow."""
        await self.settle()
        dead, second, rest = self.cast()
        await self.kill_these([second])
        await self.back_up([second])
        notes = {path: path.read_bytes() for path in pathlib.Path(second.memory).rglob("*") if path.is_file()}
        second.start()
        await self.settle()
        await self.isolate(rest)
        await self.wait(2, 2)
        await self.kill_these([second])
        roll_back(second)
        for path, note in notes.items():
            path.write_bytes(note)
        await self.cut(self.across(dead))
        await self.start_proving(second, None)
        await self.wait(4, 4)
        await self.cut([])
        await self.settle()

    async def timed(self, kind, me, plan, pause=0.05):
        """One task at a time, so that each one's wait is its own. It includes the time to connect, so the session does not call on
        nodes that we have paused or killed: each try at a paused one would add the client's own 2 s."""
        with self.workload.session(me) as session:
            session.nodes = self.reachable
            while True:
                start = time.monotonic()
                answer = await session.call(**self.workload.step(plan()))
                self.record.add("timed", kind, [time.monotonic() - start, answer.get("code"), me])
                await asyncio.sleep(pause)

    async def with_outages(self, fault):
        """Runs a fault that may lose cells at any time. Only while one has no leader is `stuck` asked which timers wait for it."""
        cells = {replica["cell"] for status in (await self.statuses()).values() for replica in status["replicas"]}
        over, outages = asyncio.Future(), []

        async def watch():
            outage = None
            while True:
                statuses, now = await self.statuses(), time.monotonic() - self.record.start
                if cells - {replica["cell"] for status in statuses.values() for replica in status["replicas"] if replica["role"] == "leader"}:
                    if not outage:
                        outages.append(outage := Outage(now, outages))
                    outage.end = now
                    if statuses:
                        self.listings.append(asyncio.create_task(self.note_waiting(0, list(statuses), over, outage.known, outage.pause)))
                else:
                    outage = None
                await asyncio.sleep(0.5)

        watcher = asyncio.create_task(watch())
        await fault()
        watcher.cancel()
        over.set_result(outages[-1].end if outages else None)

    async def note_waiting(self, delay, nodes, back, known, pause=lambda waited: TIMER_PAUSE):
        """Notes the players' timers that are listed as waiting for a lost cell, and when the `pause` of each ends. They are looked into once it is `back`."""
        await asyncio.sleep(delay)
        cluster = ",".join(f"http://{node.ip}:7002" for node in nodes)
        _, said = await run([self.options.binary, "stuck", "--json", "--cluster", cluster], 30)
        rows = json.JSONDecoder().raw_decode(said)[0]["stuck"] if said.startswith("{") else []
        reasons = {row["anchor"]: row["why"] for row in rows if row["task"] in ("fire", "(unknown)") and "cannot be reached" in row["why"]}
        since = await back
        keys = reasons.keys() - known
        known |= keys
        for key in keys:
            while (page := await nodes[0].page(f"/api/object?key={key}"))[0] != 200:
                await asyncio.sleep(0.1)
            if (stored := json.loads(page[1])["stored"]) and stored["value"].get("name") == "fire":
                waited = time.time() - (time.monotonic() - self.record.start - since) - stored["value"]["args"]["due_ms"] / 1000
                if waited > 0 and is_needed(key, stored["value"], reasons[key]):
                    self.record.add("waited", stored["value"]["args"]["tag"], end := since + pause(waited))
                    self.workload.pauses_end.add(self.record.start + end)
                    self.workload.timers_waited = True
                else:
                    self.record.add("broken", "a timer was listed as waiting for what it did not need", [reasons[key], stored["value"]])

    async def majority_of_a_cell(self):
        plan = json.loads((await self.nodes[0].page("/map"))[1])
        seats = self.rng.choice(sorted(cell["seats"] for cell in plan["cells"].values()))
        names = [node["profile"]["name"] for node in plan["nodes"] if node["id"] in seats[: self.minority + 1]]
        return [node for node in self.nodes if node.name in names]

    async def lost_cells(self):
        """A majority of some cells dies. Hermits use one list each, and explorers ask for names whose home may be lost.

        Each page that a hermit fills has a new name, so in time they may all need a lost cell. Lodgers are hermits too slow to fill
        a page, and settlers make a new list each time. Some of both must commit."""
        await self.settle()
        nodes, tour = await self.majority_of_a_cell(), next(self.fresh)
        hermits = [self.timed("hermit", me, lambda me=me: {"writes": [me]}) for me in (f"hermit{tour}-{i}" for i in range(16))]
        explorers = [self.timed("explorer", f"explorer{i}", lambda: {"reads": [f"far{next(self.fresh)}"]}) for i in range(16)]
        lodgers = [self.timed("lodger", me, lambda me=me: {"writes": [me]}, 0.75) for me in (f"lodger{tour}-{i}" for i in range(16))]
        settlers = [self.timed("settler", f"settler{i}", lambda: {"writes": [f"plot{next(self.fresh)}"]}, 0.5) for i in range(16)]

        async def outage():
            pause = self.choose("lost cells are paused", [False, True])
            self.reachable[:] = [node for node in self.nodes if node not in nodes]
            for node in nodes:
                node.send(signal.SIGSTOP) if pause else await node.stop()
            others, back, known = [node for node in self.nodes if node not in nodes], asyncio.Future(), set()
            self.listings += [asyncio.create_task(self.note_waiting(delay, others, back, known)) for delay in range(1, 17) if others]
            await asyncio.sleep(6)
            self.record.add("measuring", "lost_cells", None)
            await asyncio.sleep(10)
            self.record.add("measured", "lost_cells", None)
            for node in nodes:
                node.start()
                node.send(signal.SIGCONT)
            self.reachable[:] = self.nodes
            await self.goes_on("lost cells are back")
            back.set_result(time.monotonic() - self.record.start)

        await self.during(hermits + explorers + lodgers + settlers, outage)

    async def two_from_two(self):
        """Of five nodes, two are cut from two others, both ways or one, and only the fifth joins them."""
        await self.settle()
        a, b, c, d = self.pick(4)
        pairs = list(itertools.product([a, b], [c, d]))
        pairs += [(to, source) for source, to in pairs] * self.choose("both ways", [True, True, False])
        plans = [lambda: {"writes": ["boss"], "reads": [f"far{next(self.fresh)}"]}] * 12

        async def outage():
            self.record.add("measuring", "two_from_two", None)
            await self.cut_for(pairs, 10, 10)
            await self.wait(3, 3)
            self.record.add("measured", "two_from_two", None)

        await self.during([self.timed("crosser", f"crosser{i}", plan) for i, plan in enumerate(plans)], outage)


def cells_asking(statuses):
    """The cells which say that a replica may have been moved, unless another has no leader either: `recover` would also end a stall of another kind."""
    replicas = [replica for status in statuses.values() for replica in status["replicas"]]
    leaderless = {it["cell"] for it in replicas} - {it["cell"] for it in replicas if it["role"] == "leader"}
    asking = {it["cell"] for it in replicas if MAY_HAVE_MOVED in (it["trouble"] or "")}
    return asking if leaderless <= asking else set()


class Outage:
    """A stretch in which some cell was always seen without a leader, among `all` those of a fault."""

    def __init__(self, start, all):
        self.start, self.end, self.all, self.known = start, start, all, set()

    def pause(self, waited):
        """When the pause of a timer that it has held up ends. That and `waited` count from the end of the last outage.
        A later outage draws the pause out only if it began before the timer had to ring."""
        due, until = self.all[-1].end - waited, self.end
        for it in self.all:
            if self.start <= it.start < until + RING_WITHIN:
                until = it.end + pause_after(max(0, it.end - due))
        return until - self.all[-1].end


def pause_after(waited):
    """The longest that a timer pauses when it has been overdue for so long. Its pauses double, with a quarter of jitter, and a try may take 2 s."""
    return min(TIMER_PAUSE, math.ceil(2 + 1.25 * waited))


def is_needed(key, timer, why):
    """`stuck` is believed only of a timer that needs the object which it names."""
    me, room = re.escape(timer["caller"]), timer["args"]["tag"] // 2 % ROOMS
    needs = rf"{re.escape(key)}|\$usage/{me}|list/(fired-{me}|room{room})|page/(fired-{me}|room{room})\.\d+"
    return re.fullmatch(f"({needs}) cannot be reached", why)


def swap(a, b):
    os.rename(a, a + ".swap")
    os.rename(b, a)
    os.rename(a + ".swap", b)


def replace(new, old):
    shutil.rmtree(new)
    shutil.copytree(old, new)


def logs(data):
    return sorted(data.glob("log/*.raftlog"))


def blot(path, back, length):
    """Writes zeroes, beginning so far back from the last byte that is not zero."""
    end = len(path.read_bytes().rstrip(b"\0"))
    with open(path, "r+b") as file:
        file.seek(max(0, end - back))
        file.write(bytes(min(length, end)))


MONGRELS = {
    "old objects": lambda data, old, rng: replace(data / "objects", old / "objects"),
    "old log": lambda data, old, rng: replace(data / "log", old / "log"),
    "no last log": lambda data, old, rng: logs(data)[-1].unlink(),
    "no first log": lambda data, old, rng: logs(data)[0].unlink(),
    "log's end lost": lambda data, old, rng: blot(logs(data)[-1], *[rng.choice([300, 20_000])] * 2),
    "hole in the log": lambda data, old, rng: blot(logs(data)[-1], rng.randrange(1000, 50_000), 64),
    "manifest's end lost": lambda data, old, rng: blot(data / "objects/manifest", *[rng.choice([8, 300])] * 2),
    "hole in the manifest": lambda data, old, rng: blot(data / "objects/manifest", rng.randrange(64, 1000), 64),
}
