"""An operator lists and exports the usual players' objects while they play. See "Listing and export" in docs/operate/monitoring.md.

An export has each list's length. A listing of pages has it to within a page. Either must fit one moment of the recorded history.
"""

import asyncio
import collections
import itertools
import json
import math
import subprocess

from extras.base import Extra, first, places
from history import mix

PAGE, ALL = 32, 1_000_000


class Players(Extra):
    async def command(self, *words):
        """What it printed, and when it began. Faults may make it fail, but not once the play is over."""
        began, is_calm = self.now(), not self.workload.playing
        cluster = ",".join(f"http://{node.ip}:7002" for node in self.workload.nodes)
        words = [*map(str, words), "--cluster", cluster, "--patience-s", "20"]
        process = await asyncio.create_subprocess_exec(self.options.binary, *words, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        try:
            printed, complaint = await process.communicate()
        finally:
            if process.returncode is None:
                process.kill()
        if process.returncode:
            is_excused = process.returncode == 1 and complaint.strip() and not is_calm
            self.record.add("note" if is_excused else "stall", f"`{words[0]}` failed", [process.returncode, complaint.decode()[-300:]])
        return (None if process.returncode else printed.decode()), began

    async def export(self, prefix):
        printed, began = await self.command("export", *self.selection("list", prefix))
        if printed is not None:
            rows = [[it["key"], it["value"]["len"], it["value"]["hash"]] for it in map(json.loads, printed.splitlines())]
            self.record.add("exported", prefix, {"began": began, "rows": rows})

    async def list_pages(self, prefix, limit=ALL, after=""):
        printed, began = await self.command("list", "--json", "--limit", limit, *self.selection("page", prefix), *["--after", after] * bool(after))
        if printed is not None:
            self.record.add("listing", prefix, answer := {**json.loads(printed), "began": began, "limit": limit, "after": after})
            if answer["more"] and not after:
                await self.list_pages(prefix, limit, answer["keys"][-1])

    def selection(self, kind, prefix):
        return self.rng.choice([["--kind", kind, *["--prefix", prefix] * bool(prefix)], ["--prefix", f"{kind}/{prefix}"]])

    async def play(self):
        async def keep(asking):
            while self.workload.playing:
                await asking(self.rng.choice(["", "", "", "p1", "room", "flip"]))
                await asyncio.sleep(self.rng.uniform(0, 2))

        await asyncio.gather(keep(self.export), keep(self.list_pages), keep(lambda prefix: self.list_pages(prefix, 20)))

    async def finish(self):
        await asyncio.gather(self.export(""), self.list_pages(""))


def name_of(key):
    """A list called `flip...` is under another key while its length is odd."""
    return key.removeprefix("list/").removesuffix(".odd")


def writer(h, name, index):
    """The player's task that made this append. Timers and cancellations have none."""
    task = h.by_tag.get(h.lists[name][index])
    return task if task and name in task.writes else None


def exported_values(h):
    """Each list comes once, under its key, in a state that committed, and only if it was asked for."""
    digests = {name: list(itertools.accumulate(tags, mix, initial=0)) for name, tags in h.lists.items()}
    for time, prefix, answer in h.events["exported"]:
        counts = collections.Counter(name_of(key) for key, *_ in answer["rows"])
        for key, length, digest in answer["rows"]:
            name = name_of(key)
            is_in_place = key == f"list/{name}" + ".odd" * (name.startswith("flip") and length % 2) and name.startswith(prefix)
            if counts[name] > 1 or not is_in_place or digests.get(name, [])[length : length + 1] != [digest]:
                yield f"the export of {prefix!r} at {time:.3f} s has {key} at {length}, with the hash {digest}, and that list {counts[name]} times"


def listed_keys(h):
    """Keys come in order, up to the limit. They and their count have every page from before the command, and none from after it."""
    makers = {f"page/{name}.{i // PAGE}": writer(h, name, i) for name, tags in h.lists.items() for i in range(PAGE - 1, len(tags), PAGE)}
    for time, prefix, answer in h.events["listing"]:
        keys, what = answer["keys"], f"the listing of {prefix!r} after {answer['after']!r} at {time:.3f} s"
        may = {key for key, task in makers.items() if key.startswith(f"page/{prefix}") and not (task and task.sent > time)}
        must = {key for key in may if makers[key] and makers[key].answered < answer["began"]}
        if keys != sorted(set(keys)) or len(keys) > answer["limit"] or answer["more"] and len(keys) < answer["limit"]:
            yield f"{what} is out of order, or does not keep to its limit"
        elif missing := {key for key in must if key > answer["after"] and not (answer["more"] and key > keys[-1])} - set(keys):
            yield f"{what} lacks {sorted(missing)[:5]}"
        if strays := [key for key in keys if key not in may or key <= answer["after"]]:
            yield f"{what} has {strays[:5]}"
        if not len(must | set(keys)) <= answer["total"] <= len(keys if is_whole(answer) else may):
            yield f"{what} counts {answer['total']}, and has {len(keys)} of {len(must)} to {len(may)}"


def is_whole(listing):
    return not listing["after"] and not listing["more"]


def lengths_shown(h):
    """For each answer: when it began and ended, its prefix, the least length of each list, and how much longer that may have been."""
    for time, prefix, answer in h.events["exported"]:
        yield answer["began"], time, prefix, {name_of(key): length for key, length, _ in answer["rows"]}, 0
    for time, prefix, answer in h.events["listing"]:
        if is_whole(answer):
            pages = collections.Counter(key.removeprefix("page/").rpartition(".")[0] for key in answer["keys"])
            yield answer["began"], time, prefix, {name: count * PAGE for name, count in pages.items()}, PAGE - 1


def with_their_causes(h, indexes, lengths, tasks):
    """The least world that has these lengths and these tasks: its lengths, and its tasks."""
    reach, turns, held = collections.Counter(), collections.Counter(), set()
    wanted, tasks = list(lengths.items()), list(tasks)
    while wanted or tasks:
        if wanted:
            name, length = wanted.pop()
            length = min(length, len(h.lists.get(name, [])))  # Other checks report what is beyond.
            tasks += [writer(h, name, i) for i in range(reach[name], length)]
            reach[name] = max(reach[name], length)
        elif (task := tasks.pop()) and task not in held:
            held.add(task)
            wanted += [(name, indexes[name, task.tag] + 1) for name in task.writes if (name, task.tag) in indexes]
            wanted += [(name, length) for name, length, _ in task.seen if task.ran]
            session = h.session_tasks[task.session]
            while session[turns[task.session]].seq < task.seq:
                tasks.append(session[turns[task.session]])
                turns[task.session] += 1
    return reach, held


def listed_at_one_moment(h):
    """It has every task that was acknowledged before it began, and none that was sent after its end.
    Each is whole, with all that it saw and with its session's earlier tasks."""
    indexes = places(h)
    for began, ended, prefix, lengths, slack in lengths_shown(h):
        reach, held = with_their_causes(h, indexes, lengths, (task for task in h.by_tag.values() if task.ran and task.answered < began))
        what = f"the {'listing' if slack else 'export'} of {began:.3f}..{ended:.3f} s"
        for name, length in reach.items():
            if name.startswith(prefix) and length > lengths.get(name, 0) + slack:
                yield f"{what} has {name} at {lengths.get(name, 0)}, but what else it has or must have needs {length}"
        if late := [task for task in held if task.sent > ended]:
            yield f"{what} has {late[0]}"


def reached(h):
    faults = list(zip((time for time, *_ in h.events["fault"]), (time for time, *_ in h.events["healed"]), strict=False))

    def amid_faults(kind):
        return sum(any(start < time and answer["began"] < end for start, end in faults) for time, _, answer in h.events[kind])

    later_pages = sum(bool(answer["after"]) for *_, answer in h.events["listing"])
    return {"exports amid faults": amid_faults("exported"), "listings amid faults": amid_faults("listing"), "second pages": later_pages}


def last_rows(h):
    return h.events["exported"][-1][2]["rows"]


def last_listing(h):
    return h.events["listing"][-1][2]


def uncommitted_value(h):
    last_rows(h)[0][2] += 1


def exported_twice(h):
    last_rows(h).append(last_rows(h)[0])


def missing_key(h):
    last_listing(h)["keys"].remove("page/boss.0")
    last_listing(h)["total"] -= 1


def made_up_key(h):
    last_listing(h)["keys"].append("page/zebra.0")


def keys_out_of_order(h):
    last_listing(h)["keys"].reverse()


def miscounted(h):
    last_listing(h)["total"] += 1


def pages_overlap(h):
    answer = first(h, "listing", lambda _, answer: answer["after"] and answer["keys"])[2]
    answer["keys"] = [answer["after"], *answer["keys"][:-1]]


def missing_object(h):
    last_rows(h)[:] = [row for row in last_rows(h) if row[0] != "list/boss"]


def stale_export(h):
    first(h, "exported", lambda prefix, _: not prefix)[2]["began"] = math.inf


def export_from_the_future(h):
    first(h, "exported", lambda prefix, _: not prefix)[2]["rows"] = last_rows(h)


def half_a_task(h):
    """Each append to `boss` comes with one to its player's list. Nothing counts as acknowledged, so only the tear can show."""
    h.events["exported"][-1][2]["began"] = 0
    next(row for row in last_rows(h) if row[0] == "list/boss")[1] -= 1


def listing_of_two_moments(h):
    last_listing(h)["began"] = 0
    last_listing(h)["keys"].remove(f"page/boss.{len(h.lists['boss']) // PAGE - 1}")


CHECKS = {
    exported_values: [uncommitted_value, exported_twice],
    listed_keys: [missing_key, made_up_key, keys_out_of_order, miscounted, pages_overlap],
    listed_at_one_moment: [missing_object, stale_export, export_from_the_future, half_a_task, listing_of_two_moments],
}
