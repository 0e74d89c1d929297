#!/usr/bin/env python3
"""Judges the folder of a run of `operate.py`: `judge_operations.py FOLDER`.

A world that was restored or recovered is judged as the continuation of what it holds of the first.
"""

import bisect
import collections
import copy
import functools
import gc
import itertools
import math
import pathlib
import re
import signal
import sys

import extras
import judge
import judge_features
from history import History, load, mix

STOP_WITHIN, LONGEST_PAUSE = 20, 7
# The command waits 3 s for a node. The other second is for starting its process, finding the nodes, and a round trip.
RECORDS_WITHIN = 3 + 1


def inspector(h):
    """It shows a committed value, which the object had between the question and the answer unless it may lag."""
    names = {name for _, name, _ in h.events["inspected"] if name in h.lists}
    digests = {name: list(itertools.accumulate(h.lists[name], mix, initial=0)) for name in names}
    known = {name: [(0, 0)] for name in names}
    for task in h.by_tag.values():
        for name, length, _ in task.seen:
            if name in names:
                known[name].append((task.answered, length + (task.ran and name in task.writes)))
    for name, pairs in known.items():
        known[name] = list(itertools.accumulate(sorted(pairs), lambda a, b: (b[0], max(a[1], b[1]))))
    for time, name, (asked, length, digest, may_lag) in h.events["inspected"]:
        if name not in names:
            continue
        floor = known[name][bisect.bisect_left(known[name], (asked, 0)) - 1][1]
        if digests[name][length : length + 1] != [digest]:
            yield f"{name} was shown at {length}, at {time:.3f} s, in a state that never committed"
        elif length < floor and not may_lag:
            yield f"{name} was shown at {length}, at {time:.3f} s, after {floor}"


def recordings(h):
    """A trace has each task once, each session in order, and all that went only to nodes which it does not name, from when it said `Recording`."""
    for _, said, trace in h.events["trace"]:
        latest, tags = {}, set()
        for tag, player in trace["tasks"]:
            task = h.by_tag.get(tag)
            if not task or task.account != player or tag in tags:
                yield f"{task or tag} was not sent by {player}, or is in the trace twice"
            elif latest.get(task.session, 0) > task.seq:
                yield f"{task} is in the trace after #{latest[task.session]}"
            else:
                latest[task.session] = task.seq
            tags.add(tag)
        doubted = set(re.findall(r"\bn\d+\b", said.partition("INCOMPLETE")[2]))
        start, end = trace["announced"], trace["began"] + trace["seconds"] - 0.5
        for task in h.by_tag.values():
            if task.committed and start < task.sent and task.answered < end and task.tag not in tags:
                if not any(link.node in doubted for _, link in task.copies):
                    yield f"{task} is not in the trace, which said {said!r}"


def prompt_recordings(h):
    """The command says `Recording` in time, whichever nodes are away, so `recordings` cannot be left with nothing to judge."""
    for _, said, trace in h.events["trace"]:
        if (waited := trace["announced"] - trace["began"]) > RECORDS_WITHIN:
            yield f"the recording of {trace['began']:.1f} s began only after {waited:.1f} s, and said {said!r}"


def mistakes(h):
    """Each is refused with a reason, and the admin port shows nothing without its token."""
    for time, name, (status, reason, said) in h.events["mistake"]:
        if status not in (1, 2) or reason not in said or not said.strip():
            yield f"`{name}` ended with {status} at {time:.1f} s: {said}"
    for time, path, status in h.events["intrusion"]:
        if status not in (0, 401, 403):
            yield f"{path} answered {status} without the token at {time:.1f} s"


def graceful_stops(h):
    """SIGTERM ends a node with 0 and in time, unless a fault kills it first."""
    for time, name, (status, seconds) in h.events["stopped"]:
        if status not in (0, None, -signal.SIGKILL, -signal.SIGINT) or seconds > STOP_WITHIN + LONGEST_PAUSE:
            yield f"{name} stopped with {status} after {seconds:.1f} s, at {time:.1f} s"


def whole_backups(h):
    """A backup that says that it is done passes `restore --check`."""
    yield from (f"{folder}: {said}" for _, folder, (status, said) in h.events["checked"] if status)


