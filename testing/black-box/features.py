"""Players who watch, talk, come and go, keep collections and try bad tokens. They join in with `--features`."""

import asyncio
import base64
import contextlib
import hmac
import json
import random
import time

from client import BROKEN, Connection, Session, Unrecorded, within
from cluster import SECRET

CHANNELS, TALKERS = [f"talk{i}" for i in range(3)], [f"talker{i}" for i in range(10)]
CLERKS, KEYS = [f"clerk{i}" for i in range(6)], 900
VISITORS = [f"visitor{i}" for i in range(8)]
WATCHED = "boss room0 room1 room2 rules0 p0 p1 p2 flip0 flip1 cold0 cold1 talk0 talker1 talker2".split()
FORBIDDEN = ["list/rules1", "page/boss.0", "pulse"]


class Audience(Session):
    """Watches and listens again after each `opened`, and keeps its cursors as docs/reference/protocol.md says."""

    cursors, keys, since = None, (), 0

    async def connect(self):
        if not await super().connect():
            return False
        self.since = time.monotonic()
        self.link.send({"type": "listen", "cursors": json.loads(json.dumps(self.cursors))})
        for key in self.keys:
            self.link.send({"type": "watch", "key": key})
        return True

    def take(self, source, message):
        super().take(source, message)
        if not message or source is not self.link:
            return
        kind, channel = message["type"], message.get("channel")
        if kind == "error" and "key" in message and message["code"] != "forbidden":
            source.send({"type": "watch", "key": message["key"]})
        elif kind == "listening":
            self.cursors = message["cursors"]
        elif kind in ("message", "gap", "joined", "left"):
            channels = self.cursors.setdefault("channels", {})
            if channel and kind in ("message", "gap"):
                channels[channel] = message["number"]
                return
            self.cursors["inbox"] = message["number"]
            if kind == "joined":
                channels[channel] = message["after"]
            elif kind == "left":
                channels.pop(channel, None)


def jwt(claims, secret=SECRET, algorithm="HS256"):
    def encode(data):
        return base64.urlsafe_b64encode(data).decode().rstrip("=")

    text = ".".join(encode(json.dumps(part).encode()) for part in ({"alg": algorithm, "typ": "JWT"}, claims))
    return text + "." + (encode(hmac.digest(secret.encode(), text.encode(), "sha256")) if secret else "")


