"""Judges timers in bulk and late ones, made-up names, quotas, stuck tasks, proofs of disks, and how long tasks waited."""

import bisect
import collections
import itertools
import math

from chores import ID_QUOTA, NEVER, TIMER_QUOTA
from workload import RING_WITHIN, RUNG_IN


def chore(task, verb):
    return next((c[verb] for c in task.plan.get("chores", []) if isinstance(c, dict) and verb in c), None)


def audited(h, name=None):
    return h.events["audited"] and any(name in (None, *names) for *_, names in h.events["chores_audited"])


def may_get(task):
    """The rejections that this task has earned, besides those that any may get."""
    flounders = "flounder" in task.plan.get("chores", [])
    return ["unsettled"] * flounders + ["over_quota"] * (task.account in ("hoarder", "miser", "spender"))


def tallies(h):
    """Each timer of a task that took effect rings once or is cancelled once, not early. One that an operator struck does neither."""
    if not audited(h):
        return
    struck = {name for *_, names in h.events["struck"] for name in names}
    snags = {tag: names for _, tag, names in h.events["snags"]}
    told = collections.Counter()
    for task in h.by_tag.values():
        if task.ran and (undone := chore(task, "unwind")):
            told[undone["batch"]] += task.answer["reply"][2][task.plan["chores"].index({"unwind": undone})]
    for _, tag, tally in h.events["tally"]:
        task = h.by_tag.get(tag)
        if bool(tally) != bool(task and h.took_effect(task)):
            yield f"{task} has a tally only if it had no effect"
        elif tally:
            if tally["early"] or sum(tally["cancelled"]) != told[tag]:
                yield f"{task}: {tally['early']} rang early, {sum(tally['cancelled'])} were cancelled, and replies said {told[tag]}"
            for i, (rung, cancelled) in enumerate(zip(tally["rung"], tally["cancelled"])):
                silent = cancelled or chore(task, "wind")["at_ms"] >= NEVER or tag in snags and snags[tag][i] in struck
                if cancelled > 1 or rung != (not silent):
                    yield f"timer {i} of {task} rang {rung} times, and was cancelled {cancelled} times"


def readings(h):
    """Each reading of a list before its last, in order: when it was asked for, when it ended, the name and the tags."""
    asks, ended = collections.defaultdict(list), {}
    for task in h.tasks.values():
        if task.message["name"] == "audit":
            asks[task.message["args"]["name"]].append(task.sent)
    for time, name, tags in h.events["first_reading"] + h.events["rings_reading"] if h.events["audited"] else []:
        yield min(sent for sent in asks[name] if sent > ended.get(name, -math.inf)), time, name, tags
        ended[name] = time


def latecomers(h):
    """What a list gained after each of those readings, and when that one was asked for."""
    for asked, _, name, tags in readings(h):
        yield from ((asked, name, tag) for tag in h.lists[name][len(tags) :])


def late_timers(h):
    """Every reading is the last, but for timers that may still be in the pause that a lost cell gave them."""
    seen = {}
    for _, time, name, tags in readings(h):
        if h.lists[name][: len(tags)] != tags:
            yield f"{name} does not begin with what was read of it at {time:.1f} s"
        for tag in tags:
            seen.setdefault(tag, time)
    pause_ends = {tag: time for _, tag, time in sorted(h.events["waited"], key=lambda event: event[2])}
    for asked, name, tag in latecomers(h):
        what = f"{tag} of {h.by_tag.get(tag - tag % 2)} came to {name} after its reading at {asked:.1f} s"
        if tag not in pause_ends or not name.startswith(RUNG_IN):
            yield f"{what}, and is no ring of a timer that waited for a lost cell"
        elif asked >= pause_ends[tag] + RING_WITHIN:
            yield f"{what}, though its pause had ended by {pause_ends[tag]:.1f} s"
        elif seen.get(tag, math.inf) < asked:
            yield f"{what}, though it was in a list before"


def purses(h):
    """What a task named is all there if it took effect, as its reply said, and no name was made up twice."""
    if not audited(h):
        return
    names = {}
    for owner, found in (pair for *_, page in h.events["purses"] for pair in page.items()):
        task = h.by_tag.get(int(owner.partition(".")[0]))
        if bool(found) != bool(task and h.took_effect(task)):
            yield f"the purse {owner} of {task} is {found}"
        elif found:
            purse, owners = found
            if owners != [owner] * 8 or any(names.setdefault(coin, owner) != owner for coin in purse["coins"]):
                yield f"the coins of {owner} belong to {owners}, or to another purse too: {purse}"
            if "." not in owner and task.ran and task.answer["reply"][2] != [purse["drawn"]]:
                yield f"{task} was told of another draw than {purse}"


def growth(task):
    """Of the hoarder's pending timers. Its sessions cancel only whole batches of their own."""
    return (chore(task, "wind") or {"count": 0})["count"] - (chore(task, "unwind") or {"to": 0})["to"]


