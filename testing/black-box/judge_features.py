"""Judges watches, messages, hooks, collections and tokens. What should be is worked out from the final lists."""

import bisect
import collections
import itertools
import math
import re
import types

from features import CLERKS, FORBIDDEN
from history import mix

TICK, CHANNEL_WINDOW, INBOX_WINDOW = 0.05, 1024, 256
# Stands among a channel's or an inbox's entries for all the numbers that a restore or a recovery leaves out. Only a gap may pass it.
SKIP = types.SimpleNamespace(sent=-math.inf), "skip", None
FAR = 1 << 32


def deeds(h, name):
    """The tasks in a list, in order, each with its verb and its object."""
    for tag in h.lists.get(name, []):
        if task := h.by_tag.get(tag):
            yield task, *next(iter(task.plan["deed"].items()))


def found(task):
    return task.answer["reply"][2]


def watch_events(link):
    """Live queries have a judge of their own, in extras/market.py."""
    for time, message in link.messages:
        if "key" in message and not message["key"].startswith("@live:"):
            yield time, message["type"], message["key"], message


def watches(h):
    """Values are committed states, in the right view, never backwards, a tick apart, and end on the latest."""
    if not h.events["audited"]:
        return
    links = [link for link in h.links.values() if any(watch_events(link))]
    names = {key[5:] for link in links for _, _, key, _ in watch_events(link) if key not in FORBIDDEN}
    digests = {name: list(itertools.accumulate(h.lists.get(name, []), mix, initial=0)) for name in names}
    known = {name: [(0, 0)] for name in names}
    for task in h.by_tag.values():
        for name, length, _ in task.seen:
            if name in names:
                known[name].append((task.answered, length + (task.ran and name in task.writes)))
    for link in links:
        for time, kind, key, message in watch_events(link):
            if kind == "changed" and message["value"] and key not in FORBIDDEN:
                known[key[5:]].append((time, message["value"][0]))
    for name, pairs in known.items():
        known[name] = list(itertools.accumulate(sorted(pairs), lambda a, b: (b[0], max(a[1], b[1]))))

    def absent(name, length):
        return length == 0 or name.startswith("flip") and length % 2 == 1

    def view(name, length, account):
        return None if absent(name, length) else [length, digests[name][length], name == account]

    last_links = [h.links[number] for _, number, _ in h.events["last_link"]]
    # The audience leaves 3 s after the first reading. A list may gain an excused ring later, and `late_timers` allows nothing else.
    first_read = {name: len(tags) for _, name, tags in h.events["first_reading"]}
    for link in links:
        floor, due, shown = {}, {}, {}
        for time, kind, key, message in watch_events(link):
            name, where = key[5:], f"{link.account} at {time:.3f} s got {message}"
            if key in FORBIDDEN:
                continue
            if kind == "watch":
                floor[name], due[name] = known[name][bisect.bisect_left(known[name], (time, 0)) - 1][1], time
                shown.pop(name, None)
            elif kind == "error":
                if message["code"] != "unavailable":
                    yield where
            else:
                value = shown[name] = message["value"]
                length = value[0] if value else floor[name] + (not absent(name, floor[name]))
                if length >= len(digests[name]) or absent(name, length) != (value is None):
                    yield f"{where}, which is no state from {floor[name]} on"
                elif value and value[1:] != [digests[name][length], name == link.account]:
                    yield f"{where}, which was never committed, or is another's view"
                elif length < floor[name]:
                    yield f"{where}, after {floor[name]}"
                if time < due[name]:
                    yield f"{where}, which is more than one for each tick"
                floor[name], due[name] = length, due[name] + TICK
        for name in floor if link in last_links else []:
            length = len(digests[name]) - 1
            latest = [view(name, n, link.account) for n in range(first_read.get(name, length), length + 1)]
            if shown.get(name, "nothing") not in latest:
                yield f"{link.account} ended on {shown.get(name, 'nothing')} of {name}, not one of {latest}"


def forbidden_watches(h):
    """A forbidden watch shows nothing, and is refused."""
    for link in h.links.values():
        for time, kind, key, _ in watch_events(link):
            if kind == "changed" and key in FORBIDDEN:
                yield f"{link.account} was shown {key} at {time:.3f} s"
    for _, number, _ in h.events["last_link"]:
        refused = {key for _, _, key, message in watch_events(h.links[number]) if message.get("code") == "forbidden"}
        if refused != set(FORBIDDEN):
            yield f"{h.links[number].account} was refused {refused}"


