"""What the extra players and their checks share."""

import asyncio
import contextlib
import random
import time

from client import Session, Unrecorded


class Extra:
    """`play` runs beside the faults, and `finish` after them. A restored world has only `inherit` and `finish`."""

    def __init__(self, workload, options):
        self.workload, self.record, self.options = workload, workload.record, options
        self.rng = random.Random(f"{type(self).__module__} {options.seed}")

    def inherit(self, other):
        pass

    async def finish(self):
        pass

    def now(self):
        return time.monotonic() - self.record.start

    def stranger(self, account):
        """A session that is not recorded."""
        return contextlib.closing(Session(Unrecorded(), self.workload.nodes, self.rng, account))

    async def ask(self, session, name, args, **more):
        while (answer := await session.call(name, args, **more)).get("code") == "unavailable":
            await asyncio.sleep(0.1)
        if answer["type"] != "committed":
            raise RuntimeError(f"{name} got {answer}")
        return answer["reply"]

    async def keep_stepping(self, me, plan, pause):
        """One step in 20 is rejected after it has done everything."""
        with self.workload.session(me) as session:
            while self.workload.playing:
                await session.call(**self.workload.step({**plan(me), "refuse": self.rng.random() < 0.05}))
                await asyncio.sleep(self.rng.uniform(0, 2 * pause))

    def company(self):
        """Lists of the usual players, so that a step has to cross cells and run again."""
        return self.rng.choice([[], [], ["boss"], ["room0", "room1"]])


def extra(task, verb):
    return task.plan.get("extra", {}).get(verb)


def steps(h, verb):
    return [task for task in h.by_tag.values() if extra(task, verb) is not None]


def places(h):
    """The index of each tag in each list."""
    return {(name, tag): i for name, tags in h.lists.items() for i, tag in enumerate(tags)}


def is_the_attempt_that_committed(places, tag, seen):
    """For a step that only writes."""
    return bool(seen) and all(places.get((name, tag)) == length for name, length, _ in seen)


def first(h, kind, wanted=lambda subject, detail: True):
    """For planting. It raises StopIteration if the record has none."""
    return next(event for event in h.events[kind] if wanted(*event[1:]))
