#!/usr/bin/env python3
"""Shows that the checks of judge_chores.py can fail: `planted_chores.py RECORD...` plants what each passing record allows."""

import math
import sys

import judge
import judge_chores as j
import judge_features
from history import History, load


def tally(h, wanted):
    return next(tally for *_, tally in h.events["tally"] if tally and wanted(tally))


def timer_lost(h):
    rung = tally(h, lambda t: any(t["rung"]))["rung"]
    rung[rung.index(1)] = 0


def timer_twice(h):
    rung = tally(h, lambda t: any(t["rung"]))["rung"]
    rung[rung.index(1)] = 2


def timer_early(h):
    tally(h, bool)["early"] = 1


def cancelled_but_rung(h):
    found = tally(h, lambda t: any(t["cancelled"]))
    found["rung"][found["cancelled"].index(1)] = 1


def struck_but_rung(h):
    _, tag, names = next(iter(h.events["snags"]))
    h.events["struck"].append((0, None, names))


def ring_late(h, tag, only="", at=math.inf):
    """The timer is in no reading of its lists before `at`, and in the last at their end."""
    for time, name, tags in h.events["first_reading"] + h.events["rings_reading"]:
        if name.startswith(only) and tag in h.lists[name]:
            tags[:] = [other for other in tags if other != tag] + [tag] * (time >= at)
            h.lists[name] = [other for other in h.lists[name] if other != tag] + [tag]


def never_waited(h, wanted):
    waited = {tag for _, tag, _ in h.events["waited"]}
    rung = (tag for tag, names in h.places.items() if tag % 2 and len(names) == 2 and tag not in waited)
    return next(tag for tag in rung if wanted(h.by_tag[tag - 1]))


def late_without_waiting(h):
    """It was set after the last lost cell was back."""
    back = max((time for time, *_ in h.events["waited"]), default=0)
    ring_late(h, never_waited(h, lambda task: task.sent > back))


def late_bystander(h):
    """It was set while cells were lost, and needed none of them."""
    spans = [(start, end) for (start, name, _), (end, *_) in zip(h.events["measuring"], h.events["measured"]) if name == "lost_cells"]
    ring_late(h, never_waited(h, lambda task: any(start < task.sent < end - 5 for start, end in spans[-1:])))


def late_beyond_its_pause(h):
    tag = never_waited(h, bool)
    h.events["waited"].append((0, tag, next(iter(h.events["first_reading"]))[0] - 6))
    ring_late(h, tag)


def late_by_20_seconds(h):
    """It waited, and is excused at the first reading, but rings 20 s after its pause has ended."""
    first = next(iter(h.events["first_reading"]))[0]
    end = next(time for *_, time in reversed(h.events["waited"]) if first < time)
    h.events["waited"].append((0, tag := never_waited(h, bool), end))
    ring_late(h, tag, at=end + 20)


def waited_and_lost(h):
    del h.places[next(tag for _, tag, _ in h.events["waited"])]


def waited_and_rang_twice(h):
    h.places[next(tag for _, tag, _ in h.events["waited"])] *= 2


def watch_behind_first_reading(h):
    """A room gains an excused ring, but its watcher ends on less than the first reading had."""
    links = (h.links[number] for _, number, _ in h.events["last_link"])
    link, key = next((link, m["key"]) for link in links for _, m in link.messages if m.get("key", "").startswith("list/room"))
    tags = next(tags for _, name, tags in h.events["first_reading"] if name == key[5:])
    h.lists[key[5:]].append(1)
    link.messages = [(time, m) for time, m in link.messages if m.get("key") != key or (m.get("value") or [0])[0] < len(tags)]


def late_in_one_list(h):
    """It waited, but is missing from a list that was read after its other one had shown it."""
    start, first = next((time, tags) for time, name, tags in h.events["first_reading"] if name.startswith("fired-") and tags)
    h.events["waited"].append((0, first[-1], start + 30))
    ring_late(h, first[-1], only="room")


def purses(h):
    return (found for *_, page in h.events["purses"] for found in page.values() if found)


def coin_overwritten(h):
    next(purses(h))[1][0] = "another"


def name_made_twice(h):
    found = purses(h)
    next(found)[0]["coins"][0] = next(found)[0]["coins"][0]


def hoard(h, wanted):
    return next(task for task in h.by_tag.values() if task.account == "hoarder" and wanted(task))


def quota_overrun(h):
    h.lists["hoarder"].append(hoard(h, lambda task: task.answer.get("code") == "over_quota").tag)


def refused_too_soon(h):
    hoard(h, lambda task: task.answer.get("code") == "refused" and j.growth(task) <= 0).answer["code"] = "over_quota"


def quota_leaks(h):
    h.lists["spender"].pop()


def not_listed(h):
    next(iter(h.events["listed"]))[2].pop()


def no_list(h):
    time, wanted, _ = next(iter(h.events["listed"]))
    h.events["listed"][0] = (time, wanted, None)


def old_disk_believed(h):
    next(proof for *_, proof in h.events["proof"] if proof[0] is False)[1] = True


def waited_for_the_deadline(h):
    for *_, timed in h.events["timed"]:
        timed[0] += 5


def none_commits(h, players):
    for _, kind, timed in h.events["timed"]:
        if kind == players:
            timed[1] = "unavailable"


def no_lodger_commits(h):
    none_commits(h, "lodger")


def no_settler_commits(h):
    none_commits(h, "settler")


def one_lodger_refused(h):
    start = next(time for time, name, _ in h.events["measuring"] if name == "lost_cells")
    next(task for task in h.by_tag.values() if task.account.startswith("lodger") and task.ran and start + 3 < task.sent < start + 6).ran = False


PLANTS = {
    j.tallies: [timer_lost, timer_twice, timer_early, cancelled_but_rung, struck_but_rung],
    j.late_timers: [late_without_waiting, late_bystander, late_beyond_its_pause, late_by_20_seconds, late_in_one_list],
    judge.timers: [waited_and_lost, waited_and_rang_twice],
    judge_features.watches: [watch_behind_first_reading],
    j.purses: [coin_overwritten, name_made_twice],
    j.quotas: [quota_overrun, refused_too_soon, quota_leaks],
    j.stuck: [not_listed],
    j.proofs: [old_disk_believed],
    j.slowness: [waited_for_the_deadline, no_list, no_lodger_commits, no_settler_commits, one_lodger_refused],
}


def caught(check, plant, path):
    """False too if the record has nothing to plant it in."""
    h = History(load(path))
    clean = not any(check(h))
    try:
        plant(h)
    except (StopIteration, KeyError):
        return False
    return clean and any(check(h))


if __name__ == "__main__":
    missed = 0
    for check, plants in PLANTS.items():
        for plant in plants:
            found = any(caught(check, plant, path) for path in sys.argv[1:])
            missed += not found
            print(f"{check.__name__}: {plant.__name__}: {'caught' if found else 'MISSED'}", flush=True)
    sys.exit(missed > 0)
