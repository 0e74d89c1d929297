#!/usr/bin/env python3
"""Judges a record: `judge.py RECORD`. Each check yields what it finds wrong, and nothing if all is well."""

import bisect
import collections
import math
import pathlib
import sys

import extras
import judge_chores
import judge_features
from history import LOOKS, History, load, mix

# The least that the nodes must count in a run with `--batches`.
BATCHES = {"tasks_in_parallel": 1000, "tasks_conflicted": 100}


def durable(h):
    """Promise 1: each acknowledged append is in the final list, where its reply said."""
    for task in h.by_tag.values():
        for name, length, _ in task.seen:
            if task.ran and name in task.writes and h.lists.get(name, None) is not None:
                if h.lists[name][length : length + 1] != [task.tag]:
                    yield f"{task} is not at {name}[{length}]"


def one_past(h):
    """Promise 2: whoever saw a list at some length saw the same tags, and these are in the final list."""
    digests = {}
    for name, tags in h.lists.items():
        digests[name, 0] = 0
        for i, tag in enumerate(tags):
            digests[name, i + 1] = mix(digests[name, i], tag)
    for task in h.by_tag.values():
        for name, length, digest in task.seen:
            claims = [(length, digest)]
            if task.ran and name in task.writes:
                claims.append((length + 1, mix(digest, task.tag)))
            for length, digest in claims:
                if (name, length) not in digests and name in h.lists:
                    yield f"{task} saw {name} at {length}, which it never reached"
                elif digests.setdefault((name, length), digest) != digest:
                    yield f"{task} saw another {name} at {length}"


def atomic(h):
    """Promise 2: a task's appends are all there or none, and no handler met a state that cannot be."""
    for tag, names in h.places.items():
        task = h.by_tag.get(tag - tag % 2)
        if not task:
            yield f"nobody sent {tag}, which is in {names}"
        elif tag % 2 == 0 and set(names) != {name for name in task.writes if name in h.lists}:
            yield f"{task} wrote {task.writes} and is in {names}"
    for task in h.tasks.values():
        if task.answer.get("code") not in (None, "refused", "unavailable", "runaway", *judge_chores.may_get(task)):
            yield f"{task} got {task.answer}"


def serializable(h):
    """Promises 2 and 4: there is no cycle of dependencies, real time and send order. Nothing starts while it is `busy`."""
    after = collections.defaultdict(list)
    writers = {(name, i): tag for name, tags in h.lists.items() for i, tag in enumerate(tags)}
    tasks = [task for task in h.by_tag.values() if task.committed or task.seen or h.took_effect(task)]
    for task in tasks:
        for name, length, _ in task.seen:
            if task.ran and name in task.writes:
                writers.setdefault((name, length), task.tag)

    def edge(a, b, why):
        if a is not None and b is not None and a != b:
            after[b].append((a, why))

    for (name, i), tag in writers.items():
        edge(writers.get((name, i - 1)), tag, name)
        if tag % 2:
            edge(tag - 1, tag, "timer")
    ends = sorted(task.answered for task in tasks if task.answers)
    for i in range(1, len(ends)):
        edge(-i, -i - 1, "time")
    latest = {}
    for task in sorted(tasks, key=lambda task: task.seq):
        for name, length, _ in task.seen:
            edge(writers.get((name, length - 1)), task.tag, name)
            edge(task.tag, writers.get((name, length)), name)
        if task.committed:
            edge(task.answer["reply"][0], task.tag, "id")
        if task.answers:
            edge(task.tag, -bisect.bisect_left(ends, task.answered) - 1, "time")
        edge(-bisect.bisect_left(ends, task.may_start) or None, task.tag, "time")
        edge(latest.get(task.session), task.tag, "session")
        latest[task.session] = task.tag
    if cycle := find_cycle(after):
        yield " ".join(f"{h.by_tag.get(tag, tag)} follows ({why})" for tag, why in cycle if tag > 0)[:1500]


def find_cycle(after):
    done = set()
    for root in list(after):
        path, on_path = [[root, iter(after[root]), None]], {root: 0}
        while path:
            node, path[-1][2] = next(path[-1][1], (None, None))
            if node is None:
                done.add(path.pop()[0])
                on_path.popitem()
            elif node in on_path:
                return [(tag, why) for tag, _, why in path[on_path[node] :]]
            elif node not in done:
                on_path[node] = len(path)
                path.append([node, iter(after.get(node, ())), None])
    return None


