"""Timers, hooks and objects that meet a build which cannot run or read them. testing/black-box/game/src/releases.rs has the two releases."""

import asyncio
import collections
import contextlib
import hashlib
import itertools
import json
import pathlib
import re
import signal
import time

from chores import NEVER, unwind, wind
from client import BROKEN
from fleet import amended
from fleet import run as command
from run import finishes
from stages.base import Stage
from workload import TIMER_PAUSE

# The longest pause of a timer or hook that has been put off is a minute.
RETRY_WITHIN = 75
GEAR = ("badge", "belt", "chest", "pouch", "quiver", "tent")
RUNAWAYS = ("loop", "block", "overflow", "abort", "exit", "allocate")
# A float of 32 bits cannot hold the marks.
FIRST_MARK = 1_000_000_001


class Releases(Stage):
    def __init__(self, *more):
        super().__init__(*more)
        self.numbers, self.promised, self.logouts = itertools.count(2, 2), collections.defaultdict(set), collections.defaultdict(set)
        self.faults_found, self.answers, self.is_mixed = collections.defaultdict(list), collections.Counter(), False
        self.upgraded = {}  # The nodes that have been ready with the second release, and since when.

    def set_release(self, node, release):
        at = len(node.enter.split())
        node.command[at : node.command.index(self.options.binary)] = ["env", f"INDEPENDENT_RELEASE={release}"]
        node.command = amended(node.command, build=f"release-{release}")

    def prepare(self):
        self.with_hooks()
        for node in self.nodes:
            self.set_release(node, 1)

    prepare_upgrade = prepare_runaway_timers = prepare_runaway_hooks = prepare_two_killers = prepare

    async def roll(self, nodes, release, linger=0):
        """As docs/operate/upgrading.md says."""
        for node in nodes:
            await self.settle()
            self.upgraded.pop(node, None)
            await node.stop(signal.SIGTERM)
            self.set_release(node, release)
            node.start()
            await self.settle()
            self.upgraded.update({node: time.monotonic()} if release == 2 else {})
            self.say(f"{node.name} runs release {release}")
            await asyncio.sleep(linger)

    async def promise(self, session, work, after_ms):
        number = next(self.numbers)
        if (await self.insist(session, "promise", number=number, work=work, after_ms=after_ms)).get("reply"):
            self.promised[session.account] |= {"tithe": set(), "collect": {number, number + 1}, "gifts": {number, number + 1}}.get(work, {number})

    async def log_out(self, session):
        """As docs/reference/protocol.md says: if the connection is lost first, it resumes and logs out again. `refused` says that `on_leave` waits."""
        self.logouts[session.account].add(session.name)
        while True:
            with contextlib.suppress(*BROKEN):
                link, got = await self.login(session.name, session.account)
                with contextlib.closing(link):
                    if got["is"] == "opened":
                        link.send({"type": "logout"})
                        got = await self.hear(link)
                    if got["is"] in ("logged_out", "error refused", "error unknown_session"):
                        return
            await asyncio.sleep(0.5)

    async def undone(self):
        """The timers that have not run exactly once, and the sessions whose hooks have not."""
        found = []
        with self.stranger("auditor") as session:
            for account, numbers in self.promised.items():
                done, tithes, due = (await self.insist(session, "ledger", of=account))["reply"]
                if sorted(done) != sorted(numbers):
                    found.append(("timers did not run exactly once", account, f"{len(set(done))} of {len(numbers)} ran, in {len(done)} runs"))
                if not due - 4 <= tithes <= due:
                    found.append(("a periodic timer did not make up its runs", account, f"{tithes} of {due}"))
        for account, sessions in self.logouts.items():
            diaries = await self.diaries(account)
            wrong = [diaries.get(name) for name in sessions if not re.fullmatch("login( drop resume)* logout", diaries.get(name, ""))]
            wrong += [lines for name, lines in diaries.items() if name not in sessions and not re.fullmatch("login( drop resume)*( drop)?", lines)]
            found += [("hooks did not run exactly once", account, lines) for lines in wrong]
        return found

    async def unlisted(self):
        """How many timers each account is owed beyond those that `stuck` lists."""
        said = (await self.tool("stuck", "--json"))[1]
        rows = json.JSONDecoder().raw_decode(said)[0]["stuck"] if said.startswith("{") else []
        owed = collections.Counter()
        with self.stranger("auditor") as session:
            for account, numbers in self.promised.items():
                owed[account] = len(numbers - set((await self.insist(session, "ledger", of=account))["reply"][0]))
        return dict(owed - collections.Counter(row["caller"] for row in rows))

    async def all_is_done(self):
        for what, *detail in await self.eventually(RETRY_WITHIN, self.undone):
            self.faults_found[what].append(detail)
        self.say(f"{sum(map(len, self.promised.values()))} timers were set, and {sum(map(len, self.logouts.values()))} sessions logged out")
        for what, details in self.faults_found.items():
            self.broken(what, f"{len(details)} times: {details[:3]}")

    async def use(self, session, gear, known):
        """`known` has the uses so far, and the second release's last mark. A build may refuse what it cannot read, but not misread it."""
        was_mixed, (uses, mark) = self.is_mixed, known[gear]
        answer = await self.insist(session, "use_gear", gear=gear, mark=FIRST_MARK + 2 * uses)
        if answer["type"] == "committed":
            is_second, (count, seen) = answer["reply"]
            self.answers[gear, f"release {1 + is_second}"] += 1
            if count != uses + 1 or seen not in (None, mark):
                self.faults_found[f"a {gear} was misread or lost its value"].append([answer["reply"], known[gear]])
            known[gear] = count, FIRST_MARK + 2 * uses if is_second else mark
        else:
            self.answers[gear, answer["code"]] += 1
            if answer["code"] not in ("outdated", "wrong_type") or not (was_mixed or self.is_mixed):
                self.faults_found[f"a {gear} could not be read"].append(answer["message"])

    async def greet(self, session):
        """A task that only the second release has is not unknown while any node runs that."""
        sent = time.monotonic()
        self.answers["greet", (code := (await session.call("greet", {})).get("code", "committed"))] += 1
        if code not in ("committed", "unavailable") and any(since < sent for since in self.upgraded.values()):
            self.faults_found["a new task was refused for good during the upgrade"].append(code)

    async def hero(self, me, over):
        """Visits again and again. Its tasks, timers and hooks all use objects that the second release changes."""
        rng, known = self.workload.rng, dict.fromkeys(GEAR, (0, 0))
        while True:
            with self.stranger(me) as session:
                is_last = over()
                for _ in range(rng.randint(1, 6)):
                    await self.insist(session, "train")
                    await self.greet(session)
                    await self.promise(session, rng.choice(["wage", "feed", "bonus", "gift", "gifts"]), rng.choice([0, 300, 3000, 8000]))
                    for gear in GEAR:
                        await self.use(session, gear, known)
                    await asyncio.sleep(0.3)
                await self.log_out(session)
            if is_last:
                return

    async def enlist(self, accounts):
        for me in accounts:
            with self.stranger(me) as session:
                await self.insist(session, "enlist")
                self.promised[me] = set()

    async def upgrade(self, how):
        """The second release rolls through, with timers and hooks pending. With `back`, all but the last node are upgraded and then go
        back, before the upgrade is made for good. With `faults`, nodes crash and pause while the builds are mixed."""
        heroes, over = [f"visitor-hero{i}" for i in range(12)], False
        await self.enlist(heroes)
        for me in heroes:
            with self.stranger(me) as session:
                await self.promise(session, "tithe", 0)
        jobs = asyncio.gather(*(self.hero(me, lambda: over) for me in heroes))
        await asyncio.sleep(3)
        self.is_mixed, (*others, last) = True, self.pick(len(self.nodes))
        await self.roll(others, 2, linger=9)
        await self.some_faults(how)
        if "back" in how:
            await self.roll(others, 1, linger=4)
            await self.roll(others, 2)
        await self.roll([last], 2)
        self.is_mixed, over = False, True
        if not await finishes(jobs, RETRY_WITHIN + 30):
            self.record.add("stall", "players could not finish and log out after the upgrade", None)
        self.say("uses of gear:", dict(sorted(self.answers.items())))
        await self.all_is_done()

    def vandals(self, name, how):
        """Only a `crowd` is large enough to have a task paused for everybody."""
        return [f"{name}{i}" + f"-{kind}" * ("kinds" in how) for i, kind in enumerate(RUNAWAYS * (3 if "crowd" in how else 1))]

    async def some_faults(self, how):
        for fault in (self.kill, self.pause, self.kill_all, self.split) * ("faults" in how):
            await fault()

    async def runaway_timers(self, how):
        """Vandals' timers loop, so that their task is barred. Others' timers of that task fall due then, and must run, at the latest
        when a release has mended it. With `one`, all the offences are one account's, and the others' timers must not have to wait.
        The vandals' own are kept too. With `kinds`, each runs away in another way, and with `faults` nodes fail meanwhile."""
        sound, vandals = [f"sound{i}" for i in range(8)], self.vandals("vandal", how)[: 1 if how == "one" else None]
        await self.enlist(sound + vandals)
        for me in vandals * (6 if how == "one" else 1):
            with self.stranger(me) as session:
                await self.promise(session, "settle", 0)
        for me in sound:
            with self.stranger(me) as session:
                for second in range(0, 20, 2):
                    await self.promise(session, "settle", 1000 * second)
        await asyncio.gather(asyncio.sleep(22), self.some_faults(how))
        await self.must_go_on("timers ran away")
        if unlisted := await self.eventually(RETRY_WITHIN, self.unlisted):
            self.broken("timers had neither run nor were listed as stuck", unlisted)
        if how == "one":
            del self.promised[vandals[0]]  # No release mends them.
        else:
            await self.roll(self.nodes, 2)
        await self.all_is_done()

    async def runaway_hooks(self, how):
        """Vandals' `on_leave` loops, so that it is barred. Others log out then, and must get theirs, at the latest from a mended release.
        So must the vandals. `kinds` and `faults` are as for `runaway_timers`."""

        async def visit(me, delay):
            with self.stranger(me) as session:
                while not await session.connect():
                    pass
                await asyncio.sleep(delay)
                await self.log_out(session)

        vandals = [asyncio.create_task(visit(me, 2 + i)) for i, me in enumerate(self.vandals("visitor-vandal", how))]
        sound = asyncio.gather(*(visit(f"visitor-sound{i}", 2 + i / 2) for i in range(40)))
        await asyncio.gather(asyncio.sleep(25), self.some_faults(how))
        await self.must_go_on("hooks ran away")
        await self.roll(self.nodes, 2)
        if not await finishes(asyncio.gather(sound, *vandals), RETRY_WITHIN + 30):
            self.record.add("stall", "players could not log out after the mended release", None)
        await self.all_is_done()

    def prepare_hooks_removed(self):
        self.with_hooks(grace=5)

    async def hooks_removed(self, how):
        """Needs --players 0. A build without hooks takes over, for longer than sessions last. Some log out meanwhile, and the others
        have gone. An operator's `cancel` must end no sound session before that, and when the hooks are back, each must get its `on_leave`."""

        async def restart_all(*env):
            await self.kill_these(self.nodes)
            for node in self.nodes:
                node.command[len(node.enter.split()) : node.command.index(self.options.binary)] = ["env", *env]
                node.command = amended(node.command, build=f"hooks-{not env}", session_ttl_ms=5000)
                node.start()
            await self.settle()

        async def lives():
            return collections.Counter([(await self.diaries(me))[name] for me, name in names.items()])

        async def present():
            return [lines for lines in await lives() if not lines.endswith(("logout", "expiry"))]

        logins = {me: await self.login(account=me) for me in (f"visitor-lodger{i}" for i in range(20))}
        names = {me: opened["session"] for me, (_, opened) in logins.items()}
        players = ",".join(f"ws://{node.ip}:7001" for node in self.nodes)
        keys = [f"$s/{name}" for name in names.values()]
        self.say("cancel:", await command([self.options.binary, "cancel", "--cluster", players, "--as", "ann", "--end-sessions", *keys], 30))
        await restart_all("-u", "INDEPENDENT_GRACE")
        heard = collections.Counter()
        for me in list(names)[:10]:
            link, got = await self.login(names[me], me)
            link.send({"type": "logout"})
            heard[got["is"], (await self.hear(link))["is"]] += 1
            link.close()
        self.say("resumes and logouts heard", dict(heard))
        self.expect("logouts that were confirmed with no hook to run", [pair for pair in heard if "logged_out" in pair], [])
        await asyncio.sleep(35)
        await restart_all()
        await self.eventually(RETRY_WITHIN, present)
        self.say("the sessions' hooks:", dict(found := await lives()))
        self.expect("those that are wrong", [lines for lines in found if not re.fullmatch("login( drop resume)* (logout|drop expiry)", lines)], [])

    def prepare_older_release(self):
        for node in self.nodes:
            node.command[node.command.index(self.options.binary)] = self.options.old_binary

    async def older_release(self, how):
        """Needs --old-binary, of an earlier format, which runs the world. This build is started on its folders: with the others up, with
        all down, and with etcd down too. It must refuse each and change no byte, and must not join with an empty folder either."""

        def contents(node):
            paths = pathlib.Path(node.data).rglob("*")
            return {str(path): path.is_file() and hashlib.sha256(path.read_bytes()).digest() for path in paths}

        async def try_new(node, **flags):
            before, words = contents(node), [self.options.binary if word == self.options.old_binary else word for word in node.command]
            status, said = await command(amended(words, **flags), 20)
            self.say("it said", said.strip().splitlines()[-1:])
            self.expect("its status, and whether it names the format", (status, "format" in said), (1, True))
            self.expect("files that it changed", sorted({path for path, _ in before.items() ^ contents(node).items()}), [])

        first, *others = self.pick(len(self.nodes))
        await first.stop(signal.SIGTERM)
        await try_new(first)
        await try_new(first, name="newcomer", data=f"{first.disk}/empty")
        await self.kill_these(others)
        await try_new(others[0])
        await self.cluster.etcd.stop()
        await try_new(others[1])
        await self.bring_back(self.nodes, any_disk=False)
        await self.must_go_on("the old release was started again")

    prepare_older_wire = prepare_older_release

    async def older_wire(self, how):
        """Needs --old-binary, of this format and an earlier wire, which runs the world. Neither build may join the other, and each
        must go on from the other's folders after a full stop. With `kill`, that stop is a crash."""
        number = signal.SIGKILL if how == "kill" else signal.SIGTERM
        builds = self.options.old_binary, self.options.binary
        for running, coming in builds, builds[::-1]:
            first, *others = self.pick(len(self.nodes))
            await first.stop(signal.SIGTERM)
            status, said = await command([coming if word == running else word for word in first.command], 20)
            self.say("it said", said.strip().splitlines()[-1:])
            self.expect("its status, and whether it names the wire", (status, "wire" in said), (1, True))
            await self.kill_these(others, number)
            for node in self.nodes:
                node.command[node.command.index(running)] = coming
            await asyncio.sleep(8)  # Their leases run out.
            if coming == self.options.old_binary:  # It takes nodes that start beside it for their last processes.
                for node in self.nodes:
                    node.start()
                    await asyncio.sleep(3)
            await self.bring_back(self.nodes, any_disk=False)
            await self.must_go_on("a full stop, and the other build")

    def prepare_full_quota(self):
        for node in self.nodes:
            node.command = amended(node.command, account_timers=1000)

    async def full_quota(self, how):
        """A debtor fills his quota of timers before one falls due that sets two more. It must run, at the latest once he has room again."""
        debtors, hoards = [f"debtor{i}" for i in range(6)], {}
        await self.enlist(debtors)
        for me in debtors:
            with self.stranger(me) as session:
                await self.promise(session, "collect", 5000)
                hoards[me] = next(self.workload.tags), next(self.workload.tags)
                for tag, count in zip(hoards[me], (500, 499)):
                    answer = await self.insist(session, "step", tag=tag, plan={"chores": [wind(count, NEVER)]}, hints=[])
                    if answer["type"] != "committed":
                        self.broken("timers within the quota were refused", answer)
        await asyncio.sleep(8)
        for me in debtors:
            with self.stranger(me) as session:
                await self.insist(session, "step", tag=0, plan={"chores": [unwind(hoards[me][0], 0, 500)]}, hints=[])
        await self.all_is_done()

    async def two_killers(self, how):
        """Two timers get their process killed. Each is barred on a node once it has done so twice there, so the deaths must end."""
        await self.enlist(["killer"])
        for node in self.nodes:
            node.may_be_killed = True
        with self.stranger("killer") as session:
            for _ in range(2):
                await self.promise(session, "settle", 2000)
        most, deaths, since = 4 * len(self.nodes), 0, time.monotonic()
        while deaths <= most and time.monotonic() < since + 20:
            await asyncio.sleep(1)
            if (now := sum(node.kills for node in self.nodes)) > deaths:
                deaths, since = now, time.monotonic()
        self.say("deaths:", deaths)
        if not 0 < deaths <= most:
            self.broken(f"two calls did not end 1 to {most} processes", deaths)
        for node in self.nodes:
            await node.stop()
            self.set_release(node, 2)
            node.start()
        await self.must_go_on("a mended release")
        await asyncio.sleep(TIMER_PAUSE)
