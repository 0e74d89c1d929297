"""A node comes back after its replicas have been replaced. See "Data that is kept in doubt" in docs/operate/recovery.md."""

import asyncio
import json
import pathlib
import re
import signal

from client import within
from fleet import amended
from losses import swap
from operations import roll_back
from stages.disks import Disks
from stages.sizes import SLAB_BYTES, Sizes, size_of

SLABS = 8000
ERASED, KEPT = "so its data here is erased", "its data here is kept|differ at entry"


class Dismissals(Disks, Sizes):
    async def await_replacement(self, node):
        async def cells():
            status = await self.status(at := self.rng.choice([other for other in self.nodes if other.process]))
            code, page = await at.page("/map")
            if code != 200 or not status["names"]:
                return ["unknown"]
            wishes = json.loads(page)["cells"].items()
            return [cell for cell, it in wishes if node.name in [status["names"].get(str(n)) for n in it["seats"] + it["leaving"] + it["roll"]["nodes"]]]

        if left := await self.eventually(90, cells):
            self.say(f"{node.name} has not been replaced in the cells", left)
            raise asyncio.TimeoutError

    async def verdicts_at_start(self, node, cells):
        """Starts the node. Returns the cells that it erases, and those that it keeps."""

        async def undecided():
            return cells - logged(node, ERASED) - logged(node, KEPT)

        node.start()
        self.expect(f"replicas of {node.name} that are neither erased nor kept after 30 s", await self.eventually(30, undecided), set())
        return logged(node, ERASED), logged(node, KEPT)

    async def dismissed(self, how):
        """Needs --nodes 4 --rebuild. In a world of 800 MB, a node stops cleanly, is replaced while play goes on, and returns with no share, so that
        it gets no seat again. It has nothing that the cells lack, so it must erase every replica, and give back two thirds of its objects' space
        within a minute: the engine's journal, and tables that mix cells, stay until later writes.
        With `leader`, it is cut off and dies with entries that nobody else has, so it must keep some, also through a restart."""
        await self.temper_all(0, 1, SLABS)
        await self.all_ready_for(5)
        [node] = self.pick(1)
        roles = {replica["cell"]: replica["role"] for replica in (await self.status(node))["replicas"]}

        async def writer(me):
            with self.workload.session(me) as session:
                session.nodes = [node]
                while True:
                    await session.call(**self.workload.step({"writes": [me]}))

        async def die():
            # Unheard first. If it went deaf first, its writers would all wait for entries that the others have, and it would log no more.
            await self.cut([pair for pair in self.across([node]) if pair[0] is node])
            await self.cut(self.across([node]))
            await asyncio.sleep(0.5)
            await self.kill_these([node])
            await self.cut([])

        await self.during([writer(f"writer{i}") for i in range(24)], die if how == "leader" else lambda: self.kill_these([node], signal.SIGTERM))
        before = stored(node)
        self.expect(f"{node.name} has replicas, and half of the world on its disk", bool(roles) and before > SLABS * SLAB_BYTES / 2, True)
        await self.await_replacement(node)
        node.command = amended(node.command, cells_per_node=0)
        erased, kept = await self.verdicts_at_start(node, set(roles))

        async def excess():
            return stored(node) > before / 3

        if how == "leader":
            self.say("it had these roles, and erased these cells:", [roles, sorted(erased)])
            self.expect("it kept a cell that it had led", any(roles[cell] == "leader" for cell in kept), True)
            await self.all_ready_for(2)
            await self.kill_these([node])
            self.expect("the cells that it erased and kept at its restart", await self.verdicts_at_start(node, kept), (set(), kept))
        else:
            self.expect("the cells that it erased", sorted(erased), sorted(roles))
            self.expect("it kept over a third of the space", await self.eventually(60, excess), False)
        self.say("MB of objects before and after:", [before // 10**6, stored(node) // 10**6])
        await self.temper_all(1, count=SLABS)

    def prepare_dismissed_branch(self):
        self.hold_back(self.nodes[3:])
        self.nodes[3].command = amended(self.nodes[3].command, cells_per_node=0)

    async def before_dismissed_branch(self, how):
        """One branch is given up, so nothing that is played here is recorded."""
        (keeper, second, behind), spare = self.rng.sample(self.nodes[:3], 3), self.nodes[3]
        names = [f"branch{i}" for i in range(80)]

        async def write(nodes, tag, times):
            with self.stranger(f"brancher{tag}", nodes) as session:
                for _ in range(times):
                    answer = await self.insist(session, "step", tag=tag, plan={"writes": names}, hints=[])
            self.expect(f"the last write of the tag {tag}", answer["type"], "committed")

        async def replace_and_return():
            await self.await_replacement(keeper)
            for start in "return", "restart":
                erased, kept = await self.verdicts_at_start(keeper, cells)
                self.expect(f"the cells that {keeper.name} erased and kept at its {start}", [sorted(erased), sorted(kept)], [[], sorted(cells)])
                await asyncio.sleep(10)
                self.expect("and 10 s later it had erased", logged(keeper, ERASED), set())
                await self.kill_these([keeper])

        cells = {replica["cell"] for replica in (await self.status(keeper))["replicas"]}
        await self.cluster.etcd.stop()
        await self.isolate([behind])
        await asyncio.sleep(3)
        await self.take_snapshot(second)
        await within(write([keeper], 2, 20), 60)
        await asyncio.sleep(1)
        await self.kill_these([keeper, second])
        roll_back(second)
        swap(second.memory, second.memory + ".old")
        await self.cut([])
        second.start()
        await within(write([second, behind], 4, 40), 60)
        self.cluster.etcd.start()
        spare.start()
        await self.during([write([second, behind], 6 + 2 * i, 10**6) for i in range(4)], replace_and_return)
        await self.kill_these(self.nodes)
        await self.cluster.etcd.stop()
        keeper.start()
        await asyncio.sleep(9)
        status, said = await self.tool("recover", "--lost", f"{second.name},{behind.name},{spare.name}", "--accept-data-loss")
        self.expect("the status of `recover`", status and said, 0)
        if not status:
            with self.stranger("auditor", [keeper]) as session:
                lists = [(await within(self.insist(session, "audit", name=name, page=0), 30)).get("reply") for name in names]
            self.expect("lists that are not those of the old branch", [it for it in lists if it != [20, [2] * 20]][:3], [])
        await self.start_afresh()

    async def dismissed_branch(self, how):
        """Needs --nodes 4 --rebuild. As in `forked_logs`, two nodes go on without commits that the third has. But that is away until it has been
        replaced, and returns under load. It must erase nothing, also after a restart, and `recover` must then find those commits on it."""
        await self.must_go_on("a new world was made")


def logged(node, words):
    return {int(cell) for cell in re.findall(rf"cell{{id=(\d+)}}: .*(?:{words})", node.life())}


def stored(node):
    return sum(map(size_of, pathlib.Path(node.data, "store/data/objects").rglob("*")))