def no_trace(h):
    """Promise 2: a rejected task leaves nothing."""
    for task in h.by_tag.values():
        if task.answer.get("type") == "rejected" and (task.tag in h.places or task.tag + 1 in h.places):
            yield f"{task} got {task.answer['code']}, yet took effect"


def once(h):
    """Promise 3: no tag is in a list twice."""
    for tag, names in h.places.items():
        if len(names) != len(set(names)):
            yield f"{h.by_tag.get(tag, tag)} is in {names}"


def one_answer(h):
    """Promise 3: all final answers to a task are equal, and none is for a task that was not sent."""
    yield from (f"nobody asked for {answer}" for answer in h.unasked)
    for task in h.tasks.values():
        if any(answer != task.answer for _, _, answer in task.answers):
            yield f"{task} got {[answer for _, _, answer in task.answers]}"
        if task.committed and task.tag and not task.ran and "id" not in task.message:
            yield f"{task} got another task's reply"


def ids(h):
    """Promise 3: of an account's tasks with one id, one takes effect, and the others get its reply."""
    groups = collections.defaultdict(list)
    for task in h.by_tag.values():
        if "id" in task.message:
            groups[task.account, str(task.message["id"])].append(task)
    for key, tasks in groups.items():
        winners = [task.tag for task in tasks if h.took_effect(task)]
        replies = [task.answer["reply"] for task in tasks if task.committed]
        if len(winners) > 1 or any(reply != replies[0] for reply in replies):
            yield f"{key}: {winners} took effect, with replies {replies}"
        elif replies and h.events["audited"] and winners != [replies[0][0]]:
            yield f"{key}: answered for {replies[0][0]}, but {winners} took effect"


def timers(h):
    """Promise 3: a timer that was set fires or is cancelled, not both, and not early."""
    yield from (f"{tag} fired early" for tag in h.lists.get("early", []))
    for task in h.tasks.values():
        if task.message["name"] == "pulse" and task.committed:
            if task.answer["reply"][0] > task.answer["reply"][1] and not h.events["clock_slip"]:
                yield f"the periodic timer ran, and was due, {task.answer['reply']} times"
        elif task.tag and h.events["audited"]:
            tag = task.tag + 1
            allowed = [[]]
            if "timer_ms" in task.plan and h.took_effect(task):
                allowed = [[f"cancelled-{task.account}"], [f"fired-{task.account}", f"room{tag // 2 % 6}"]]
            if sorted(h.places.get(tag, [])) not in allowed:
                yield f"the timer of {task} is in {h.places.get(tag)}"


def times_of(kind, links):
    return [(time, link) for link in links for time, message in link.messages if message["type"] == kind]


def may_have_logged_out(h, session, by):
    """It had sent `logout`, on a connection that no later resume has shut out. If it has a diary, that ends with the logout."""
    links = [link for link in h.links.values() if session and session in (link.session, (link.login or {}).get("session"))]
    last_resume = max((link.asked for link in links if link.session), default=-math.inf)
    ends = {diaries[session][1][-1] for *_, diaries in h.events["diaries"] if session in diaries}
    return ends <= {"logout"} and any(time < by and link.opened > last_resume for time, link in times_of("logout", links))


def resumes(h):
    """Promises 1 and 4: `next` is above all that was answered, and no higher than what was sent allows. A session is known until it logs out, and no longer."""
    ended = {link.session: time for time, link in times_of("logged_out", h.links.values()) if link.session}
    for link in h.links.values():
        tasks = h.session_tasks.get(link.session, [])
        least = max((task.seq for task in tasks if task.answered < link.asked), default=0) + 1
        most = max((task.seq for task in tasks if task.sent < link.opened), default=0) + 1
        if link.session and not least <= link.next <= most:
            yield f"{link.session} was resumed at {link.opened:.3f} s with {link.next}, not {least}..{most}"
        if link.asked > ended.get(link.session, math.inf):
            yield f"{link.session} was resumed at {link.opened:.3f} s, after it had logged out"
        for time, message in link.messages:
            if message.get("code") == "unknown_session" and not may_have_logged_out(h, link.session or link.login.get("session"), time):
                yield f"a session was unknown at {time:.3f} s"


def in_order(h):
    """Promise 4: a connection's answers come in order, apart from those to tasks that may have finished."""
    for link in h.links.values():
        sent, highest = {}, 0
        for time, message in link.messages:
            seq = message.get("seq")
            if message["type"] == "task":
                sent.setdefault(seq, time)
            elif message["type"] in ("committed", "rejected") and seq in sent:
                task = h.tasks[link.session, seq]
                if len(task.copies) == 1 and seq < highest:
                    yield f"{task} was answered after #{highest}"
                highest = max(highest, seq)


