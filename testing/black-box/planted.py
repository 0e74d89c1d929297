#!/usr/bin/env python3
"""Shows that each check can fail: `planted.py RECORD` plants anomalies in a passing record of `--features`.

With `--looks` after it, it plants those that need a record of `--looks` instead.
"""

import gc
import os
import sys
import traceback

import judge
import judge_features
from history import History, Link, load, mix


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


def ran_while_busy(h):
    """Its only copy gets `busy`, and the next is sent after others have seen its writes."""
    task = writer(h, lambda task: len(task.copies) == 1 and "boss" in task.writes)
    _, link, answer = task.answers[0]
    task.refusals, task.answers = [task.answered], [(task.answered + 6, link, answer)]
    task.copies.append((task.answered + 5, link))
    task.session = "alone"
    task.conclude()


def hint_unasked(h):
    link = writer(h).copies[0][1]
    link.login.pop("moves", None)
    link.messages.append((link.opened + 2, {"type": "move", "address": "192.0.2.9:7001", "cell": 0}))


def stale_read(h):
    """A session's only read sees a list as it was before a write that had been answered."""
    tasks = [task for task in h.by_tag.values() if task.ran and not task.writes and len(task.seen) == 1]
    for task in tasks:
        name, length, _ = task.seen[0]
        last = length and h.by_tag[h.lists[name][length - 1]]
        if last and last.ran and last.answered < task.sent:
            task.seen[0], task.session = next(seen for seen in last.seen if seen[0] == name), "alone"
            return


def looks(h, outcome):
    """Each `peek`, with the appends before and after what it saw."""
    for task in h.by_tag.values():
        if task.message["name"] == "peek" and len(task.seen) == 1 and task.answer["type"] == outcome:
            name, length, _ = task.seen[0]
            around = [h.by_tag.get(tag) for tag in h.lists.get(name, [])[max(0, length - 1) : length + 1]]
            if len(around) == 2 and length and all(other and other.ran for other in around):
                yield task, *around


def see_as(task, other, with_its_append=False):
    name, length, digest = next(seen for seen in other.seen if seen[0] == task.seen[0][0])
    task.seen[0] = [name, length + 1, mix(digest, other.tag)] if with_its_append else [name, length, digest]


def stale_look(h, outcome="committed"):
    """It lacks one append, which another session had been answered. Only real time tells."""
    task, last = next((a, b) for a, b, _ in looks(h, outcome) if b.session != a.session and b.answered < a.sent)
    see_as(task, last)
    task.session = "alone"


def stale_rejection(h):
    stale_look(h, "rejected")


def look_overtakes(h):
    """It lacks its own session's append, which was still in flight."""
    see_as(*next((a, b) for a, b, _ in looks(h, "committed") if b.session == a.session and b.answered > a.sent))


def look_overtaken(h):
    """It sees the append that its own session sent behind it."""
    see_as(*next((a, b) for a, _, b in looks(h, "committed") if b.session == a.session and b.sent < a.answered), True)


def uncommitted_look(h):
    task = next(looks(h, "committed"))[0]
    name, length, digest = task.seen[0]
    task.seen[0] = [name, length + 1, mix(digest, 10**12)]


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


def beat_twice(h):
    """The periodic timer has had one run too many, by the time of a reading at which it was not behind."""
    replies = (task.answer["reply"] for task in h.tasks.values() if task.message["name"] == "pulse" and task.committed)
    next(reply for reply in replies if reply[0] == reply[1])[0] += 1


def session_rewound(h):
    next(link for link in h.links.values() if link.session and link.next > 20).next = 1


def lose(link, time):
    link.messages.append((time, {"type": "error", "code": "unknown_session"}))


def logged_out(h):
    """A connection that has logged out, and when it asked to."""
    _, link = judge.times_of("logged_out", h.links.values())[0]
    return link, judge.times_of("logout", [link])[0][0]


def session_lost(h):
    link = writer(h).answers[0][1]
    lose(link, link.messages[-1][0])


def unknown_before_logout(h):
    link, asked = logged_out(h)
    lose(link, asked - 0.001)