class Post:
    """Every channel's messages and every inbox's entries. A membership is [after, until, joined, left], as places among those."""

    def __init__(self, h):
        self.entries, self.terms, self.wrong = collections.defaultdict(list), collections.defaultdict(list), []
        self.origin = next((kind for _, kind, _ in h.events["origin"]), None)
        changes = {}
        for channel in filter(re.compile(r"talk\d").fullmatch, h.lists):
            sent, members = self.entries[channel], {}
            for task, verb, what in self.deeds(h, channel):
                if verb in ("send", "skip"):
                    sent.append(SKIP if verb == "skip" else (task, "message", task.tag))
                    continue
                account = what[1]
                if verb == "join" and account not in members:
                    changes[task.tag] = members[account] = [len(sent), math.inf, math.inf, math.inf]
                    self.terms[account, channel].append(members[account])
                elif verb == "leave" and account in members:
                    changes[task.tag] = members.pop(account)
                    changes[task.tag][1] = len(sent)
                if task.ran and found(task) != [task.tag in changes]:
                    self.wrong.append(f"the {verb} of {task} returned {found(task)}")
        for name in {name for name in h.lists if name.startswith("in-")} | {f"in-{link.account}" for link in h.links.values()}:
            inbox = self.entries[name]
            for task, verb, what in self.deeds(h, name):
                if verb == "skip":
                    inbox.append(SKIP)
                elif verb == "tell":
                    inbox.append((task, "message", task.tag))
                elif task.tag in changes:
                    inbox.append((task, "joined" if verb == "join" else "left", what[0]))
                    changes[task.tag][2 if verb == "join" else 3] = len(inbox)
        self.held = {name: entries.index(SKIP) for name, entries in self.entries.items() if self.origin}
        self.start = next(self.starts(h), FAR)
        # After a recovery an inbox skips only for its next entry, and tells of no gap before its first.
        inboxes = (name for name in self.entries if name.startswith("in-") and self.origin == "recover")
        self.gapless = {name for name in inboxes if self.held[name] in (0, len(self.entries[name]) - 1)}
        for name in self.gapless:
            self.entries[name].remove(SKIP)
        for (account, _), terms in self.terms.items():
            for term in terms if f"in-{account}" in self.gapless and not self.held[f"in-{account}"] else []:
                term[2:] = term[2] - 1, term[3] - 1

    def deeds(self, h, name):
        """In a restored or recovered world, the skip follows those that were kept."""
        done = list(deeds(h, name))
        if self.origin:
            done.insert(sum(task.tag in h.past.by_tag for task, *_ in done), SKIP)
        return done

    def starts(self, h):
        """The number that the world skipped to, as each new message implies it. All else is then held to the first one's."""
        for link in h.links.values() if self.origin else []:
            for _, message in link.messages:
                if message["type"] == "message" and message["number"] > FAR:
                    name = message.get("channel") or f"in-{link.account}"
                    for later, entry in enumerate(self.entries[name][self.held.get(name, 0) :]):
                        if entry[1:] == ("message", message["body"]):
                            yield message["number"] - later

    def placed(self, account, message):
        """The message, with places in place of its numbers. A number that was skipped has none."""

        def place(channel, number):
            name = channel or f"in-{account}"
            held, gaps = self.held.get(name, 0), name not in self.gapless
            return number if number <= held else held + gaps + number - self.start if number >= self.start else math.inf

        if not self.origin:
            return message
        kind, channel, placed = message["type"], message.get("channel"), dict(message)
        if cursors := message.get("cursors"):
            channels = {name: place(name, number) for name, number in cursors.get("channels", {}).items()}
            placed["cursors"] = {"inbox": place(None, cursors.get("inbox", 0)), "channels": channels}
        if kind in ("message", "gap", "joined", "left"):
            placed["number"] = place(channel if kind in ("message", "gap") else None, message["number"])
        if kind == "joined":
            placed["after"] = place(channel, message["after"])
        return placed

    def memberships(self, account, number):
        """Those that hold once `number` entries of the inbox have been read."""
        mine = [(channel, term) for (who, channel), terms in self.terms.items() if who == account for term in terms]
        return {channel: term for channel, term in mine if term[2] <= number < term[3]}

    def may_start(self, account, channel, number, term, asked, time):
        """`listening` skips nothing sent after it came, and passes a membership's end only if a leave raced with it."""
        sent, inbox = self.entries[channel], self.entries[f"in-{account}"]
        if not term[0] <= number <= len(sent) or any(task.sent > time for task, *_ in sent[term[0] : number]):
            return False
        if number <= term[1]:
            return True
        leave = inbox[term[3] - 1][0]
        return leave.sent < time and leave.answered >= asked

    def lacks_any(self, channel: str, held: int, until: int) -> bool:
        """Whether a message lies between those places. A leave does not make a channel skip, so a membership may end before that."""
        return held < until and self.entries[channel][held:until] != [SKIP]

    def has_all(self, name: str, held: int) -> bool:
        """Numbers jump only at the next entry. So a cursor may end before a skip that nothing follows, or start behind it."""
        entries = self.entries[name]
        return held <= len(entries) and not self.lacks_any(name, held, len(entries))

    def follow(self, account, at, time, message):
        """Moves the cursors `at` over one message, and says what is wrong with it, if anything."""
        kind, channel, number = message["type"], message.get("channel"), message["number"]
        own = channel if kind in ("message", "gap") else None
        entries, before = self.entries[own or f"in-{account}"], at.get(own)
        if before in (None, math.inf) or not 0 < number <= len(entries):
            return "it is not in that channel, or there is no such entry"
        at[own] = number
        if own and not any(term[0] <= before and number <= term[1] for term in self.terms[account, own]):
            return "it was no member then"
        if own and any(t[2] <= at[None] < t[3] and number > t[1] for t in self.terms[account, own]):
            return "that is beyond the membership which it has been told of"
        if kind == "gap":
            pushers = [entry for entry in entries[number:] if entry is not SKIP][(CHANNEL_WINDOW if own else INBOX_WINDOW) - 1 :]
            if number <= before or message["missed"] != sum(entry is not SKIP for entry in entries[before:number]):
                return f"it had {before}"
            if entries[number - 1 :] == [SKIP]:
                return "no entry follows the skip"
            return None if not message["missed"] or pushers and pushers[0][0].sent < time else "that is within the window"
        repair = kind != "message" and number == before
        if not repair and (number != before + 1 or entries[number - 1][1:] != (kind, message.get("body", channel))):
            return f"it had {before}, and the next is {entries[before : before + 1]}"
        if kind == "joined":
            term, held = self.memberships(account, number).get(channel), at.get(channel)
            at[channel] = message["after"]
            if not term or term[0] != message["after"] or held is not None:
                return f"the membership is {term}, and it had {held}"
        elif kind == "left":
            term, held = self.memberships(account, number - (not repair)).get(channel), at.pop(channel, None)
            if held is None or (term and held > term[0] if repair else self.lacks_any(channel, held, term[1])):
                return f"the membership is {term}, and it had {held}"
        return None


