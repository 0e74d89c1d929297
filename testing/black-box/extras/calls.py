"""Calls of outside services, against servers of the check's own that fail as each call's script says. See docs/game/outside-services.md."""

import asyncio
import collections
import contextlib
import itertools
import json
import time
import urllib.parse

from client import BROKEN
from cluster import HUB
from extras.base import Extra, extra, first, is_the_attempt_that_committed, places, steps

# The game lists the first two. It gives a try 2 s, and gives up on the kiosk after 3 s.
SHOP, KIOSK, UNLISTED = 8001, 8002, 8003
MISHAPS = ["500", "503", "408", "409", "425", "429", "cut", "half", "hang"]
# The last word of a script is repeated. This is the status that the game must get for it, with 0 for `Unknown`.
ENDINGS = {"200": 200, "402": 402, "to_kiosk": 200, "to_unlisted": 0, "in_circles": 0, "huge": 0, "503": 0}
TEXTS = ["plain", "a/../../b", "?x=1&y=2#z", "é %2F"]
# A segment with a control character is refused.
QUERIES = [*TEXTS, "a\r\nHost: x"]


class Players(Extra):
    def __init__(self, *more):
        super().__init__(*more)
        self.plans, self.tries, self.serials = {}, collections.Counter(), itertools.count(1)

    def inherit(self, other):
        """The servers live on, and write to the new world's record."""
        self.plans, other.record = other.plans, self.record

    async def play(self):
        self.servers = [await asyncio.start_server(self.serve, HUB, port, backlog=1024) for port in (SHOP, KIOSK, UNLISTED)]
        await asyncio.gather(*(self.buyer(f"buyer{i}") for i in range(10)))

    def order(self):
        rng = self.rng
        ending = rng.choice(["200"] * 10 + list(ENDINGS))
        script = rng.choices(MISHAPS, k=rng.choice([0, 0, 1, 2, 4])) + [ending]
        return {"service": "kiosk" if ending == "503" else "shop", "script": script, "segment": rng.choice(TEXTS), "query": rng.choice(QUERIES)}

    async def buyer(self, me):
        rng = self.rng
        with self.workload.session(me) as session:
            while self.workload.playing:
                orders = [self.order() for _ in range(rng.choice([1, 1, 2]))]
                task = self.workload.step({"writes": sorted([me, *self.company()]), "extra": {"call": orders}, "refuse": rng.random() < 0.2})
                answer = await session.call(**task)
                self.plans.update({f"{task['args']['tag']}.{i}": answer["type"] == "committed" for i in range(len(orders))})
                await asyncio.sleep(rng.uniform(0, 0.15))

    async def serve(self, reader, writer):
        port = writer.get_extra_info("sockname")[1]
        with contextlib.closing(writer), contextlib.suppress(*BROKEN):
            while True:
                start, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                headers = {name.lower(): value for name, value in (line.split(": ", 1) for line in lines)}
                name, script, seen = json.loads(await reader.readexactly(int(headers["content-length"])))
                target, deed = start.split()[1], script[min(self.tries[name], len(script) - 1)]
                self.tries[name] += 1
                deed, body = "200" if deed == "to_kiosk" and port == KIOSK else deed, f"answer {next(self.serials)}"
                self.record.add("request", name, {"port": port, "target": target, "headers": headers, "seen": seen, "deed": deed, "body": body})
                if deed == "hang":
                    await reader.read()
                if deed in ("cut", "hang"):
                    return
                writer.write(response(deed, target, body))
                if deed == "half":
                    return

    async def read_receipts(self, session, names):
        found = {}
        for at in range(0, len(names), 200):
            page = names[at : at + 200]
            found.update(zip(page, await self.ask(session, "receipts", {"names": page}), strict=True))
        return found

    async def finish(self):
        """The pause between two tries may be a minute, and that of a timer 30 s."""
        with self.stranger("accountant") as session:
            deadline, due = time.monotonic() + 90, [name for name, has_committed in self.plans.items() if has_committed]
            while due and time.monotonic() < deadline:
                due = [name for name, receipt in (await self.read_receipts(session, due)).items() if not receipt]
                await asyncio.sleep(1)
            for name, receipt in (await self.read_receipts(session, list(self.plans))).items():
                self.record.add("receipt", name, receipt["runs"] if receipt else [])


def response(deed, target, body):
    port = {"to_kiosk": KIOSK, "to_unlisted": UNLISTED, "in_circles": SHOP}.get(deed)
    status = 307 if port else deed if deed.isdigit() else 200
    more = f"Location: http://{HUB}:{port}{target}\r\n" if port else "Retry-After: 1\r\n" * (deed == "429")
    body = body.ljust(200_000 * (deed == "huge"))
    return f"HTTP/1.1 {status} So\r\n{more}Content-Length: {len(body) + 9 * (deed == 'half')}\r\n\r\n{body}".encode()


def requests(h):
    """By call. A restored world's include those of the world that it came from."""
    found = collections.defaultdict(list)
    for _, name, request in (h.past.events["request"] if h.events["origin"] else []) + h.events["request"]:
        found[name].append(request)
    return found


