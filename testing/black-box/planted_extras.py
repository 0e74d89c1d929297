#!/usr/bin/env python3
"""Shows that the checks in extras/ can fail: `planted_extras.py RECORD` plants each anomaly of the players that a passing record has."""

import gc
import os
import sys

import extras
from history import History, load


def is_caught(h, check, plant):
    """A child process does it, so that the history need not be read again."""
    if not (child := os.fork()):
        was_clean = not any(check(h))
        plant(h)
        os._exit(0 if was_clean and any(check(h)) else 1)
    return os.waitpid(child, 0)[1] == 0


if __name__ == "__main__":
    gc.disable()
    h, verdicts = History(load(sys.argv[1])), []
    for module in extras.played(h).values():
        for check, plants in module.CHECKS.items():
            for plant in plants:
                verdicts.append(is_caught(h, check, plant))
                print(f"{check.__name__}: {plant.__name__}: {'caught' if verdicts[-1] else 'MISSED'}", flush=True)
    sys.exit(not (verdicts and all(verdicts)))
