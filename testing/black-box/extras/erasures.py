"""Accounts that are erased in the middle of their play. Half of the names get a new owner. See docs/game/accounts.md.

Each account has a secret, which it leaves in replies, ids, messages, timers and events. In the end a backup is searched for names and secrets.
"""

import asyncio
import contextlib
import itertools
import pathlib
import re
import tempfile
import time

import zstandard

from client import BROKEN, Connection, Unrecorded, within
from extras.base import Extra, first
from fleet import run

IDS = 12
PLACES = "id reply channel sent inbox dossier event timer rumour".split()


def unpacked(path: pathlib.Path) -> bytes:
    """A backup's file, and then each of its compressed frames as it was. A frame follows its length and its checksum."""
    data = path.read_bytes()
    at, parts = 0, [data]
    while path.suffix == ".objects" and at < len(data):
        end = at + 16 + int.from_bytes(data[at:at + 8], "little")
        if data.startswith(zstandard.FRAME_HEADER, at + 16):
            parts.append(zstandard.decompress(data[at + 16:end]))
        at = end
    return b"".join(parts)


class Players(Extra):
    async def play(self):
        self.numbers, self.gone = itertools.count(1), set()
        with self.stranger("mortal0x") as session:  # This one is never erased, to show that the search finds what there is.
            await self.confide(session, 0, "secret0x", id="secret0xid")
            await self.ask(session, "whisper", {"account": "mortal0x", "secret": "secret0x"})
        await asyncio.gather(*(self.warden(f"warden{i}") for i in range(16)))

    def confide(self, session, number, secret, **more):
        """Few share a channel or a friend, so that no secret is merely pushed out by newer messages."""
        return self.ask(session, "confide", {"secret": secret, "channel": f"pub{number // 4}", "friend": f"friend{number // 2}"}, **more)

    async def warden(self, me):
        with self.stranger(me) as session:
            while self.workload.playing:
                await self.life(session, next(self.numbers))

    async def chatter(self, session, number):
        """It goes on until it is cancelled, so that tasks race with the erasure."""
        for i in itertools.count():
            await self.confide(session, number, f"secret{number}x", **[{"id": i // 3 % IDS}, {"id": f"secret{number}xid{i}"}, {}][i % 3])
            await asyncio.sleep(self.rng.uniform(0, 0.05))

    async def life(self, warden, number):
        name = f"mortal{number}x"
        with self.stranger(name) as one, self.stranger(name) as other:
            for session in one, other:
                while not await session.connect():
                    pass
            chatter = asyncio.gather(self.chatter(one, number), self.chatter(other, number))
            await self.ask(warden, "whisper", {"account": name, "secret": f"secret{number}x"})
            await asyncio.sleep(self.rng.uniform(0.1, 1.5))
            await self.ask(warden, "erase", {"account": name})
            while await self.ask(warden, "is_erasing", {"account": name}):
                await asyncio.sleep(0.05)
            chatter.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await chatter
        found = {"resumes": [await self.resume(name, session.name) for session in (one, other)], "heir got": []}
        if number % 2:
            with self.stranger(name) as heir:
                found["heir got"] = [await self.confide(heir, number, "heir", id=i) for i in range(IDS)]
        else:
            self.gone.add(name)
        self.record.add("erased", number, found)

    async def resume(self, name, session):
        while True:
            link = Connection(Unrecorded(), asyncio.Queue())
            with contextlib.closing(link), contextlib.suppress(*BROKEN):
                await link.dial(self.rng.choice(self.workload.nodes), name, session)
                if (answer := (await within(link.inbox.get(), 4))[1]) and answer.get("code") != "unavailable":
                    return answer.get("code", answer["type"])
            await asyncio.sleep(0.2)

    async def search_a_backup(self):
        cluster = ",".join(f"http://{node.ip}:7002" for node in self.workload.nodes)
        with tempfile.TemporaryDirectory() as folder:
            status, said = await run([self.options.binary, "backup", "--cluster", cluster, "--shared", "--to", folder], 120)
            if status:
                raise RuntimeError(f"the backup failed: {said}")
            pattern = rf"mortal\d+x|secret\d+x(?:{'|'.join(PLACES)})".encode()
            traces = {it.decode() for path in pathlib.Path(folder).iterdir() for it in re.findall(pattern, unpacked(path))}
        self.record.add("traces", None, sorted(traces))
        return traces

    async def finish(self):
        """A login that was left unfinished keeps the name for 15 s, and the timer that ends it may pause for 30 s."""
        deadline = time.monotonic() + 45
        while True:
            is_last = time.monotonic() > deadline
            if not self.gone & await self.search_a_backup() or is_last:
                return
            await asyncio.sleep(5)


def erased_accounts_start_afresh(h):
    """No session from before the erasure can be resumed, and a new owner's ids all run."""
    for when, number, found in h.events["erased"]:
        if set(found["resumes"]) - {"unknown_session", "refused"} or set(found["heir got"]) - {"heirreply"}:
            yield f"at {when:.1f} s, after account {number} was erased: {found}"


def erasure_leaves_no_trace(h):
    """No later backup has an erased account's secret, and the last has no name that is without an owner."""
    erased = {number for _, number, _ in h.events["erased"]}
    for when, _, traces in h.events["traces"]:
        is_last = when == h.events["traces"][-1][0]
        for trace in traces:
            number = int(re.search(r"\d+", trace)[0])
            if number in erased and (trace.startswith("secret") or is_last and number % 2 == 0):
                yield f"the backup at {when:.1f} s has {trace}"


def reached(h):
    control = {"mortal0x", *(f"secret0x{place}" for place in PLACES)}
    return {"erasures": len(h.events["erased"]), "backups with all traces of the control": sum(control <= set(it) for *_, it in h.events["traces"])}


def heir_gets_an_old_reply(h):
    first(h, "erased", lambda _, found: found["heir got"])[2]["heir got"][0] = "secret1xreply"


def erased_session_resumed(h):
    first(h, "erased")[2]["resumes"][0] = "opened"


def message_left_behind(h):
    first(h, "traces")[2].append("secret1xchannel")


def name_left_behind(h):
    h.events["traces"][-1][2].append("mortal2x")


CHECKS = {
    erased_accounts_start_afresh: [heir_gets_an_old_reply, erased_session_resumed],
    erasure_leaves_no_trace: [message_left_behind, name_left_behind],
}
