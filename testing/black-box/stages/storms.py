"""Faults that are aimed at the middle of a storm on one object, or of a cell's split."""

import asyncio
import collections
import contextlib
import json
import time

from stages.base import Stage

RAIDERS, GUESTS = 160, 90
SHAPES = ["boss", "twins", "wandering", "auction", "swamp", "edict"]
AIMED = ["kill", "pause", "stutter", "split", "one_way", "flapping", "kill_all"]


class Storms(Stage):
    target = None

    def pick(self, count):
        nodes = sorted(self.rng.sample(self.nodes, len(self.nodes)), key=lambda node: node is not self.target)[:count]
        self.record.add("victims", None, [node.name for node in nodes])
        return nodes

    async def strike(self, node, blows=AIMED):
        self.target, name, commits = node, self.choose("blow", self.options.faults or blows), self.record.commits
        self.record.add("fault", name, None)
        await getattr(self, name)()
        self.record.add("healed", name, self.record.commits - commits)

    @contextlib.asynccontextmanager
    async def playing(self, players):
        jobs = [asyncio.create_task(player) for player in players]
        yield
        for job in jobs:
            job.cancel()
        await asyncio.wait(jobs)

    def demand(self, counts, wanted):
        self.say("reached:", dict(counts))
        if missed := [what for what in wanted if not counts[what]]:
            self.record.add("stall", "the stage did not reach these", missed)

    async def holder(self, key):
        """The node whose cell has an object now, if the inspector can say."""
        code, body = await self.rng.choice(self.nodes).page(f"/api/object?key={key}")
        found = json.loads(body) if code == 200 else {}
        return next((node for node in self.nodes if found and node.name == (found["borrower"] or found["owner"])["node"]), None)

    async def strike_near(self, key, is_at_holder, counts):
        await self.count()
        holder = await self.holder(key)
        counts["faults at the holder" if is_at_holder else "faults elsewhere"] += bool(holder)
        await self.strike(holder if is_at_holder else self.rng.choice([node for node in self.nodes if node is not holder]))

    async def fast_storm(self, how):
        """Needs --chores horde. Faults strike the node that has its target, and the others."""
        counts, end = collections.Counter(), time.monotonic() + self.options.seconds
        await self.back_up(self.nodes)
        while time.monotonic() < end:
            await self.settle()
            await self.wait(1, 3)
            await self.strike_near("target/dragon", self.choose("at the holder", [True, False]), counts)
        self.demand(counts, ["faults at the holder", "faults elsewhere"])

    def hot_list(self, shape, size):
        return "lot" if shape == "auction" else f"{size}-{shape}{int(time.monotonic() / 2) % 4 * (shape == 'wandering')}"

    def raid(self, shape, size, me):
        rng, hot = self.workload.rng, self.hot_list(shape, size)
        plan = {"writes": [me, hot]}
        if (dice := rng.random()) < 0.12:
            mate = f"{size}-raider{rng.randrange(RAIDERS)}"
            plan = rng.choice([{"reads": [hot]}, {"reads": [mate, hot]}, {"writes": [me]}, {"writes": sorted({me, mate})}])
        elif shape == "twins":
            plan = {"writes": [me, *rng.choice([[hot], [f"{hot}b"], [hot, f"{hot}b"]])]}
        elif shape == "edict" and dice < 0.97:
            plan = {"reads": [hot], "writes": [me]}
        else:
            plan.update(outbid=shape == "auction", sleep_ms=2 * (shape == "swamp"))
        more = {"id": rng.randrange(10**6) if rng.random() < 0.5 else int(time.monotonic())} if "writes" in plan and rng.random() < 0.02 else {}
        return self.workload.step({**plan, "refuse": rng.random() < 0.02}, **more)

    async def storms(self, how):
        """160 raiders pipeline, repeat and race as the usual players do, and all need one list. Two faults strike in each storm: one at the node
        that has the list, and one at another, whose sessions are visiting it. Their lists are `small` in every other storm.

        In `twins` two lists are needed together and apart, and in `wandering` the list is another every 2 s. A bid in the `auction` also writes the
        last bidder's list. A `swamp` is far more than its list can take. An `edict` is read by all and written by a few."""
        counts, end = collections.Counter(), time.monotonic() + self.options.seconds
        await self.back_up(self.nodes)
        while time.monotonic() < end or not all(counts[shape] for shape in SHAPES):
            shape, size = self.choose("shape", SHAPES), self.choose("size", ["small", "large"])

            def choose(me, _room, shape=shape, size=size):
                return self.raid(shape, size, me)

            await self.settle()
            async with self.playing(self.workload.player(f"{size}-raider{i}", choose, (1, 1, 2, 6)) for i in range(RAIDERS)):
                with self.watching(f"of the {size} {shape}") as got:
                    for is_at_holder in self.rng.sample([True, False], 2):
                        await self.wait(1, 3)
                        await self.strike_near(f"list/{self.hot_list(shape, size)}", is_at_holder, counts)
                    await self.wait(1, 2)
            counts.update({shape: 1, "busy": got["busy"]})
        self.demand(counts, ["faults at the holder", "faults elsewhere", "busy"])

    async def working(self):
        """The node of each cell that works, or None unless every cell has a leader."""
        replicas = [(node, it) for node, status in (await self.statuses()).items() for it in status["replicas"]]
        leaders = {it["cell"]: (node, it["rests"]) for node, it in replicas if it["role"] == "leader"}
        if leaders.keys() == {it["cell"] for _, it in replicas}:
            return {cell: node for cell, (node, rests) in leaders.items() if not rests}

    async def working_when(self, fits):
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline:
            if (cells := await self.working()) and fits(cells):
                return cells
            await asyncio.sleep(0.03)

    async def cell_splits(self, how):
        """Needs --placement default and --players 0. Parties play gently, until one cell has them all. Then they rush, with slow handlers. Within 0.4 s
        of another cell's being called to work, a fault strikes its node or the first cell's. Likewise when they calm down, and a cell is told to rest."""
        rng, counts, end = self.workload.rng, collections.Counter(), time.monotonic() + self.options.seconds
        rush = asyncio.Event()

        async def guest(i):
            me, party = f"{'small-' * (i % 2)}guest{i}", f"party{i % 15}"
            with self.workload.session(me) as session:
                while True:
                    for _ in range(rng.choice([1, 1, 3]) if rush.is_set() else 1):
                        plan = {"writes": sorted([me, rng.choice([party] * 30 + ["boss", f"party{rng.randrange(15)}"])]), "reads": ["rules0"]}
                        session.submit(self.workload.step({**plan, "sleep_ms": 2 * rush.is_set(), "refuse": rng.random() < 0.02}))
                    while session.waiting():
                        await session.turn()
                    await asyncio.sleep(0 if rush.is_set() else rng.uniform(0.2, 0.8))

        async def strike_at_change(what, before, fits):
            if after := before and await self.working_when(fits):
                await self.wait(0, 0.4)
                cells = before.keys() ^ after.keys() if self.choose(f"side of {what}", [True, False]) else [min(before)]
                counts[what] += 1
                await self.strike({**before, **after}[self.rng.choice(sorted(cells))])
                await self.wait(1, 2)

        await self.back_up(self.nodes)
        async with self.playing(map(guest, range(GUESTS))):
            while time.monotonic() < end:
                await self.settle()
                packed = await self.working_when(lambda cells: len(cells) == 1)
                await self.wait(1, 2)
                rush.set()
                await strike_at_change("faults in a split", packed, lambda cells: len(cells) > 1)
                await self.settle()
                spread = await self.working_when(lambda cells: len(cells) > 1)
                rush.clear()
                await strike_at_change("faults in a gathering", spread, lambda cells, spread=spread: len(cells) < len(spread))
        self.demand(counts, ["faults in a split", "faults in a gathering"])
