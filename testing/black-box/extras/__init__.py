"""More players for `--chores`. Each module has its `Players`, its `CHECKS`, and for each check the anomalies that it must catch.

`reached` counts what a run has met. A run in which any count is zero has shown too little, and does not pass.
"""

from extras import calls, erasures, events, horde, listings, market, ranks, sights, ticks

EXTRAS = {it.__name__.removeprefix("extras."): it for it in (calls, erasures, events, horde, listings, market, ranks, sights, ticks)}


def played(h):
    """The modules that this history can be judged by."""
    names = [name for *_, names in h.events["chores_audited"] for name in names if h.events["audited"]]
    return {name: EXTRAS[name] for name in names if name in EXTRAS}


def checks(h):
    return [check for module in played(h).values() for check in module.CHECKS]


def unreached(h):
    """Restored and recovered worlds do not have these players."""
    for name, module in played(h).items() if not h.events["origin"] else []:
        yield from ((0, f"the {name} had no {what}", None) for what, count in module.reached(h).items() if not count)


def describe(h):
    for name, module in played(h).items():
        print(f"{name}:", module.reached(h))
