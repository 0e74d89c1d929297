#!/usr/bin/env python3
"""Shows that each check can fail: `planted.py RECORD` plants anomalies in a real record that passes."""

import sys

import judge
from history import History, Link, load


def writer(h, wanted=lambda task: True):
    return next(task for task in h.by_tag.values() if task.ran and len(task.writes) == 2 and wanted(task))


def pretend_effect(h, task):
    h.places[task.tag] += task.writes or ["boss"]


def lost_write(h):
    task = writer(h)
    h.lists[task.writes[0]].remove(task.tag)


def dirty_read(h):
    writer(h).seen[0][2] += 1


def half_a_task(h):
    h.places[writer(h).tag].pop()


def stale_read(h):
    """A session's only read sees a list as it was before a write that had been answered."""
    tasks = [task for task in h.by_tag.values() if task.ran and not task.writes and len(task.seen) == 1]
    for task in tasks:
        name, length, _ = task.seen[0]
        last = length and h.by_tag[h.lists[name][length - 1]]
        if last and last.ran and last.answered < task.sent:
            task.seen[0], task.session = next(seen for seen in last.seen if seen[0] == name), "alone"
            return


def swapped_in_session(h):
    a = writer(h, lambda task: task.account in task.writes)
    b = writer(h, lambda task: task is not a and task.session == a.session and task.account in task.writes)
    a.seq, b.seq = b.seq, a.seq


def rejected_but_done(h):
    pretend_effect(h, next(task for task in h.by_tag.values() if task.answer.get("code") == "refused"))


def done_twice(h):
    pretend_effect(h, writer(h))


def second_answer_differs(h):
    task = writer(h)
    task.answers.append((task.answered, None, {"type": "rejected", "code": "unavailable"}))


def id_used_twice(h):
    pretend_effect(h, next(task for task in h.by_tag.values() if task.committed and not task.ran))


def timer_lost(h):
    del h.places[next(tag for tag in h.places if tag % 2)]


def timer_early(h):
    h.lists["early"].append(3)


def session_rewound(h):
    next(link for link in h.links.values() if link.session and link.next > 20).next = 1


def answers_reordered(h):
    link = writer(h, lambda task: len(task.copies) == 1).copies[0][1]
    link.messages.sort(key=lambda item: (item[1]["type"] != "task", -item[1].get("seq", 0)))


def busy_but_done(h):
    task = writer(h)
    task.busy = [link for _, link in task.copies]


def superseded_but_done(h):
    task = writer(h)
    h.session_links[task.session].append(Link("n1", task.account, 1e6, task.session, 1e6, task.seq))


def minority_commits(h):
    h.events["split"], h.events["joined"] = [(0, ["n1"], True)], [(1e6, None, None)]


def both_sides_commit(h):
    h.events["split"], h.events["joined"] = [(0, ["n1"], False)], [(1e6, None, None)]


def false_runaway(h):
    writer(h).answer = {"type": "rejected", "code": "runaway"}


def smuggled_task(h):
    h.places[10**12].append("smuggler")


def misread_frame(h):
    writer(h).copies[0][1].messages.append((0, {"type": "error", "code": "malformed"}))


PLANTS = {
    judge.durable: [lost_write],
    judge.one_past: [dirty_read],
    judge.atomic: [half_a_task, smuggled_task],
    judge.serializable: [stale_read, swapped_in_session],
    judge.no_trace: [rejected_but_done],
    judge.once: [done_twice],
    judge.one_answer: [second_answer_differs],
    judge.ids: [id_used_twice],
    judge.timers: [timer_lost, timer_early],
    judge.resumes: [session_rewound],
    judge.in_order: [answers_reordered],
    judge.shut_out: [busy_but_done, superseded_but_done],
    judge.one_side: [minority_commits, both_sides_commit],
    judge.innocent: [false_runaway],
    judge.understood: [misread_frame],
}

if __name__ == "__main__":
    missed = 0
    for check in judge.CHECKS:
        for plant in PLANTS[check]:
            history = History(load(sys.argv[1]))
            clean = not any(check(history))
            plant(history)
            caught = clean and any(check(history))
            missed += not caught
            print(f"{check.__name__}: {plant.__name__}: {'caught' if caught else 'MISSED'}", flush=True)
    sys.exit(missed > 0)
