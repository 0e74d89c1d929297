#!/usr/bin/env python3
"""A lean client for extras/horde.py, many times as fast as client.py: `fighters.py FIRST COUNT ADDRESS...`.

Its fighters play until the standard input closes, and then until each task has a final answer. It then prints a line for each fighter.
"""

import asyncio
import contextlib
import json
import random
import sys
import time

from client import BROKEN, HANDSHAKE, RESUMES, frame, within

# The storm is of hits, of bids and of both, in turn.
PHASES, PHASE_S = [["hit"], ["bid"], ["hit"], ["hit", "bid"]], 9
THINK_S = 0.06


class Link(asyncio.Protocol):
    def __init__(self, fighter):
        self.fighter, self.buffer, self.is_upgraded, self.is_open = fighter, b"", False, False

    def connection_made(self, transport):
        self.transport = transport
        transport.write(HANDSHAKE)

    def data_received(self, data):
        data, at = self.buffer + data, 0
        if not self.is_upgraded and b"\r\n\r\n" in data:
            if not data.startswith(b"HTTP/1.1 101"):
                return self.transport.abort()
            self.is_upgraded, data = True, data.partition(b"\r\n\r\n")[2]
            self.transport.write(frame(json.dumps(self.fighter.login()).encode(), 0x81))
        while self.is_upgraded and at + 2 <= len(data):
            start = at + (4 if data[at + 1] == 126 else 2)
            end = start + (int.from_bytes(data[at + 2 : start], "big") or data[at + 1])
            if end > len(data):
                break
            if data[at] == 0x81:
                self.fighter.take(self, json.loads(data[start:end]))
            elif data[at] == 0x89:
                self.transport.write(frame(data[start:end], 0x8A))
            at = end
        self.buffer = data[at:]


class Fighter:
    is_playing = True

    def __init__(self, name):
        self.name, self.session, self.link = name, None, None
        # Each is [name, tag, when it was first sent, when it was first answered, *its different answers].
        self.tasks = []
        self.sent = self.ack = self.heard = 0
        self.window, self.is_pausing = 8, False

    def login(self):
        how = {"type": "resume", "session": self.session, "number": next(RESUMES)} if self.session else {"type": "open"}
        return {**how, "token": f"dev:{self.name}"}

    def act(self):
        now = time.monotonic()
        for _ in range(random.choice([1, 1, 1, 1, 2, 5]) * self.is_playing):
            names = PHASES[int(now / PHASE_S) % len(PHASES)] if random.random() < 0.9 else ["scout", "rest"]
            self.tasks.append([random.choice(names), random.getrandbits(30), None, None])
        self.heard = now
        self.flush()

    def flush(self):
        if self.link and self.link.is_open and not self.is_pausing and not self.link.transport.is_closing():
            frames, self.sent = [], max(self.sent, self.ack)
            for task in self.tasks[self.sent : self.ack + self.window]:
                self.sent, task[2] = self.sent + 1, task[2] or time.monotonic()
                args = {"rest": "", "scout": '"target":"dragon"'}.get(task[0], f'"target":"dragon","tag":{task[1]}')
                frames.append(frame(f'{{"type":"task","seq":{self.sent},"ack":{self.ack},"name":"{task[0]}","args":{{{args}}}}}'.encode(), 0x81))
            self.link.transport.write(b"".join(frames))

    def end_pause(self):
        self.is_pausing = False
        self.flush()

    def take(self, link, message):
        kind, loop, self.heard = message["type"], asyncio.get_running_loop(), time.monotonic()
        if kind in ("committed", "rejected"):
            task, answer, was_waiting = self.tasks[message["seq"] - 1], message.get("code") or message["reply"], self.is_waiting()
            task[3], self.window = task[3] or self.heard, min(8, self.window + 1)
            task += [answer] * (answer not in task[4:])
            while self.is_waiting() and self.tasks[self.ack][3]:
                self.ack += 1
            if was_waiting and not self.is_waiting():
                loop.call_later(random.uniform(0, 2 * THINK_S), self.act)
        elif link is self.link and kind == "opened":
            link.is_open, self.session, self.sent = True, message["session"], self.ack
        elif link is self.link and kind == "busy" and self.ack < message["seq"] <= self.sent:
            self.sent, self.window, self.is_pausing = message["seq"] - 1, 1, True
            loop.call_later(message["retry_after_ms"] / 1000, self.end_pause)
        self.flush()

    def is_waiting(self):
        return self.ack < len(self.tasks)

    async def stay_connected(self, addresses):
        """It resumes when its connection has closed or is silent, and now and then with tasks under way. The old connection is still read for a while."""
        loop, patience = asyncio.get_running_loop(), random.choice([2, 10])
        self.act()
        while self.is_playing or self.is_waiting():
            if not self.link or self.link.transport.is_closing() or time.monotonic() > self.heard + patience or random.random() < 0.01:
                if self.link:
                    loop.call_later(1, self.link.transport.abort)
                self.link, self.heard = None, time.monotonic()
                with contextlib.suppress(*BROKEN):
                    _, self.link = await within(loop.create_connection(lambda: Link(self), random.choice(addresses), 7001), 2)
            await asyncio.sleep(random.uniform(0.1, 0.5))


async def main(first, count, *addresses):
    fighters = [Fighter(f"fighter{int(first) + i}") for i in range(int(count))]
    playing = asyncio.gather(*(fighter.stay_connected(addresses) for fighter in fighters))
    await asyncio.to_thread(sys.stdin.read)
    Fighter.is_playing = False
    await within(playing, 60)
    for fighter in fighters:
        print(json.dumps([fighter.name, fighter.tasks]))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
