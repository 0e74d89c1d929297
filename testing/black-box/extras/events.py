"""Events, and three readers: a program that crashes, the command that is killed, and one that comes only at the end. See docs/game/events.md."""

import asyncio
import collections
import json
import math
import time

from extras.base import Extra, extra, first, is_the_attempt_that_committed, places, steps
from fleet import run

PARTS = 16
TOPICS = {"program": "live", "command": "live", "latecomer": "kept"}


class Players(Extra):
    def __init__(self, *more):
        super().__init__(*more)
        self.readers, self.done = list(TOPICS), [0] * PARTS
        self.emitted, self.stored = collections.defaultdict(set), collections.defaultdict(set)

    def inherit(self, other):
        self.readers = ["latecomer"]

    async def play(self):
        async def program(part):
            with self.operator(part) as session:
                while self.workload.playing:
                    await self.read_part(session, part, crashes=self.rng.random() < 0.2)
                    await asyncio.sleep(self.rng.uniform(0, 0.5))

        async def command():
            while self.workload.playing:
                await self.read_by_command("command", self.rng.uniform(0.1, 6))

        await asyncio.gather(*(self.reporter(f"reporter{i}") for i in range(12)), *map(program, range(PARTS)), command())

    async def reporter(self, me):
        """Its key is a list that it writes, or `desk`, whose steps share nothing else."""
        rng = self.rng
        with self.workload.session(me) as session:
            while self.workload.playing:
                writes = sorted([me, *self.company()])
                news = {"topic": rng.choice(["live", "live", "kept"]), "key": rng.choice([*writes, "desk"]), "count": rng.choice([1] * 8 + [3, 40])}
                task = self.workload.step({"writes": writes, "extra": {"emit": news}, "refuse": rng.random() < 0.1})
                if (await session.call(**task))["type"] == "committed":
                    self.emitted[news["topic"]].add((task["args"]["tag"], news["count"] - 1))
                await asyncio.sleep(rng.choice([0, 0.03, 0.2]))

    def operator(self, part):
        closing = self.stranger(f"ann{part}")
        closing.thing.wish = {"token": f"dev-operator:ann{part}"}
        return closing

    def note(self, reader, events, **more):
        self.record.add("events", reader, {"events": events, **more})
        if not more.get("crashed"):
            self.stored[reader].update(tuple(event["body"][:2]) for event in events)

    async def read_part(self, session, part, crashes=False):
        """A crash loses the batch, and the reader's own idea of its cursor."""
        done = self.done[part]
        events = (await self.ask(session, "$read_events", {"topic": "live", "reader": "program", "part": part, "done": done}))["events"]
        self.note("program", events, part=part, done=done, crashed=crashes)
        self.done[part] = 0 if crashes else events[-1]["number"] if events else done

    async def read_by_command(self, reader, seconds, *flags):
        cluster = ",".join(f"ws://{node.ip}:7001/play" for node in self.workload.nodes)
        words = ["events", TOPICS[reader], "--reader", reader, "--as", "ann", "--cluster", cluster, *flags, "--", "cat"]
        _, said = await run([self.options.binary, *words], seconds)
        self.note(reader, [json.loads(line) for line in said.split("\n")[:-1] if line.startswith("{")])

    async def finish(self):
        """A timer moves events to their parts, and may pause for 30 s. A restored world's readers cannot know what to wait for, so they wait that out."""
        deadline = time.monotonic() + (60 if self.emitted else 35)
        while time.monotonic() < deadline:
            for reader in set(self.readers) - {"program"}:
                await self.read_by_command(reader, 30, "--once")
            for part in range(PARTS * ("program" in self.readers)):
                with self.operator(part) as session:
                    done = None
                    while done != self.done[part]:
                        done = self.done[part]
                        await self.read_part(session, part)
            if self.emitted and all(self.emitted[topic] <= self.stored[reader] for reader, topic in TOPICS.items()):
                break
            await asyncio.sleep(3)


def stored(h):
    """For each reader, its events as they first came, by their step's tag and their place in it."""
    found = collections.defaultdict(dict)
    for _, reader, batch in h.events["events"]:
        for event in batch["events"] if not batch.get("crashed") else []:
            found[reader].setdefault(tuple(event["body"][:2]), event)
    return found


