"""Walkers in a space of 16 tiles, and watchers who move their eyes and change nodes. See docs/game/near.md."""

import asyncio
import collections
import importlib
import math
import time

from extras.base import Extra, extra, first

SIDE, CLOSE, WALKERS = 200, 40, 24
FACES = [["plain"]] * 4 + [["thieves", "close", "plain"], ["thieves", "close"], ["close", "thieves"], ["thieves"]]
# An eye may outlast its change by 5 s, and what a node had ready before it was paused may come 8 s later.
EYE_LAG = 5 + 8
# The sights must be exact this long after the last change.
QUIET = 7

State = collections.namedtuple("State", "at tag faces")


class Players(Extra):
    async def play(self):
        self.is_over = False
        self.watchers = asyncio.gather(*(self.watch(f"gazer{i}") for i in range(8)))
        await asyncio.gather(*(self.keep_stepping(f"walker{i}", self.walker(), 0.07) for i in range(WALKERS)))

    def anywhere(self):
        return [self.rng.randrange(-SIDE, SIDE) // self.rng.choice([1, 2]) for _ in "xy"]

    def walker(self):
        rng, at = self.rng, self.anywhere()

        def plan(me):
            at[:] = self.anywhere() if rng.random() < 0.05 else [max(-SIDE, min(SIDE - 1, it + rng.randint(-25, 25))) for it in at]
            walk = {"to": list(at) if rng.random() < 0.98 else None, "faces": rng.choice(FACES) if rng.random() < 0.3 else None}
            return {"writes": [me], "extra": {"walk": walk}}

        return plan

    async def watch(self, me):
        rng, unpack = self.rng, importlib.import_module("msgpack").unpackb
        with self.workload.session(me) as session:
            watched, slots, take, gaze_at, leave_at = None, {}, session.take, 0, 0

            def take_sights(source, message):
                if message and source is watched and message["type"] == "binary":
                    self.record.add("sight", me, apply(slots, unpack(message["data"])["value"], unpack))
                elif message and message["type"] == "error" and "key" in message:
                    self.record.add("broken", f"the watch of {me} ended", message)
                take(source, message)

            session.take = take_sights
            while not self.is_over:
                if self.workload.playing and time.monotonic() > gaze_at:
                    gaze = {"at": self.anywhere(), "radius": rng.choice([60, 100, 100]), "is_thief": me[-1] < "4" and rng.random() < 0.6}
                    session.submit(self.workload.step({"writes": [me], "extra": {"gaze": gaze}, "refuse": bool(gaze_at) and rng.random() < 0.2}))
                    gaze_at = time.monotonic() + rng.choice([1, 5, 30])
                if self.workload.playing and time.monotonic() > leave_at:
                    await session.connect()
                    leave_at = time.monotonic() + rng.choice([0.3, 2, 20])
                if session.link and session.link is not watched:
                    watched = session.link
                    watched.frame(b'{"type": "watch", "key": "@eye:field/%s"}' % me.encode())
                await session.turn()

    async def finish(self):
        await asyncio.sleep(QUIET)
        self.is_over = True
        await self.watchers


def apply(slots, difference, unpack):
    """Returns the ids of all in sight, and the id, place and look of those that have changed."""
    is_first, left, entered, moved, edited = difference
    if is_first:
        slots.clear()
    for slot in left:
        del slots[slot]
    for slot, *member in entered:
        assert slot not in slots, "a member entered in a slot that is taken"
        slots[slot] = member
    for slot, dx, dy in zip(moved[::3], moved[1::3], moved[2::3], strict=True):
        slots[slot][1:3] = slots[slot][1] + dx, slots[slot][2] + dy
    for slot, head, tail, middle in edited:
        look = slots[slot][3]
        slots[slot][3] = look[:head] + middle + look[len(look) - tail :]
    changed = [slots[slot] for slot in {*moved[::3], *(it[0] for it in entered + edited)}]
    return {"ids": [it[0] for it in slots.values()], "changed": [{"id": id, "at": [x, y], **unpack(look)} for id, x, y, look in changed]}


def walks(h):
    """Each walker's state after each of its steps, or None while it is not in the field."""
    found = {}
    for name in (f"walker{i}" for i in range(WALKERS)):
        states = found[name] = [None]
        for tag in h.lists.get(name, []):
            walk, last = extra(h.by_tag[tag], "walk"), states[-1]
            states.append(walk["to"] and (State(walk["to"], tag, walk["faces"]) if walk["faces"] else last and last._replace(at=walk["to"])))
    return found


def face_for(eye, state):
    distance = math.dist(eye["at"], state.at)
    fits = {"plain": True, "thieves": eye["is_thief"], "close": distance <= CLOSE}
    return next((face for face in state.faces if fits[face] and distance <= eye["radius"]), None)


def versions(h):
    found = collections.defaultdict(list)
    for name, states in walks(h).items():
        for version, state in enumerate(states):
            if state:
                found[(name, *state.at, state.tag)].append((version, state))
    return lambda member: found[(member["walker"], *member["at"], member["tag"])]


def sights_go_forwards(h):
    """A member is shown as a committed step left it, and never as an earlier one while it stays in sight, even across a resume."""
    versions_of, latest = versions(h), collections.defaultdict(dict)
    for when, me, sight in h.events["sight"]:
        mine = latest[me] = {id: latest[me].get(id, 0) for id in sight["ids"]}
        for member in sight["changed"]:
            found = [version for version, _ in versions_of(member)]
            if not found or found[-1] < mine[member["id"]]:
                yield f"at {when:.3f} s, {me} saw {member}, which is of the steps {found}, after step {mine[member['id']]}"
            else:
                mine[member["id"]] = min(version for version in found if version >= mine[member["id"]])


def sights_fit_their_eyes(h):
    """A look is the one for some eye that the watcher has lately had."""
    versions_of = versions(h)
    for when, me, sight in h.events["sight"]:
        gazes = [h.by_tag[tag] for tag in h.lists[me]]
        ends = [task.answered + EYE_LAG for task in gazes[1:]] + [math.inf]
        eyes = [extra(task, "gaze") for task, end in zip(gazes, ends, strict=False) if task.sent < when < end]
        for member in sight["changed"]:
            if versions_of(member) and all(face_for(eye, state) != member["face"] for eye in eyes for _, state in versions_of(member)):
                yield f"at {when:.3f} s, {me} saw {member}, with the eyes {eyes}"


def sights_end_exact(h):
    """Once nothing changes, each watcher has just what its eye sees."""
    ends, shown = {name: states[-1] for name, states in walks(h).items() if states[-1]}, collections.defaultdict(dict)
    for _, me, sight in h.events["sight"]:
        shown[me].update({member["id"]: member for member in sight["changed"]})
        shown[me] = {id: shown[me][id] for id in sight["ids"]}
    for me in (name for name, tags in h.lists.items() if name.startswith("gazer") and tags):
        eye = extra(h.by_tag[h.lists[me][-1]], "gaze")
        wanted = sorted((name, state.at, state.tag, face) for name, state in ends.items() if (face := face_for(eye, state)))
        if (got := sorted((it["walker"], it["at"], it["tag"], it["face"]) for it in shown[me].values())) != wanted:
            yield f"{me}, with the eye {eye}, ended on {got}, and not on {wanted}"


def reached(h):
    faces = collections.Counter(member["face"] for *_, sight in h.events["sight"] for member in sight["changed"])
    return {f"looks for {face}": faces[face] for face in ("plain", "close", "thieves")}


def member_where_it_never_was(h):
    first(h, "sight", lambda _, sight: sight["changed"])[2]["changed"][0]["at"] = [SIDE, SIDE]


def member_steps_back(h):
    last = {}
    for i, (when, me, sight) in enumerate(h.events["sight"]):
        for member in sight["changed"]:
            if (before := last.setdefault((me, member["id"]), member))["tag"] != member["tag"]:
                return h.events["sight"].insert(i + 1, (when, me, {**sight, "changed": [before]}))


def look_for_thieves_shown_to_another(h):
    first(h, "sight", lambda me, sight: me == "gazer7" and sight["changed"])[2]["changed"][0]["face"] = "thieves"


def member_missing_in_the_end(h):
    next(sight["ids"] for sight in {me: sight for _, me, sight in h.events["sight"]}.values() if sight["ids"]).pop()


def ghost_in_the_end(h):
    _, me, sight = h.events["sight"][-1]
    sight["changed"].append({**first(h, "sight", lambda _, sight: sight["changed"])[2]["changed"][0], "id": -1})
    sight["ids"].append(-1)


CHECKS = {
    sights_go_forwards: [member_where_it_never_was, member_steps_back],
    sights_fit_their_eyes: [look_for_thieves_shown_to_another],
    sights_end_exact: [member_missing_in_the_end, ghost_in_the_end],
}
