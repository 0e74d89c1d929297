"""What goes on beside the operations: backups, recordings, the inspector, and the questions put to a restored world."""

import asyncio
import contextlib
import datetime
import itertools
import json
import os
import pathlib
import random
import shutil
import signal
import time

from bucket import BUCKET
from client import BROKEN, Connection, Unrecorded, within
from fleet import run, until
from history import PLANNED

BALLAST, LONGEST_TIMER = 2400, 12
INSPECTED = "boss room0 room1 rules0 p0 p1 cold0 ballast0 ballast1".split()


class Observers:
    def __init__(self, world):
        self.fleet, self.workload, self.record = world.fleet, world.workload, world.record
        self.operations, self.rng = world.operations, random.Random(f"observers {world.options.seed}")
        self.backups, self.over, self.options = [], False, world.options

    def now(self):
        return time.monotonic() - self.record.start

    async def load_ballast(self):
        """Lists that are seldom used, so that there is something to follow its slot."""
        with self.workload.session("stevedore") as session:
            for i in range(0, BALLAST, 8):
                session.submit(self.workload.step({"writes": [f"ballast{i + j}" for j in range(8)]}))
            while session.waiting():
                await session.turn()

    async def set_timers(self):
        """Long timers, which are pending whenever a cell retires or a backup is taken."""
        self.workload.lists.update(["fired-sleeper", "cancelled-sleeper", *INSPECTED])
        with self.workload.session("sleeper") as session:
            while self.workload.playing:
                plan = {"writes": [f"ballast{self.rng.randrange(BALLAST)}"], "cancel": self.rng.random() < 0.2}
                await session.call(**self.workload.step({**plan, "timer_ms": self.rng.randrange(LONGEST_TIMER * 1000)}))
                await asyncio.sleep(0.02)

    async def inspect(self):
        async def look():
            while self.workload.playing:
                name, asked = self.rng.choice(INSPECTED), self.now()
                status, body = await self.rng.choice(self.fleet.nodes).ask(f"/api/object?key=list/{name}")
                if status == 200:
                    stored = (answer := json.loads(body))["stored"]
                    state = [stored["value"]["len"], stored["value"]["hash"]] if stored else [0, 0]
                    self.record.add("inspected", name, [asked, *state, '"may_lag": true' in json.dumps(answer)])
                await asyncio.sleep(0.05)

        await asyncio.gather(*(look() for _ in range(4)))

    async def record_traffic(self):
        for number in itertools.count():
            path, began = f"{self.fleet.data}/trace{number}", self.now()
            seconds = self.rng.choice([6, 12]) if number else 5
            announced = []

            def note(so_far):
                if b"Recording " in so_far:
                    announced.append(self.now())

            status, said = await self.fleet.tool("record", "--out", path, "--seconds", seconds, on_output=note)
            if status == 0:
                with open(path) as file:
                    lines = [json.loads(line) for line in file][1:]
                tasks = [[line["args"]["tag"], line["player"]] for line in lines if line["task"] in PLANNED]
                self.record.add("trace", said, {"began": began, "announced": announced[0], "seconds": seconds, "tasks": tasks})
                os.remove(path)
            if await until(lambda: self.over, 1):
                return

    async def back_up(self, lane):
        """Two of these overlap. Some backups are slow, and some are killed."""
        for number in itertools.count():
            if await until(lambda: self.over, self.rng.uniform(3, 12)):
                return
            place = BUCKET if self.options.backups == "bucket" else self.fleet.data
            folder, began = f"{place}/backup{lane}-{number}", self.now()
            seconds, rate = self.rng.choice([150] * 5 + [0.5]), self.rng.choice([1, 1, 32])
            status, said = await self.fleet.tool("backup", "--to", folder, "--mib-per-s", rate, *sharing(self.options), seconds=seconds)
            backup = {"folder": folder, "began": began, "ended": self.now(), "nodes": len(self.fleet.nodes)}
            self.record.add("backup", status, {**backup, "said": said[-400:], "killed": seconds < 1})
            checked = await run([self.fleet.options.binary, "restore", "--check", "--from", folder], 60)
            if status == 0:
                self.record.add("checked", folder, checked)
                self.backups.append(backup)
            elif place != BUCKET and not os.path.exists(f"{folder}/backup.json"):
                self.operations.refused("an unfinished backup is checked", checked)

    async def follow(self) -> None:
        """The command is killed now and then, and started again."""
        while not self.over:
            words = "backup", "--to", f"{self.fleet.data}/cuts", "--follow", "--every-s", 1
            job = asyncio.create_task(self.fleet.tool(*words, seconds=self.rng.choice([15, 150])))
            await until(lambda job=job: self.over or job.done(), 200)
            if job.done() and job.result()[0] != -signal.SIGKILL:
                self.record.add("note", "`backup --follow` ended by itself", [job.result()[0], job.result()[1][-400:]])
            job.cancel()
            await asyncio.sleep(0.5)

    async def note_cuts(self) -> None:
        """Each is taken for a backup that began when its manifest says, but not before the last had ended, and had ended by the time that it is known by."""
        folder, start = f"{self.fleet.data}/cuts", time.time() - self.now()
        while not await until(lambda: self.over, 0.5):
            status, said = await run([self.options.binary, "inspect", "$world", "--from", folder, "--json"], 30)
            if status == 0 and (at := json.loads(said[said.index("{") :])["at"]) not in [it["at"] for it in self.backups]:
                at_ms = round(datetime.datetime.fromisoformat(at).timestamp() * 1000)
                manifests = (json.loads(path.read_text()) for path in sorted(pathlib.Path(folder).glob("*backup.json"), reverse=True))
                began_ms = next(it["origin"]["began_ms"] for it in manifests if it["taken_ms"] == at_ms)
                began = max([began_ms / 1000 - start, *(it["ended"] - 0.005 for it in self.backups)])
                span = {"began": began, "ended": (at_ms + 1) / 1000 - start}
                self.backups.append(cut := {"folder": folder, "at": at, **span, "nodes": len(self.fleet.nodes)})
                self.record.add("backup", 0, cut)
        for cut in self.backups[::5]:
            self.record.add("checked", cut["at"], await run([self.options.binary, "restore", "--check", *source(cut)], 60))
        times = [cut["began"] for cut in self.backups] + [self.now()]
        self.record.add("note" if self.backups else "stall", "cuts seen, and the longest gap", [len(self.backups), max(map(float.__sub__, times[1:], times), default=0)])