def must_not_run(h):
    """The tasks that, by the rules of testing/README.md, did not run."""
    for session, tasks in h.session_tasks.items():
        links, blocked = h.session_links[session], False
        for task in tasks:
            carriers = collections.Counter(link for _, link in task.copies)
            shut = max((link.asked for link in links if link.next <= task.seq), default=-math.inf)
            blocked |= all(task.busy.count(link) >= n or link.opened < shut for link, n in carriers.items())
            if blocked:
                yield task


def shut_out(h):
    """Promises 4 and 5: what got only `busy`, or came only on superseded connections, never runs."""
    for task in must_not_run(h):
        if task.answers or h.took_effect(task):
            yield f"{task} ran, with the answer {task.answer}"


def within_splits(h):
    """For each split: its smaller side, whether that is too small for any cell, and each side's commits."""
    for (start, small, powerless), (end, _, _) in zip(h.events["split"], h.events["joined"]):
        sides = {True: [], False: []}
        for task in h.by_tag.values():
            if task.committed and start < task.sent and task.answered < end:
                sides[task.answers[0][1].node in small].append(task)
        yield start, powerless, sides


def one_side(h):
    """Promise 5: a minority commits nothing, and no list is written on one side and used on the other."""
    for start, powerless, sides in within_splits(h):
        if powerless:
            yield from (f"{task} committed in a minority" for task in sides[True])
        for side in sides:
            written = {name for task in sides[side] if task.ran for name in task.writes}
            if both := written & {seen[0] for task in sides[not side] for seen in task.seen}:
                yield f"in the split at {start:.1f} s, both sides used {both}"


def innocent(h):
    """A handler that behaves is not called a runaway."""
    for task in h.tasks.values():
        if task.answer.get("code") == "runaway" and task.message["name"] != "run_away":
            yield f"{task} got {task.answer}"


def understood(h):
    """Every recorded message is well formed, however it is framed."""
    for link in h.links.values():
        for time, message in link.messages:
            if message["type"] == "error" and message["code"] in ("malformed", "too_large", "already_open"):
                yield f"{link.session} got {message} at {time:.3f} s"


def hints(h):
    """A hint comes only to who asked, a second after the connection at the soonest, names another node, and never with hooks."""
    has_hooks = any(options["features"] for _, _, options in h.events["options"])
    for link in h.links.values():
        for time, message in link.messages:
            if message["type"] == "move":
                is_due = link.login.get("moves") and time >= max(link.opened, link.asked + 0.9)
                own = f"192.0.2.{link.node[1:]}:7001", f"{link.node}:7001"  # apart.py calls a node by its host.
                if has_hooks or not is_due or message["address"] in own:
                    yield f"{link.session} at {link.node} got {message} at {time:.3f} s"


def staged(h):
    """What a stage has judged by itself."""
    yield from (f"{what}: {detail}" for _, what, detail in h.events["broken"])


CHECKS = [durable, one_past, atomic, serializable, no_trace, once, one_answer, ids, timers]
CHECKS += [resumes, in_order, shut_out, one_side, innocent, understood, hints, staged]
CHECKS += judge_features.CHECKS + judge_chores.CHECKS


def worst_rates(h):
    rates = {}
    for (start, _, _), (end, name, commits) in zip(h.events["fault"], h.events["healed"]):
        rates[name] = min(rates.get(name, math.inf), round(commits / (end - start)))
    return rates


def counted(h, name):
    """A counter's sum over all processes. It lacks what each counted after its last reading."""
    total, last = 0, collections.Counter()
    for _, node, counters in h.events["counters"]:
        if (now := counters.get(name)) is not None:
            total += now - last[node] if now >= last[node] else now
            last[node] = now
    return total


def missed_batches(h):
    """A run with `--batches` that has not reached them shows nothing, so it does not pass. Restored and recovered worlds are too brief to ask."""
    if any(options.get("batches") for *_, options in h.events["options"]) and not h.events["origin"]:
        yield from ((0, f"too few {name}", counted(h, name)) for name, least in BATCHES.items() if counted(h, name) < least)