def messages(h):
    """Each connection gets exactly what follows its cursors, or a gap beyond the window, and in the end all."""
    if not h.events["audited"]:
        return
    post, last_links = Post(h), [h.links[number] for _, number, _ in h.events["last_link"]]
    yield from post.wrong
    for link in h.links.values():
        at, account, asked = {}, link.account, None
        for time, heard in link.messages:
            message = post.placed(account, heard)
            kind, cursors, wrong = message["type"], message.get("cursors"), None
            asked = time if kind == "listen" else asked
            if kind in ("listen", "listening") and cursors is not None:
                had, at = at, {None: cursors.get("inbox", 0), **cursors.get("channels", {})}
                if kind == "listening":
                    terms = post.memberships(account, at[None])
                    if had or set(terms) != set(at) - {None} or at[None] > len(post.entries[f"in-{account}"]):
                        wrong = f"it gave {had}, and is in {terms}"
                    elif any(task.sent > time for task, *_ in post.entries[f"in-{account}"][: at[None]]):
                        wrong = "that skips what was sent to its inbox afterwards"
                    elif not all(post.may_start(account, c, at[c], term, asked, time) for c, term in terms.items()):
                        wrong = f"its memberships are {terms}"
            elif kind in ("message", "gap", "joined", "left"):
                wrong = post.follow(account, at, time, message)
            if wrong:
                yield f"{account} at {time:.3f} s got {heard}, but {wrong}"
                break
        else:
            if link in last_links:
                number = len(post.entries[f"in-{account}"])
                end = {None: number, **{c: len(post.entries[c]) for c in post.memberships(account, number)}}
                if set(at) != set(end) or not all(post.has_all(c or f"in-{account}", at[c]) for c in end):
                    yield f"{account} ended at {at}, not {end}"


