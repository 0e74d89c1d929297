"""Periodic timers that make up their missed runs, and ones that skip them. See "Durable tasks" in docs/game/handlers.md."""

import asyncio
import time

from extras.base import Extra, extra, first, steps


class Players(Extra):
    def __init__(self, *more):
        super().__init__(*more)
        self.tags, self.going = [], {}

    async def play(self):
        await asyncio.gather(*(self.drummer(f"drummer{i}") for i in range(4)))

    async def drummer(self, me):
        """Its first three timers go on to the end. It keeps starting and stopping up to five more."""
        rng, mine = self.rng, []
        with self.workload.session(me) as session:
            while self.workload.playing:
                start = {"period_ms": rng.choice([100, 250, 1000]), "skips": len(self.tags) % 3 > 0, "reads": rng.choice([me, "boss", "room2"])}
                stop = len(mine) == 8 and rng.choice(mine[3:])
                task = self.workload.step({"writes": [me], "extra": {"stop": stop} if stop else {"start": start}, "refuse": rng.random() < 0.1})
                tag = task["args"]["tag"]
                self.tags += [tag] * (not stop)
                if (await session.call(**task))["type"] == "committed":
                    if stop:
                        mine.remove(stop)
                        del self.going[stop]
                    else:
                        mine.append(tag)
                        self.going[tag] = start
                await asyncio.sleep(rng.uniform(0, 0.6))

    async def read(self, session, tags):
        found = []
        for at in range(0, len(tags), 10):
            found += await self.ask(session, "metronomes", {"names": tags[at : at + 10]})
        return zip(tags, found, strict=True)

    async def finish(self):
        """Each timer has a minute to get to where the clock was when the play ended."""
        end_ms, deadline = time.time() * 1000, time.monotonic() + 60
        with self.stranger("conductor") as session:
            behind = list(self.going)
            while behind and time.monotonic() < deadline:
                await asyncio.sleep(1)
                behind = [tag for tag, it in await self.read(session, behind) if it and is_behind(self.going[tag], it, end_ms)]
            for tag, metronome in await self.read(session, self.tags):
                self.record.add("metronome", tag, metronome and {**metronome, "end_ms": end_ms})


def is_behind(start, metronome, end_ms):
    runs, span = metronome["runs_ms"], end_ms - metronome["start_ms"]
    return max(runs, default=0) < span if start["skips"] else len(runs) < span // start["period_ms"]


def metronomes(h):
    return [(h.by_tag[tag], extra(h.by_tag[tag], "start"), it) for _, tag, it in h.events["metronome"] if it]


def periods(h):
    """No run comes before it is due. A timer that skips runs once at most between two multiples of its period."""
    for task, start, metronome in metronomes(h):
        last = 0
        for count, run_ms in enumerate(metronome["runs_ms"]):
            if (period := run_ms // start["period_ms"]) <= (last if start["skips"] else count):
                yield f"run {count + 1} of {start}, of {task}, was at {metronome['runs_ms'][max(0, count - 2) : count + 1]} ms"
            last = period


def periodic_timers_last(h):
    """A timer is there if its step took effect. It never runs after it is cancelled, and otherwise goes on, and makes up its runs if it should."""
    stops = {extra(task, "stop"): task.answer["reply"][2] for task in steps(h, "stop") if task.ran}
    for _, tag, metronome in h.events["metronome"]:
        task = h.by_tag[tag]
        if bool(metronome) != h.took_effect(task):
            yield f"{task} has a timer only if it had no effect"
        elif tag in stops and stops[tag] != [1, len(metronome["runs_ms"])]:
            yield f"the timer of {task} ran {len(metronome['runs_ms'])} times, and its cancelling said {stops[tag]}"
        elif metronome and tag not in stops and is_behind(extra(task, "start"), metronome, metronome["end_ms"]):
            yield f"the timer {extra(task, 'start')} of {task} ran {len(metronome['runs_ms'])} times, last at {metronome['runs_ms'][-1:]} ms"


def reached(h):
    skipped = late = 0
    for _, start, metronome in metronomes(h):
        lags = [run_ms // start["period_ms"] - count for count, run_ms in enumerate(metronome["runs_ms"], 1)]
        skipped += max(lags, default=0) * start["skips"]
        late += sum(lag > 0 for lag in lags) * (not start["skips"])
    return {"runs": sum(len(it["runs_ms"]) for *_, it in metronomes(h)), "skipped runs": skipped, "made-up runs": late}


def runs(h, skips, is_stopped=False):
    stopped = {extra(task, "stop") for task in steps(h, "stop") if task.ran}

    def fits(tag, it):
        return it and len(it["runs_ms"]) > 3 and (extra(h.by_tag[tag], "start")["skips"], tag in stopped) == (skips, is_stopped)

    return first(h, "metronome", fits)[2]["runs_ms"]


def missed_tick_made_up(h):
    runs(h, True).append(runs(h, True)[-1])


def run_too_early(h):
    runs(h, False)[0] = 99


def run_after_cancelling(h):
    runs(h, True, is_stopped=True).append(10**6)


def ticks_end(h):
    del runs(h, True)[1:]


def runs_not_made_up(h):
    del runs(h, False)[:-1]


CHECKS = {periods: [missed_tick_made_up, run_too_early], periodic_timers_last: [run_after_cancelling, ticks_end, runs_not_made_up]}
