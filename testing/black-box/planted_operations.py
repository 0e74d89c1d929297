#!/usr/bin/env python3
"""Shows that each check of `judge_operations.py` can fail: `planted_operations.py FOLDER`, for a passing run.

The anomalies of a restored world are planted in its record, so they also test how it is joined to the first.
In a run of `--recover behind --restores 0`, a task is given an answer that `Sequel` excuses, which is then moved out of the excuse.
"""

import collections
import copy
import os
import sys

import judge
import judge_features
import judge_operations as checks
from history import History, load


def details(events, kind):
    return [detail for _, name, _, detail in events if name == kind]


def last_look(h):
    return next(detail for _, name, detail in reversed(h.events["inspected"]) if name == "boss")


def uncommitted_look(h):
    last_look(h)[2] += 1


def stale_look(h):
    last_look(h)[1:] = next(detail for _, name, detail in h.events["inspected"] if name == "boss")[1:3] + [False]


def traced(h):
    return h.events["trace"][0][2]["tasks"]


def traced_twice(h):
    traced(h).append(traced(h)[-1])


def trace_reordered(h):
    traced(h).reverse()


def silently_untraced(h):
    start = h.events["trace"][0][2]["announced"]
    traced(h).remove(next(t for t in traced(h) if h.by_tag[t[0]].committed and h.by_tag[t[0]].sent > start))


def announced_late(h):
    trace = h.events["trace"][0][2]
    trace["announced"] = trace["began"] + checks.RECORDS_WITHIN + 0.001


def mistake_obeyed(h):
    h.events["mistake"][0][2][0] = 0


def admin_port_open(h):
    h.events["intrusion"].append((0, "/map", 200))


def stop_fails(h):
    h.events["stopped"].append((0, "n1", [101, 1]))


def stop_hangs(h):
    h.events["stopped"].append((0, "n1", [0, 60]))


def backup_unreadable(h):
    h.events["checked"][0][2][0] = 1


def erase(events, *tags):
    for held in details(events, "audit"):
        held[:] = [tag for tag in held if tag not in tags]


def held(s, wanted):
    """The last such task that the backup holds."""
    return next(t for t in reversed(s.past.by_tag.values()) if t.ran and t.tag in s.places and wanted(t))


def audit_of(events, name):
    return next(tags for _, kind, subject, tags in events if kind == "audit" and subject == name)


def acknowledged_lost(s, events):
    erase(events, held(s, lambda task: task.answered < s.began).tag)


def hole_in_a_session(s, events):
    erase(events, held(s, lambda task: task.answered > s.began and task.seq < s.reach[task.session]).tag)


def list_reordered(s, events):
    tags = audit_of(events, "boss")
    tags[0], tags[1] = tags[1], tags[0]


def from_the_future(s, events):
    events[[event[1] for event in events].index("origin")][3]["ended"] = held(s, lambda _: True).sent - 0.001


def skip(events):
    return next(event for event in events if event[1] == "get" and event[3].get("missed") == 0)


def skip_untold(s, events):
    events.remove(skip(events))


def skip_counted(s, events):
    skip(events)[3]["missed"] = 1


def skip_hides_a_message(s, events):
    new = (detail for _, kind, _, detail in events if kind == "get" and detail.get("number", 0) > judge_features.FAR)
    next(message for message in new if message["type"] == "message").update(type="gap", missed=0)


def skip_too_soon(s: checks.Sequel, events: list) -> None:
    """The host's inbox has no entry after its first joins."""
    link = next(number for _, number, _ in s.events["last_link"] if s.links[number].account == "host")
    gap = {"type": "gap", "number": judge_features.Post(s).start, "missed": 0}
    events.append([events[-1][0], "get", link, gap])


def nothing_after_the_skip(s: checks.Sequel, events: list) -> None:
    """The host is told something after all, and never hears of it."""
    told = (task for task, verb, _ in judge_features.deeds(s, "in-talker0") if verb == "tell")
    audit_of(events, "in-host").append(next(task.tag for task in told if task.tag not in s.past.by_tag))


def half_restored(s, events):
    task = held(s, lambda task: len(task.writes) == 2)
    audit_of(events, task.writes[0]).remove(task.tag)


def what_it_saw_is_missing(s, events):
    erase(events, s.lists["rules0"][0])


def pending_timer_lost(s, events):
    erase(events, held(s, lambda task: task.account == "sleeper").tag + 1)


def timer_fires_again(s, events):
    audit_of(events, "fired-sleeper").append(s.lists["fired-sleeper"][0])


def id_forgotten(s, events):
    repeats = (task for task in s.by_tag.values() if task.tag not in s.past.by_tag and task.committed)
    task = next(task for task in repeats if task.answer["reply"][0] in s.past.by_tag)
    audit_of(events, task.account).append(task.tag)


def resumed(s, events):
    return next(detail for _, kind, name, detail in events if kind == "resumed" and s.reach[name] > 1 and detail[1])


