"""Faults that each come with players of their own. They run only when asked for."""

import asyncio
import contextlib
import json
import random
import shutil
import signal
import time

from client import BROKEN, HANDSHAKE, Connection, frame, within
from faults import Faults

STRAINS = "auction slow_auction far_reads catch_up rude ragged throng hand_back trickle tide".split()
BALLAST = 8000
# These show whether a strain reached what it aims at.
COUNTERS = (
    "objects_followed snapshots_started snapshots_installed gateway_busy_late gateway_busy_out_of_turn "
    "leaderships_handed_over log_bytes alarm_sheets_filled musters_founded packets_off_the_roll "
    "requests_behind gateway_busy_from_cell gateway_busy_withheld gateway_moves_made "
    "remote_reads remote_reads_declined objects_asked_ahead spreads gatherings tasks_in_parallel tasks_conflicted tasks_travelled "
    "objects_found_warm departures_deferred"
).split()
# Each hides a task in frames that must not be taken for one.
BAD_FRAMES = [
    lambda task: bytes([0x81, 126]) + len(task).to_bytes(2, "big") + task,  # No mask.
    lambda task: frame(task, 0xC1),  # A reserved bit.
    lambda task: frame(task, 0x83),  # A reserved opcode.
    lambda task: frame(task, 0x80),  # The end of nothing.
    lambda task: frame(task, 0x01),  # No end.
    lambda task: frame(task[:9], 0x01) + frame(task[9:], 0x81),  # Two beginnings.
    lambda task: frame(task, 0x89),  # A long ping.
    lambda task: frame(task + b" ", 0x81)[:-1],  # A byte short.
    lambda task: frame(task + b" " * 300_000, 0x81),
    lambda task: frame(task, 0x01) + frame(b" " * 60_000, 0x00) * 5 + frame(b"", 0x80),
    lambda task: frame(b"", 0x88) + frame(task, 0x81),  # After the close.
]


