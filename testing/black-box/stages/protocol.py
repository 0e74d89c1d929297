"""The corners of the players' protocol, and recordings of it."""

import asyncio
import collections
import contextlib
import itertools
import json
import os
import pathlib
import signal
import socket
import struct
import time

from chores import soon
from client import Connection, Unrecorded, frame
from fleet import amended
from fleet import run as command
from history import PLANNED
from judge_operations import RECORDS_WITHIN
from stages.clocks import Clocks


class Protocol(Clocks):
    def prepare_small_print(self):
        for node in self.nodes:
            node.command = amended(node.command, session_ttl_ms=6000)

    async def small_print(self, how):
        """Needs --players 0. What docs/reference/protocol.md says of limits, `ack`, `logout`, expiry and a node that is cut off. It is not recorded."""
        hear, login, expect = self.hear, self.login, self.expect

        def step(seq, ack=0, **plan):
            return {"type": "task", "seq": seq, "ack": ack, "name": "step", "args": {"tag": 0, "plan": plan, "hints": []}}

        def nested(levels):
            return {"x": nested(levels - 1)} if levels else 0

        for what, task, *wanted in [
            ("a scheduled task", {"name": "beat", "args": {}}, "rejected forbidden"),
            ("an operator's task", {"name": "$cancel", "args": {}}, "rejected forbidden", "rejected unknown_task"),
            ("a name of 128 bytes", {"name": "x" * 128}, "rejected unknown_task"),
            ("a name of 129 bytes", {"name": "x" * 129}, "error malformed"),
            ("an id of 128 bytes", {"id": "x" * 128}, "committed"),
            ("an id of 129 bytes", {"id": "x" * 129}, "error malformed"),
            ("an empty id", {"id": ""}, "error malformed"),
            ("seq 0", {"seq": 0}, "error malformed"),
            ("a seq that skips", {"seq": 2**64 - 1}, "busy"),
            ("an ack beyond all", {"ack": 2**64 - 1}, "committed"),
            ("32 levels", {"args": nested(32)}, "rejected bad_arguments"),
            ("33 levels", {"args": nested(33)}, "error malformed"),
            ("a frame over 256 KiB", {"pad": "x" * 2**18}, "error too_large"),
            ("1,024 objects", step(1, reads=[f"many{i}" for i in range(1024)]), "committed"),
            ("1,025 objects", step(1, reads=[f"many{i}" for i in range(1025)]), "rejected too_large"),
            ("an object's name of 256 bytes", step(1, reads=["x" * 256]), "committed"),
            ("an object's name of 257 bytes", step(1, reads=["x" * 257]), "rejected bad_name"),
            ("a reply over 256 KiB", step(1, reads=["x" * 252] * 1022), "rejected too_large"),
        ]:
            link, _ = await login()
            link.send({**step(1), **task})
            expect(what, (await hear(link, 60))["is"], *wanted)
            link.close()

        link, opened = await login()
        for seq in range(1, 1026):
            link.send(step(seq))
            while (got := await hear(link))["is"] == "busy" and seq <= 1024:
                await asyncio.sleep(0.1)
                link.send(step(seq))
        expect("task 1,025 without an ack", got["is"], "busy")
        link.send(step(1026, ack=1))
        expect("task 1,026, with an ack", (await hear(link))["is"], "busy")
        await asyncio.sleep(1.1)
        link.send(step(1025))
        expect("task 1,025, after that ack", (await hear(link))["is"], "committed")
        link.send(step(1026, ack=1025, sleep_ms=200))
        link.send({"type": "logout"})
        expect("a logout behind a task", [(await hear(link))["is"] for _ in range(3)], ["committed", "logged_out", "closed"])
        expect("a resume after that", (await login(opened["session"]))[1]["is"], "error unknown_session")

        (idle, _), (soon, first), (late, second) = [await login() for _ in range(3)]
        expect("another account's resume", (await login(first["session"], "thief"))[1]["is"], "error unknown_session")
        soon.close()
        late.close()
        await asyncio.sleep(3)
        expect("a resume in time", (await login(first["session"]))[1]["is"], "opened")
        await asyncio.sleep(17)
        expect("a resume too late", (await login(second["session"]))[1]["is"], "error unknown_session")
        idle.send(step(1))
        expect("a task of an idle connection", (await hear(idle))["is"], "committed")

        link, _ = await login(node=self.nodes[0])
        await self.isolate(self.nodes[:1])
        start = time.monotonic()
        expect("a node that is cut off", (await hear(link))["is"], "error unavailable")
        self.say("which took", round(time.monotonic() - start, 2))
        expect("that took under 2 s", time.monotonic() - start < 2, True)
        await self.cut([])

    async def paused_recording(self, how):
        """A node is paused as a recording begins, and wakes within a second. Its players and others send tasks all the while. From the
        first of those that it has, and from `Recording`, the trace must have them all, but for those of a node that the command names.
        In the control the node is paused later, and nothing may be lacking."""
        for round in range(5):
            await self.settle()
            [node], path, done, announced = self.pick(1), f"{self.options.out}/trace{round}", [], []

            def note(so_far):
                if b"Recording " in so_far:
                    announced.append(time.monotonic())

            async def play(session, end):
                while time.monotonic() < end:
                    task, sent = self.workload.step({"writes": [session.account]}), time.monotonic()
                    if (await session.call(**task))["type"] == "committed":
                        done.append((task["args"]["tag"], sent, time.monotonic(), {other.name for other in session.nodes}))
                    await asyncio.sleep(0.02)

            with contextlib.ExitStack() as stack:
                sessions = [stack.enter_context(self.workload.session(f"early{round}-{i}")) for i in range(40)]
                for i, session in enumerate(sessions):
                    session.nodes, session.patience = [other for other in self.nodes if (other is node) == (i < 20)], 30
                await asyncio.gather(*(session.call(**self.workload.step({"writes": [session.account]})) for session in sessions))
                marks = {other: os.path.getsize(other.log) for other in self.nodes if other is not node}
                if how != "control":
                    node.send(signal.SIGSTOP)
                recorder = asyncio.create_task(self.tool("record", "--out", path, "--seconds", 4, on_output=note))
                while not all(b"record" in pathlib.Path(other.log).read_bytes()[mark:] for other, mark in marks.items()):
                    await asyncio.sleep(0.01)
                if how == "control":
                    await asyncio.sleep(1.2)
                    node.send(signal.SIGSTOP)
                end = time.monotonic() + 2
                others = asyncio.gather(*(play(session, end) for session in sessions[20:]))
                await asyncio.sleep(0.5)
                paused = asyncio.gather(*(play(session, end) for session in sessions[:20]))
                await asyncio.sleep(0.2)
                node.send(signal.SIGCONT)
                *_, (_, said) = await asyncio.gather(others, paused, recorder)
            lines = [json.loads(line) for line in pathlib.Path(path).read_text().splitlines()[1:]]
            os.remove(path)
            traced = {line["args"]["tag"] for line in lines if line["task"] in PLANNED}
            first = min((answered for tag, _, answered, _ in done if tag in traced), default=0)
            begun = min([first, *announced]) * (how != "control")
            lost = [nodes for tag, sent, _, nodes in done if begun < sent < end and tag not in traced]
            self.say(f"{node.name} was paused. Of {len(done)} tasks, the trace lacks {len(lost)} from after its beginning. The command said", repr(said))
            is_excused = how != "control" and node.name in said.partition("INCOMPLETE")[2]
            if lost := [nodes for nodes in lost if not (is_excused and node.name in nodes)]:
                self.broken(f"a trace lacks {len(lost)} committed tasks that nothing excuses", repr(said))

    async def absent_recording(self, how):
        """Each node in turn is paused for the whole of a recording. The command must begin without it in time, and name it.
        With `dead`, which needs --nodes 5 --replicas 5, another is down as well. In the control, the command is given only the address of a node that runs."""
        for node, dead in zip(self.nodes, self.nodes[1:] + self.nodes):
            await self.settle()
            await self.kill_these([dead] * (how == "dead"))
            node.send(signal.SIGSTOP)
            path, began, waits = f"{self.options.out}/trace", time.monotonic(), []

            def note(so_far):
                if b"Recording " in so_far:
                    waits.append(time.monotonic() - began)

            listed = [other for other in self.nodes if other is not node][:1] if how == "control" else self.nodes
            cluster = ",".join(f"http://{other.ip}:7002" for other in listed)
            _, said = await command([self.options.binary, "record", "--cluster", cluster, "--out", path, "--seconds", "2"], 60, note)
            node.send(signal.SIGCONT)
            dead.start()
            pathlib.Path(path).unlink(missing_ok=True)
            waited = min(waits, default=float("inf"))
            self.say(f"{node.name} was paused. The recording began after {waited:.2f} s, and the command said", repr(said))
            if waited > RECORDS_WITHIN or node.name not in said.partition("INCOMPLETE")[2]:
                self.broken(f"a recording without {node.name} began after {waited:.1f} s, or does not name it", repr(said))
            await asyncio.sleep(11)  # The node wakes to the request, and records for nobody for 10 s.

    async def waking_recording(self, how):
        """Needs --nodes 5 --replicas 5. One node is down, and another is paused until 1.8 s into the command. It must still begin in time."""
        for _ in range(2):
            await self.settle()
            dead, sleeper, asked = self.pick(3)
            await self.kill_these([dead])
            sleeper.send(signal.SIGSTOP)
            path, began, waits = f"{self.options.out}/trace", time.monotonic(), []
            asyncio.get_running_loop().call_later(1.8, sleeper.send, signal.SIGCONT)

            def note(so_far):
                if b"Recording " in so_far:
                    waits.append(time.monotonic() - began)

            await self.tool("record", "--out", path, "--seconds", 1, at=[asked], on_output=note)
            pathlib.Path(path).unlink(missing_ok=True)
            self.say("the recording began after", waited := min(waits, default=float("inf")))
            if waited > RECORDS_WITHIN:
                self.broken("a node's pause was added to the wait for a recording", waited)
            dead.start()

    async def late_resume(self, how):
        """A resume and a purchase go to a node that is paused. The player resumes at another, and is told that the purchase has not
        run, and so never will. Then the first node wakes. The game may have `hooks`, and the
        first node's clock may be `ahead`. With `again`, the purchase is sent there again, whatever it has answered."""
        late = 0
        for round in range(6):
            await self.settle()
            (slow, *others), me = self.nodes if "ahead" in how else self.pick(len(self.nodes)), f"buyer{round}"
            purchase = {"type": "task", "seq": 1, "name": "step", "args": {"tag": 2, "plan": {"writes": [me]}, "hints": []}}
            first, opened = await self.login(account=me, node=others[0])
            earlier = Connection(Unrecorded(), asyncio.Queue())
            await earlier.greet(slow, me)
            slow.send(signal.SIGSTOP)
            await asyncio.sleep(0.1)
            earlier.log_in(me, opened["session"])
            earlier.send(purchase)
            await asyncio.sleep(2)
            while (resumed := await self.login(opened["session"], me, others[1]))[1]["is"] != "opened":
                await asyncio.sleep(0.1)
            slow.send(signal.SIGCONT)
            heard = [(await self.hear(earlier, 2))["is"] for _ in range(2)]
            for _ in range(2 * ("again" in how)):
                earlier.send(purchase)
                heard.append((await self.hear(earlier, 2))["is"])
            with self.stranger("auditor") as session:
                bought = (await self.insist(session, "audit", name=me, page=0))["reply"][0]
            self.say(f"the later connection was given {resumed[1]['next']}, the earlier heard {heard}, and purchases are", bought)
            late += bought and resumed[1]["next"] == 1
            for link in first, earlier, resumed[0]:
                link.close()
        self.expect("tasks that ran after a resume had said that they never would", late, 0)

    async def late_logout(self, how):
        """A task waits at a paused node, while its session resumes at another and logs out. When the node wakes, it must not run."""
        heard = collections.Counter()
        for round in range(6):
            await self.settle()
            (slow, *others), me = self.pick(len(self.nodes)), f"leaver{round}"
            with self.workload.session(me) as session:
                session.nodes = [slow]
                await session.call(**self.workload.step({"writes": [me]}))
                earlier, session.nodes = session.link, others
                slow.send(signal.SIGSTOP)
                await asyncio.sleep(0.1)
                session.send(session.submit(self.workload.step({"writes": [me]})))
                while not await session.connect():
                    pass
                session.link.send({"type": "logout"})
                await asyncio.sleep((0.05, 1, 4)[round % 3])
                slow.send(signal.SIGCONT)
                await asyncio.sleep(2)
                while not session.inbox.empty():
                    link, message = session.inbox.get_nowait()
                    heard.update([message.get("code", message["type"])] if link is earlier and message else [])
        self.say("the earlier connections heard", dict(heard))

    prepare_late_logout = Clocks.with_hooks

    def prepare_late_resume(self):
        if "hooks" in self.options.how:
            self.with_hooks()
        if "ahead" in self.options.how:
            self.prepare_clock_slip()
            self.set_clock(self.nodes[0], 10)

    def prepare_reset_behind_read(self):
        self.with_hooks(grace=8)

    async def reset_behind_read(self, how):
        """Each session sends a task that only reads, and a ping, and then its connection is reset. Each must get its `on_drop`."""
        visitors = [f"visitor-reset{i}" for i in range(300)]
        with self.workload.session("writer") as session:
            for me in visitors:
                await session.call(**self.workload.step({"writes": [f"item-{me}"]}))
        for me in visitors:
            link, _ = await self.login(account=me)
            await asyncio.sleep(0.01)
            peek = {"type": "task", "seq": 1, "name": "peek", "args": {"tag": 0, "plan": {"reads": [f"item-{me}"]}, "hints": []}}
            socket_ = link.writer.get_extra_info("socket")
            socket_.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            link.writer.write(b"".join(frame(json.dumps(message).encode(), 0x81) for message in (peek, {"type": "ping"})))
            socket_._sock.close()  # The event loop would close it a turn later, which is too late.
            link.close()

        async def lives():
            return collections.Counter([lines for me in visitors for lines in (await self.diaries(me)).values()])

        async def present():
            return [lines for lines in await lives() if not lines.endswith("expiry")]

        await self.eventually(45, present)
        self.expect("the sessions' hooks", dict(await lives()), {"login drop expiry": len(visitors)})

    async def watch_again(self, how):
        """The TypeScript client, 20 ms from its node, makes a watch `again`, or a `second` one of a key, while another player writes.
        No first value may be older than what that player had been answered."""
        here = pathlib.Path(__file__).parents[1]
        status, said = await command(["node", here / "watcher.mjs", how, self.nodes[0].ip, self.nodes[1].ip], 120)
        self.expect("first values that were too old, of 200", (status, said.strip()), (0, "0"))

    prepare_watch_again = Clocks.with_hooks

    prepare_rights_lapse = Clocks.with_hooks

    async def rights_lapse(self, how):
        """Guests watch lists that keep changing, and are banned. No value may come over 5 s after a ban, and we allow 2 s more.
        With `lost`, which needs --nodes 5, some cells lose their majority first, and the guests' rights run out by the clock."""
        lost, names, banned, shown = [], [f"show{i}" for i in range(12)], {}, {}
        if how == "lost":
            lost = await self.majority_of_a_cell()
        others = [node for node in self.nodes if node not in lost]

        async def writer(name):
            with self.workload.session(name) as session:
                session.nodes = others
                while True:
                    await session.call(**self.workload.step({"writes": [name]}))
                    await asyncio.sleep(0.1)

        async def guest(me):
            link, _ = await self.login(account=me, node=self.rng.choice(others))
            with contextlib.closing(link):
                for name in names:
                    link.send({"type": "watch", "key": f"list/{name}"})
                while (got := await self.hear(link, 60))["is"] != "closed":
                    if got["is"] == "changed":
                        shown[me] = time.monotonic()

        async def ban(me):
            with self.workload.session(f"warden-{me}") as session:
                session.nodes = others
                if (await session.call(**self.workload.step({"writes": [f"ban-{me}"]})))["type"] == "committed":
                    banned[me] = time.monotonic()

        async def bans():
            await self.kill_these(lost)
            await asyncio.gather(*(ban(me) for me in guests if not lost))
            await asyncio.sleep(20)

        guests = [f"guest-until{soon(8) + i}" if lost else f"guest{i}" for i in range(30)]
        banned.update({me: time.monotonic() + 8.1 for me in guests if lost})
        await self.during([*map(writer, names), *map(guest, guests)], bans)
        late = {me: round(shown[me] - when, 1) for me, when in banned.items() if shown.get(me, 0) > when + 7}
        self.say(f"{len(shown)} guests were shown values, and {len(banned)} were banned")
        self.expect("seconds for which banned guests were still shown values", late if shown and banned else "nothing was tried", {})
        await self.bring_back(lost, any_disk=False)

    async def private_files(self, how):
        """Only its owner may read a backup, also in a folder that was there before, or a trace. That holds no tokens, sessions, addresses or operators."""
        folder = pathlib.Path(self.nodes[0].disk, "monday")
        folder.mkdir(0o755)
        self.expect("the status of `backup`", (await self.tool("backup", "--to", folder))[0], 0)
        is_open = folder.stat().st_mode & 0o011
        self.expect("files that others can read", [path.name for path in folder.iterdir() if is_open and path.stat().st_mode & 0o044], [])
        self.expect("data folders that others can enter", [node.name for node in self.nodes if os.stat(node.data).st_mode & 0o077], [])

        async def talk():
            links = [await self.login(account="ann"), await self.login(token="dev-operator:boss")]
            for seq in itertools.count(1):
                for link, opened in links:
                    link.send({"type": "task", "seq": seq, "ack": seq - 1, "name": "pulse"})
                    secrets.add(opened["session"])
                    await self.hear(link)

        trace, secrets = folder.with_name("trace"), {"dev:", "dev-operator:", "operator#", "192.0.2."}
        await self.during([talk()], lambda: self.tool("record", "--out", trace, "--seconds", 2))
        text = trace.read_text()
        self.expect("the trace has the player, and others can read it", ('"ann"' in text, bool(trace.stat().st_mode & 0o044)), (True, False))
        self.expect("what it should not hold", [secret for secret in secrets if secret in text], [])
