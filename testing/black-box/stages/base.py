"""What all stages share."""

import asyncio
import collections
import contextlib
import json
import os
import pathlib
import subprocess
import time

from client import Connection, Session, Unrecorded, within
from fleet import run as command
from losses import Losses


class Stage(Losses):
    def __init__(self, *more):
        super().__init__(*more)
        self.tracers = []

    def say(self, what, detail=""):
        self.record.add("said", what, str(detail))
        print(f"{time.monotonic() - self.record.start:6.1f} s  {what} {detail}", flush=True)

    def broken(self, what, detail=""):
        """A promise is broken in a way that the judge does not look for."""
        self.record.add("broken", what, str(detail))

    @contextlib.contextmanager
    def watching(self, what):
        """Says what all clients got meanwhile."""
        got, add, start = collections.Counter(), self.record.add, time.monotonic()

        def counting(kind, subject, detail):
            if kind == "get":
                got[" ".join(filter(None, [detail["type"], detail.get("code")]))] += 1
            add(kind, subject, detail)

        self.record.add = counting
        try:
            yield got
        finally:
            self.record.add = add
            self.say(f"in {time.monotonic() - start:.1f} s {what}, clients got", dict(got))

    async def must_go_on(self, what, lost=None):
        """With `lost`, an operator first gives that node up. Returns the troubles that the replicas report."""
        if lost:
            await asyncio.sleep(9)
            self.say("recover:", await self.tool("recover", "--lost", lost.name, "--accept-data-loss"))
        with self.watching(f"after {what}"):
            await self.goes_on(what)
        troubles = collections.defaultdict(list)
        for node, status in (await self.statuses()).items():
            for replica in status["replicas"]:
                if replica["trouble"]:
                    troubles[replica["trouble"]].append(f"{node.name}/{replica['cell']}")
        for trouble, replicas in troubles.items():
            self.say(f"{' '.join(replicas)} say:", trouble)
        return troubles

    async def status(self, node):
        code, body = await node.page("/status")
        return json.loads(body) if code == 200 and body.endswith("}") else {"replicas": [], "names": {}, "ready": False}

    def named(self, status, number):
        return next(node for node in self.nodes if node.name == status["names"][str(number)])

    async def tool(self, *words, seconds=60, under=(), at=None, **more):
        cluster = ",".join(f"http://{node.ip}:7002" for node in at or self.nodes if node.process)
        return await command([*under, self.options.binary, words[0], "--cluster", cluster, *map(str, words[1:])], seconds, **more)

    async def all_ready_for(self, seconds):
        """If they are not within two minutes, the stage ends as a stall."""
        start = since = time.monotonic()
        while time.monotonic() < since + seconds:
            if late := await self.cluster.ready(0):
                since = time.monotonic()
            if since > start + 120:
                self.say("after two minutes, these are not ready:", late)
                raise asyncio.TimeoutError
            await asyncio.sleep(0.1)
        self.say(f"after {time.monotonic() - start:.1f} s, all have been ready for {seconds} s")

    def last_line(self, node, words):
        return [line for line in pathlib.Path(node.log).read_text().splitlines() if words in line][-1][28:]

    def expect(self, what, got, *wanted):
        self.say(what + ":", got)
        if got not in wanted:
            self.broken(what, got)

    def hold_back(self, nodes):
        """The world is made without these nodes. Each joins at its next `start`."""
        for node in nodes:
            self.never_founds(node)

    def never_founds(self, node):
        node.is_founder = False

    def with_hooks(self, grace=3600):
        os.environ["INDEPENDENT_GRACE"] = str(grace)

    def stranger(self, account, nodes=None):
        """A session that the judge does not hear of, so its stage must judge it."""
        return contextlib.closing(Session(Unrecorded(), nodes or self.nodes, self.workload.rng, account))

    async def insist(self, session, name, /, **args):
        """The first final answer that says more than `unavailable`."""
        while (answer := await session.call(name, args)).get("code") == "unavailable":
            await asyncio.sleep(0.1)
        return answer

    async def hear(self, link, seconds=10):
        """The next message of a bare connection. `is` has its type and code."""
        try:
            message = (await within(link.inbox.get(), seconds))[1] or {"type": "closed"}
        except asyncio.TimeoutError:
            message = {"type": "silence"}
        return {**message, "is": " ".join(filter(None, [message["type"], message.get("code")]))}

    async def login(self, session=None, account="reader", node=None, behind=None, **more):
        """A bare connection that is not recorded, and the answer to its login. A message may be sent right `behind` that."""
        link = Connection(Unrecorded(), asyncio.Queue())
        await link.dial(node or self.rng.choice(self.nodes), account, session, **more)
        if behind:
            link.send(behind)
        return link, await self.hear(link)

    async def diaries(self, account):
        """The hooks that have taken effect, for each session of an account whose name begins with `visitor`."""
        with self.stranger("auditor") as session:
            return {name: " ".join(diary["lines"]) for name, diary in (await self.insist(session, "diaries", account=account))["reply"][1]}

    async def eventually(self, seconds, faults):
        """Asks for a list of what is amiss until it is empty or the time is up, and returns the last."""
        deadline = time.monotonic() + seconds
        while (found := await faults()) and time.monotonic() < deadline:
            await asyncio.sleep(2)
        return found

    def slow_syncs(self, node, trouble):
        """Until `end_slow_syncs`, the node's syncs get this trouble, in the words of strace's `inject`."""
        words = ["-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:{trouble}"]
        self.tracers.append(subprocess.Popen(["strace", *words, "-p", str(node.process.pid)]))

    def end_slow_syncs(self):
        while self.tracers:
            self.tracers.pop().kill()