def quotas(h):
    """An account never has more than its quota, is refused only beyond it, and after all the faults can fill it exactly."""
    if not audited(h, "quotas"):
        return
    order = [h.by_tag[tag] for tag in h.lists["hoarder"]]
    pending = list(itertools.accumulate(map(growth, order), initial=0))
    if max(pending) > TIMER_QUOTA:
        yield f"the hoarder had {max(pending)} timers"
    spent = sorted(h.by_tag[tag].sent for tag in h.lists["spender"])
    first = {h.by_tag[tag].message["id"]: h.by_tag[tag].answered for tag in h.lists["spender"]}
    for task in (task for task in h.by_tag.values() if task.answer.get("code") == "over_quota"):
        if task.account == "hoarder":
            least = max((i + 1 for i, other in enumerate(order) if other.answered < task.sent), default=0)
            most = next((i for i, other in enumerate(order) if other.sent > task.answered), len(order))
            if growth(task) <= 0 or max(pending[least : most + 1]) + growth(task) <= TIMER_QUOTA:
                yield f"{task} was refused {growth(task)} more timers, with {pending[least : most + 1]} pending"
        elif task.account == "spender":
            if bisect.bisect(spent, task.answered) < ID_QUOTA or first.get(task.message["id"], task.sent) < task.sent:
                yield f"{task} was refused an id that it had, or within its quota"
    left = collections.Counter()
    for _, tag, tally in h.events["tally"]:
        left[h.by_tag[tag].account] += len(tally["rung"]) - sum(tally["rung"] + tally["cancelled"]) if tally else 0
    if (left["hoarder"], left["miser"], len(spent)) != (TIMER_QUOTA, TIMER_QUOTA, ID_QUOTA):
        yield f"the quotas were full at {left['hoarder']} and {left['miser']} timers, and {len(spent)} ids"


def stuck(h):
    """In the end exactly the stuck timers are listed. A player's task that never settles does not commit."""
    for time, wanted, listed in h.events["listed"]:
        if listed not in (None, wanted):  # To give no list is a stall: see `slowness`.
            yield f"at {time:.1f} s the list was wrong about {set(listed) ^ set(wanted)}"
    for task in h.by_tag.values():
        if "flounder" in task.plan.get("chores", []) and h.took_effect(task):
            yield f"{task} settled"


def proofs(h):
    """A node takes its disk for current if only its process ended, and not after a reboot or with an old folder."""
    for time, node, (wanted, proved) in h.events["proof"]:
        if wanted not in (None, proved):
            yield f"{node} said at {time:.1f} s that its disk was {'' if proved else 'not '}proved"


def waits(h):
    """For each measured fault, and each kind of player and outcome: the waits of its tasks, sorted."""
    for (start, name, _), (end, _, _) in zip(h.events["measuring"], h.events["measured"]):
        found = collections.defaultdict(list)
        for time, kind, (wait, code, _) in h.events["timed"]:
            if start < time and time - wait < end if name == "two_from_two" else start < time - wait and time < end:
                found[kind, code].append(round(wait, 3))
        yield name, start, {key: sorted(found[key]) for key in sorted(found, key=str)}


def slowness(h):
    """These are no wrong answers. The limits are far above what is promised, for a busy machine, and below the 5 s deadline."""
    for time, _, listed in h.events["listed"]:
        if listed is None:
            yield f"`stuck` gave no list in the 70 s before {time:.1f} s"
    for name, start, found in waits(h):
        wanted = [("crosser", None)]
        if name == "lost_cells":
            wanted = [("explorer", "unavailable"), ("explorer", None), ("lodger", None), ("settler", None)]
            wanted += [("hermit", None)] * (("hermit", None) in found)  # They may all have come to a page whose home is lost.
        for key in wanted:
            if not (times := found.get(key)) or times[len(times) // 2] > 0.5 or times[-1] > 3:
                yield f"in {name} at {start:.1f} s, {key} waited {times and (times[len(times) // 2], times[-1])}"
        if name == "two_from_two" and set(found) - set(wanted):
            yield f"in {name} at {start:.1f} s, tasks were rejected"
    for (start, name, _), (end, _, _) in zip(h.events["measuring"], h.events["measured"]):
        for tasks in h.session_tasks.values() if name == "lost_cells" else []:
            for last, task in zip(tasks, tasks[1:]):
                # One who has just written their list needs nothing else, unless that has filled a page.
                alone = task.account.startswith(("hermit", "lodger")) and last.ran and last.seen[0][1] % 32 != 30
                if alone and start < last.sent and task.sent < end - 3 and not (task.ran and task.answered < end):
                    yield f"the bystander {task} got {task.answer}"


CHECKS = [tallies, late_timers, purses, quotas, stuck, proofs]


def describe(h):
    if counted := [tally for *_, tally in h.events["tally"] if tally]:
        print("timers in bulk:", {key: sum(sum(tally[key]) for tally in counted) for key in ("rung", "cancelled")}, end=", ")
        print("purses:", sum(bool(found) for *_, page in h.events["purses"] for found in page.values()), end=", ")
        print("struck:", sum(len(names) for *_, names in h.events["struck"]))
    if h.events["went_on"]:
        print("went on after:", [(what, round(seconds, 1)) for _, what, seconds in h.events["went_on"]])
    if waited := {tag for _, tag, _ in h.events["waited"]}:
        print(f"timers still waiting when lost cells were back {len(waited)}, late {len({tag for *_, tag in latecomers(h)})}")
    if h.events["proof"]:
        print("disks proved:", dict(collections.Counter(proved for *_, (_, proved) in h.events["proof"])))
    for name, _, found in waits(h):
        print(name, "waits (count, median, most):", {key: (len(w), w[len(w) // 2], w[-1]) for key, w in found.items()})
