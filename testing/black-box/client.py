"""A client written from docs/reference/protocol.md, which records every message that it sends or gets."""

import asyncio
import itertools
import json
import struct
import time

HANDSHAKE = (
    b"GET /play HTTP/1.1\r\nHost: node\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n"
    b"Sec-WebSocket-Protocol: unzoned.json\r\n\r\n"
)
PING = b"anybody there?"
RESUMES = itertools.count(1)  # One count serves all sessions, since numbers may have gaps.
BROKEN = (OSError, EOFError, asyncio.TimeoutError)


async def within(job, seconds):
    """Unlike `asyncio.wait_for` in Python 3.11, this never swallows a cancellation."""
    async with asyncio.timeout(seconds):
        return await job


def frame(data, head, mask=bytes(4)):
    """`head` is the first byte: the final bit and the opcode."""
    n = len(data)
    size = bytes([128 | n]) if n < 126 else struct.pack(*(">BH", 254) if n < 65536 else (">BQ", 255), n)
    if any(mask):
        data = (int.from_bytes(data, "big") ^ int.from_bytes((mask * n)[:n], "big")).to_bytes(n, "big")
    return bytes([head]) + size + mask + data


def fragments(message, rng):
    """The message in pieces, with pings between them, its fields in any order, and decoys for its numbers."""
    decoys = {"x": {"seq": 1, "ack": 10**6}, "y": '","seq":1,"ack":1000000,"'}
    fields = list({**message, **decoys}.items())
    data = json.dumps(dict(rng.sample(fields, len(fields)))).encode()
    cuts = [0, *sorted(rng.choices(range(len(data) + 1), k=rng.randrange(4))), len(data)]
    for i in range(1, len(cuts)):
        yield frame(data[cuts[i - 1] : cuts[i]], (i == 1) | (i == len(cuts) - 1) << 7, rng.randbytes(4))
        if rng.random() < 0.2:
            yield frame(PING, 0x89, rng.randbytes(4))


class Record:
    """Lines of [seconds, kind, subject, detail]. A send is stamped before it leaves, an answer after it came."""

    def __init__(self, path):
        self.file, self.start, self.commits = open(path, "w"), time.monotonic(), 0
        self.connections = itertools.count(1)
        self.ragged = None  # While this is a random generator, all connections send fragments.
        self.moves = False  # Whether sessions ask for hints, and follow them.
        self.packer = None  # While this is the module `msgpack`, every other connection speaks that.

    def add(self, kind, subject, detail):
        self.file.write(json.dumps([time.monotonic() - self.start, kind, subject, detail]) + "\n")


class Unrecorded:
    """Stands in for the record, for players whom the judge is not to hear of."""

    connections, commits, ragged, moves, packer = itertools.count(), 0, None, False, None

    def add(self, *_):
        pass


class Connection:
    """One WebSocket. What arrives is recorded and put into `inbox`, and None follows the last."""

    def __init__(self, record, inbox):
        self.record, self.inbox, self.id = record, inbox, next(record.connections)
        self.writer = self.pump = None
        self.padding = self.pongs = 0
        self.packs = bool(record.packer) and self.id % 2 == 1

    async def dial(self, node, account, session, read=True, token=None, **more):
        self.packs &= read
        await self.greet(node, account)
        self.log_in(account, session, read, token, **more)

    async def greet(self, node, account):
        self.reader, self.writer = await within(asyncio.open_connection(node.ip, 7001), 2)
        self.writer.write(HANDSHAKE.replace(b".json", b".msgpack") if self.packs else HANDSHAKE)
        if (await within(self.reader.readuntil(b"\r\n\r\n"), 2)).startswith(b"HTTP/1.1 503"):
            raise ConnectionRefusedError
        self.record.add("connect", self.id, {"node": node.name, "account": account})

    def log_in(self, account, session, read=True, token=None, **more):
        login = {"type": "resume", "session": session, "number": next(RESUMES)} if session else {"type": "open"}
        self.send({**login, "token": token or "dev:" + account, **more})
        if read:
            self.pump = asyncio.create_task(self.read_all())

    def send(self, message):
        if not self.writer.is_closing():
            self.record.add("send", self.id, message)
            if self.packs:
                self.writer.write(frame(self.record.packer.packb(message), 0x82))
            elif rng := self.record.ragged:
                data = b"".join(fragments(message, rng))
                cut = rng.randrange(len(data))
                self.writer.write(data[:cut])
                self.writer.write(data[cut:])
            else:
                self.frame(json.dumps(message).encode() + b" " * self.padding)

    def frame(self, data):
        self.writer.write(frame(data, 0x81))

    async def read_all(self):
        try:
            while True:
                head, size = await self.reader.readexactly(2)
                if size >= 126:
                    size = int.from_bytes(await self.reader.readexactly(2 if size == 126 else 8), "big")
                data = await self.reader.readexactly(size)
                if head & 15 == 8:
                    break
                if head == 0x89 and not self.writer.is_closing():
                    self.writer.write(frame(data, 0x8A))
                self.pongs += head == 0x8A and data == PING
                if head & 15 == 1 + self.packs:
                    message = (self.record.packer.unpackb if self.packs else json.loads)(data)
                    self.record.add("get", self.id, message)
                    self.record.commits += message["type"] == "committed"
                    self.inbox.put_nowait((self, message))
                elif head & 15 == 2:  # A sight, which its watcher records.
                    self.inbox.put_nowait((self, {"type": "binary", "data": data}))
        except BROKEN:
            pass
        self.inbox.put_nowait((self, None))

    def close(self):
        if self.writer:
            self.writer.transport.abort()
        if self.pump:
            self.pump.cancel()