class Sequel(History):
    """A world's own history, with those tasks of the `past` that it holds, or must hold."""

    def __init__(self, events, past):
        super().__init__(events)
        self.past, (_, self.kind, origin) = past, self.events["origin"][0]
        self.began, self.ended = origin["began"], origin["ended"] or math.inf
        # What a majority answered after it had parted from the survivors is lost with it. A survivor may have
        # run the same task without answering, and that run may remain.
        behind = self.kind == "recover" and past.events["options"][0][2]["recover"] == "behind"
        installed, _, parted = past.events["severed"][0] if behind else (math.inf, None, math.inf)
        lost = past.events["abandoned"][0][1] if behind else []
        self.severed = max(parted, installed)
        # A gateway sends a task again by itself, but only to a new leader. The lost nodes' logs say when they first had one.
        self.resent_after = min((time for *_, times in past.events["elected"] for time in times), default=math.inf)
        self.reach = {}
        for session, tasks in past.session_tasks.items():
            kept = [task.seq for task in tasks if task.answered < self.began or task.tag in self.places]
            self.reach[session] = max(kept, default=0)
            for task in tasks if self.events["audited"] else []:
                if task.tag and task.seq <= self.reach[session]:
                    task = self.by_tag[task.tag] = self.tasks[f"past {session}", task.seq] = copy.copy(task)
                    task.session = f"past {session}"
                    only_by_lost = all(link.node in lost for _, link, _ in task.answers)
                    spans_the_cut = task.sent < self.severed and task.answered > self.resent_after
                    may_have_run_twice = len(task.copies) > 1 or spans_the_cut
                    if task.answered > parted and only_by_lost and may_have_run_twice and not self.bears_out(task):
                        task.answers = []
                        task.conclude()

    @functools.cached_property
    def digests(self):
        return {name: list(itertools.accumulate(tags, mix, initial=0)) for name, tags in self.lists.items()}

    def bears_out(self, task):
        """Whether the surviving lists agree with the task's answer."""
        if not task.ran and task.tag in self.places:
            return False
        return all(
            self.digests[name][length : length + 1] == [digest]
            and (not task.ran or name not in task.writes or self.lists[name][length : length + 1] == [task.tag])
            for name, length, digest in task.seen
            if name in self.lists
        )

    def lacks(self, task):
        return bool(task.writes) and self.past.took_effect(task) and task.tag not in self.places


def holds_the_acknowledged(s):
    """It holds every task that was acknowledged before the backup began."""
    for task in s.past.by_tag.values():
        if task.answered < s.began and s.lacks(task):
            yield f"{task} is missing, though the {s.kind} began at {s.began:.3f} s"


def one_moment(s):
    """It holds a beginning of each list and of each session, and nothing from after the backup's end."""
    for name, tags in s.past.lists.items():
        ours = s.lists.get(name, [])
        shared = next((i for i, (a, b) in enumerate(zip(ours, tags)) if a != b), min(len(ours), len(tags)))
        if strays := [tag for tag in ours[shared:] if tag in s.past.by_tag]:
            yield f"{name} parts from the first world's at {shared}, and then has its {strays[:5]}"
    for task in s.past.by_tag.values():
        if task.seq < s.reach[task.session] and s.lacks(task):
            yield f"{task} is missing, though its session's #{s.reach[task.session]} is there"
        if task.tag in s.places and task.sent > s.ended:
            yield f"{task} is there, though the backup had ended at {s.ended:.3f} s"


def sessions_go_on(s):
    """A session resumes just after the last task that is there, and has its answer still."""
    lasting = s.events["options"][0][2]["grace"] > 60
    for _, session, (next_seq, again) in s.events["resumed"]:
        tasks = s.past.session_tasks[session]
        if next_seq is None:
            if lasting and s.reach[session]:
                yield f"{session} is unknown, though its #{s.reach[session]} is there"
            continue
        most = min((task.seq for task in tasks if s.lacks(task) or task.sent > s.ended), default=tasks[-1].seq + 1)
        if not s.reach[session] < next_seq <= most:
            yield f"{session} was resumed with {next_seq}, not {s.reach[session] + 1}..{most}"
        for task in tasks:
            if again and task.answers and again["type"] in ("committed", "rejected") and again["seq"] == task.seq:
                if again != task.answer:
                    yield f"{task} got {task.answer}, and after the restore {again}"


def closed_until_whole(s):
    """Nobody gets in before a good backup is being restored. What they see from then on is judged as usual."""
    for time, _, _ in s.events["restoring"]:
        yield from (f"{link.account} got in at {link.opened:.3f} s" for link in s.links.values() if link.opened < time)


