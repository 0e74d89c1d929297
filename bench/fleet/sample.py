#!/usr/bin/env python3
"""Prints a line of JSON every two seconds, until it is stopped: where this machine's processor time has gone, by
program and by its node's threads, and what the node's cells are doing. Times are in ticks since each began."""

import argparse
import json
import re
import time
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.request import urlopen

OF_A_REPLICA = ("cell", "role", "rests", "busy_percent", "tasks_per_s", "waiting", "trouble")


def ticks_by_name(folders: Iterable[Path]) -> Counter[str]:
    """Of processes or threads in /proc. Those that differ only by a number at the end are added up."""
    ticks: Counter[str] = Counter()
    for folder in folders:
        with suppress(OSError):
            name, _, rest = (folder / "stat").read_text().partition("(")[2].rpartition(")")
            ticks[re.sub(r"-?\d+$|/.*", "", name)] += sum(map(int, rest.split()[11:13]))
    return +ticks


def sample(admin: str) -> dict[str, Any]:
    processes = list(Path("/proc").glob("[0-9]*"))
    found: dict[str, Any] = {
        "at_s": time.time(),
        "machine": [int(word) for word in Path("/proc/stat").read_text().split()[1:9]],
        "programs": ticks_by_name(processes),
    }
    # Between runs, and on a loader, there is no node.
    with suppress(OSError, HTTPException, ValueError):
        nodes = [it for it in processes if "tidefall" in ticks_by_name([it])]
        if nodes:
            found["threads"] = ticks_by_name(thread for node in nodes for thread in node.glob("task/*"))
            with urlopen(f"http://{admin}/status", timeout=2) as answer:
                status = json.load(answer)
            found["counters"] = {name: count for name, count in status["counters"].items() if count}
            found["replicas"] = [{name: it.get(name) for name in OF_A_REPLICA} for it in status["replicas"]]
    return found


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("admin", nargs="?", default="127.0.0.1:7011", help="the node's admin address [127.0.0.1:7011]")
    address = parser.parse_args().admin
    while True:
        time.sleep(2 - time.time() % 2)
        print(json.dumps(sample(address), separators=(",", ":")), flush=True)
