"""Leaders that hand over or die: to followers that have kept their objects warm, because they are sick, and while others wait for their credits."""

import asyncio
import collections
import contextlib
import signal
import time
from collections.abc import AsyncIterator

from cluster import Node
from stages.storms import Storms

HEIRLOOMS, STEWARDS, DEBTORS = 900, 24, 120
# A follower asks which objects are in use every 5 s.
LAP = 6
ENDS = ["kill", "pause", "split", "terminate"]


class Successions(Storms):
    async def leads(self) -> collections.Counter[Node]:
        statuses = await self.statuses()
        return collections.Counter(node for node, it in statuses.items() for replica in it["replicas"] if replica["role"] == "leader" and not replica["rests"])

    async def busiest(self) -> Node:
        leads = await self.leads()
        return max(self.rng.sample(self.nodes, len(self.nodes)), key=lambda node: leads[node])

    async def counted(self, name: str) -> collections.Counter[Node]:
        return collections.Counter({node: it["counters"].get(name, 0) for node, it in (await self.statuses()).items()})

    async def terminate(self) -> None:
        [node] = self.pick(1)
        await node.stop(signal.SIGTERM)
        node.start()

    def heirloom(self) -> str:
        number = self.workload.rng.randrange(HEIRLOOMS)
        return f"{['small-', 'flip-', ''][number % 3]}heirloom{number}"

    async def warm_heirs(self, how: str) -> None:
        """900 lists are each used every few seconds, from all cells, and a third of them are deleted and made again at each append. So most come to a
        new leader as bytes that it has patched for long, and are then read before they are written. The node that leads most is struck after a
        calm, or again at once, or when another has just caught up from a snapshot or lost power. That one may then be its heir."""
        counts, end = collections.Counter[str](), time.monotonic() + self.options.seconds

        def choose(me: str, _room: str) -> dict[str, object]:
            writes = sorted({me, self.heirloom()})
            return self.workload.step({"reads": sorted({self.heirloom(), self.heirloom()} - set(writes)), "writes": writes})

        async with self.playing(self.workload.player(f"steward{i}", choose, (1,)) for i in range(STEWARDS)):
            while time.monotonic() < end:
                await self.settle()
                await self.wait(LAP, LAP + 2)
                if (before := self.choose("before", ["nothing", "a failover", "a newcomer"])) == "a newcomer":
                    await (self.restart(self.pick(1), 1) if self.options.power else self.empty_disk())
                    await self.settle()
                    await self.wait(0, 2)
                for _ in range(1 + (before == "a failover")):
                    had = await self.counted("objects_found_warm")
                    await self.strike(await self.busiest(), ENDS)
                    counts["warm objects"] += (found := (await self.counted("objects_found_warm") - had).total())
                    counts[f"warm heirs after {before}"] += found > 0
                    await self.settle()
        self.demand(counts, ["warm heirs after nothing", "warm heirs after a failover", "warm heirs after a newcomer"])

    async def slow_lender(self, how: str) -> None:
        """120 players of all cells need eight lists, with slow handlers, so their cells wait for each other's credits. Faults strike the node that has
        one of those lists, and the others. After each, the handlers are quick again, and a task that needs every cell must commit."""
        counts, end, rng = collections.Counter[str](), time.monotonic() + self.options.seconds, self.workload.rng
        is_slow = asyncio.Event()

        def choose(me: str, _room: str) -> dict[str, object]:
            wanted = rng.choice([f"vault{rng.randrange(8)}"] * 3 + [f"small-debtor{rng.randrange(DEBTORS)}", self.heirloom()])
            return self.workload.step({"writes": sorted({me, wanted}), "sleep_ms": 3 * (is_slow.is_set() and wanted.startswith("vault"))})

        async with self.playing(self.workload.player(f"small-debtor{i}", choose, (1, 2, 6)) for i in range(DEBTORS)):
            while time.monotonic() < end:
                await self.settle()
                is_slow.set()
                had = await self.counted("departures_deferred")
                await self.wait(2, 4)
                counts["tasks that waited at home"] += (await self.counted("departures_deferred") - had).total()
                await self.strike_near(f"list/vault{self.rng.randrange(8)}", self.choose("at the holder", [True, False]), counts)
                is_slow.clear()
                await self.goes_on("a fault beside a slow cell")
        self.demand(counts, ["faults at the holder", "faults elsewhere", "tasks that waited at home"])

    @contextlib.asynccontextmanager
    async def ailing(self, node: Node, ailment: str) -> AsyncIterator[None]:
        async def starve() -> None:
            try:
                while True:
                    node.send(signal.SIGSTOP)
                    await asyncio.sleep(0.09)
                    node.send(signal.SIGCONT)
                    await asyncio.sleep(0.02)
            finally:
                node.send(signal.SIGCONT)

        others = [it for it in self.nodes if it is not node]
        await self.cut([(node, it) for it in others if ailment == "packet_loss"], "numgen random mod 100 < 12")
        async with self.playing([starve() if ailment == "processor" else asyncio.sleep(0)]):
            yield
        await self.cut([])

    async def sick_nodes(self, how: str) -> None:
        """The node that leads most runs for a fifth of the time, or loses an eighth of what it sends. Within 45 s it must be shunned, be ready, and lead
        nothing. Then a sound node is struck, so that the sick one's votes are needed, and the world must go on."""
        for ailment in "processor", "packet_loss":
            await self.all_ready_for(12)
            sick = await self.busiest()

            async def amiss(sick: Node = sick) -> list[str]:
                status = await self.status(sick)
                leads = sum(replica["role"] == "leader" for replica in status["replicas"])
                return ["not shunned"] * (not status.get("shunned_for")) + ["not ready"] * (not status["ready"]) + [f"{leads} leads"] * bool(leads)

            async with self.ailing(sick, ailment):
                if found := await self.eventually(45, amiss):
                    self.record.add("stall", f"{sick.name}, with a bad {ailment}", found)
                self.say(f"with a bad {ailment}, {sick.name} is shunned for:", (await self.status(sick)).get("shunned_for"))
                sound = self.rng.choice([node for node in self.nodes if node is not sick])
                await self.kill_these([sound])
                await self.must_go_on("a death beside a sick node")
                sound.start()
            await self.restart([sick], 1)  # That clears its record.
