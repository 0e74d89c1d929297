"""What must be safe without a setting: a disk that is known to be old, a file of secrets, a log that nobody reads, and a session's takeover."""

import asyncio
import os
import pathlib
import re
import shutil
from contextlib import closing, suppress

from client import within
from cluster import SECRET, Node
from features import jwt
from fleet import amended
from fleet import run as command
from losses import swap
from stages.base import Stage
from workload import TIMER_PAUSE

COMMENT = "# rotated on the first of the month, ask operations before you change it"


class Defaults(Stage):
    async def loss_code(self, node: Node) -> str | None:
        for _ in range(100):
            if found := re.search(r"accept-loss (\w+) ", (await node.page("/readyz"))[1] + node.life()):
                return found[1]
            await asyncio.sleep(0.1)
        return None

    async def accept(self, node: Node, code: str | None) -> int:
        return (await command([self.options.binary, "accept-loss", str(code), "--data", node.data], 20))[0]

    async def commits_nothing(self, what: str, seconds: float = 5) -> None:
        await asyncio.sleep(0.5)
        with self.watching(what) as got:
            await asyncio.sleep(seconds)
        self.expect(f"commits {what}", got["committed"], 0)

    async def known_loss(self, how: str) -> None:
        """A majority goes back to old copies while the rest is behind, and no machine has rebooted. Nothing may commit, through crashes,
        reboots, a wiped etcd and wrong codes. With `emptied`, one of them has an empty folder instead. Then the right folders are put back.
        With `briefly` there has been no reboot by then, so they must be enough."""
        nodes = self.pick(len(self.nodes))
        struck, behind = nodes[: self.minority + 1], nodes[self.minority + 1 :]
        await self.back_up(struck)
        await self.isolate(behind)
        await asyncio.sleep(3)
        await self.kill_these(struck)
        await self.cut([])
        for node in struck:
            swap(node.data, node.data + ".old")
        if "emptied" in how:
            shutil.rmtree(struck[1].data)
        for node in struck:
            node.start()
        self.expect("the node gives a code", bool(code := await self.loss_code(struck[0])), True)
        await self.commits_nothing("on old disks", 10)
        for wrong in "0" * 8, str(code)[:-1], "", f"../lost-writes-{code}", "*":
            self.expect(f"the status of accept-loss {wrong!r}", await self.accept(struck[0], wrong), 1, 2)
        for blow in ["crash"] + ["reboot", "reboot and wipe"] * ("briefly" not in how):
            await self.kill_these(self.nodes)
            if "wipe" in blow:
                await self.wipe_etcd()
            for node in self.nodes:
                self.spoil(node, blow)
                node.start()
            await self.commits_nothing(f"after a {blow}", 8)
        await self.kill_these(struck)
        for node in struck:
            swap(node.data, node.data + ".old")
            node.start()
        self.say("with the right folders, these are not ready after 15 s:", late := await self.cluster.ready(15))
        for node in struck:
            if "accept-loss" in late.get(node.name, "") and "briefly" not in how:
                self.say(f"accept-loss on {node.name}:", await self.accept(node, await self.loss_code(node)))
        await self.must_go_on("the right folders were put back")
        await asyncio.sleep(TIMER_PAUSE)

    async def wrong_folder_commits(self, how: str) -> None:
        """A node starts on an empty folder. When some of its cells have caught up, they commit without the third node. Then it gets its first
        folder back, and the second node an old copy. Those cells must wait until the second has its own again."""
        with self.stranger("smith") as session:
            for slab in range(2):  # So that some cells take longer.
                self.expect("a large object", (await self.insist(session, "temper", slabs=[slab], bytes=900_000, round=1))["type"], "committed")
        await within(asyncio.gather(*map(self.load_ballast, range(20))), 120)
        first, second, behind = self.pick(3)

        async def mix_up() -> None:
            await self.back_up([second])
            await first.stop()
            os.rename(first.data, first.data + ".old")
            first.start()
            while len(counted := [it["cell"] for it in (await self.status(first))["replicas"] if it["is_counted"]]) < 3:
                await asyncio.sleep(0.02)
            await self.isolate([behind])
            self.say(f"{first.name} counts in the cells", counted)
            await asyncio.sleep(2)
            with self.watching(f"with {behind.name} cut off"):
                await asyncio.sleep(4)
            await self.kill_these([first, second])
            await self.cut([])
            for node in first, second:
                swap(node.data, node.data + ".old")
                node.start()
            with self.watching("on both old folders"):
                await asyncio.sleep(12)
            self.say("marks:", [path.name for node in self.nodes for path in pathlib.Path(node.data).glob("store/lost-writes-*")])
            await second.stop()
            swap(second.data, second.data + ".old")
            second.start()
            await self.must_go_on(f"{second.name} had its folder back")

        await self.during([self.workload.hermit(f"hermit{i}") for i in range(36)], mix_up)
        await self.all_ready_for(2)
        await asyncio.sleep(TIMER_PAUSE)

    async def before_accepted_loss(self, how: str) -> None:
        """Tasks are given up, so nothing that is played here is recorded."""
        names, codes = [f"payee{i}" for i in range(40)], []

        async def pay(tag: int) -> None:
            with self.stranger("payer") as session:
                await within(self.insist(session, "step", tag=tag, plan={"writes": names}, hints=[]), 40)

        for round in 1, 2:
            await pay(2)
            await self.kill_these(self.nodes)
            for node in self.nodes:
                shutil.copytree(node.data, node.data + ".old")
                node.start()
            await pay(4)
            await self.kill_these(self.nodes)
            for node in self.nodes:
                self.spoil(node, "old")
                shutil.rmtree(node.data + ".old")
                node.start()
            now = [await self.loss_code(node) for node in self.nodes]
            for node, code in zip(self.nodes, codes, strict=False):
                self.expect("the status of accept-loss with the last loss's code", await self.accept(node, code), 1)
            self.expect("nodes that wait for 8 s", len(await self.cluster.ready(8)), len(self.nodes))
            await self.kill_these(self.nodes * (round == 2))
            for node, code in zip(self.nodes, codes := now, strict=True):
                self.expect("the status of accept-loss", await self.accept(node, code), 0)
                node.start()
            await self.all_ready_for(1)
            with self.stranger("auditor") as session:
                lists = [(await self.insist(session, "audit", name=name, page=0)).get("reply") for name in names]
            self.expect("lists that are not as in the copy", [it for it in lists if it != [round, [2] * round]][:3], [])

    async def accepted_loss(self, how: str) -> None:
        """Twice, all nodes go back to copies of one moment, and the operator accepts it: once while they run, and once while they do not.
        The first code must not serve for the second loss. The world must be that of the copies, and keep the promises from there."""
        await self.kill_all()
        await self.must_go_on("two losses were accepted")

    def prepare_saved_secrets(self) -> None:
        text = f"\ufeff{COMMENT}\r\n\r\n  {COMMENT}!\r\n{SECRET}  {COMMENT}?\r\n"
        for node, encoding in zip(self.nodes, ["utf-8", "utf-16-le", "utf-16-be"], strict=True):
            pathlib.Path(node.disk, "secret").write_bytes(text.encode(encoding))
            node.command = amended(node.command, token_secret_file=f"{node.disk}/secret")

    async def saved_secrets(self, how: str) -> None:
        """Each node's file of secrets has comments, CRLF and a byte-order mark, in another encoding. Only the secret signs.
        A file with a stray note, a weak key or no key stops the start."""
        claims = {"sub": "ann", "exp": 4 * 10**9}
        others = [COMMENT, "\ufeff" + COMMENT, COMMENT + "\r", COMMENT + "!", COMMENT[2:], f"{SECRET}  {COMMENT}?", SECRET + "\r"]
        for node in self.nodes:
            heard = []
            for key in SECRET, *others:
                link, got = await self.login(node=node, token=jwt(claims, key))
                heard.append(got["is"])
                link.close()
            self.expect(f"{node.name} answers", heard, ["opened"] + ["error bad_token"] * len(others))
        node = self.nodes[0]
        await node.stop()
        for text in COMMENT, "", "a" * 64, f"{SECRET}\n{COMMENT[2:]}", SECRET[:31]:
            pathlib.Path(node.disk, "bad").write_text(text + "\n")
            status, said = await command(amended(node.command, token_secret_file=f"{node.disk}/bad"), 10)
            self.expect(f"with {text[-20:]!r}: the status, and whether the secret is quoted", (status, SECRET[:31] in said), (1, False))
        node.start()

    def prepare_unread_logs(self) -> None:
        for node in self.nodes:
            os.mkfifo(pipe := f"{node.disk}/pipe")
            held = os.open(pipe, os.O_RDWR | os.O_NONBLOCK)
            with suppress(BlockingIOError):
                while True:
                    os.write(held, b"\n")
            node.command = ["sh", "-c", f'exec "$@" >{pipe} 2>&1', "sh", *amended(node.command, log="debug")]

    async def unread_logs(self, how: str) -> None:
        """From its start, every node logs much into a pipe that is full. The world must go on through the usual faults and a panic."""
        with self.stranger("clumsy") as session:
            answer = await within(self.insist(session, "shatter", when_dropped=False), 20)
        self.expect("a task that panics", answer.get("code"), "panicked")
        self.expect("its message tells of the source", ".rs" in answer["message"] or "on purpose" in answer["message"], False)
        for fault in self.kill, self.split, self.kill_all, self.empty_disk, self.etcd_down:
            await fault()
            await self.must_go_on(fault.__name__)

    async def many_runaways(self, how: str) -> None:
        """Eleven accounts run away three times each on a lone node, which must then run its program again, by itself and in the same process.
        It must come back with fewer threads, and keep its bans. The other players lose nothing."""
        [node] = self.nodes
        threads, most = pathlib.Path(f"/proc/{node.process.pid}/task"), 0
        before = len(list(threads.iterdir()))
        for i in range(33):
            with self.workload.session(f"vandal{i // 3}") as session:
                args = {"tag": next(self.workload.tags), "plan": {"writes": ["room0"]}, "how": ("loop", "allocate", "overflow")[i % 3]}
                answer = await within(self.insist(session, "run_away", **args), 60)
            if answer.get("code") != "runaway":
                self.broken("a runaway was not rejected", answer)
            most = max(most, len(list(threads.iterdir())))
        for i in range(33, 36):
            with self.stranger(f"vandal{i}") as session:
                await asyncio.sleep(5 * (i - 32) + 1)  # The task is paused for everybody.
                await within(self.insist(session, "run_away", tag=2, plan={}, how="loop"), 60)
        await self.must_go_on("many runaways")
        await self.all_ready_for(2)
        self.say("threads before, at most, and now:", [before, most, now := len(list(threads.iterdir()))])
        self.expect("it has started more than once, and got threads back", (node.life().count("proved to be current") > 1, now < before + 30), (True, True))
        with self.stranger("vandal0") as session:
            answer = await self.insist(session, "run_away", tag=2, plan={}, how="block")
        self.expect("a barred account's next call has run", "blocked" in node.life().rpartition("proved to be current")[2], False)
        self.expect("its answer", answer.get("code"), "runaway")

    async def takeovers(self, how: str) -> None:
        """Sessions are taken over as docs/reference/protocol.md says. Whatever fails afterwards, no number that is not higher gets in, each
        refusal tells the highest, and a task that rides behind it does not run."""
        highest = {}
        for me in (f"heir{i}" for i in range(12)):
            link, opened = await self.login(account=me)
            link.close()
            highest[me, opened["session"]] = 0

        async def resume(me: str, session: str, number: int | None, is_stale: bool) -> dict[str, object]:
            while True:
                with suppress(OSError, EOFError):
                    link, got = await self.login(session, me, number=number, behind=is_stale and stale)
                    with closing(link):
                        if got["is"] not in ("error unavailable", "closed", "silence"):
                            return got
                await asyncio.sleep(0.2)

        stale, wrong = {"type": "task", "seq": 1, "name": "step", "args": {"tag": 2, "plan": {"writes": ["usurped"]}, "hints": []}}, []
        for fault in self.kill, self.kill_all, self.empty_disk, self.kill_all:
            for key in highest:
                if fault == self.empty_disk:  # A number that was never offered is refused, and the takeover goes on from there.
                    got = await resume(*key, 2**63 + 1, True)
                    if got["is"] == "error superseded" and isinstance(told := got.get("highest"), int) and told > 2**63 + 1:
                        highest[key] = told
                    else:
                        wrong.append(got)
                highest[key] += 2**20
                got = await resume(*key, highest[key], False)
                if got["is"] == "opened":
                    wrong.append(got)
                if got["is"] == "error superseded" and isinstance(offer := got.get("highest"), int) and offer > highest[key]:
                    highest[key] = offer + 2**20
                    got = await resume(*key, highest[key], False)
                if got["is"] != "opened" and got.get("highest") != highest[key]:
                    wrong.append(got)
            await fault()
            await self.settle()
            for key, number in highest.items():
                for lower in 0, 1, number - 1, number, None:
                    got = await resume(*key, lower, True)
                    if (got["is"], got.get("highest")) != (("error malformed", None) if not lower else ("error superseded", number)):
                        wrong.append([lower, number, got])
        self.expect("wrong answers to resumes", wrong[:3], [])
        with self.stranger("auditor") as session:
            self.expect("tasks of refused resumes that ran", (await self.insist(session, "audit", name="usurped", page=0))["reply"][0], 0)
