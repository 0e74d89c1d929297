"""Stalls that are found by an index, watched by live queries and visited by sweeps. See the pages of the manual on those three.

Each change to a shelf appends to that shelf's list, so the list says which states the shelf has had, and when each may have been seen.
Queries read no list.
"""

import asyncio
import bisect
import collections
import itertools
import json
import math
import time
from collections.abc import Callable, Iterator
from typing import Any

from extras.base import Extra, extra, first, steps
from fleet import run
from history import History

SHELVES, STALLS, PRICES, SHOWN, ROUNDS = 4, 240, 1000, 12, 6
# Stalls with a lower number are never deleted.
LASTING = 60
STARTS = (0, 500)
# The watchers must have the latest this long after the last change.
QUIET = 7

Plan = dict[str, Any]
# The price and tag of each stall.
Shelf = dict[int, tuple[int, int]]


class Players(Extra):
    async def play(self) -> None:
        rng, self.is_over = self.rng, False

        def stock(shelf: int, prices: list[tuple[int, int | None]]) -> Plan:
            return {"writes": [f"shelf{shelf}"], "extra": {"stock": {"shelf": shelf, "prices": prices}}}

        def change(_me: str) -> Plan:
            numbers = rng.sample(range(STALLS), rng.choice([1, 1, 3, 20]))
            return stock(rng.randrange(SHELVES), [(it, rng.randrange(PRICES) if it < LASTING or rng.random() < 0.6 else None) for it in numbers])

        def browse(_me: str) -> Plan:
            return {"reads": self.company(), "extra": {"browse": {"shelf": rng.randrange(SHELVES), "from": rng.choice(STARTS)}}}

        with self.workload.session("grocer") as session:
            for shelf in range(SHELVES):
                await self.ask(session, **self.workload.step(stock(shelf, [(it, rng.randrange(PRICES)) for it in range(LASTING)])))
        self.watchers = asyncio.gather(*(self.watch(f"shopper{i}") for i in range(8)))
        self.sweeper = asyncio.create_task(self.sweep())
        grocers = (self.keep_stepping(f"grocer{i}", change, 0.06) for i in range(8))
        await asyncio.gather(*grocers, *(self.keep_stepping(f"browser{i}", browse, 0.03) for i in range(6)))

    async def watch(self, me: str) -> None:
        queries = self.rng.sample(list(itertools.product(range(SHELVES), STARTS)), 3)
        keys = {"@live:cheapest/" + json.dumps({"shelf": shelf, "from": start}): [shelf, start] for shelf, start in queries}
        with self.workload.session(me) as session:
            watched, asked, take, leave_at = None, 0.0, session.take, 0.0

            def take_values(source: object, message: dict[str, Any] | None) -> None:
                if message and source is watched and message["type"] == "changed":
                    self.record.add("live", me, {"query": keys[message["key"]], "asked": asked, "page": message["value"]})
                elif message and message["type"] == "error" and "key" in message:
                    self.record.add("broken", f"the live query of {me} ended", message)
                take(source, message)

            session.take = take_values
            while not self.is_over:
                if self.workload.playing and time.monotonic() > leave_at:
                    await session.connect()
                    leave_at = time.monotonic() + self.rng.choice([0.3, 2, 20])
                if session.link and session.link is not watched:
                    watched, asked = session.link, self.now()
                    for key in keys:
                        watched.frame(json.dumps({"type": "watch", "key": key}).encode())
                await session.turn()

    async def sweep(self) -> None:
        """Each command is killed now and then, and run again until it says that it is done."""
        for number in range(ROUNDS):
            status = None
            while status != 0:
                node, is_calm = self.rng.choice(self.workload.nodes), not self.workload.playing
                words = f"sweep round{number} --cluster ws://{node.ip}:7001/play,http://{node.ip}:7002 --as ann --per-s {5000 if is_calm else 150}"
                status, said = await run([self.options.binary, *words.split()], 60 if is_calm else self.rng.uniform(0.5, 5))
                self.record.add("swept", number, [status, said[-300:]])
                if status and is_calm:
                    return self.record.add("stall", "a sweep failed after the play", [status, said[-300:]])
                await asyncio.sleep(0.2)

    async def finish(self) -> None:
        await asyncio.sleep(QUIET)
        self.is_over = True
        await asyncio.gather(self.watchers, self.sweeper)
        with self.stranger("auditor") as session:
            for shelf in range(SHELVES):
                self.record.add("stock", shelf, await self.ask(session, "take_stock", {"shelf": shelf, "stalls": STALLS}))