def unknown_after_void_logout(h):
    """The logout is on a connection that had been shut out, and the session is lost before the real one."""
    for _, link in judge.times_of("logged_out", h.links.values()):
        for earlier in h.session_links[link.session]:
            if earlier.opened < link.asked:
                earlier.messages.append((link.opened, {"type": "logout"}))
                return lose(link, link.opened + 1e-9)


def unknown_without_on_leave(h):
    link, asked = logged_out(h)
    lose(link, asked + 1)
    h.events["diaries"][0][2][link.session][1][-1] = "expiry"


def resumed_after_logout(h):
    link, _ = logged_out(h)
    time = link.messages[-1][0] + 1
    h.links["again"] = Link(link.node, link.account, time, link.session, time, 1 + max((task.seq for task in h.session_tasks[link.session]), default=0))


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


def pushes(h, kind, wanted=lambda link, message: True):
    """A connection, and the places in it of at least three such messages."""
    for link in h.links.values():
        places = [i for i, (_, m) in enumerate(link.messages) if m["type"] == kind and wanted(link, m)]
        if len(places) >= 3:
            return link, places


def values(h):
    link, places = pushes(h, "changed", lambda _, message: message["key"] == "list/boss" and message["value"])
    return [link.messages[i][1] for i in places]


def talk(h):
    link, places = pushes(h, "message", lambda _, message: message.get("channel") == "talk0")
    return link.messages, places


def last_link(h):
    return next(h.links[number] for _, number, _ in h.events["last_link"] if h.links[number].account != "host")


def uncommitted_value(h):
    values(h)[1]["value"][1] += 1


def value_goes_back(h):
    first, _, third, *_ = values(h)
    third["value"] = first["value"]


def stale_first_value(h):
    links = reversed(h.links.values())
    next(m for link in links for _, m in link.messages if m.get("key") == "list/boss" and "value" in m).update(
        value=values(h)[0]["value"]
    )


def owners_view(h):
    values(h)[0]["value"][2] = True


def too_many_values(h):
    link = last_link(h)
    link.messages += [item for item in link.messages if item[1]["type"] == "changed"][-1:] * 10_000


def last_value_lost(h):
    link = last_link(h)
    link.messages.remove([item for item in link.messages if item[1]["type"] == "changed"][-1])


def secret_shown(h):
    values(h)[0]["key"] = "list/rules1"


def never_refused(h):
    link = last_link(h)
    link.messages = [item for item in link.messages if item[1].get("code") != "forbidden"]


def message_lost(h):
    messages, places = talk(h)
    del messages[places[1]]


def message_twice(h):
    messages, places = talk(h)
    messages.insert(places[1], messages[places[1]])


def messages_swapped(h):
    messages, places = talk(h)
    a, b = messages[places[0]][1], messages[places[1]][1]
    a["body"], b["body"] = b["body"], a["body"]


def uncommitted_message(h):
    messages, places = talk(h)
    messages[places[1]][1]["body"] = next(t.tag for t in h.by_tag.values() if t.answer.get("code") == "refused")


def needless_gap(h):
    messages, places = talk(h)
    messages[places[1]][1].update(type="gap", missed=1)


def message_before_join(h):
    link, places = pushes(h, "joined")
    link.messages[places[0]][1]["after"] -= 1


def left_too_soon(h):
    for link in h.links.values():
        for i, ((_, a), (_, b)) in enumerate(zip(link.messages, link.messages[1:])):
            if (a["type"], b["type"]) == ("message", "left") and a.get("channel") == b["channel"]:
                return link.messages.pop(i)


def start_skips_ahead(h):
    listenings = (m for link in h.links.values() for _, m in link.messages if m["type"] == "listening")
    channels = next(m["cursors"]["channels"] for m in listenings if m["cursors"].get("channels"))
    channels[min(channels)] += 500


