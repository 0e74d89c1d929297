"""Turns a record into tasks and connections, without judging them."""

import collections
import dataclasses
import json
import math

# The tasks that carry out a plan, and reply with what they saw.
LOOKS = ("look", "peek", "glance")
PLANNED = ("step", *LOOKS)


def mix(digest, tag):
    return (digest * 1_000_003 + tag) % 2_147_483_647


@dataclasses.dataclass(eq=False)
class Link:
    node: str
    account: str
    asked: float
    session: str = None
    opened: float = math.inf
    next: int = None
    login: dict = None
    messages: list = dataclasses.field(default_factory=list)


@dataclasses.dataclass(eq=False)
class Task:
    session: str
    account: str
    message: dict
    copies: list = dataclasses.field(default_factory=list)  # (time, link)
    answers: list = dataclasses.field(default_factory=list)  # (time, link, message)
    busy: list = dataclasses.field(default_factory=list)  # links
    refusals: list = dataclasses.field(default_factory=list)  # times

    def __post_init__(self):
        args = self.message["args"]
        self.seq, self.tag, self.plan = self.message["seq"], args.get("tag"), args.get("plan", {})
        self.writes = self.plan.get("writes", [])

    def conclude(self):
        self.copies.sort(key=lambda copy: copy[0])
        self.answers.sort(key=lambda answer: answer[0])
        self.sent = self.copies[0][0]
        # While every copy so far has had `busy`, the task is as good as unsent.
        clean = (time for i, (time, _) in enumerate(self.copies) if sum(when < time for when in self.refusals) == i)
        self.may_start = max(clean) if self.refusals else self.sent
        self.answered, _, self.answer = self.answers[0] if self.answers else (math.inf, None, {})
        self.committed = self.answer.get("type") == "committed"
        # `ran` is false of a repeated id, which is answered with another task's reply.
        self.ran = self.committed and self.message["name"] in PLANNED and self.answer["reply"][0] == self.tag
        self.seen = self.answer["reply"][1] if self.ran else []
        if self.answer.get("code") == "refused":
            self.seen = json.loads(self.answer["message"].replace("(", "[").replace(")", "]"))

    def __repr__(self):
        return f"<tag {self.tag}, {self.session}#{self.seq}, {self.sent:.3f}..{self.answered:.3f} s>"


class History:
    def __init__(self, events):
        self.links, self.tasks, self.events = {}, {}, collections.defaultdict(list)
        for time, kind, subject, detail in events:
            if kind == "connect":
                self.links[subject] = Link(detail["node"], detail["account"], time)
            elif kind in ("send", "get"):
                link = self.links[subject]
                link.messages.append((time, detail))
                link.login = link.login or detail
                if detail["type"] == "opened":
                    link.session, link.opened, link.next = detail["session"], time, detail["next"]
            else:
                self.events[kind].append((time, subject, detail))
        self.session_links, self.session_tasks = collections.defaultdict(list), collections.defaultdict(list)
        self.unasked = []
        for link in self.links.values():
            self.session_links[link.session].append(link)
            self.take(link)
        for (session, _), task in sorted(self.tasks.items()):
            task.conclude()
            self.session_tasks[session].append(task)
        self.by_tag = {task.tag: task for task in self.tasks.values() if task.tag}
        self.lists = {name: tags for _, name, tags in self.events["audit"]}
        self.places = collections.defaultdict(list)
        for name, tags in self.lists.items():
            for tag in tags:
                self.places[tag].append(name)
        # A bid also writes the list of whoever came before it in the lot.
        bids = [self.by_tag[tag] for tag in self.lists.get("lot", []) if tag in self.by_tag]
        for last, bid in zip(bids, bids[1:]):
            bid.writes = sorted({*bid.writes, last.account})

    def take(self, link):
        for time, message in link.messages:
            session = link.session or link.login.get("session")  # Tasks may follow a resume that is never answered.
            key = (session, message.get("seq"))
            if message["type"] == "task":
                if key not in self.tasks:
                    self.tasks[key] = Task(session, link.account, message)
                self.tasks[key].copies.append((time, link))
            elif "seq" in message and key not in self.tasks:
                self.unasked.append((key, message))
            elif message["type"] == "busy":
                self.tasks[key].busy.append(link)
                self.tasks[key].refusals.append(time)
            elif "seq" in message:
                self.tasks[key].answers.append((time, link, message))

    def took_effect(self, task):
        return task.ran or task.tag in self.places


def load(path):
    with open(path) as file:
        return [json.loads(line) for line in file]
