#!/usr/bin/env python3
"""Prints a line of JSON every two seconds, until it is stopped: this machine's totals, as in gauges.py, its node's
counters, and what the node's cells are doing."""

import argparse
import json
import time
from contextlib import suppress
from typing import Any

import gauges
from lockstep import get

OF_A_REPLICA = ("cell", "role", "rests", "busy_percent", "tasks_per_s", "waiting", "trouble")


def sample(host: str, port: int) -> dict[str, Any]:
    found: dict[str, Any] = dict(gauges.totals(host, [port]))
    # Between runs, and on a loader, there is no node.
    with suppress(OSError, ValueError):
        status = json.loads(get(host, port, "/status", 2)[1])
        found["counters"] = {name: count for name, count in status["counters"].items() if count}
        found["replicas"] = [{name: it.get(name) for name in OF_A_REPLICA} for it in status["replicas"]]
    return found


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("admin", nargs="?", default="127.0.0.1:7011", help="the node's admin address [127.0.0.1:7011]")
    host, _, port = parser.parse_args().admin.rpartition(":")
    while True:
        time.sleep(2 - time.time() % 2)
        print(json.dumps(sample(host, int(port)), separators=(",", ":")), flush=True)
