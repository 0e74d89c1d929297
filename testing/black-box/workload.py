"""What the players do: ordinary play, abuse of the protocol, overload, and the audit at the end."""

import asyncio
import contextlib
import itertools
import json
import random
import time

from client import BROKEN, Connection, Session

ACCOUNTS, ROOMS, AUDIT_PAGES, PAGE = 24, 6, 64, 32
# The seconds that the audit gives a timer, and the longest pause of one that has waited for a lost cell.
RING_WITHIN, TIMER_PAUSE = 5, 30
RUNG_IN = ("fired-", "room")


class Workload:
    def __init__(self, record, nodes, seed):
        self.record, self.nodes, self.rng = record, nodes, random.Random(f"players {seed}")
        self.tags, self.lists, self.playing = itertools.count(2, 2), {"early"}, True
        self.lists.update(f"room{i}" for i in range(ROOMS))
        self.timers_waited, self.pauses_end = False, set()
        self.read_at = self.reread_at = None
        # The plans that ask for a timer, by tag, and which of their tags and their timers' tags the audit has read.
        self.timer_plans, self.found = {}, set()
        self.sessions: set[Session] = set()

    @contextlib.contextmanager
    def session(self, account):
        with contextlib.closing(Session(self.record, self.nodes, self.rng, account)) as session:
            self.sessions.add(session)
            try:
                yield session
            finally:
                self.sessions.remove(session)

    def is_setting_timers(self) -> bool:
        """Whether a task that would set one still lacks its answer. It may not even have been sent."""
        tasks = (it.tasks[seq] for it in self.sessions for seq in range(it.ack + 1, it.last + 1))
        return any("timer_ms" in task["args"].get("plan", {}) for task in tasks)

    def step(self, plan, **more):
        self.lists.update(plan.get("writes", []))
        hints = plan.get("reads", []) + plan.get("writes", []) if self.rng.random() < 0.6 else []
        tag = next(self.tags)
        if "timer_ms" in plan:
            self.timer_plans[tag] = plan
        return {"name": "step", "args": {"tag": tag, "plan": plan, "hints": hints}, **more}

    def choose(self, me, room):
        rng, now = self.rng, time.monotonic()
        other, rules = f"p{rng.randrange(ACCOUNTS)}", f"rules{rng.randrange(2)}"
        cold, flip = f"cold{rng.randrange(150)}", f"flip{rng.randrange(3)}"
        weight_reads_writes = [
            (30, [rules], [me, room]),
            (10, [], [me, "boss"]),
            (8, [rules], [me]),
            (6, [], [me, other]),
            (10, [rules], []),
            (6, [room, other, "boss", rules, flip], []),
            (4, [other], [me]),
            (3, [cold], [me, flip]),
            (3, [flip], [cold]),
            (1, [], [room, f"room{rng.randrange(ROOMS)}"]),
            (0.4, [], [rules, me]),
        ]
        _, reads, writes = rng.choices(weight_reads_writes, [row[0] for row in weight_reads_writes])[0]
        plan = {"reads": [name for name in reads if name not in writes], "writes": sorted(set(writes))}
        plan.update({flag: True for flag in ("hop", "refuse", "cancel") if rng.random() < 0.04})
        if writes and rng.random() < 0.04:
            plan["timer_ms"] = rng.choice([0, 5, 50, 500, 2000])
            self.lists.update([f"fired-{me}", f"cancelled-{me}"])
        if writes and rng.random() < 0.06:
            # An account's sessions race for the id of this half second, or repeat an old one.
            name = int(now * 2) - rng.choice([0, 0, 0, rng.randrange(60)])
            return self.step(plan, id=rng.choice([name, str(name)]))
        return self.step(plan)

    async def player(self, me, choose=None, depths=(1, 1, 4, 12)):
        choose = choose or (lambda me, room: self.choose(me, room))  # A stage may replace it in the middle of a session.
        while self.playing:
            with self.session(me) as session:
                await self.play(session, me, choose, self.rng.choice(depths))

    async def play(self, session, me, choose, depth):
        rng, move_at = self.rng, 0
        while self.playing or session.waiting():
            if time.monotonic() > move_at:
                room, move_at = f"room{rng.randrange(ROOMS)}", time.monotonic() + rng.uniform(2, 10)
            while self.playing and session.waiting() < depth:
                session.submit(choose(me, room))
            await session.turn()
            dice = rng.random()
            if session.refused and dice < 0.1:
                return  # What got `busy` is never sent again, so it must never run.
            if not session.link:
                continue
            if dice < 0.02 and session.sent:
                session.send(rng.randint(max(1, session.sent - 12), session.sent))
            elif dice < 0.035 and await self.race(session, me, room, choose):
                return

    async def race(self, session, me, room, choose):
        """Resumes while the old connection goes on sending. True if the session is then given up."""
        old = session.link
        resume = asyncio.create_task(session.connect())
        for _ in range(3):
            await asyncio.sleep(self.rng.uniform(0, 0.004))
            session.submit(choose(me, room))
            for seq in range(session.ack + 1, session.last + 1):
                session.send(seq, old)
        if not await resume or self.rng.random() < 0.6:
            return False
        session.submit(self.step({"writes": [me]}))
        for seq in range(session.ack + 1, session.last + 1):
            session.send(seq, old)
        await asyncio.sleep(0.5)
        return True

    async def crowd_member(self, me):
        """Keeps 200 slow tasks waiting for one list."""
        with self.session(me) as session:
            while True:
                while session.waiting() < 200:
                    session.submit(self.step({"writes": ["boss"], "sleep_ms": 2}))
                await session.turn()

    async def hermit(self, me):
        with self.session(me) as session:
            while True:
                await session.call(**self.step({"writes": [me]}))
                await asyncio.sleep(0.1)

    async def flood(self, node, read):
        """Sends rubbish and tasks that write nothing, as fast as they are taken. The tasks are not recorded."""
        link = Connection(self.record, asyncio.Queue())
        try:
            await link.dial(node, "flooder", None, read=False)
            if read:
                link.pump = asyncio.create_task(discard(link.reader))
            for seq in range(1, 300_000):
                task = {"type": "task", "seq": seq, "ack": seq - 1, "name": "pulse"}
                link.frame(json.dumps(task).encode() if seq % 3 else b"{rubbish")
                if seq % 3 == 0:
                    link.frame(json.dumps(task).encode())
                if seq % 200 == 0:
                    await link.writer.drain()
                    await asyncio.sleep(0.005)
        except BROKEN:
            pass
        finally:
            link.close()

    async def run_away(self, how):
        with self.session("vandal") as session:
            args = {"tag": next(self.tags), "plan": {"writes": ["room0"]}, "how": how}
            return await session.call("run_away", args)

    async def audit(self):
        """Reads every list whole, once the timers have had their time."""
        with self.session("auditor") as session:
            while True:
                answer = await session.call("pulse", {})
                if answer["type"] == "committed" and answer["reply"][0] + 5 >= answer["reply"][1]:
                    break
                await asyncio.sleep(0.2)
        await asyncio.sleep(RING_WITHIN)
        self.read_at = time.monotonic()
        self.reread_at = self.read_at + TIMER_PAUSE if self.timers_waited else None
        await self.read_all("first_reading" if self.reread_at else "audit")

    async def reread(self):
        """If timers have waited for a lost cell, reads the rings as each excuse ends, and then every list."""
        if self.reread_at:
            asked = self.read_at
            for end in sorted(self.pauses_end):
                if end + RING_WITHIN > asked:
                    await asyncio.sleep(end + RING_WITHIN - time.monotonic())
                    asked = time.monotonic()
                    await self.read_all("rings_reading", RUNG_IN)
            await asyncio.sleep(self.reread_at - time.monotonic())
            await self.read_all("audit")

    async def look_for_missing_timers(self):
        """Timers that the audit lacks fail the run. One more reading, after the longest pause, tells late ones from lost ones."""
        were_set = (tag for tag, plan in self.timer_plans.items() if tag in self.found and "timer_ms" in plan)  # A stage may take it out.
        if missing := [tag + 1 for tag in were_set if tag + 1 not in self.found]:
            await asyncio.sleep(TIMER_PAUSE + RING_WITHIN)
            await self.read_all("late_reading", ("fired-", "cancelled-"))
            self.record.add("looked_again", None, missing)

    async def read_all(self, kind, prefixes=""):
        names = sorted(name for name in self.lists if name.startswith(prefixes))
        await asyncio.gather(*(self.read_lists(names[i::16], kind) for i in range(16)))

    async def read_lists(self, names, kind):
        with self.session("auditor") as session:
            for name in names:
                tags, length = [], None
                while length is None or len(tags) < length:
                    page = len(tags) // PAGE
                    answer = await session.call("audit", {"name": name, "page": page})
                    if answer["type"] == "committed":
                        length, tags[page * PAGE :] = answer["reply"]
                self.record.add(kind, name, tags)
                if kind == "audit":
                    is_room = name.startswith("room")  # A late timer may ring after its account's list was read, and before its room is.
                    self.found.update(tag for tag in tags if tag - tag % 2 in self.timer_plans and not (is_room and tag % 2))


async def discard(reader):
    with contextlib.suppress(*BROKEN):
        while await reader.read(1 << 16):
            pass