def session_rewound(s, events):
    resumed(s, events)[0] = 1


def session_ahead(s, events):
    resumed(s, events)[0] += 10**6


def session_lost(s, events):
    resumed(s, events)[0] = None


def answer_changed(s, events):
    for _, again in details(events, "resumed"):
        if again and again["type"] == "committed":
            again["reply"] = None


def let_in_early(s, events):
    next(event for event in events if event[1] == "restoring")[0] += 60


def diary_lost(s, events):
    event = next(event for event in events if event[1] == "diaries")
    first = next(link.session for link in s.past.links.values() if link.session in event[3])
    event[2] -= len(event[3].pop(first)[1])


def run_again(task, s):
    """The lost nodes answer it a second after the cut, with another outcome than the survivors have."""
    link = next(link for link in s.past.links.values() if link.node in s.past.events["abandoned"][0][1])
    task.answers = [(s.resent_after + 1, link, answer := copy.deepcopy(task.answer))]
    answer["reply"][1][-1][2] += 1
    task.conclude()


def sent_after_the_cut(s, task):
    task.copies = [(s.severed + 0.001, task.copies[0][1])]
    task.answers = [(s.severed + 1, *task.answers[0][1:])]


def answered_too_soon(s, task):
    task.answers = [(s.resent_after - 0.001, *task.answers[0][1:])]


def answered_before_the_cut(s, task):
    """It was sent twice, and answered after the cut's rules were in place, but before they bit."""
    task.copies = task.copies * 2
    task.answers = [(s.severed - 0.001, *task.answers[0][1:])]


def answered_by_a_survivor(s, task):
    link = next(link for link in s.past.links.values() if link.node not in s.past.events["abandoned"][0][1])
    task.answers = [(task.answered, link, task.answer)]


PLANTS = {
    checks.inspector: [uncommitted_look, stale_look],
    checks.recordings: [traced_twice, trace_reordered, silently_untraced],
    checks.prompt_recordings: [announced_late],
    checks.mistakes: [mistake_obeyed, admin_port_open],
    checks.graceful_stops: [stop_fails, stop_hangs],
    checks.whole_backups: [backup_unreadable],
}
SEQUEL_PLANTS = {
    checks.holds_the_acknowledged: [acknowledged_lost],
    checks.one_moment: [hole_in_a_session, list_reordered, from_the_future],
    checks.sessions_go_on: [session_rewound, session_ahead, session_lost, answer_changed],
    checks.closed_until_whole: [let_in_early],
    checks.hooks_go_on: [diary_lost],
    judge.atomic: [half_restored],
    judge.one_past: [what_it_saw_is_missing],
    judge.timers: [pending_timer_lost, timer_fires_again],
    judge.ids: [id_forgotten],
    judge_features.messages: [skip_untold, skip_counted, skip_hides_a_message, skip_too_soon, nothing_after_the_skip],
}


def excuse_trials(folder):
    past, events = History(load(f"{folder}/record.jsonl")), load(f"{folder}/recovered/record.jsonl")
    run_again(task := held(sequel := checks.Sequel(events, past), lambda task: len(task.copies) == 1 and task.writes), sequel)
    sequel = checks.Sequel(events, past)
    for plant in sent_after_the_cut, answered_too_soon, answered_before_the_cut, answered_by_a_survivor:
        copies, answers = task.copies, task.answers
        plant(sequel, task)
        task.conclude()
        yield judge.one_past, plant, sequel, checks.Sequel(events, past)
        task.copies, task.answers = copies, answers
        task.conclude()
    for plant in SEQUEL_PLANTS[judge_features.messages]:
        plant(sequel, changed := load(f"{folder}/recovered/record.jsonl"))
        yield judge_features.messages, plant, sequel, checks.Sequel(changed, past)


def trials(folder):
    """Each check and plant, with the history before and after."""
    past, path = History(load(f"{folder}/record.jsonl")), f"{folder}/restored-0/record.jsonl"
    for check in checks.CHECKS:
        for plant in PLANTS[check]:
            changed = copy.copy(past)
            changed.events = collections.defaultdict(list, copy.deepcopy(past.events))
            plant(changed)
            yield check, plant, past, changed
    sequel = checks.Sequel(load(path), past)
    for check in dict.fromkeys([*checks.SEQUEL_CHECKS, *SEQUEL_PLANTS]):
        for plant in SEQUEL_PLANTS[check]:
            plant(sequel, events := load(path))
            yield check, plant, sequel, checks.Sequel(events, past)


if __name__ == "__main__":
    missed, folder = 0, sys.argv[1]
    for check, plant, before, after in (trials if os.path.exists(f"{folder}/restored-0") else excuse_trials)(folder):
        caught = not any(check(before)) and any(check(after))
        missed += not caught
        print(f"{check.__name__}: {plant.__name__}: {'caught' if caught else 'MISSED'}", flush=True)
    sys.exit(missed > 0)