class Features:
    def __init__(self, workload, options):
        self.workload, self.record, self.grace = workload, workload.record, options.grace
        self.rng, self.audience, self.over = random.Random(f"features {options.seed}"), [], False

    def deed(self, deed, writes=(), reads=(), refuse=0.04):
        plan = {"deed": deed, "writes": sorted(writes), "reads": reads, "refuse": self.rng.random() < refuse}
        return self.workload.step({**plan, "reads": list(reads)})

    async def insist(self, session, task):
        while (answer := await session.call(**task()))["type"] != "committed":
            await asyncio.sleep(0.1)
        return answer["reply"]

    async def start(self):
        """Gives each channel a member for good, and returns the players who end when play does."""
        self.workload.lists.update(WATCHED + CLERKS)
        with self.workload.session("host") as session:
            for channel in CHANNELS:
                await self.insist(session, lambda: self.deed({"join": [channel, "host"]}, [channel, "in-host"]))
        self.audience = [asyncio.create_task(self.attend(me)) for me in ["host", *TALKERS, *TALKERS[:3]]]
        players = [self.busy(me, self.talk, 3) for me in TALKERS] + [self.busy(me, self.shelve, 2) for me in CLERKS]
        players += [self.busy(f"porter{i}", self.carry, 1) for i in range(4)]
        return asyncio.gather(*players, *map(self.visit, VISITORS), self.try_tokens())

    async def busy(self, me, choose, depth):
        with self.workload.session(me) as session:
            while self.workload.playing or session.waiting():
                while self.workload.playing and session.waiting() < depth:
                    session.submit(choose(me))
                await session.turn()
                if self.rng.random() < 0.005:
                    await session.connect()

    def talk(self, me):
        rng = self.rng
        channel, other = rng.choice(CHANNELS + CHANNELS[:1] * 3), rng.choice(TALKERS + TALKERS[:1] * 5)
        verb = rng.choices(["send", "tell", "join", "leave"], [65, 25, 6, 4])[0]
        if verb == "send":
            return self.deed({verb: channel}, [channel, me])
        if verb == "tell":
            return self.deed({verb: other}, [f"in-{other}"])
        return self.deed({verb: [channel, other]}, [channel, f"in-{other}"])

    def shelve(self, me):
        """The clerks' keys alternate, so they share every leaf. The maps grow and shrink by turns."""
        rng, growing = self.rng, time.monotonic() % 40 < 22
        key, dice = rng.randrange(0, KEYS, len(CLERKS)) + CLERKS.index(me), rng.random()
        if dice < 0.04:
            return self.deed({"range": [key, key + 250]} if dice < 0.035 else {"stock": 100}, reads=CLERKS)
        return self.deed({"put" if rng.random() < (0.9 if growing else 0.1) else "remove": key}, [me])

    def carry(self, _):
        verb = "push" if self.rng.random() < (0.7 if time.monotonic() % 30 < 12 else 0.3) else "pop"
        return self.deed({verb: "post"}, [verb])

    async def attend(self, me):
        """Moves between nodes and sessions, and sometimes stays away for longer than the window."""
        rng, cursors = self.rng, self.rng.choice([None, {}])
        while not self.over:
            with contextlib.closing(Audience(self.record, self.workload.nodes, rng, me)) as session:
                session.cursors = cursors
                session.keys = [f"list/{name}" for name in {me, *rng.sample(WATCHED, 4)} - {"host"}] + FORBIDDEN
                leave_at, move_at = time.monotonic() + rng.uniform(5, 40), 0
                while not self.workload.playing or time.monotonic() < leave_at:
                    if self.over and session.link and time.monotonic() > max(session.since, self.over) + 3:
                        return self.record.add("last_link", session.link.id, None)
                    if self.workload.playing and time.monotonic() > move_at:
                        move_at = time.monotonic() + rng.choice([0.02, 0.3, 2, 10])
                        await session.connect()
                    await session.turn()
                cursors = rng.choice([session.cursors] * 6 + [None, {}])
            back_at = time.monotonic() + rng.choice([0, 0, 1, 25])
            while self.workload.playing and time.monotonic() < back_at:
                await asyncio.sleep(0.1)

    async def visit(self, me):
        """Signs its diary between drops and resumes, and then logs out or vanishes."""
        rng = self.rng
        while self.workload.playing:
            with self.workload.session(me) as session:
                while not await session.connect():
                    pass
                for _ in range(rng.randrange(6)):
                    for _ in range(3):
                        line = str(session.last + 1)
                        session.submit({"name": "sign", "args": {"session": session.name, "line": line}})
                    await session.turn()
                    if rng.random() < 0.5:
                        session.close()
                        await asyncio.sleep(rng.choice([0, 0.01, 0.3]))
                    await session.connect()
                while session.waiting() and rng.random() < 0.95:
                    await session.turn()
                if session.link and rng.random() < 0.7:
                    session.link.send({"type": "logout"})
                    await asyncio.sleep(rng.choice([0.002, 0.5, 0.5]))
            await asyncio.sleep(0.5)

    async def knock(self, token, session=None):
        """The answer to one login. It is kept out of the history, where an unknown session is a lost one."""
        link = Connection(Unrecorded(), asyncio.Queue())
        with contextlib.closing(link), contextlib.suppress(*BROKEN):
            await link.dial(self.rng.choice(self.workload.nodes), None, session, token=token)
            return (await within(link.inbox.get(), 3))[1] or {}
        return {}

    async def try_tokens(self):
        while self.workload.playing:
            now = int(time.time())
            ann = {"sub": "ann", "exp": now + 600}
            good, bob = jwt(ann), jwt({**ann, "sub": "bob"})
            trials = {
                "forged": ("bad_token", jwt(ann, "f" * 64)),
                "spliced": ("bad_token", bob.rsplit(".", 1)[0] + "." + good.rsplit(".", 1)[1]),
                "unsigned": ("bad_token", jwt(ann, "", "none")),
                "expired": ("bad_token", jwt({**ann, "exp": now - 40})),
                "endless": ("bad_token", jwt({"sub": "ann"})),
                "early": ("bad_token", jwt({**ann, "nbf": now + 300})),
                "for others": ("bad_token", jwt({**ann, "aud": "others"})),
                "banned": ("refused", jwt({**ann, "sub": "visitor-banned"})),
            }
            session = (await self.knock(good)).get("session")
            expires = time.monotonic() + self.grace  # It has just dropped, and may expire from then on.
            if session:
                trials["another's session"] = ("unknown_session", bob, session)
                trials["as an operator"] = ("unknown_session", jwt({**ann, "unzoned_operator": True}), session)
                trials["expired resume"] = ("bad_token", trials["expired"][1], session)
                trials["good resume"] = ("opened", good, session)
            for name, (wanted, *login) in trials.items():
                if self.workload.playing:
                    answer = await self.knock(*login)
                    got = answer.get("code", answer.get("type"))
                    if not (name == "good resume" and got == "unknown_session" and time.monotonic() > expires):
                        self.record.add("token", name, [wanted, got])
            await asyncio.sleep(2)

    async def audit(self):
        """Gives the audience 3 s more, reads the maps whole, and waits for the visitors' last hooks."""
        self.over = time.monotonic()
        await asyncio.gather(*self.audience)
        ends = ("logout", "expiry") if self.grace <= 60 else ("logout", "drop")
        with self.workload.session("auditor") as session:
            for deed in ({"range": [0, KEYS]}, {"stock": 100}):
                await self.insist(session, lambda: self.deed(deed, reads=CLERKS, refuse=0))
            while True:
                doors, diaries = set(), {}
                for me in [*VISITORS, "visitor-banned"]:
                    door, found = await self.insist(session, lambda: {"name": "diaries", "args": {"account": me}})
                    doors.add(door)
                    diaries.update({name: [me, diary["lines"]] for name, diary in found})
                if len(doors) == 1 and all(lines[-1] in ends for _, lines in diaries.values()):
                    return self.record.add("diaries", door, diaries)
                await asyncio.sleep(2)