class Past:
    """What a shelf's queries may have shown. A state is known by the length of the shelf's list."""

    def __init__(self, h: History, shelf: int) -> None:
        tasks = [h.by_tag[tag] for tag in h.lists.get(f"shelf{shelf}", [])]
        self.last: Shelf = {}
        self.pages: dict[int, list[list[int]]] = {start: [[]] for start in STARTS}
        for task in tasks:
            for number, price in extra(task, "stock")["prices"]:
                self.last.pop(number, None)
                if price is not None:
                    self.last[number] = price, task.tag
            rows = sorted((price, number, tag) for number, (price, tag) in self.last.items())
            for start, pages in self.pages.items():
                pages.append([it for price, number, tag in rows[bisect.bisect(rows, (start,)) :][:SHOWN] for it in (number, price, tag)])
        self.known_by = list(itertools.accumulate((task.answered for task in reversed(tasks)), min))[::-1]
        self.possible_from = list(itertools.accumulate((task.sent for task in tasks), max))

    def find(self, start: int, page: list[int], span: tuple[float, float], least: int = 0) -> int | None:
        """The first state from `least` on that has this page, and that the shelf may have had within the span of time."""
        least, most = max(least, bisect.bisect_left(self.known_by, span[0])), bisect.bisect(self.possible_from, span[1])
        return next((at for at in range(least, most + 1) if self.pages[start][at] == page), None)


def pasts(h: History) -> list[Past]:
    return [Past(h, shelf) for shelf in range(SHELVES)]


def answers(h: History) -> list[Any]:
    return [task for task in steps(h, "browse") if task.ran]


def searches(h: History) -> Iterator[str]:
    """A page is that of a state which the shelf had between the question and the answer."""
    shelves = pasts(h)
    for task in answers(h):
        asked, page = extra(task, "browse"), task.answer["reply"][2]
        if shelves[asked["shelf"]].find(asked["from"], page, (task.sent, task.answered)) is None:
            yield f"{task} asked {asked}, and got {page}"


def live_queries(h: History) -> Iterator[str]:
    """Each value is a committed state, no older than the watch or the value before it. The last is the latest."""
    shelves, reached, latest = pasts(h), collections.Counter[tuple[str, int, int]](), {}
    for when, me, shown in h.events["live"]:
        shelf, start = shown["query"]
        latest[me, shelf, start] = shown["page"]
        if (at := shelves[shelf].find(start, shown["page"], (shown["asked"], when), reached[me, shelf, start])) is None:
            ever = shelves[shelf].find(start, shown["page"], (0, math.inf))
            yield f"at {when:.3f} s {me} was shown the state {ever} after {reached[me, shelf, start]}: {shown}"
        else:
            reached[me, shelf, start] = at
    yield from (f"{key} ended on {page}" for key, page in latest.items() if page != shelves[key[1]].pages[key[2]][-1])


def stock(h: History) -> Iterator[str]:
    """The stalls are as the lists say, and no two have one sign."""
    shelves = pasts(h)
    for _, shelf, rows in h.events["stock"]:
        if {number: (price, tag) for number, price, tag, *_ in rows} != shelves[shelf].last:
            yield f"shelf {shelf} has other stalls than its list says"
    signs = collections.Counter(row[3] for *_, rows in h.events["stock"] for row in rows)
    yield from (f"{count} stalls have the sign {sign}" for sign, count in signs.items() if count > 1)


def sweeps(h: History) -> Iterator[str]:
    """Each has visited every lasting stall once, and no other twice."""
    for _, shelf, rows in h.events["stock"]:
        for number, _price, _tag, _sign, *rounds in rows:
            if rounds != (list(range(ROUNDS)) if number < LASTING else sorted(set(rounds))):
                yield f"the stall {shelf}.{number} was visited by {rounds}"


def reached(h: History) -> dict[str, int]:
    cut_short = sum(status != 0 for *_, (status, _said) in h.events["swept"])
    return {"searches": len(answers(h)), "live values": len(h.events["live"]), "sweeps cut short": cut_short, "shelves read": len(h.events["stock"])}


def stale_search(h: History) -> None:
    last = max(answers(h), key=lambda task: task.sent)
    last.answer["reply"][2] = next(it for it in answers(h) if extra(it, "browse") == extra(last, "browse")).answer["reply"][2]


def missed_stall(h: History) -> None:
    del answers(h)[-1].answer["reply"][2][3:6]


def values(h: History) -> list[dict[str, Any]]:
    """Those of one watcher and query."""
    _, me, last = h.events["live"][-1]
    return [shown for _, who, shown in h.events["live"] if who == me and shown["query"] == last["query"]]


def value_goes_back(h: History) -> None:
    values(h)[-2]["page"] = values(h)[0]["page"]


def value_never_committed(h: History) -> None:
    values(h)[-2]["page"][1] += 1


def last_value_missing(h: History) -> None:
    last = values(h)[-1]["page"]
    for shown in itertools.takewhile(lambda it: it["page"] == last, reversed(values(h))):
        h.events["live"] = [event for event in h.events["live"] if event[2] is not shown]


def rows(h: History) -> Any:
    return first(h, "stock")[2]


def lost_stall(h: History) -> None:
    rows(h).pop()


def shared_sign(h: History) -> None:
    rows(h)[0][3] = rows(h)[1][3]


def visited_twice(h: History) -> None:
    rows(h)[0].append(ROUNDS - 1)


def passed_over(h: History) -> None:
    rows(h)[0].pop()


CHECKS: dict[Callable[[History], Iterator[str]], list[Callable[[History], None]]] = {
    searches: [stale_search, missed_stall],
    live_queries: [value_goes_back, value_never_committed, last_value_missing],
    stock: [lost_stall, shared_sign],
    sweeps: [visited_twice, passed_over],
}