class Strains(Faults):
    laden = False

    async def statuses(self):
        nodes = self.nodes
        pages = await asyncio.gather(*(node.page("/status") for node in nodes))
        return {node: json.loads(body) for node, (code, body) in zip(nodes, pages) if code == 200 and body.endswith("}")}

    async def count(self):
        for node, status in (await self.statuses()).items():
            self.record.add("counters", node.name, {name: status["counters"].get(name, 0) for name in COUNTERS})

    async def blow(self):
        await self.count()
        await self.rng.choice([self.kill, self.pause, self.stutter, self.flapping, self.split])()

    async def steady(self, me, depth, plan):
        with self.workload.session(me) as session:
            while True:
                while session.waiting() < depth:
                    session.submit(self.workload.step(plan()))
                await session.turn()

    async def auction(self):
        """Each bid also writes the last bidder's list. Ordinary players, some of whom bid, want those too."""
        rng = self.workload.rng

        def bidder(me):
            plan = {"writes": [me, "lot"], "outbid": True}
            return self.steady(me, rng.choice([1, 1, 3]), lambda: {**plan, "refuse": rng.random() < 0.05})

        def onlooker():
            return {"reads": [f"bidder{rng.randrange(40)}", rng.choice(["lot", "boss"])]}

        bidders = [f"bidder{i}" for i in range(40)] + [f"p{i}" for i in range(4)]
        await self.during([*map(bidder, bidders), self.steady("onlooker", 1, onlooker)], self.blow)

    async def slow_auction(self):
        """The same, with bids so far apart that the last bidder's list has gone home, and tasks announce themselves."""
        rng, gap = self.workload.rng, self.rng.choice([0.03, 0.06])

        async def bidder(me):
            with self.workload.session(me) as session:
                while True:
                    await asyncio.sleep(rng.uniform(0, 2 * 30 * gap))
                    await session.call(**self.workload.step({"writes": [me, "lot"], "outbid": True, "refuse": rng.random() < 0.05}))

        async def blows():
            await self.wait(2, 3)
            await self.blow()
            await self.blow()

        await self.during([bidder(f"bidder{i}") for i in range(30)], blows)

    def far_readers(self):
        """Loners each keep a list busy, so that it stays in their cell and is not copied. Strangers peek at those."""
        rng, tour = self.workload.rng, self.rng.randrange(10**6)
        loners = [f"loner{tour}-{i}" for i in range(20)]

        async def stranger(me):
            with self.workload.session(me) as session:
                depth = rng.choice([1, 1, 3])
                while True:
                    while session.waiting() < depth:
                        if rng.random() < 0.2:
                            session.submit(self.workload.step({"writes": [me]}))
                        plan = {"reads": [rng.choice(loners)], "refuse": rng.random() < 0.1}
                        session.submit({**self.workload.step(plan), "name": "peek"})
                    await session.turn()

        writers = [self.steady(me, 2, lambda me=me: {"writes": [me]}) for me in loners]
        return [*writers, *(stranger(f"stranger{tour}-{i}") for i in range(30))]

    async def far_reads(self):
        async def blows():
            for _ in range(3):
                await self.count()
                await self.rng.choice([self.kill, self.pause, self.stutter, self.flapping, self.split, self.one_way, self.partial])()

        await self.during(self.far_readers(), blows)

    async def load_ballast(self, part, count=BALLAST):
        with self.workload.session(f"loader{part}") as session:
            for i in range(part * 10, count, 200):
                await session.call(**self.workload.step({"writes": [f"ballast{i + j}" for j in range(10)]}))

    async def catch_up(self):
        """A disk is emptied in a larger world, and must be filled while writers go on. See `--snapshot-rate`."""
        if not self.laden:
            await within(asyncio.gather(*map(self.load_ballast, range(20))), 120)
            self.laden = True

        def writer(me):
            return self.steady(me, 8, lambda: {"writes": [f"{me}-{i}" for i in range(8)]})

        async def refill():
            if not await self.settle():
                return
            [node] = self.pick(1)
            await node.stop()
            shutil.rmtree(node.data)
            node.start()
            await self.count()
            await self.settle()
            await self.count()

        await self.during([writer(f"writer{i}") for i in range(12)], refill)

    async def boor(self, me, node):
        """Sends bursts of padded tasks whatever the answers, and then gives the session up."""
        rng = self.workload.rng
        while True:
            with self.workload.session(me) as session:
                session.nodes = [node]
                if not await session.connect():
                    continue
                link = session.link
                link.padding = rng.choice([0, 4000, 20_000])
                for _ in range(rng.randint(1, 3)):
                    for _ in range(250):
                        session.submit(self.workload.step({"writes": [me], "sleep_ms": rng.choice([0, 1])}))
                    for seq in range(session.ack + 1, session.last + 1):
                        session.send(seq, link)
                    await asyncio.sleep(rng.uniform(0.05, 0.5))
                    session.drain()
                await asyncio.sleep(1)

    async def rude(self):
        """Boors crowd one node, which then runs only in snatches, so that it is late in reading them."""
        [node] = self.pick(1)

        async def limp():
            for _ in range(12):
                node.send(signal.SIGSTOP)
                await self.wait(0.2, 0.25)
                node.send(signal.SIGCONT)
                time.sleep(self.rng.choice([0.003, 0.003, 0.02]))  # The event loop would oversleep.
            await self.blow()

        await self.during([self.boor(f"boor{i}", node) for i in range(10)], limp)

    async def trickler(self, me):
        """Sends each task before the last can have been answered. After `busy` it sends more, and may give the session up."""
        rng = self.workload.rng
        while True:
            with self.workload.session(me) as session:
                while not (session.refused and rng.random() < 0.5):
                    await session.turn()
                    for _ in range(rng.randint(2, 10) * (session.waiting() < 4)):
                        plan = {"writes": [me, rng.choice(["boss", f"room{rng.randrange(6)}", f"cold{rng.randrange(150)}"])]}
                        seq = session.submit(self.workload.step(rng.choice([plan, {"writes": [me]}, {"reads": [me]}])))
                        if session.link and session.sent == seq - 1:
                            session.sent = seq
                            session.send(seq)
                        await asyncio.sleep(rng.uniform(0, 0.003))
                    session.drain()
                if session.link:
                    session.send(session.submit(self.workload.step({"writes": [me]})))
                await asyncio.sleep(1)

    async def trickle(self):
        """Tasks follow each other to cells that slow handlers keep too busy to take them all, while two faults strike."""
        rng = self.workload.rng

        def hog(me):
            return self.steady(me, 2, lambda: {"writes": [me], "sleep_ms": rng.choice([1, 5, 30])})

        async def blows():
            await self.blow()
            await self.blow()

        hogs = [hog(f"hog{i}") for i in range(rng.choice([0, 30, 60]))]
        await self.during([*hogs, *(self.trickler(f"trickler{i}") for i in range(24))], blows)

    async def tide(self):
        """Parties with slow handlers come and go, so that packed cells split and gather. A fault strikes during each."""
        rng = self.workload.rng

        def guest(i):
            me, party = f"guest{i}", f"party{i % 12}"
            return self.steady(me, 1, lambda: {"writes": sorted([me, rng.choice([party] * 20 + ["boss"])]), "sleep_ms": 2})

        async def blow():
            await self.count()
            await self.rng.choice([self.blow, self.blow, self.kill_all])()

        guests = [asyncio.create_task(guest(i)) for i in range(36)]
        await self.wait(0.5, 3)
        await blow()
        await self.wait(2, 4)
        for task in guests:
            task.cancel()
        await asyncio.wait(guests)
        await self.wait(2, 6)
        await blow()
        await self.wait(3, 5)

    async def smuggle(self, disguise):
        """The task is not recorded, so the judge finds it in a list as one that nobody sent."""
        link = Connection(self.record, asyncio.Queue())
        with contextlib.closing(link), contextlib.suppress(*BROKEN):
            await link.dial(self.workload.rng.choice(self.nodes), "smuggler", None, read=False)
            await asyncio.sleep(0.2)
            task = {"type": "task", "seq": 1, **self.workload.step({"writes": ["smuggler"]})}
            link.writer.write(disguise(json.dumps(task).encode().ljust(200)))
            await asyncio.sleep(0.5)

    async def ragged(self):
        """All players send fragments, with pings between them, and others send bad frames."""

        async def probe():
            with self.workload.session("prober") as session:
                await session.call(**self.workload.step({"writes": ["prober"]}))
                while not (session.link and session.link.pongs):
                    await session.call(**self.workload.step({"writes": ["prober"]}))

        await self.settle()
        self.record.ragged = random.Random(self.rng.random())
        try:
            await within(probe(), 40)
        except asyncio.TimeoutError:
            self.record.add("stall", "fragments and pings were not answered", None)
        await self.during(map(self.smuggle, BAD_FRAMES * 3), self.blow)
        self.record.ragged = None

    async def throng(self):
        """Twice as many connections as a node may have files, half of them mute, while another node restarts."""
        await self.settle()
        node, other = self.pick(2)
        held, refused = [], 0

        async def squat(speaks):
            nonlocal refused
            while True:
                with contextlib.suppress(*BROKEN):
                    reader, writer = await within(asyncio.open_connection(node.ip, 7001), 5)
                    held.append(writer)
                    writer.write(HANDSHAKE if speaks else b"")
                    while data := await reader.read(4096):
                        refused += data.startswith(b"HTTP/1.1 503")
                    writer.transport.abort()
                await asyncio.sleep(1)

        async def meanwhile():
            await self.restart([other])
            await self.wait(3, 4)

        await self.during([squat(i % 2) for i in range(2 * self.options.open_files)], meanwhile)
        for writer in held:
            writer.transport.abort()
        self.record.add("counters", node.name, {"refused_with_503": refused})

    async def hand_back(self):
        """A node comes back, and another fault strikes just as it has been handed a cell."""
        await self.settle()
        [node] = self.pick(1)
        await node.stop()
        await self.wait(1, 2)
        node.start()
        with contextlib.suppress(asyncio.TimeoutError):
            async with asyncio.timeout(20):
                while '"role":"leader"' not in (await node.page("/status"))[1]:
                    await asyncio.sleep(0.02)
        await self.blow()