def source(backup: dict[str, str]) -> list[str]:
    return ["--from", backup["folder"], *(["--at", backup["at"]] if "at" in backup else [])]


def sharing(options):
    return ["--shared"] * (options.backups == "shared")


def damaged_copies(folder, other, rng):
    for how in () if folder.startswith(BUCKET) else ("changed", "short", "missing", "unfinished", "mixed"):
        copy = pathlib.Path(shutil.copytree(folder, f"{folder}-{how}"))
        path = rng.choice([p for p in sorted(copy.iterdir()) if p.name != "backup.json" and p.stat().st_size > 100])
        data, theirs = path.read_bytes(), pathlib.Path(other, path.name)
        at = rng.randrange(len(data))
        if how == "changed":
            path.write_bytes(data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :])
        elif how == "short":
            path.write_bytes(data[:at])
        elif how == "mixed" and theirs.exists() and theirs.read_bytes() != data:
            shutil.copy(theirs, path)
        else:
            (copy / "backup.json" if how == "unfinished" else path).unlink()
        yield f"a backup is {how}", copy
        shutil.rmtree(copy)


async def repeat_ids(world, past, moment):
    """Sends ids again under new tags: those from around the moment, and some from all over."""
    rng, wanted = world.features.rng, {}
    tasks = sorted((task for task in past.by_tag.values() if "id" in task.message), key=lambda task: task.sent)
    near = [task for task in tasks if task.sent > moment - 1][:3000]
    for task in near + rng.sample(tasks, min(len(tasks), 500)):
        wanted.setdefault(task.account, set()).add(str(task.message["id"]))

    async def repeat(account):
        with world.workload.session(account) as session:
            for name in sorted(wanted[account]):
                session.submit(world.workload.step({"writes": [account]}, id=name))
            while session.waiting():
                await session.turn()

    await asyncio.gather(*map(repeat, wanted))


async def resume_sessions(world, past, backup):
    """Resumes the sessions that were in use during the backup, and asks again for the last answer of each."""
    rng = world.features.rng

    async def resume(name, tasks):
        link = Connection(Unrecorded(), asyncio.Queue())
        with contextlib.closing(link), contextlib.suppress(*BROKEN):
            await link.dial(rng.choice(world.fleet.nodes), tasks[0].account, name)
            opened, again = (await within(link.inbox.get(), 5))[1], None
            if not opened or opened.get("code") == "unavailable":
                return False
            if last := next((task for task in tasks if task.seq + 1 == opened.get("next")), None):
                link.send({**last.message, "ack": 0})
                again = (await within(link.inbox.get(), 5))[1]
            world.record.add("resumed", name, [opened.get("next"), again])
            return True

    async def insist(sessions):
        for name, tasks in sessions:
            while not await resume(name, tasks):
                await asyncio.sleep(0.3)

    during = [
        (name, tasks)
        for name, tasks in past.session_tasks.items()
        if tasks[0].tag and tasks[0].sent < backup["ended"] and tasks[-1].sent > backup["began"]
    ]
    during = sorted(during, key=lambda pair: -pair[1][-1].sent)[:400]
    await asyncio.gather(*(insist(during[i::8]) for i in range(8)))
