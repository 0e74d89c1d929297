"""A ranked map that grows to three levels and shrinks again, while others ask for ranks. See docs/game/collections.md.

Those who change even keys append to one list, and the others to a second, so only the map itself orders the two. Askers read both.
"""

import asyncio
import collections

from extras.base import Extra, extra, steps

KEYS, STRETCH = 40_000, 400


class Players(Extra):
    async def play(self):
        rng, turns = self.rng, collections.Counter()

        def climb(me):
            """Mostly the next stretch of a sweep that fills its half of the keys, or of one that empties it."""
            half = int(me[-1]) % 2
            sweep, start = divmod(turns[half] * STRETCH, KEYS)
            change = {"from": start + half, "to": start + STRETCH, "inserts": sweep % 2 == 0}
            if rng.random() < 0.4:
                start = rng.randrange(half, KEYS, 2)
                change = {"from": start, "to": start + rng.choice([1, 20]), "inserts": rng.random() < 0.5}
            else:
                turns[half] += 1
            return {"writes": [f"ladder{half}"], "extra": {"climb": change}}

        def ask(_me):
            questions = {"rank_of": rng.randrange(KEYS), "key_at": rng.randrange(rng.choice([100, KEYS // 2]))}
            return {"reads": ["ladder0", "ladder1", *self.company()], "extra": {"rank": questions}}

        climbers = (self.keep_stepping(f"climber{i}", climb, 0.05) for i in range(6))
        await asyncio.gather(*climbers, *(self.keep_stepping(f"asker{i}", ask, 0.03) for i in range(6)))


def states(h, name):
    """The keys of one half after each of its steps, as the bits of a number."""
    found = [0]
    for tag in h.lists.get(name, []):
        change = extra(h.by_tag[tag], "climb")
        bits = sum(1 << i for i in range(0, change["to"] - change["from"], 2)) << change["from"]
        found.append(found[-1] | bits if change["inserts"] else found[-1] & ~bits)
    return found


def answers(h):
    return [task for task in steps(h, "rank") if task.ran]


def ranks(h):
    """`len`, `rank` and `key_at` are those of the keys that the two lists say there were."""
    even, odd = states(h, "ladder0"), states(h, "ladder1")
    for task in answers(h):
        if task.seen[0][1] >= len(even) or task.seen[1][1] >= len(odd):
            continue  # `one_past` reports it.
        keys, asked = even[task.seen[0][1]] | odd[task.seen[1][1]], extra(task, "rank")
        length, rank, *key = task.answer["reply"][2]
        is_right = (length, rank, bool(key)) == (keys.bit_count(), below(keys, asked["rank_of"]), asked["key_at"] < length)
        if not is_right or key and (below(keys, key[0]), keys >> key[0] & 1) != (asked["key_at"], 1):
            yield f"{task} asked {asked} among {keys.bit_count()} keys, and got {task.answer['reply'][2]}"


def below(keys, key):
    return (keys & (1 << key) - 1).bit_count()


def reached(h):
    """Two levels hold 256 leaves of 64 entries at most."""
    lengths = [task.answer["reply"][2][0] for task in answers(h)]
    return {"answers": len(lengths), "answers from three levels": sum(length > 256 * 64 for length in lengths)}


def found(h):
    return next(task.answer["reply"][2] for task in answers(h) if len(task.answer["reply"][2]) == 3)


def length_off_by_one(h):
    found(h)[0] += 1


def rank_off_by_one(h):
    found(h)[1] += 1


def key_off_by_one(h):
    found(h)[2] += 1


CHECKS = {ranks: [length_off_by_one, rank_off_by_one, key_off_by_one]}