def last_messages_lost(h):
    link = next(h.links[number] for _, number, _ in h.events["last_link"] if h.links[number].account == "host")
    link.messages = [item for item in link.messages if item[1]["type"] not in ("message", "gap")]
    h.lists["talk0"].append(next(task.tag for task in h.by_tag.values() if "send" in task.plan.get("deed", {})))


def diary(h):
    return next(lines for _, lines in h.events["diaries"][0][2].values() if "3 drop resume" in " ".join(lines))


def task_after_drop(h):
    lines = diary(h)
    at = next(i for i in range(len(lines)) if lines[i].isdigit() and lines[i + 1] == "drop")
    lines[at], lines[at + 1] = lines[at + 1], lines[at]


def hooks_twice(h):
    time, door, diaries = h.events["diaries"][0]
    diary(h)[1:1] = ["drop", "resume"] * 50
    h.events["diaries"][0] = time, door + 100, diaries


def hook_half_done(h):
    time, door, diaries = h.events["diaries"][0]
    h.events["diaries"][0] = time, door + 1, diaries


def result(h, verb):
    tasks = (task for task in h.by_tag.values() if task.ran and verb in task.plan.get("deed", {}))
    return next(task.answer["reply"][2] for task in tasks if any(task.answer["reply"][2]))


def entry_lost(h):
    result(h, "put")[0] = 0


def scan_skips(h):
    del result(h, "range")[:2]


def popped_out_of_turn(h):
    result(h, "pop")[0] += 2


def forgery_let_in(h):
    h.events["token"].append((0, "forged", ["bad_token", "opened"]))


PLANTS = {
    judge.durable: [lost_write],
    judge.one_past: [dirty_read],
    judge.atomic: [half_a_task, smuggled_task],
    judge.serializable: [stale_read, swapped_in_session, ran_while_busy],
    judge.no_trace: [rejected_but_done],
    judge.once: [done_twice],
    judge.one_answer: [second_answer_differs],
    judge.ids: [id_used_twice],
    judge.timers: [timer_lost, timer_early, beat_twice],
    judge.resumes: [session_rewound, session_lost, unknown_before_logout, unknown_after_void_logout, unknown_without_on_leave, resumed_after_logout],
    judge.in_order: [answers_reordered],
    judge.shut_out: [busy_but_done, superseded_but_done],
    judge.one_side: [minority_commits, both_sides_commit],
    judge.innocent: [false_runaway],
    judge.understood: [misread_frame],
    judge.hints: [hint_unasked],
    judge_features.watches: [
        *(uncommitted_value, value_goes_back, stale_first_value),
        *(owners_view, too_many_values, last_value_lost),
    ],
    judge_features.forbidden_watches: [secret_shown, never_refused],
    judge_features.messages: [
        *(message_lost, message_twice, messages_swapped, uncommitted_message),
        *(needless_gap, message_before_join, left_too_soon, start_skips_ahead, last_messages_lost),
    ],
    judge_features.hooks: [task_after_drop, hooks_twice, hook_half_done],
    judge_features.maps: [entry_lost, scan_skips],
    judge_features.queue: [popped_out_of_turn],
    judge_features.tokens: [forgery_let_in],
}
LOOK_PLANTS = {
    judge.serializable: [stale_look, stale_rejection, look_overtakes, look_overtaken],
    judge.one_past: [uncommitted_look],
}


def in_a_copy(trial):
    """Runs the trial in a forked process, since it spoils the history, and that takes long to load."""
    if child := os.fork():
        return os.waitpid(child, 0)[1] == 0
    try:
        os._exit(not trial())
    except Exception:
        traceback.print_exc()
        os._exit(1)


if __name__ == "__main__":
    gc.disable()
    missed, history = 0, History(load(sys.argv[1]))
    for check, plants in (LOOK_PLANTS if "--looks" in sys.argv[2:] else PLANTS).items():
        clean = in_a_copy(lambda: not any(check(history)))
        for plant in plants:
            caught = clean and in_a_copy(lambda: (plant(history), any(check(history)))[1])
            missed += not caught
            print(f"{check.__name__}: {plant.__name__}: {'caught' if caught else 'MISSED'}", flush=True)
    sys.exit(missed > 0)
