"""Worlds and collections that are too large to audit as lists. testing/black-box/game/src/bulk.rs has their handlers."""

import asyncio
import collections
import itertools
import pathlib

from stages.memory import Memory

SLABS, SLAB_BYTES, SLABS_IN_A_TASK = 10_000, 100_000, 4
FILERS, ENTRIES = 6, 40_000


class Sizes(Memory):
    async def temper_all(self, last, round=None, count=SLABS):
        """Each slab must be whole, and as the `last` round left it."""
        wrong, firsts = collections.Counter(), iter(range(0, count, SLABS_IN_A_TASK))

        async def smith(me):
            with self.stranger(me) as session:
                for first in firsts:
                    slabs = list(range(first, first + SLABS_IN_A_TASK))
                    answer = await self.insist(session, "temper", slabs=slabs, bytes=SLAB_BYTES, round=round)
                    wrong.update(found for found in answer.get("reply", [answer.get("code")]) if found != last)

        await asyncio.gather(*(smith(f"smith{i}") for i in range(12)))
        self.expect(f"slabs that were not as round {last} left them", dict(wrong), {})

    async def note_kept_log(self, kept_log):
        """Even without a fault, a follower may fall so far behind that it needs a snapshot. Its leader may then keep a log of that size."""
        led = collections.defaultdict(set)
        while True:
            statuses = await self.statuses()
            for node, status in statuses.items():
                led[node] |= {replica["cell"] for replica in status["replicas"] if replica["role"] == "leader"}
                pulls = sum(it["counters"]["snapshots_started"] for other, it in statuses.items() if other is not node)
                cell_mib = (SLABS * SLAB_BYTES >> 20) // max(1, len(status["replicas"]))
                kept_log[node.name] = max(kept_log[node.name], min(pulls, len(led[node])) * cell_mib)
            await asyncio.sleep(0.5)

    async def large_world(self, how):
        """1 GB, four times a node's budget, is written three times: the last among kills. Then a disk is emptied, all nodes reboot, and
        another stays away while all is read. Memory is judged before the kills and in the reading, and disks by docs/operate/operations.md's rule of thumb."""
        noting = asyncio.create_task(self.note_kept_log(kept_log := collections.Counter()))
        for round in 1, 2:
            await self.most_memory(self.temper_all(round - 1, round), to_the_end=True, kept_log=kept_log)
        noting.cancel()
        self.say("MiB of log that may have been kept for snapshots:", dict(kept_log))
        third = asyncio.ensure_future(self.temper_all(2, 3))
        for fault in self.kill, self.kill_all, self.pause:
            await fault()
        await third
        await self.all_ready_for(2)
        emptied, away, _ = self.pick(3)
        await self.kill_these([emptied])
        self.spoil(emptied, "empty")
        emptied.start()
        await self.all_ready_for(2)
        await self.kill_these(self.nodes)
        for node in self.nodes:
            node.reboot()
            node.start()
        await self.all_ready_for(2)
        await self.kill_these([away])
        await self.most_memory(self.temper_all(3), to_the_end=True)
        await self.bring_back([away], any_disk=False)
        sizes = {node.name: sum(map(size_of, pathlib.Path(node.data).rglob("*"))) for node in self.nodes}
        self.say("MB on the disks:", {name: size // 10**6 for name, size in sizes.items()})
        most = 2 * SLABS * SLAB_BYTES * self.options.replicas / (len(self.nodes) - 1)
        self.expect("disks that are beyond the rule", [name for name, size in sizes.items() if size > most], [])

    async def archive(self, sorted):
        entries, after = [], None
        with self.stranger("reader") as session:
            while True:
                if not (page := (answer := await self.insist(session, "leaf_through", sorted=sorted, after=after)).get("reply")):
                    self.broken(f"the page after {after} was refused", answer)
                    return entries
                entries += map(tuple, page["entries"])
                if (after := page["next"]) is None:
                    return entries

    async def large_collections(self, how):
        """Among faults, a `Map` and a `SortedMap` grow to three levels, lose most of their entries, grow again, and are cleared.
        Each player has keys of its own, in every leaf, so it knows what each change must find."""
        known, values, rng, wrong = {}, itertools.count(1), self.workload.rng, []

        async def file(session, keys, keep):
            entries = [(key, next(values) if rng.random() < keep else None) for key in keys]
            answer = await self.insist(session, "file", entries=entries)
            if answer.get("reply") != [[known.get(key)] * 2 for key in keys]:
                wrong.append(answer)
            known.update(entries)

        async def filer(number, keep):
            keys = list(range(number, ENTRIES, FILERS))
            rng.shuffle(keys)
            with self.stranger(f"filer{number}") as session:
                for at in range(0, len(keys), 6):
                    await file(session, keys[at : at + 6], keep)

        async def burn(sorted):
            with self.stranger("burner") as session:
                while not (await self.insist(session, "burn", sorted=sorted))["reply"]:
                    left = await self.archive(sorted)
                    wrong.extend(entry for entry in left if known[entry[0]] != entry[1])

        for keep in 1, 0.1, 0.9, None:
            jobs = asyncio.gather(*(map(burn, (False, True)) if keep is None else (filer(number, keep) for number in range(FILERS))))
            while not jobs.done():
                await getattr(self, self.choose("fault", ["kill", "stutter", "kill_all", "flapping", "empty_disk"]))()
                await asyncio.wait([jobs], timeout=4)
            await jobs
            wanted = sorted((key, value) for key, value in known.items() if value and keep)
            self.say("entries:", len(wanted))
            self.expect("both maps have just those", [sorted(await self.archive(False)) == wanted, await self.archive(True) == wanted], [True, True])
        self.expect("changes and pages that found something else", wrong[:3], [])


def size_of(path):
    try:
        return path.stat().st_blocks * 512
    except FileNotFoundError:
        return 0
