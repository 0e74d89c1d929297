"""1,200 fighters offer one tiny object about 30,000 hits and bids a second, from the processes of fighters.py.

Every task gets its answer, which says where it came in the target's order. So the whole storm can be played again, and each reply compared.
"""

import asyncio
import bisect
import collections
import itertools
import json
import math
import pathlib
import subprocess
import sys

from extras.base import Extra
from history import mix

PROCESSES, EACH = 2, 600
PROGRAM = pathlib.Path(__file__).parents[1] / "fighters.py"
NAME, TAG, SENT, ANSWERED, ANSWER = range(5)


class Players(Extra):
    outputs = ()

    async def play(self):
        with self.stranger("sergeant") as session:
            for at in range(0, PROCESSES * EACH, 100):
                await self.ask(session, "draft", {"target": "dragon", "fighters": [f"fighter{at + i}" for i in range(100)]})
        self.outputs = await asyncio.gather(*map(self.command, range(PROCESSES)))

    async def command(self, number):
        words = [sys.executable, PROGRAM, str(number * EACH), str(EACH), *(node.ip for node in self.workload.nodes)]
        process = await asyncio.create_subprocess_exec(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        while self.workload.playing:
            await asyncio.sleep(0.2)
        process.stdin.close()
        output = await process.stdout.read()
        if await process.wait():
            raise RuntimeError("fighters.py failed")
        return output

    async def finish(self):
        """Each fighter scouts once more, which shows what has lasted."""

        async def scout(lines):
            for name, tasks in map(json.loads, lines):
                with self.stranger(name) as session:
                    reply = await self.ask(session, "scout", {"target": "dragon"})
                self.record.add("fighter", name, [*tasks, ["scout", 0, math.inf, math.inf, reply]])

        lines = b"".join(self.outputs).splitlines()
        await asyncio.gather(*(scout(lines[i::50]) for i in range(50)))


def committed(h, *names):
    return [(me, task) for _, me, tasks in h.events["fighter"] for task in tasks if task[NAME] in names and not isinstance(task[ANSWER], str)]


def blows(h):
    return sorted(committed(h, "hit", "bid"), key=lambda pair: pair[1][ANSWER][0])


class Replay:
    """The target's hash after each blow, and for each fighter its hashes, and the counts of blows from which it had them."""

    def __init__(self, h):
        self.blows, self.hashes, last = blows(h), [0], None
        self.since, self.own = collections.defaultdict(lambda: [0]), collections.defaultdict(lambda: [0])
        for count, (me, task) in enumerate(self.blows, 1):
            self.hashes.append(mix(self.hashes[-1], task[TAG]))
            self.change(me, count, count)
            if task[NAME] == "bid":
                self.change(last, count, task[TAG])
                last = me

    def change(self, me, count, value):
        self.since[me].append(count)
        self.own[me].append(mix(self.own[me][-1], value))

    def reply(self, me, count):
        return count < len(self.hashes) and [count, self.hashes[count], self.own[me][bisect.bisect(self.since[me], count) - 1]]

    def span(self, me, task):
        """The least and the most blows that can have come before a task, by its answer."""
        if task[NAME] != "rest":
            return (task[ANSWER][0],) * 2 if task[ANSWER] == self.reply(me, task[ANSWER][0]) else None
        if task[ANSWER] in self.own[me]:
            at = self.own[me].index(task[ANSWER])
            return self.since[me][at], (self.since[me][at + 1 : at + 2] or [len(self.hashes)])[0] - 1


def horde_has_one_answer(h):
    """A task has one answer. It is refused if its tag says so, and otherwise commits, unless it is `unavailable`."""
    for _, me, tasks in h.events["fighter"]:
        for task in tasks:
            wanted = "refused" if task[NAME] in ("hit", "bid") and task[TAG] % 50 == 0 else "committed"
            if len(task) != ANSWER + 1 or (task[ANSWER] if isinstance(task[ANSWER], str) else "committed") not in (wanted, "unavailable"):
                yield f"{me} got {task}"


def horde_is_serial(h):
    """Playing the committed blows again gives every reply, in an order that keeps to real time and to each session's."""
    replay = Replay(h)
    for count, (me, task) in enumerate(replay.blows):
        if task[ANSWER][0] != count:
            yield f"{count} blows were answered before {task} of {me}: one is lost, doubled, or was rejected"
            return
    latest_sent = list(itertools.accumulate((task[SENT] for _, task in replay.blows), max, initial=0))
    first_answered = list(itertools.accumulate((task[ANSWERED] for _, task in reversed(replay.blows)), min))[::-1]
    for _, me, tasks in h.events["fighter"]:
        floor = 0
        for task in (task for task in tasks if not isinstance(task[ANSWER], str)):
            if not (span := replay.span(me, task)):
                yield f"{task} of {me} saw a state that never was"
                continue
            floor = max(floor, span[0], bisect.bisect_left(first_answered, task[SENT]))
            if floor > span[1] or latest_sent[span[0]] > task[ANSWERED]:
                yield f"{task} of {me} came after {span} blows, though its session or the time puts it elsewhere: at {floor} or later"
            floor += task[NAME] in ("hit", "bid")


def reached(h):
    seconds = collections.Counter(int(task[ANSWERED]) for _, task in committed(h, "hit", "bid"))
    return {"hits": len(committed(h, "hit")), "bids": len(committed(h, "bid")), "blows in the best second": max(seconds.values(), default=0)}


def some(h, name):
    return committed(h, name)[10][1]


def blow_lost(h):
    h.events["fighter"][0][2].insert(0, list(some(h, "hit")))


def rejected_blow_counts(h):
    some(h, "hit")[ANSWER] = "unavailable"


def bid_misses_the_last_bidder(h):
    some(h, "hit")[NAME] = "bid"


def stale_target(h):
    some(h, "scout")[ANSWER] = [0, 0, 0]


def stale_fighter(h):
    next(task for _, task in committed(h, "rest") if task[ANSWER])[ANSWER] = 0


def blow_before_it_was_sent(h):
    some(h, "hit")[SENT] += 30


def two_answers(h):
    some(h, "hit").append("unavailable")


CHECKS = {
    horde_is_serial: [blow_lost, rejected_blow_counts, bid_misses_the_last_bidder, stale_target, stale_fighter, blow_before_it_was_sent],
    horde_has_one_answer: [two_answers],
}
