"""Clocks that jump, and packets that come late."""

import asyncio
import atexit
import json
import os
import pathlib
import subprocess
import time

from fleet import amended
from stages.base import Stage


class Clocks(Stage):
    def prepare_clock_jumps(self):
        [library] = pathlib.Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
        self.offsets = {}
        for node in self.nodes:
            self.set_clock(node, 0)
            settings = f"LD_PRELOAD={library} FAKETIME_TIMESTAMP_FILE={node.disk}/clock FAKETIME_CACHE_DURATION=1"
            at = len(node.enter.split())
            node.command[at:at] = ["env", *settings.split(), "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0", "NO_FAKE_STAT=1"]
        self.workload.lists.discard("early")  # A timer goes by the clock of some node, which need not be the one that runs it.

    def set_clock(self, node, offset):
        self.offsets[node] = offset
        pathlib.Path(node.disk, "clock.next").write_text(f"{offset:+}\n")
        os.rename(f"{node.disk}/clock.next", f"{node.disk}/clock")

    async def clock_jumps(self, how):
        """Wall clocks jump either way, by up to `how` seconds, among other faults. In the end all are as far ahead as any has been."""
        most, end = int(how or 300), time.monotonic() + self.options.seconds
        while time.monotonic() < end:
            for node in self.pick(self.rng.choice([1, 1, 2, len(self.nodes)])):
                self.set_clock(node, self.rng.choice([-most, -20, -2, 0, 2, 20, most]))
            with self.watching(f"with the clocks at {list(self.offsets.values())}"):
                await asyncio.sleep(3)
            await self.rng.choice([self.kill, self.pause, self.stutter, self.flapping, self.kill_all])()
            await self.goes_on("clocks jumped")
        for node in self.nodes:
            self.set_clock(node, most + 10)
        await asyncio.sleep(35)

    def prepare_clock_slip(self):
        self.prepare_clock_jumps()
        self.record.add("clock_slip", None, None)  # The periodic timer rightly runs ahead with a clock that does.

    async def clock_slip(self, how):
        """One node's clock is 50 minutes ahead for a few seconds, among faults, and is then put right. No timer is set meanwhile.
        All that were set before or after must have rung 40 s later. In the control the clock is left alone."""
        usual = self.workload.choose

        def without_timers(me, room):
            task = usual(me, room)
            task["args"]["plan"].pop("timer_ms", None)
            return task

        self.workload.lists.update(["fired-sleeper", "cancelled-sleeper"])
        for round in range(4):
            with self.workload.session("sleeper") as session:
                for i in range(600):
                    session.submit(self.workload.step({"writes": [f"cold{i % 150}"], "timer_ms": self.rng.randrange(4000, 14_000)}))
                while session.waiting():
                    await session.turn()
            self.workload.choose = without_timers
            while self.workload.is_setting_timers():
                await asyncio.sleep(0.1)
            await asyncio.sleep(2)
            [node] = self.pick(1)
            self.set_clock(node, 0 if how == "control" else 3000)
            with self.watching(f"with the clock of {node.name} ahead"):
                await self.wait(0, 1)
                await getattr(self, self.choose("slip", ["split", "stutter", "kill", "flapping"]))()
            self.set_clock(node, 0)
            await asyncio.sleep(3)
            await self.goes_on("a clock was put right")
            self.workload.choose = usual
        await asyncio.sleep(40)

    def prepare_late_packets(self):
        for node in self.nodes:
            node.command = amended(node.command, peer_advertise=f"{node.ip}:7013")
            program = pathlib.Path(__file__).parents[1] / "delay.py"
            atexit.register(subprocess.Popen([*node.enter.split(), program, node.ip, f"{node.disk}/delay"]).kill)

    async def late_packets(self, how):
        """Links deliver late, by milliseconds or by seconds, also after their senders have died or started again."""
        end = time.monotonic() + self.options.seconds
        while time.monotonic() < end:
            rule = [*self.choose("delay", [(0.001, 0.02), (0.05, 0.2), (0.2, 0.7), (1, 3), (5, 9)]), self.rng.choice([0.3, 0.6, 1])]
            nodes = self.pick(self.rng.randint(1, len(self.nodes)))
            for node in nodes:
                pathlib.Path(node.disk, "delay").write_text(json.dumps(rule))
            with self.watching(f"with {rule} at {[node.name for node in nodes]}"):
                await self.wait(0.5, 2)
                await self.rng.choice([self.kill, self.kill, self.kill_all, self.stutter, lambda: self.wait(1, 3)])()
            for node in nodes:
                pathlib.Path(node.disk, "delay").write_text("[0, 0, 0]")
            await self.goes_on("packets were late")

    async def announced(self, how):
        """As `slow_auction`, but each bid names its objects, and the gaps vary more. Give it few players, and a round trip."""
        rng, end = self.workload.rng, time.monotonic() + self.options.seconds

        async def bidder(me, gap):
            with self.workload.session(me) as session:
                while True:
                    await asyncio.sleep(rng.uniform(0, 2 * 60 * gap))
                    task = self.workload.step({"writes": [me, "lot"], "outbid": True, "refuse": rng.random() < 0.05})
                    task["args"]["hints"] = [me, "lot"]
                    await session.call(**task)

        async def blows():
            await self.wait(3, 4)
            await self.blow()
            await self.wait(2, 3)
            await self.blow()

        while time.monotonic() < end:
            gap = self.choose("gap", [0.015, 0.025, 0.04, 0.07])
            await self.during([bidder(f"bidder{i}", gap) for i in range(60)], blows)
            self.say(f"with bids {gap} s apart, asked ahead:", [s["counters"].get("objects_asked_ahead") for s in (await self.statuses()).values()])
