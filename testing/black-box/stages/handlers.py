"""Handlers that keep to docs/game/handlers.md in unusual ways, and some that do not. testing/black-box/game/src/corners.rs has them."""

import asyncio
import collections
import time

from run import finishes
from stages.base import Stage


class Handlers(Stage):
    async def taken_name(self, how):
        """Players found a clan again under its own vassal. Its name is taken, also when it is on disk or in another cell. A handler
        that was let go on would find a circle of lieges, and loop."""
        with self.stranger("herald") as session:
            for i in range(20):
                await self.insist(session, "found_clan", name=f"elder{i}", liege=None)
                await self.insist(session, "found_clan", name=f"vassal{i}", liege=f"elder{i}")
        await self.kill_all()
        await self.settle()
        got = collections.Counter()
        for i in range(20):
            with self.stranger(f"usurper{i}") as session:
                got[(await self.insist(session, "found_clan", name=f"elder{i}", liege=f"vassal{i}")).get("code")] += 1
                got[(await self.insist(session, "found_clan", name=f"squire{i}", liege=f"vassal{i}")).get("reply", "refused")] += 1
        self.expect("taken names, and lieges above free ones", dict(got), {"already_exists": 20, 2: 20})

    async def deep_objects(self, how):
        """Needs a release build, which does not read writes back. Bags go into bags until that is refused, in an object and in a map.
        Whatever has committed must be read again after a restart."""
        depths = {}
        with self.stranger("packer") as session:
            for in_map in False, True:
                for times in 50, 1:
                    while depths.get(in_map, 0) < 700 and "reply" in (answer := await self.insist(session, "wrap", in_map=in_map, times=times)):
                        depths[in_map] = answer["reply"]
                self.say(f"{'in a map' if in_map else 'in an object'}, a depth of {depths[in_map]} committed. The last answer was", answer)
            await self.kill_all()
            await self.settle()
            for in_map, depth in depths.items():
                answer = await self.insist(session, "wrap", in_map=in_map, times=0)
                self.expect("the depth of a bag that had committed", answer.get("reply", answer), depth)

    async def nested_updates(self, how):
        """Players change one wallet of a map inside the change of another, or of the same, among faults. Each wallet must have just
        what the committed gifts left it."""
        wallets, rng, got, over = [1000] * 200, self.workload.rng, collections.Counter(), False

        async def giver(me):
            with self.stranger(me) as session:
                while not over:
                    source, gold = rng.randrange(len(wallets)), rng.randint(1, 9)
                    to = rng.choice([source, *rng.sample(range(len(wallets)), 4)])
                    answer = await session.call("give", {"from": source, "to": to, "gold": gold})
                    got["to oneself" if source == to else "to another", answer.get("code", "committed")] += 1
                    if answer["type"] == "committed":
                        wallets[source] -= gold
                        wallets[to] += gold

        givers = asyncio.gather(*(giver(f"giver{i}") for i in range(6)))
        for fault in self.stutter, self.kill, self.split:
            await fault()
        over = True
        await givers
        self.say("gifts:", dict(got))
        with self.stranger("auditor") as session:
            found = (await self.insist(session, "count_gold", count=len(wallets)))["reply"]
        self.expect("wallets that are wrong, and gold from nowhere", (sum(a != b for a, b in zip(found, wallets)), sum(found) - sum(wallets)), (0, 0))
        self.expect("gifts to another that were refused", [code for (to, code) in got if to == "to another" and code not in ("committed", "unavailable")], [])

    async def long_walks(self, how):
        """Tasks look for 900 objects one by one, and a node is paused half way. The judge allows no `unsettled`."""

        async def walk(me):
            with self.workload.session(me) as session:
                session.patience, session.patiences = 30, [30]  # Each resume ends the walk, which then begins again.
                return (await session.call("prospect", {"first": 1000 * next(self.fresh), "count": 900})).get("code", "committed")

        def walks():
            return asyncio.gather(*(walk(f"walker{i}") for i in range(3)))

        start = time.monotonic()
        await walks()
        usual = time.monotonic() - start
        for node in self.nodes * 3:
            under_way = walks()
            await asyncio.sleep(usual / 2)
            await self.freeze([node], 1, 1)
            self.say("the walks ended:", await under_way)

    async def slow_task(self, how):
        """Needs a round trip between the nodes. A task makes 1,000 objects, one by one, for longer than a gateway waits. It must get a final answer."""
        link, opened = await self.login(account="builder")
        plan = {"writes": [f"brick{i}" for i in range(1000)]}
        task, heard = {"type": "task", "seq": 1, "name": "step", "args": {"tag": 0, "plan": plan, "hints": []}}, []
        while len(heard) < 6 and not any(word.startswith(("committed", "rejected")) for word in heard):
            await asyncio.sleep(0.05)  # As a player across the internet would.
            link.send(task)
            heard.append((await self.hear(link, 60))["is"])
            link, _ = await self.login(opened["session"], "builder")
        self.say("it heard", heard)
        if not heard[-1].startswith(("committed", "rejected")):
            self.record.add("stall", "a long task got no final answer", heard)

    async def allocating_loops(self, how):
        """Handlers loop, and allocate as they do. Each must be rejected, and every node must go on serving."""
        for i in range(9):
            if i % 2 == 0:
                await self.kill_all()  # Or the task would soon be barred, and not start.
                await self.settle()
            with self.stranger(f"vandal{i}") as session:
                call = session.call("run_away", {"tag": i, "plan": {}, "how": "allocate"})
                if not await finishes(call, 30):
                    self.record.add("stall", "a runaway got no answer", None)
            for node in self.nodes:
                with self.stranger("bystander", [node]) as session:
                    if not await finishes(self.insist(session, "pulse"), 20):
                        self.record.add("stall", f"{node.name} served nobody after a runaway", await node.page("/readyz"))
                        return await self.kill_all()

    async def panics(self, how):
        """A panic costs only its task, also if it comes as an object is dropped. The judge allows no node to stop."""
        for when_dropped, codes in (False, ["panicked"]), (True, ["panicked", "shattered"]):
            with self.stranger("clumsy") as session:
                call = asyncio.ensure_future(self.insist(session, "shatter", when_dropped=when_dropped))
                self.expect("a task that panics", await finishes(call, 20) and call.result().get("code"), *codes)
