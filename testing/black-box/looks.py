"""Players whose reads have task names of their own, so that they may run as remote reads. They join in with `--looks`."""

import asyncio
import collections
import random

from workload import ACCOUNTS, ROOMS

LOOKERS, BOARDS = 20, 16


def lookers(workload, options):
    looks = Looks(workload, options)
    return [looks.looker(f"looker{i}", writes=i % 4 != 0) for i in range(LOOKERS * options.looks)]


class Looks:
    def __init__(self, workload, options):
        self.workload, self.rng = workload, random.Random(f"looks {options.seed}")
        self.just_written = collections.deque(["board0"], 4)

    def any_list(self):
        rng = self.rng
        usual = [f"p{rng.randrange(ACCOUNTS)}", f"room{rng.randrange(ROOMS)}", f"cold{rng.randrange(150)}", f"flip{rng.randrange(3)}", "boss"]
        return rng.choice([*usual, f"board{rng.randrange(BOARDS)}", *rng.choices(self.just_written, k=3)])

    def look(self, *names):
        """A `glance` may write after all, and a `look` may turn out to need a list that its arguments do not name."""
        rng = self.rng
        plan = {"reads": list(dict.fromkeys(names)), "refuse": rng.random() < 0.1}
        is_plain = len(plan["reads"]) == 1 and not names[0].startswith("flip")
        name = rng.choices(["peek", "look", "glance"], [12 * is_plain, 3, 1 + is_plain])[0]
        if name == "glance" and rng.random() < 0.01:
            plan["writes"] = [plan["reads"].pop()]
        elif name == "look" and rng.random() < 0.05:
            plan["hop"] = True
        self.workload.lists.update(names)
        return {**self.workload.step(plan), "name": name}

    def burst(self, me, writes):
        """Tasks that are sent together, and the lists that they write."""
        rng, step, dice = self.rng, self.workload.step, self.rng.random()
        if not writes or dice < 0.4:
            return [self.look(*(self.any_list() for _ in range(rng.choice([1, 1, 1, 2, 3])))) for _ in range(rng.choice([1, 1, 3]))], []
        name = rng.choice([f"board{rng.randrange(BOARDS)}", self.any_list()])
        written = rng.choice([[name], sorted({name, me}), sorted({name, f"board{rng.randrange(BOARDS)}"})])
        tasks = [step({"writes": written, "refuse": rng.random() < 0.05}), self.look(*rng.choice([[name], [name], written]))]
        if dice < 0.7:
            tasks += [step({"writes": [name]}), self.look(name)]
        return [self.look(name), *tasks] if rng.random() < 0.3 else tasks, written

    async def looker(self, me, writes):
        while self.workload.playing:
            with self.workload.session(me) as session:
                await self.play(session, me, writes)

    async def play(self, session, me, writes):
        rng = self.rng
        while self.workload.playing:
            tasks, written = self.burst(me, writes)
            for task in tasks:
                session.submit(task)
            if session.link and rng.random() < 0.01:
                # The old connection carries them, as the session is resumed on another.
                for seq in range(session.ack + 1, session.last + 1):
                    session.send(seq)
                await session.connect()
            while session.waiting():
                await session.turn()
                if session.refused and rng.random() < 0.1:
                    return
            self.just_written.extend(written)
            if session.link and rng.random() < 0.03:
                session.send(rng.randint(max(1, session.last - 6), session.last))  # Its answer must not be read afresh.
            await asyncio.sleep(rng.choice([0, 0, 0.01]))
