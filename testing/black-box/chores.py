"""Players who set timers in bulk, make up names, run into quotas, and leave stuck tasks. They join in with `--chores`."""

import asyncio
import random
import re
import time

from extras import EXTRAS
from fleet import run

CHORES = "timers names quotas stuck".split() + list(EXTRAS)
TIMER_QUOTA, ID_QUOTA, BATCH, NEVER = 1000, 1500, 500, 4 * 10**12
QUOTAS = ["--account-timers", str(TIMER_QUOTA), "--account-ids-per-day", str(ID_QUOTA)]


def soon(seconds):
    return int((time.time() + seconds) * 1000)


def wind(count, at_ms, apart_ms=0, bell="plain"):
    return {"wind": {"count": count, "at_ms": at_ms, "apart_ms": apart_ms, "bell": bell}}


def unwind(batch, start, end):
    return {"unwind": {"batch": batch, "from": start, "to": end}}


class Chores:
    def __init__(self, workload, options):
        self.workload, self.record, self.options = workload, workload.record, options
        self.rng = random.Random(f"chores {options.seed}")
        self.batches, self.due, self.coined, self.snags = [], [], [], {"flounder": set(), "doomed": set()}
        self.extras = [EXTRAS[name].Players(workload, options) for name in options.chores if name in EXTRAS]

    def inherit(self, other):
        """A world that follows another is audited for what was done in that one."""
        self.batches, self.due, self.coined = other.batches, other.due, other.coined
        for ours, theirs in zip(self.extras, other.extras):
            ours.inherit(theirs)

    async def start(self):
        players = {
            "timers": lambda: [self.wind_up()],
            "names": lambda: [self.coin(f"coiner{i}") for i in range(6)],
            "quotas": lambda: [job for _ in range(4) for job in (self.hoard("hoarder"), self.hoard("miser"), self.spend())],
            "stuck": lambda: [self.get_stuck()],
        }
        jobs = [job for name in self.options.chores if name in players for job in players[name]()]
        await asyncio.gather(*jobs, *(extra.play() for extra in self.extras))

    async def do(self, session, *chores, **plan):
        """The task's tag if it committed, and the code of its rejection if not."""
        task = self.workload.step({"writes": [session.account], "chores": chores, **plan})
        tag, wound = task["args"]["tag"], next((chore["wind"] for chore in chores if "wind" in chore), None)
        if wound:
            self.batches.append(tag)
            self.due += [tag] * (wound["at_ms"] < NEVER and wound["bell"] in ("plain", "coin"))
            self.coined += [f"{tag}.{i}" for i in range(wound["count"]) if wound["bell"] == "coin"]
        self.coined += [str(tag)] * ("coin" in chores)
        answer = await session.call(**task)
        return answer["type"] == "committed" and tag, answer.get("code")

    async def ask(self, session, name, args):
        while (answer := await session.call(name, args))["type"] != "committed":
            await asyncio.sleep(0.1)
        return answer["reply"]

    async def wind_up(self):
        """One session sets 20,000 timers for one instant and 30,000 all over the run. Then it adds and cancels more."""
        rng, seconds, mine = self.rng, self.options.seconds, []
        first = [wind(BATCH, soon(seconds * 0.7))] * 40
        first += [wind(BATCH, soon(rng.uniform(0.2, 0.9) * seconds), rng.choice([0, 1, 20])) for _ in range(60)]
        with self.workload.session("winder") as session:
            for chore in rng.sample(first, len(first)):
                mine += filter(None, (await self.do(session, chore))[:1])
            while self.workload.playing:
                start, refuse = rng.randrange(BATCH - 40), rng.random() < 0.05
                await self.do(session, unwind(rng.choice(mine), start, start + 40), refuse=refuse)
                if len(mine) < 190:
                    chore = wind(BATCH, soon(rng.uniform(0, 20)), rng.choice([0, 1, 10]))
                    mine += filter(None, (await self.do(session, chore, refuse=refuse))[:1])
                await asyncio.sleep(0.7)

    async def coin(self, me):
        rng = self.rng
        with self.workload.session(me) as session:
            while self.workload.playing:
                chore = wind(3, soon(rng.random()), 0, "coin") if rng.random() < 0.2 else "coin"
                shared = rng.choice([[], [], ["boss"], ["room0", "room1"]])
                await self.do(session, chore, writes=sorted([me, *shared]), refuse=rng.random() < 0.05)
                await asyncio.sleep(0.08)

    async def hoard(self, me):
        """Four sessions of an account press on its quota. The hoarder's timers never ring, and the miser's do soon."""
        rng, mine = self.rng, []
        with self.workload.session(me) as session:
            while self.workload.playing:
                dice, count = rng.random(), rng.randint(1, 80)
                old = mine.pop(rng.randrange(len(mine))) if mine and dice < 0.35 else None
                count = old[1] if old else count
                chores = [unwind(old[0], 0, count)] if old else []
                if winds := not old or dice < 0.15:
                    chores.append(wind(count, NEVER if me == "hoarder" else soon(rng.uniform(0, 4))))
                tag, _ = await self.do(session, *rng.sample(chores, len(chores)), refuse=rng.random() < 0.05)
                mine += [(tag, count)] * winds if tag else [old] * bool(old)
                await asyncio.sleep(0.15)

    async def spend(self):
        with self.workload.session("spender") as session:
            while self.workload.playing:
                await session.call(**self.workload.step({"writes": ["spender"]}, id=self.rng.randrange(2 * ID_QUOTA)))
                await asyncio.sleep(0.02)

    async def tool(self, *words):
        addresses = [f"{scheme}://{node.ip}:{port}" for node in self.workload.nodes for scheme, port in (("ws", "7001/play"), ("http", 7002))]
        cluster = ",".join(address for address in addresses if words[0] == "cancel" or address.startswith("http"))
        status, said = await run([self.options.binary, *words, "--cluster", cluster], 30)
        self.record.add("command", words[0], [status, said[-300:]])
        return status, said

    async def list_stuck(self):
        """The timers that are listed, or None if the command says that there may be more."""
        status, said = await self.tool("stuck", "--json")
        listed = sorted(set(re.findall(r"\$timer/(~[^\"\s]+)", said)))
        return None if status else listed

    async def get_stuck(self):
        """Forty timers flounder. Among the faults, an operator cancels some by name, and a player flounders too."""
        with self.workload.session("bungler") as session:
            for bell, count in ("flounder", 30), ("doomed", 10):
                while not (tag := (await self.do(session, wind(count, soon(1), 0, bell)))[0]):
                    pass
                names = [handle_name(handle) for handle in (await self.ask(session, "handles", {"batch": tag}))["all"]]
                self.snags[bell].update(names)
                self.record.add("snags", tag, names)
            while self.workload.playing:
                await self.do(session, "flounder")
                listed = set(await self.list_stuck() or []) & self.snags["flounder"]
                if listed and len(self.snags["flounder"]) > 15:
                    name = self.rng.choice(sorted(listed))
                    while (await self.tool("cancel", "--as", "ann", f"$timer/{name}"))[0]:
                        await asyncio.sleep(1)
                    self.snags["flounder"].remove(name)
                    self.record.add("struck", None, [name])
                await asyncio.sleep(3)

    async def listed_are(self, wanted):
        """docs/operate/troubleshooting.md allows the list a minute. A failure of the command does not take back the last list that it gave."""
        deadline, last = time.monotonic() + 70, None
        while (listed := await self.list_stuck()) != sorted(wanted) and time.monotonic() < deadline:
            last = last if listed is None else listed
            await asyncio.sleep(1)
        self.record.add("listed", sorted(wanted), last if listed is None else listed)

    async def read_tallies(self, session, batches):
        found = {}
        for at in range(0, len(batches), 50):
            found.update(zip(batches[at : at + 50], await self.ask(session, "tallies", {"batches": batches[at : at + 50]})))
        return found

    async def fill_quotas(self):
        for me in ("hoarder", "miser"):
            with self.workload.session(me) as session:
                for count in (256, 64, 16, 4, 1):
                    while (await self.do(session, wind(count, NEVER)))[1] != "over_quota":
                        pass
        with self.workload.session("spender") as session:
            for name in range(2 * ID_QUOTA, 4 * ID_QUOTA):
                if (await session.call(**self.workload.step({"writes": ["spender"]}, id=name))).get("code") == "over_quota":
                    break

    async def finish(self):
        """Runs once the faults are over. Timers that never ring are left for the judge to find."""
        await asyncio.gather(*(extra.finish() for extra in self.extras))
        with self.workload.session("auditor") as session:
            if "stuck" in self.options.chores:
                await self.listed_are(self.snags["flounder"] | self.snags["doomed"])
                if not (await self.tool("cancel", "--as", "ann", "--task", "doomed"))[0]:
                    self.record.add("struck", None, sorted(self.snags["doomed"]))
                await self.listed_are(self.snags["flounder"])
                await self.do(session, "mend")
                await asyncio.sleep(35)  # The longest pause between two tries.
                await self.listed_are([])
            deadline, due = time.monotonic() + 90, self.due
            while due and time.monotonic() < deadline:
                await asyncio.sleep(1)
                tallies = await self.read_tallies(session, due)
                due = [tag for tag, t in tallies.items() if t and not all(map(max, t["rung"], t["cancelled"]))]
            if "quotas" in self.options.chores:
                await self.fill_quotas()

    async def audit(self):
        async def read_purses(owners):
            with self.workload.session("auditor") as session:
                for at in range(0, len(owners), 50):
                    purses = await self.ask(session, "purses", {"owners": owners[at : at + 50]})
                    self.record.add("purses", None, dict(zip(owners[at : at + 50], purses)))

        with self.workload.session("auditor") as session:
            for tag, tally in (await self.read_tallies(session, self.batches)).items():
                self.record.add("tally", tag, tally)
        await asyncio.gather(*(read_purses(self.coined[i::4]) for i in range(4)))
        self.record.add("chores_audited", None, self.options.chores)


def handle_name(handle):
    return re.search(r"~[^'\"\s]+", str(handle))[0]