def describe(h):
    count, tasks = collections.Counter, h.tasks.values()
    print("answers:", dict(count(task.answer.get("code", task.answer.get("type")) for task in tasks)))
    print("faults:", dict(count(name for _, name, _ in h.events["fault"])))
    print(
        f"connections {len(h.links)}, busy {sum(len(task.busy) for task in tasks)},",
        f"answered again {sum(len(task.answers) > 1 for task in tasks)},",
        f"repeated ids {sum(task.committed and not task.ran for task in h.by_tag.values())},",
        f"timers {sum(tag % 2 for tag in h.places)}, must not run {sum(1 for _ in must_not_run(h))}",
    )
    if moves := [link for link in h.links.values() if "cell" in (link.login or {})]:
        print(f"moves begun {len(moves)}, and answered {sum(link.session is not None for link in moves)}")
    if h.events["seen"]:
        spans = count(int(task.answered // 5) for task in tasks if task.committed)
        print("commits a second, for each 5 s:", [spans[i] // 5 for i in range(max(spans, default=0) + 1)])
    print("commits in splits (small, large):", [(len(s[True]), len(s[False])) for *_, s in within_splits(h)])
    print("commits a second in each kind of fault, at worst:", worst_rates(h))
    print("most:", {key: max((g[key] for *_, g in h.events["gauge"]), default=0) for key in ("MiB", "load")})
    if peaks := sorted((name, n) for *_, counters in h.events["counters"] for name, n in counters.items()):
        print("the highest that a node counted:", dict(peaks))
        print("all nodes counted:", {name: counted(h, name) for name in ("remote_reads", "remote_reads_declined", "objects_asked_ahead", "tasks_travelled", "spreads", "gatherings", *BATCHES)})
    if looks := [task for task in h.by_tag.values() if task.message["name"] in LOOKS and task.seen]:
        kinds = (f"{task.message['name']} {'refused' if not task.ran else 'wrote' if task.writes else 'read'}" for task in looks)
        print("looks:", dict(count(kinds)))
    judge_features.describe(h)
    judge_chores.describe(h)
    extras.describe(h)
    for kind in ("note", "exit", "stall"):
        # The stalls of an open bug must not hide a later one.
        for time, subject, detail in h.events[kind][: None if h.events["open_bug"] else 4]:
            print(f"{kind} (of {len(h.events[kind])}) at {time:.1f} s: {subject}: {str(detail)[:600]}")


def excuse_rot(h, folder):
    """Damage to stored objects is found late, and stops the node once. That damage must be on its disk as it stops, its last words
    must say so, and it must set the objects aside at its next start."""
    logs = {node: (folder / f"{node}.log").read_text() for _, node, _ in h.events["exit"]}
    for time, node, (status, words) in list(h.events["exit"]):
        logs[node] = logs[node].partition(f"\n{words}\n")[2]
        after = logs[node].partition("is ready")[0]
        *_, rotten = [[], *(files for when, name, files in h.events["rotten"] if when <= time and name == node)]
        ours = [file for file in rotten if file.startswith("store/data/objects/")]
        named = [file for file in ours if f"{file} fails" in words + after]
        if status == 1 and named and " is damaged" in words and "DATA IS DAMAGED" in after:
            h.events["exit"].remove((time, node, [status, words]))
            h.events["note"].append((time, node, f"it stopped on the damage to {named[-1]}, and started empty"))


def report(path):
    h, wrong = History(load(path)), False
    excuse_rot(h, pathlib.Path(path).parent)
    h.events["stall"] += [(0, "too slow", what) for what in judge_chores.slowness(h)]
    h.events["stall"] += [*missed_batches(h), *extras.unreached(h)]
    describe(h)
    for check in CHECKS + extras.checks(h):
        if found := list(check(h)):
            wrong = True
            print(f"VIOLATED {check.__name__}, {len(found)} times:", *found[: 12 if check is staged else 3], sep="\n    ")
    for time, _, missing in h.events["looked_again"]:
        came = collections.Counter(tag for *_, tags in h.events["late_reading"] for tag in tags)
        rest = {tag: came[tag] for tag in missing if came[tag] != 1}
        print(f"Of {len(missing)} timers that the audit lacked, {len(missing) - len(rest)} had come once by {time:.1f} s. How often the others had: {rest}")
    stalled = h.events["stall"] or h.events["exit"] or not h.events["audited"]
    for time, name, what in h.events["open_bug"]:
        print(f"BROKEN by the open bug {name}: at {time:.1f} s {what}. The audit {'finished' if h.events['audited'] else 'did not finish'}")
    print("WRONG" if wrong else "NO WRONG ANSWER, BUT STALLED OR STOPPED" if stalled else "OK", path)
    return 1 if wrong else 2 if stalled else 0


if __name__ == "__main__":
    sys.exit(report(sys.argv[1]))