def hooks(h):
    """Hooks run in order, once for each event, with the session's tasks only while it is present."""
    for _, door, diaries in h.events["diaries"]:
        if door != sum(len(lines) for _, lines in diaries.values()):
            yield f"the door counted {door} lines, which the diaries do not have"
        sent, got, opens = collections.Counter(), collections.Counter(), collections.Counter()
        for link in h.links.values():
            if link.account.startswith("visitor"):
                first = link.messages[0][1] if link.messages else {}
                session = first.get("session", link.session)
                opens[link.account] += first.get("type") == "open"
                sent.update((session, message["type"]) for _, message in link.messages)
                got[session, first.get("type")] += bool(link.session)
                if link.session and link.session not in diaries:
                    yield f"{link.session} was opened without on_login"
        for account, logins in collections.Counter(account for account, _ in diaries.values()).items():
            if logins > opens[account]:
                yield f"{account} logged in {logins} times, with {opens[account]} tries that could succeed"
        for session, (_, lines) in diaries.items():
            signed = [int(line) for line in lines if line.isdigit()]
            tasks = {task.seq: task for task in h.session_tasks.get(session, [])}
            possible = {seq for seq, task in tasks.items() if task.committed or not task.answers}
            certain = {seq for seq, task in tasks.items() if task.committed}
            if not re.fullmatch(r"login( \d+| drop resume)* (logout|drop|drop expiry)", " ".join(lines)):
                yield f"{session} went {lines}"
            if signed != sorted(set(signed)) or not certain <= set(signed) <= possible:
                yield f"{session} went {lines}, but {certain} committed"
            if not got[session, "resume"] <= lines.count("resume") <= sent[session, "resume"]:
                yield f"{session} went {lines}, with {sent[session, 'resume']} resumes sent"
            if not sent[session, "logged_out"] <= lines.count("logout") <= sent[session, "logout"]:
                yield f"{session} went {lines}, which does not fit its logout"


def maps(h):
    """Each change finds its key's last value, and a scan finds exactly what the lists that it read imply."""
    if not h.events["audited"]:
        return
    past = collections.defaultdict(lambda: [(0, 0)])
    for clerk in CLERKS:
        for length, (task, verb, key) in enumerate(deeds(h, clerk), 1):
            if task.ran and found(task) != [past[key][-1][1]] * 2:
                yield f"{task} found {found(task)} at {key}, not {past[key][-1][1]}"
            past[key].append((length, task.tag if verb == "put" else 0))
    for task in h.by_tag.values():
        deed = task.plan.get("deed", {})
        if task.ran and ("range" in deed or "stock" in deed):
            lengths, wanted = {name: length for name, length, _ in task.seen}, []
            for key in range(*deed["range"]) if "range" in deed else sorted(past):
                at = bisect.bisect(past[key], (lengths[CLERKS[key % len(CLERKS)]], math.inf))
                wanted += [(key, past[key][at - 1][1])] if past[key][at - 1][1] else []
            entries = list(zip(found(task)[::2], found(task)[1::2]))
            if (entries if "range" in deed else sorted(entries)) != wanted:
                yield f"{task} scanned {deed}, and is wrong in order or about {set(entries) ^ set(wanted)}"


def queue(h):
    """Values come out once, in the order of the pushes, and none is overlooked."""
    pushes, taken = [task for task, _, _ in deeds(h, "push")], 0
    for task, _, _ in deeds(h, "pop"):
        if not task.ran or not h.events["audited"]:
            return
        [value], head = found(task), pushes[taken] if taken < len(pushes) else None
        if value != (head and head.tag) if value else head and head.answered < task.sent:
            yield f"{task} popped {value}, with {head} at the head"
        taken += bool(value)


def tokens(h):
    """Each kind of login gets its own answer at least once, and otherwise none or `unavailable`."""
    right = {name for _, name, (wanted, got) in h.events["token"] if got == wanted}
    for time, name, (wanted, got) in h.events["token"]:
        if got not in (wanted, None, "unavailable") or name not in right:
            yield f"the token `{name}` got {got} at {time:.3f} s"


CHECKS = [watches, forbidden_watches, messages, hooks, maps, queue, tokens]


def describe(h):
    if not h.events["token"]:
        return
    count, kinds = collections.Counter, ("changed", "message", "gap", "joined", "left", "listening")
    pushed = (m for link in h.links.values() for _, m in link.messages if m["type"] in kinds)
    print("pushed:", dict(count(m["type"] + " in a channel" * (m["type"] == "gap" and "channel" in m) for m in pushed)))
    print("deeds:", dict(count(verb for task in h.by_tag.values() if task.ran for verb in task.plan.get("deed", ()))))
    lines = (line for *_, diaries in h.events["diaries"] for _, lines in diaries.values() for line in lines)
    print("hooks:", dict(count(line for line in lines if not line.isdigit())), "tokens:", len(h.events["token"]))
