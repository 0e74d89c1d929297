"""A node's memory: when it is full, and when players try to fill it."""

import asyncio
import collections
import itertools
import pathlib
import re
import resource
import signal
import string
import time

from fleet import amended
from run import finishes
from stages.base import Stage

# The nodes' `--memory`, and the overhead that docs/reference/configuration.md has measured, with the players' buffers.
BUDGET_MIB, ON_TOP_MIB = 256, 420 + 32


class Memory(Stage):
    def prepare_laden_node(self):
        for node in self.nodes:
            share = 4 if node is self.nodes[0] else 1
            node.command = amended(node.command, cells_per_node=share, memory="1536MiB", checkpoint_after="16MiB", retained_log="16MiB")

    async def laden_node(self, how):
        """The first node leads four cells of six, and has over 100,000 objects cached when it is killed or
        paused under load. The 180,000 lists are not audited one by one: tasks read them all, and are judged like any others."""
        node, rng, count = self.nodes[0], self.workload.rng, 180_000

        def step(**plan):
            task = {"name": "step", "args": {"tag": next(self.workload.tags), "plan": plan}}
            task["args"]["hints"] = plan.get("reads", []) + plan.get("writes", [])
            return task

        async def sweep(kind, part):
            with self.workload.session(f"sweeper{part}") as session:
                for i in range(part * 50, count, 8 * 50):
                    while (await session.call(**step(**{kind: [f"heap{i + j}" for j in range(50)]})))["type"] != "committed":
                        pass

        async def writer(me):
            with self.workload.session(me) as session:
                while True:
                    while session.waiting() < 3:
                        session.submit(step(writes=[f"heap{i}" for i in rng.sample(range(count), 3)]))
                    await session.turn()

        async def strike(how):
            cached = [r["cached_bytes"] for r in (await self.status(node))["replicas"] if r["role"] == "leader"]
            self.say(f"{node.name} leads {len(cached)} cells with {sum(cached) >> 20} MiB cached, about {sum(cached) // 3400} lists, and is {how}")
            await node.stop() if how == "killed" else node.send(signal.SIGSTOP)
            await self.must_go_on(f"{node.name} was {how}")
            await asyncio.sleep(4)
            node.start()
            node.send(signal.SIGCONT)
            await asyncio.sleep(4)

        await asyncio.gather(*(sweep("writes", part) for part in range(8)))
        for how in ("paused", "killed"):
            await self.during([writer(f"writer{i}") for i in range(16)], lambda: strike(how))
            await self.settle()
            for _ in range(60):
                if sum(r["role"] == "leader" for r in (await self.status(node))["replicas"]) < 4:
                    await asyncio.sleep(1)
            await asyncio.gather(*(sweep("reads", part) for part in range(8)))

    def prepare_glutton(self):
        for node in self.nodes:
            node.command, node.may_be_killed = amended(node.command, handler_cpu_ms=3000), True

    async def glutton(self, how):
        """A handler takes memory until there is none. A node that has grown by 512 MiB is `killed`, as the kernel would do, or its allocations
        are `refused`. It must be barred, also as a `timer`, at the cost of at most two deaths for each node, and the world must go on."""
        for node in self.nodes:
            node.may_starve = "refused" in how
        field, limited = "VmRSS" if "killed" in how else "VmData", set()

        def size(process):
            found = re.search(rf"{field}:\s*(\d+)", pathlib.Path(f"/proc/{process.pid}/status").read_text())
            return int(found[1]) << 10 if found else 0

        async def kernel(most):
            while True:
                for process in [node.process for node in self.nodes if node.process and node.process.poll() is None]:
                    if "killed" in how and size(process) > most:
                        process.kill()
                    elif "refused" in how and process not in limited:
                        resource.prlimit(process.pid, resource.RLIMIT_DATA, (most, most))
                        limited.add(process)
                await asyncio.sleep(0.01)

        limit = asyncio.create_task(kernel(max(size(node.process) for node in self.nodes) + (512 << 20)))
        if "timer" in how:
            with self.stranger("glutton") as session:
                await self.insist(session, "set_hunger", is_on=True)
                await asyncio.sleep(200)  # After a restart, a timer that ran away waits for a minute.
                await self.insist(session, "set_hunger", is_on=False)
        else:
            call = asyncio.ensure_future(self.workload.run_away("hoard"))
            self.expect("the answer", await finishes(call, 120) and call.result().get("code"), "runaway")
        await self.must_go_on("a handler used up the memory")
        await asyncio.sleep(10)
        await self.settle()
        limit.cancel()
        deaths = [node.kills for node in self.nodes]
        self.say("deaths:", deaths)
        self.expect("a node died more than twice", max(deaths) > 2, False)
        self.expect("memory ran out", any(deaths) or any("memory allocation of" in node.life() for node in self.nodes), True)

    async def most_memory(self, job, to_the_end=False, kept_log=None):
        """Runs the job, and says how much memory the nodes had. That must be within their budget and what docs/reference/configuration.md puts on top.
        `kept_log` has the MiB of log that each may have kept for replicas that were catching up."""
        job, most = asyncio.ensure_future(job), collections.Counter()
        while not job.done() and (to_the_end or max(most.values(), default=0) <= BUDGET_MIB + ON_TOP_MIB):
            await asyncio.sleep(0.2)
            most |= collections.Counter({node.name: node.megabytes() for node in self.nodes if node.process})
        job.result() if job.done() else job.cancel()
        self.say("the most MiB:", dict(most))
        if max(mib - (kept_log or {}).get(name, 0) for name, mib in most.items()) > BUDGET_MIB + ON_TOP_MIB:
            self.broken(f"a node with a budget of {BUDGET_MIB} MiB went beyond {BUDGET_MIB + ON_TOP_MIB}", dict(most))

    async def made_up_names(self, how):
        """Players send a finished task again and again, each time under another name. So do others with an id that has committed.
        A node must not keep those names. It would take minutes to fill its memory, so this also looks for them in its pages."""
        node, end, answers = self.nodes[0], time.monotonic() + 25, collections.Counter()

        async def forger(me, with_id):
            link, _ = await self.login(account=me, node=node)
            link.send({"type": "task", "seq": 1, "name": "pulse", "id": 1})
            await self.hear(link)
            for seq in itertools.count(2):
                if time.monotonic() > end:
                    return link.close()
                task = {"type": "task", "seq": 1, "name": f"made-up-{me}-{seq}".ljust(120, "x")}
                task.update({"seq": seq, "ack": seq - 1, "id": 1} if with_id else {})
                link.send(task)
                while (got := (await self.hear(link))["is"]) == "busy":
                    await asyncio.sleep(0.1)
                    link.send(task)
                answers[got] += 1

        await self.most_memory(asyncio.gather(*(forger(f"forger{i}", i % 2) for i in range(12))))
        self.say("answers:", dict(answers))
        kept = sum([(await node.page(page))[1].count("made-up-") for page in ("/status", "/metrics") for node in self.nodes])
        self.expect("made-up names that the nodes show", kept, 0)

    async def heavy_writes(self, how):
        """Players write faster than checkpoints can, for 30 s or up to 1.5 GB. With `lagging`, one node's syncs are slow too, and with `hung` they do not end.
        They must get `busy` before memory runs over. With `still`, the world must go on within 30 s of their end, though that disk is still slow."""
        end, made = time.monotonic() + 30, itertools.count()
        if "lagging" in how or "hung" in how:
            self.slow_syncs(self.nodes[0], "delay_enter=100s" if "hung" in how else "delay_enter=300ms")

        async def smith(me):
            with self.stranger(me) as session:
                while time.monotonic() < end and next(made) < 3300:
                    await session.call("forge", {"count": 500, "bytes": 900})

        await self.most_memory(finishes(asyncio.gather(*(smith(f"smith{i}") for i in range(10))), 30 if "still" in how else 400))
        self.say("tasks of 450 KB:", next(made))
        if "still" in how:
            await self.must_go_on("heavy writes, with one disk that is still slow")
        self.end_slow_syncs()
        await self.must_go_on("heavy writes")

    async def fat_session(self, how):
        """Needs --players 0. A player acknowledges 1,000 long rejections late. A task of 1 KiB must not then cost the log more than 16."""
        link, _ = await self.login(account="glutton")

        async def logged():
            return max(status["counters"]["log_bytes"] for status in (await self.statuses()).values())

        for seq in range(1, 1501):
            if seq == 1101:
                before = await logged()
            letters = string.ascii_uppercase if seq % 2 else string.ascii_lowercase
            name = "".join("-" if at % 32 < 16 else self.rng.choice(letters) for at in range(1024))  # Half of it is like the last.
            task = {"type": "task", "seq": seq, "ack": max(0, seq - 1000), "name": "audit", "args": {name: 0}}
            link.send(task)
            while (await self.hear(link))["is"] == "busy":
                await asyncio.sleep(0.1)
                link.send(task)
        link.close()
        await asyncio.sleep(1)
        self.say("bytes of log for each task:", each := (await logged() - before) // 400)
        if each > 16 << 10:
            self.broken("a task of 1 KiB cost the log more than 16", each)

    async def cancelled_timers(self, how):
        """Needs --players 0. A player has 200 timers for next year, and renews them 500 times. Unless he is refused as `over_quota`,
        the 100,000 that he has cancelled must not be in the world, which a backup measures."""
        with self.stranger("tenant") as session:
            for _ in range(500):
                if (answer := await self.insist(session, "renew", count=200)).get("code") == "over_quota":
                    return self.say("he was refused:", answer)
        await asyncio.sleep(5)
        folder = pathlib.Path(self.nodes[0].disk, "backup")
        self.expect("the status of `backup`", (await self.tool("backup", "--to", folder))[0], 0)
        self.say("bytes in the world:", size := sum(path.stat().st_size for path in folder.iterdir()))
        if size > 1 << 20:
            self.broken("200 timers, renewed, left over 1 MiB", size)