def events_committed(h):
    """Each event is from the attempt that committed, and has one part and number, which no other has."""
    known, names, numbers = places(h), {}, {}
    for _, reader, batch in h.events["events"]:
        for event in batch["events"]:
            (tag, i, seen), name = event["body"], (TOPICS[reader], event["part"], event["number"])
            news = tag in h.by_tag and extra(h.by_tag[tag], "emit")
            if not (news and is_the_attempt_that_committed(known, tag, seen) and (news["topic"], news["key"]) == (name[0], event["key"])):
                yield f"{reader} got {event}, which no commit has emitted"
            if names.setdefault((tag, i), name) != name or numbers.setdefault(name, (tag, i)) != (tag, i):
                yield f"{reader} got {event}, which is also {names[tag, i]}, or whose number another has"


def events_all_come(h):
    """Each reader stores each event of each step that took effect."""
    got = stored(h)
    for reader in ["latecomer"] if h.events["origin"] else TOPICS:
        for task in steps(h, "emit"):
            news = extra(task, "emit")
            if h.took_effect(task) and news["topic"] == TOPICS[reader] and any((task.tag, i) not in got[reader] for i in range(news["count"])):
                yield f"{reader} lacks events of {task}"


def events_in_order(h):
    """A key's events come in the order of each list that their steps share, and of real time. A step's come together, in turn."""
    for reader, events in stored(h).items():
        latest, lengths, sent = {}, {}, {}
        for (tag, i), event in events.items():
            key, task = event["key"], h.by_tag.get(tag)
            is_behind = any(length < lengths.get((key, name), 0) for name, length, _ in event["body"][2])
            if task and (is_behind or task.answered < sent.get(key, 0) or i and latest.get(key) != (tag, i - 1)):
                yield f"{reader} got {event} after {latest.get(key)}"
            latest[key], sent[key] = (tag, i), max(sent.get(key, 0), task.sent if task else 0)
            lengths.update({(key, name): length for name, length, _ in event["body"][2]})


def cursors_are_durable(h):
    """A batch is of the part that was asked for, and has just what follows the highest `done` so far."""
    cursors, numbers = collections.Counter(), collections.defaultdict(set)
    for event in stored(h)["program"].values():
        numbers[event["part"]].add(event["number"])
    following = {(part, a): b for part, found in numbers.items() for a, b in zip([0, *sorted(found)], sorted(found), strict=False)}
    for when, reader, batch in h.events["events"]:
        if reader == "program":
            part = batch["part"]
            last = cursors[part] = max(cursors[part], batch["done"])
            for event in batch["events"]:
                if (event["part"], event["number"]) != (part, following.get((part, last), math.nan)):
                    yield f"at {when:.3f} s, {event} followed {last} of part {part}"
                last = event["number"]


def reached(h):
    read = sum(len(batch["events"]) for *_, batch in h.events["events"])
    counts = {f"events for the {reader}": len(stored(h)[reader]) for reader in TOPICS}
    return {**counts, "repeats": read - sum(counts.values())}


def batch_of(h, reader, wanted=lambda batch: True):
    return first(h, "events", lambda name, batch: name == reader and len(batch["events"]) > 2 and not batch.get("crashed") and wanted(batch))[2]


def event_of_a_rejected_step(h):
    task = next(task for task in steps(h, "emit") if task.seen and not h.took_effect(task) and extra(task, "emit")["topic"] == "live")
    batch_of(h, "command")["events"].append({"part": 0, "number": 10**9, "key": extra(task, "emit")["key"], "body": [task.tag, 0, task.seen]})


def event_under_two_numbers(h):
    events = batch_of(h, "command")["events"]
    events.append({**events[0], "number": 10**9})


def event_lost(h):
    batch_of(h, "latecomer")["events"].pop()


def swap_steps(h, key):
    events = batch_of(h, "latecomer")["events"]
    a, *_, b = (i for i, event in enumerate(events) if event["key"] == key and extra(h.by_tag[event["body"][0]], "emit")["count"] == 1)
    events[a], events[b] = events[b], events[a]


def events_against_their_list(h):
    swap_steps(h, "boss")


def events_against_real_time(h):
    swap_steps(h, "desk")
    for event in batch_of(h, "latecomer")["events"]:
        event["body"][2] = []


def cursor_goes_back(h):
    batch = batch_of(h, "program", lambda batch: batch["done"])
    batch["events"].insert(0, {**batch["events"][0], "number": batch["done"]})


CHECKS = {
    events_committed: [event_of_a_rejected_step, event_under_two_numbers],
    events_all_come: [event_lost],
    events_in_order: [events_against_their_list, events_against_real_time],
    cursors_are_durable: [cursor_goes_back],
}