def hooks_go_on(s):
    """Diaries are whole and in order, hold what was signed before the backup, and go on only with a drop."""
    old = {name: lines for *_, diaries in s.past.events["diaries"] for name, (_, lines) in diaries.items()}
    for _, door, diaries in s.events["diaries"]:
        if door != sum(len(lines) for _, lines in diaries.values()):
            yield f"the door counted {door} lines, which the diaries do not have"
        for session, (_, lines) in diaries.items():
            if not re.fullmatch(r"login( \d+| drop resume)* (logout|drop|drop expiry)", " ".join(lines)):
                yield f"{session} went {lines}"
        for session, links in s.past.session_links.items():
            if links[0].account.startswith("visitor") and min(link.opened for link in links) < s.began:
                lines = diaries.get(session, [None, []])[1]
                tasks = s.past.session_tasks.get(session, [])
                if not {"login", *(str(t.seq) for t in tasks if t.committed and t.answered < s.began)} <= set(lines):
                    yield f"{session} went {lines}, which lacks what came before the {s.kind}"
                ours = re.sub("( drop)?( expiry)?$", "", " ".join(lines)).split()
                if session in old and ours != old[session][: len(ours)]:
                    yield f"{session} went {lines}, and in the first world {old[session]}"


CHECKS = [inspector, recordings, prompt_recordings, mistakes, graceful_stops, whole_backups]
SEQUEL_CHECKS = [holds_the_acknowledged, one_moment, sessions_go_on, closed_until_whole, hooks_go_on]


def checks_for(h):
    if not isinstance(h, Sequel):
        return judge.CHECKS + CHECKS
    usual = [check for check in judge.CHECKS if check is not judge_features.hooks] + CHECKS
    return usual + (SEQUEL_CHECKS if h.events["audited"] else [closed_until_whole])


def turmoil(h, backup):
    """How much happened during a backup."""
    weights = {"fault": 1, "healed": 1, "harm": 3, "added": 2, "drained": 3, "stopped": 2}
    return sum(n * (backup["began"] < time < backup["ended"]) for k, n in weights.items() for time, *_ in h.events[k])


def describe(h):
    count, events = collections.Counter, h.events
    if isinstance(h, Sequel):
        held = sum(tag in h.places for tag in h.past.by_tag)
        late = sum(task.committed and h.lacks(task) and task.answered < h.ended for task in h.past.by_tag.values())
        print(f"from a {h.kind} at {h.began:.1f}..{h.ended:.1f} s, on {events['options'][0][2]['nodes']} nodes:", end=" ")
        print(f"{held} tasks held, {late} answered meanwhile and not held, {len(events['resumed'])} sessions resumed")
    judge.describe(h)
    print("operations:", dict(count(name for _, name, _ in events["operation"])))
    kinds = "added drained stopped harm mistake inspected trace checked".split()
    print("events:", {kind: len(events[kind]) for kind in kinds}, end=", ")
    print("disks harmed while:", dict(count(key for *_, harm in events["harm"] for key in harm if harm[key])))
    for time, status, backup in events["backup"]:
        if status and not backup["killed"]:
            print(f"a backup failed at {time:.1f} s: {backup['said'].strip()}")


def read(path, past=None):
    """The collector of garbage would spend most of the time walking the millions of objects of a history."""
    gc.disable()
    h = Sequel(load(path), past) if past else History(load(path))
    gc.freeze()
    gc.enable()
    return h


def worlds(folder, past=None):
    past = past or read(f"{folder}/record.jsonl")
    yield folder, past
    for path in sorted(pathlib.Path(folder).glob("*/record.jsonl")):
        yield path.parent, read(path, past)


def report(folder, past=None):
    wrong = stalled = False
    for name, h in worlds(folder, past):
        print("==", name)
        h.events["stall"] += [*judge.missed_batches(h), *extras.unreached(h)]
        describe(h)
        for check in checks_for(h) + extras.checks(h):
            if found := list(check(h)):
                wrong = True
                print(f"VIOLATED {check.__name__}, {len(found)} times:", *found[:3], sep="\n    ")
        stalled |= bool(h.events["stall"] or h.events["exit"] or not (h.events["audited"] or h.events["abandoned"]))
    for log in pathlib.Path(folder).rglob("n*.log"):
        if "panicked" in log.read_text():
            stalled = True
            print("a node panicked:", log)
    print("WRONG" if wrong else "NO WRONG ANSWER, BUT STALLED OR STOPPED" if stalled else "OK", folder)
    return 1 if wrong else 2 if stalled else 0


if __name__ == "__main__":
    sys.exit(report(sys.argv[1]))
