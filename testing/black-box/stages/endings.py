"""Sessions that a task ends, and tasks that their clients give up, while nodes fail."""

import asyncio
import collections
import contextlib
import os
import time

from client import BROKEN, Session, Unrecorded

from stages.base import Stage

PLAYERS, DEPTH = 40, 3


def append_to(name, tag):
    return {"name": "step", "args": {"tag": tag, "plan": {"writes": [name]}, "hints": []}}


class Impatient(Session):
    """Gives up every task that it would have to send again."""

    highest = 0

    def send(self, seq, link=None):
        if seq <= self.highest:
            self.tasks[seq] = {"type": "task", "seq": seq, "name": "$expired"}
        self.highest = max(self.highest, seq)
        super().send(seq, link)


class Endings(Stage):
    async def faults_for_a_while(self):
        end = time.monotonic() + self.options.seconds
        await self.run(lambda: time.monotonic() > end)
        await self.settle()

    async def keep_appending(self, session, goes_on):
        """Each task appends its `seq` to the account's list."""
        while goes_on() or session.waiting():
            while goes_on() and session.waiting() < DEPTH:
                session.submit(append_to(session.account, session.last + 1))
            await session.turn()

    async def tags_of(self, name):
        tags, length = [], 1
        with self.stranger(f"auditor-{name}") as session:  # A tracked account has at most 256 sessions.
            while len(tags) < length:
                length, more = (await self.insist(session, "audit", name=name, page=len(tags) // 32))["reply"]
                tags += more
        return tags

    async def expiries(self, how):
        """Needs --faults. A list has just the tasks that were answered as committed, and so none whose `$expired` was rejected."""
        sessions = [Impatient(Unrecorded(), self.nodes, self.workload.rng, f"impatient{i}") for i in range(PLAYERS)]
        faults = asyncio.create_task(self.faults_for_a_while())
        await asyncio.gather(faults, *(self.keep_appending(session, lambda: not faults.done()) for session in sessions))
        fates = collections.Counter()
        for session in sessions:
            session.close()
            answers = sorted(session.answers.items())
            fates.update(it.get("code", it["type"]) for seq, it in answers if session.tasks[seq]["name"] == "$expired")
            committed = [seq for seq, it in answers if it["type"] == "committed"]
            if (tags := await self.tags_of(session.account)) != committed:
                self.broken(f"the list of {session.account} is not what was answered", set(tags) ^ set(committed))
        self.say("the tasks that were given up got", dict(fates))
        if not (fates["committed"] and fates["unknown_task"]):
            self.record.add("stall", "the tasks that were given up did not meet both fates", fates)

    def prepare_kicks(self):
        self.with_hooks()
        os.environ["INDEPENDENT_BANS"] = "1"

    async def kicks(self, how):
        """Needs --faults. Busy accounts are banned, and kicked or erased. None commits after its ban, and each session ends once."""

        async def victim(me, erase, lasts):
            with self.stranger(me) as session, self.stranger("warden") as warden:
                while not await session.connect():
                    pass
                playing = asyncio.create_task(self.keep_appending(session, lambda: True))
                await asyncio.sleep(lasts)
                length = (await self.insist(warden, "ban", account=me, erase=erase))["reply"]
                await asyncio.sleep(2)
                playing.cancel()
            return session, erase, length

        async def amiss(session, erase, length):
            me, resume = session.account, None
            with contextlib.suppress(*BROKEN):
                link, resume = await self.login(session.name, me)
                link.close()
            tags = await self.tags_of(me)
            with self.stranger(f"warden-{me}") as warden:
                diary = " ".join(dict((await self.insist(warden, "diaries", account=me))["reply"][1])[session.name]["lines"])
                is_being_erased = (await self.insist(warden, "is_being_erased", account=me))["reply"]
            checks = {
                "committed after its ban": len(tags) != length,
                "lost a commit": any(it["type"] == "committed" and seq not in tags for seq, it in session.answers.items()),
                "has tasks twice or out of order": tags != sorted(set(tags)),
                "did not leave once": diary.count("expiry") != 1 or not diary.endswith("expiry"),
                "can resume": not resume or resume["is"] not in ("error unknown_session", "error refused"),
                "was not erased just as asked": is_being_erased or len(await self.tags_of(f"erased-{me}")) != erase,
            }
            return [f"{me} {what}" for what, is_so in checks.items() if is_so]

        async def all_amiss():
            return [what for found in await asyncio.gather(*(amiss(*it) for it in victims)) for what in found]

        victims = [victim(f"visitor-kicked{i}", i % 2 == 1, self.rng.uniform(2, self.options.seconds)) for i in range(PLAYERS)]
        *victims, _ = await asyncio.gather(*victims, self.faults_for_a_while())
        self.say("commits before the bans:", sum(length for *_, length in victims))
        self.expect("amiss 40 s after the last fault", await self.eventually(40, all_amiss), [])