class Session:
    """Keeps its tasks until they have final answers, and resumes wherever it can."""

    def __init__(self, record, nodes, rng, account):
        self.record, self.nodes, self.rng, self.account = record, nodes, rng, account
        self.inbox, self.name, self.link, self.old = asyncio.Queue(), None, None, []
        self.tasks, self.answers = {}, {}
        self.last = self.sent = self.ack = 0
        self.window, self.patience, self.refused = 1024, 3, False
        self.patiences = [1, 3, 10]  # One of these follows each patience that has run out.
        self.hint, self.wish = None, {"moves": True} if record.moves and rng.random() < 0.8 else {}

    def submit(self, task):
        self.last += 1
        self.tasks[self.last] = {"type": "task", "seq": self.last, **task}
        return self.last

    def waiting(self):
        return self.last - self.ack

    async def connect(self):
        """One try at a random node. The last connection stays open, to race with the new one."""
        link = Connection(self.record, self.inbox)
        self.old += [self.link] if self.link else []
        self.link = None
        while len(self.old) > 2:
            self.old.pop(0).close()
        self.old.append(link)
        try:
            await link.dial(self.rng.choice(self.nodes), self.account, self.name, **self.wish)
            while True:
                source, message = await within(self.inbox.get(), 4)
                if source is link:
                    break
                self.take(source, message)
            if message and message["type"] == "opened":
                self.name, self.link = message["session"], self.old.pop()
                self.sent, self.heard = self.ack, time.monotonic()
                return True
        except BROKEN:
            pass
        await asyncio.sleep(self.rng.uniform(0.05, 0.3))
        return False

    async def move(self):
        """Follows a hint at once, with tasks in flight on the old connection and their copies right behind the resume."""
        hint, self.hint, link = self.hint, None, Connection(self.record, self.inbox)
        nodes = [node for node in self.nodes if f"{node.ip}:7001" == hint["address"]]
        if not nodes:
            return
        self.old.append(link)
        try:
            await link.dial(nodes[0], self.account, self.name, moves=True, cell=hint["cell"])
            sent = min(self.last, self.ack + 64)
            for seq in range(self.ack + 1, sent + 1):
                self.send(seq, link)
            while (got := await within(self.inbox.get(), 2))[0] is not link:
                self.take(*got)
            if got[1] and got[1]["type"] == "opened":
                self.old[-1:] = [self.link] if self.link else []
                self.link, self.sent, self.heard = link, sent, time.monotonic()
                while len(self.old) > 2:
                    self.old.pop(0).close()
                return
        except BROKEN:
            pass
        self.old.pop().close()
        self.sent = self.ack

    def take(self, source, message):
        kind = message and message["type"]
        if kind in ("committed", "rejected"):
            self.answers.setdefault(message["seq"], message)
            while self.ack + 1 in self.answers:
                self.ack += 1
            self.window, self.heard = self.window + 1, time.monotonic()
        elif source is self.link and kind == "busy" and self.ack < message["seq"] <= self.sent:
            self.sent, self.window, self.refused = message["seq"] - 1, 1, True
            self.heard = time.monotonic()
        elif source is self.link and kind == "move":
            self.hint = message
        elif source is self.link and message is None:
            self.link.close()
            self.link = None

    def send(self, seq, link=None):
        """The ack lags, so that finished tasks can be asked for again."""
        (link or self.link).send({**self.tasks[seq], "ack": max(0, self.ack - 8)})

    async def turn(self):
        """Sends what may be sent, and takes what has come."""
        if self.hint:
            await self.move()
        if not self.link and not await self.connect():
            return
        if self.refused:
            self.refused = False
            await asyncio.sleep(0.05)
            if self.rng.random() < 0.05:
                await self.connect()
            return self.drain()
        self.sent = max(self.sent, self.ack)
        if self.sent == self.ack:
            self.heard = time.monotonic()
        while self.sent < min(self.last, self.ack + self.window):
            self.sent += 1
            self.send(self.sent)
        try:
            self.take(*await within(self.inbox.get(), 0.5))
        except asyncio.TimeoutError:
            if time.monotonic() - self.heard > self.patience:
                self.patience = self.rng.choice(self.patiences)
                await self.connect()
        self.drain()

    def drain(self):
        while not self.inbox.empty():
            self.take(*self.inbox.get_nowait())

    async def call(self, name, args, **more):
        seq = self.submit({"name": name, "args": args, **more})
        while seq not in self.answers:
            await self.turn()
        return self.answers[seq]

    def close(self):
        for link in self.old + ([self.link] if self.link else []):
            link.close()
