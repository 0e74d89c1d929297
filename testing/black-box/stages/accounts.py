"""What an account is allowed, and for how long its sessions are kept."""

import asyncio
import collections
import contextlib
import pathlib
import time

from client import BROKEN, Connection, Unrecorded
from cluster import SECRET
from features import jwt
from fleet import amended
from stages.base import Stage

GRACE, DROP_AFTER = 25, 15
# For an election, and for reading the diaries.
DROP_SLACK = 5


class Accounts(Stage):
    def prepare_grace_periods(self):
        self.with_hooks(GRACE)

    async def grace_periods(self, how):
        """Needs --players 0. Idle players' node dies. Their drops must be noticed in time. Half of them resume near the end of the grace
        period, and the others expire. Then all nodes are down for longer than both times together, and nobody may have lost any grace."""

        async def enter(me, node):
            link, opened = await self.login(account=me, node=node)
            while opened["is"] != "opened":
                link, opened = await self.login(account=me, node=node)
            return me, opened["session"], link

        async def resume(me, session, at, safe_until, nodes):
            await asyncio.sleep(at - time.monotonic())
            while (got := await self.login(session, me, self.rng.choice(nodes)))[1]["is"] not in ("opened", "error unknown_session"):
                await asyncio.sleep(0.1)
            got[0].close()
            return got[1]["is"] if time.monotonic() < safe_until else "too late to tell"

        async def outlive(me, session, comes_back):
            present = died
            while (asked := time.monotonic()) and (await self.diaries(me))[session] == "login":
                present = asked
                await asyncio.sleep(0.5)
            noticed.append(present - died)
            if comes_back:
                return await resume(me, session, present + GRACE - 4, present + GRACE, others)

        async def unexpired():
            return [lines for me, session, _ in visitors if not (lines := (await self.diaries(me))[session]).endswith("expiry")]

        (dead, *others), noticed = self.pick(len(self.nodes)), []
        visitors = await asyncio.gather(*(enter(f"visitor-idle{i}", dead) for i in range(20)))
        await asyncio.sleep(2 * DROP_AFTER)
        self.expect("idle players who were dropped", [lines for lines in await unexpired() if lines != "login"], [])
        await dead.stop()
        died = time.monotonic()
        got = await asyncio.gather(*(outlive(me, session, i % 2) for i, (me, session, _) in enumerate(visitors)))
        self.say("seconds until the last drop:", round(max(noticed), 1))
        self.expect("drops were noticed in time", max(noticed) < DROP_AFTER + DROP_SLACK, True)
        self.expect("resumes near the end of the grace period", set(got[1::2]), {"opened"})
        await self.bring_back([dead], any_disk=False)

        present = await asyncio.gather(*(enter(f"visitor-present{i}", self.rng.choice(self.nodes)) for i in range(20)))
        await self.kill_these(self.nodes)
        await asyncio.sleep(DROP_AFTER + GRACE + 5)
        back = time.monotonic()
        for node in self.nodes:
            node.start()
        got = await asyncio.gather(*(resume(me, session, back + GRACE - 4, back + GRACE, self.nodes) for me, session, _ in present))
        self.expect("resumes after the outage", set(got), {"opened"})
        visitors += present
        await self.eventually(DROP_AFTER + GRACE + 10, unexpired)
        lives = collections.Counter([(await self.diaries(me))[session] for me, session, _ in visitors])
        self.expect("the sessions' hooks", dict(lives), {"login drop expiry": 10, "login drop resume drop expiry": 30})

    def prepare_idle_strangers(self):
        self.nodes[0].command = amended(self.nodes[0].command, max_connections=64, max_strangers=4096)

    async def idle_strangers(self, how):
        """Needs --players 0. Connections that never log in take all of a node's places. After 2 s they must make room for players, well
        before their own 10 s are up. Players in turn get no more places than there are."""
        node, links = self.nodes[0], [Connection(Unrecorded(), asyncio.Queue()) for _ in range(100)]
        await asyncio.gather(*(link.greet(node, None) for link in links), return_exceptions=True)
        await asyncio.sleep(2.5)
        end, got_in = time.monotonic() + 4, 0
        while time.monotonic() < end:
            with contextlib.suppress(*BROKEN):
                link, got = await self.login(account=f"player{len(links)}", node=node)
                links.append(link)
                got_in += got["is"] == "opened"
            await asyncio.sleep(0.01)
        self.say("players who got in:", got_in)
        self.expect("that is some, and 64 at most", 0 < got_in <= 64, True)
        for link in links:
            link.close()

    def prepare_account_limits(self):
        self.secrets = pathlib.Path(self.nodes[0].disk, "secrets")
        self.secrets.write_text(SECRET + "\n")
        limits = {"account_connections": 4, "account_session_burst": 6, "account_sessions_per_hour": 1, "session_tasks_per_s": 500}
        self.nodes[0].command = amended(self.nodes[0].command, token_secret_file=self.secrets, **limits)

    async def account_limits(self, how):
        """Needs --players 0. An account meets docs/operate/login.md's limits on connections, new sessions and tasks, and another is served all
        the same. Then the secret is replaced: connections go on, and only the new one's tokens get in."""

        async def enter(me, session=None, secret=SECRET):
            await asyncio.sleep(0.6)  # Two logins a second are allowed.
            return await self.login(session, me, self.nodes[0], token=jwt({"sub": me, "exp": int(time.time()) + 600}, secret))

        async def commits(link, first, count):
            for seq in range(first, first + count):
                link.send({"type": "task", "seq": seq, "name": "pulse"})
            return sum([(await self.hear(link))["is"] == "committed" for _ in range(count)])

        held = [await enter("ann") for _ in range(5)]
        self.expect("five connections", [got["is"] for _, got in held], ["opened"] * 4 + ["error too_many_connections"])
        for link, _ in held:
            link.close()
        opens = []
        for _ in range(4):
            link, got = await enter("ann")
            link.close()
            opens.append(got["is"])
        # An `open` that fails may count too.
        self.expect("four more sessions", opens, *(["opened"] * n + ["error over_quota"] * (4 - n) for n in (1, 2)))
        ann, got = await enter("ann", held[0][1]["session"])
        self.expect("a resume beyond that quota", got["is"], "opened")
        began = time.monotonic()
        done = await commits(ann, 1, 1000)
        self.say(f"of 1,000 tasks at once, {done} committed in", took := time.monotonic() - began)
        self.expect("that is within the rate", 0 < done <= 500 * (1 + took), True)
        bob, _ = await enter("bob")
        self.expect("another's tasks that commit", await commits(bob, 1, 1), 1)
        self.secrets.with_name("new").write_text(SECRET[::-1] + "\n")
        self.secrets.with_name("new").rename(self.secrets)
        await asyncio.sleep(5)
        self.expect("the old secret and the new", [(await enter("cat", secret=secret))[1]["is"] for secret in (SECRET, SECRET[::-1])], ["error bad_token", "opened"])
        self.expect("tasks that commit on a connection from before", await commits(bob, 2, 1), 1)

    async def every_login(self, how: str) -> None:
        """A sound node answers every login, on whichever of its threads. The other players connect again in silence, so they would not tell."""
        await self.all_ready_for(2)
        for node in self.nodes:
            answers = collections.Counter[str]()
            for i in range(40):
                link, got = await self.login(account=f"caller{i}", node=node)
                link.close()
                answers[got["is"]] += 1
            self.expect(f"forty logins at {node.name}", dict(answers), {"opened": 40})
        await asyncio.sleep(self.options.seconds)
