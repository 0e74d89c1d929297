"""How long players wait when nodes go and come."""

import asyncio
import gc
import contextlib
import signal
import time

from client import within
from stages.base import Stage


class Waits(Stage):
    def waits_since(self, start, waits):
        found = sorted(wait for sent, wait in waits if sent >= start)
        return {"count": len(found), "median": found[len(found) // 2], "99%": found[len(found) * 99 // 100], "most": found[-1]} if found else {}

    async def pacer(self, me, plan, waits):
        with self.workload.session(me) as session:
            session.nodes = self.steady_nodes
            while True:
                start = time.monotonic()
                await session.call(**self.workload.step(plan()))
                waits.append((start, round(time.monotonic() - start, 3)))
                await asyncio.sleep(0.02)

    async def first_to_ask(self, how):
        """Needs --nodes 5. guarantees.md: "after 1.5 s, tasks that depend on it are rejected at once". Here they come 10 s after the
        loss, on connections that are open, one at a time. None may wait for a second. In the control they have been coming all along."""
        lost, waits = await self.majority_of_a_cell(), []

        async def explore(session, rounds):
            for _ in range(rounds):
                start = time.monotonic()
                answer = await session.call(**self.workload.step({"reads": [f"far{next(self.fresh)}"]}))
                waits.append((round(start - loss, 1), round(time.monotonic() - start, 2), answer.get("code")))
                await asyncio.sleep(0.05)

        async def explorer(session):
            await (explore(session, 200) if how == "control" else asyncio.sleep(10))
            await explore(session, 30)

        with contextlib.ExitStack() as stack:
            sessions = [stack.enter_context(self.workload.session(f"explorer{i}")) for i in range(16)]
            for session in sessions:
                session.nodes, session.patience = [node for node in self.nodes if node not in lost], 30
                await session.call(**self.workload.step({"writes": [session.account]}))
            await self.kill_these(lost)
            loss = time.monotonic()
            _, stuck = await asyncio.wait([asyncio.create_task(explorer(session)) for session in sessions], timeout=25)
            for job in stuck:  # Their sessions are in the lost cells.
                job.cancel()
        late = [wait for wait in waits if wait[0] >= 10]
        self.say(f"of {len(late)} tasks, the slowest (seconds since the loss, wait, code):", slow := sorted(late, key=lambda wait: -wait[1])[:12])
        if slow[0][1] > 1:
            self.record.add("stall", "tasks for a cell that had long been lost were not rejected at once", slow)
        await self.bring_back(lost, any_disk=False)
        await self.goes_on("lost cells are back")
        await asyncio.sleep(30 * bool(self.options.players))  # Timers that have waited may pause for so long.

    async def node_returns(self, how):
        """A node is killed, and comes back 5 s later. Players on other nodes must not be stalled by its return: no wait may be
        over 250 ms and five times the longest while it was away. In the control it stays away while they are timed."""
        gc.disable()  # Its pauses grow to a second, and would be taken for the cluster's.
        [node], waits = self.pick(1), []
        self.steady_nodes = [other for other in self.nodes if other is not node]

        async def rounds():
            for _ in range(4):
                await self.settle()
                await asyncio.sleep(3)
                start = time.monotonic()
                await node.stop()
                await asyncio.sleep(2.5)
                self.say("waits at the kill:", self.waits_since(start - 1, waits))
                start = time.monotonic()
                await asyncio.sleep(5)
                self.say("waits while it is away:", away := self.waits_since(start, waits))
                start = time.monotonic()
                if how != "control":
                    node.start()
                await asyncio.sleep(14)
                self.say("waits as it returns:", back := self.waits_since(start, waits))
                node.start()
                if back["most"] > max(0.25, 5 * away["most"]):
                    self.record.add("stall", "a second stall as a node returned", [away, back])

        await self.during([self.pacer(f"pacer{i}", lambda i=i: {"writes": [f"pacer{i}"]}, waits) for i in range(24)], rounds)

    async def long_pause(self, how):
        """A node is paused for longer than `--replace-after-ms` and its lease. Then all are, and etcd too."""
        [node] = self.pick(1)
        with self.watching(f"with {node.name} paused"):
            await self.freeze([node], 80, 80)
        await self.must_go_on("a long pause of one")
        await self.settle()
        await self.freeze([*self.nodes, self.cluster.etcd], 70, 70)
        await self.must_go_on("a long pause of all")

    async def long_outage(self, how):
        """Needs --nodes 5. Some cells are lost for 24 s, a third node restarts meanwhile, and the audit follows at once.
        The timers that waited may still be in their pause, and no other may be late."""
        lost = await self.majority_of_a_cell()
        self.workload.lists.update(["fired-sleeper", "cancelled-sleeper"])
        with self.workload.session("sleeper") as session:
            for i in range(200):
                session.submit(self.workload.step({"writes": [f"cold{i % 150}"], "timer_ms": self.rng.randrange(1000, 26_000)}))
            while session.waiting():
                await session.turn()

        async def outage():
            await self.kill_these(lost)
            await self.wait(4, 16)
            await self.restart([self.rng.choice([node for node in self.nodes if node not in lost])], 0)
            await asyncio.sleep(end - time.monotonic())
            await self.bring_back(lost, any_disk=False)
            await self.goes_on("a long outage")

        end = time.monotonic() + 24
        await self.with_outages(outage)

    async def idle_cells(self, how):
        """Needs --players 0. Connected players are silent until their lists have drifted home and most cells have been idle for seconds. A node is then
        killed, paused or cut off, and within a second they all play. The world must go on without that node, which must answer nothing by itself."""
        rng, end = self.workload.rng, time.monotonic() + self.options.seconds

        async def play(session):
            for turn in range(6):
                plan = {"reads": [f"dozer{rng.randrange(40)}"], "writes": [session.account]} if turn % 2 else {"reads": [session.account]}
                await session.call(**self.workload.step(plan))

        with contextlib.ExitStack() as stack:
            sessions = [stack.enter_context(self.workload.session(f"dozer{i % 40}")) for i in range(80)]
            await asyncio.gather(*map(play, sessions))
            while time.monotonic() < end:
                await asyncio.sleep(11)
                [node], fault = self.pick(1), self.choose("fault", ["killed", "paused", "cut off"])
                if fault == "cut off":
                    await self.cut(self.across([node]))
                elif fault == "paused":
                    node.send(signal.SIGSTOP)
                else:
                    await node.stop()
                self.record.add("split", [node.name], True)
                await asyncio.sleep(self.choose("delay", [0, 0.3, 1]))
                with self.watching(f"with {node.name} {fault}"):
                    await asyncio.gather(self.goes_on(f"an idle node was {fault}"), within(asyncio.gather(*map(play, sessions)), 40))
                self.record.add("joined", None, None)
                node.start()
                node.send(signal.SIGCONT)
                await self.cut([])
                await self.settle()