def orders(h):
    """The calls of the steps that took effect."""
    return {f"{task.tag}.{i}": (task, order) for task in steps(h, "call") if h.took_effect(task) for i, order in enumerate(extra(task, "call"))}


def calls_after_commit(h):
    """Each request comes from the very attempt that committed, and the player's text is one segment and one parameter of it."""
    known, wanted = places(h), orders(h)
    for when, name, request in h.events["request"]:
        if name not in wanted or not is_the_attempt_that_committed(known, wanted[name][0].tag, request["seen"]):
            yield f"the call {name} came at {when:.3f} s from an attempt that did not commit: {request}"
            continue
        url, (_, order) = urllib.parse.urlsplit(request["target"]), wanted[name]
        segments = [urllib.parse.unquote(segment) for segment in url.path.split("/")]
        if segments != ["", "v1", "buy", order["segment"]] or urllib.parse.parse_qsl(url.query) != [("text", order["query"])]:
            yield f"{order} was sent as {request['target']}"


def calls_have_one_key(h):
    """All tries of a call have one key, which no other call has."""
    owners = {}
    for name, tries in requests(h).items():
        keys = {request["headers"].get("idempotency-key") for request in tries}
        if len(keys) != 1 or None in keys or any(owners.setdefault(key, name) != name for key in keys):
            yield f"the call {name} had the keys {keys}, of {[owners.get(key) for key in keys]}"


def calls_go_to_listed_hosts(h):
    """No redirect leads to an unlisted port, and each service gets its own secret and no other."""
    wanted = orders(h)
    for _, name, request in h.events["request"]:
        secrets = {header for header in request["headers"] if header.startswith("x-secret")}
        is_redirected = request["port"] == KIOSK and name in wanted and wanted[name][1]["service"] == "shop"
        if request["port"] == UNLISTED or secrets != {f"x-secret-{request['port']}"} and (secrets or not is_redirected):
            yield f"the call {name} came to port {request['port']} with {secrets}"


def calls_are_answered_once(h):
    """The second task runs once if the first took effect, and otherwise never. It has its caller, and an answer that the service gave to this call."""
    wanted, tries = orders(h), requests(h)
    receipts = {name: runs for _, name, runs in h.events["receipt"]}
    for name in receipts.keys() | wanted.keys():
        if len(runs := receipts.get(name, [])) != (name in wanted):
            yield f"the call {name}, of {wanted.get(name)}, was answered by {runs}"
        elif runs:
            (task, order), [(caller, status, body)] = wanted[name], runs
            was_given = not status or any((request["deed"], request["body"]) == (str(status), body) for request in tries[name])
            # The kiosk may be given up while no try gets through. The shop may not.
            had_cause = order["service"] == "kiosk" or len(tries[name]) >= len(order["script"])
            if (caller, status) != (task.account, ENDINGS[order["script"][-1]]) or not (was_given and had_cause):
                yield f"the call {name} of {task.account}, with {order}, was answered by {runs} after {len(tries[name])} tries"


def reached(h):
    deeds = collections.Counter(request["deed"] for *_, request in h.events["request"])
    refused = sum(not h.took_effect(task) for task in steps(h, "call"))
    return {"calls": len(orders(h)), "steps without effect": refused, "tries": deeds.total(), "redirects to the unlisted": deeds["to_unlisted"]}


def call_of_a_rejected_step(h):
    task = next(task for task in steps(h, "call") if task.seen and not h.took_effect(task))
    h.events["request"].append((0, f"{task.tag}.0", {**first(h, "request")[2], "seen": task.seen}))


def call_of_an_earlier_attempt(h):
    first(h, "request")[2]["seen"][0][1] -= 1


def text_not_escaped(h):
    request = first(h, "request", lambda _, request: "a%2F" in request["target"])[2]
    request["target"] = request["target"].replace("%2F", "/")


def new_key_for_a_retry(h):
    next(tries for tries in requests(h).values() if len(tries) > 1)[1]["headers"]["idempotency-key"] += "x"


def two_calls_share_a_key(h):
    one, other = itertools.islice((tries[0] for tries in requests(h).values() if len(tries) == 1), 2)
    one["headers"] = other["headers"]


def unlisted_host_called(h):
    first(h, "request")[2].update(port=UNLISTED, headers={f"x-secret-{UNLISTED}": ""})


def secret_follows_a_redirect(h):
    first(h, "request", lambda _, request: (request["port"], request["deed"]) == (KIOSK, "200"))[2]["headers"][f"x-secret-{SHOP}"] = ""


def answered(h):
    return first(h, "receipt", lambda _, runs: runs and runs[0][1] == 200)[2]


def answered_twice(h):
    answered(h).extend(answered(h))


def never_answered(h):
    answered(h).clear()


def answered_as_another_caller(h):
    answered(h)[0][0] = "p0"


def answer_of_another_call(h):
    answered(h)[0][2] += "0"


CHECKS = {
    calls_after_commit: [call_of_a_rejected_step, call_of_an_earlier_attempt, text_not_escaped],
    calls_have_one_key: [new_key_for_a_retry, two_calls_share_a_key],
    calls_go_to_listed_hosts: [unlisted_host_called, secret_follows_a_redirect],
    calls_are_answered_once: [answered_twice, never_answered, answered_as_another_caller, answer_of_another_call],
}
