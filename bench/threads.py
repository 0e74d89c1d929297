#!/usr/bin/env python3
"""Prints where the CPU of a local run goes, by kind of thread. Linux only. Run it beside the load:

    DURING='bench/threads.py 15000' bench/play.sh 3 --scenario peak --players 3000

For each kind: how many threads, their µs for a task, the busiest one's percent of a core, and wake-ups a second.
"""

import argparse
import os
import re
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

LOGINS_WITHIN_S = 120
LEAST_US = 0.15


class Usage(NamedTuple):
    kind: str
    cpu_ns: int
    wake_ups: int


def read(path: Path) -> str:
    """Empty for a thread that has ended."""
    try:
        return path.read_text(errors="replace")
    except (FileNotFoundError, ProcessLookupError):
        return ""


def sample(world: str) -> dict[Path, Usage]:
    """Every thread of the processes that name the cluster's folder, and of their children."""
    named = {it for it in Path("/proc").glob("[0-9]*") if world in read(it / "cmdline")}
    children = {Path("/proc", child) for it in named for child in read(it / "task" / it.name / "children").split()}
    return {
        thread: Usage(re.sub(r"-c?\d+", "", read(thread / "comm").strip()), int(counts[0]), int(counts[2]))
        for process in named | children
        for thread in process.glob("task/*")
        if (counts := read(thread / "schedstat").split())
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rate", type=float, help="the tasks a second that are offered")
    parser.add_argument("--after", type=float, default=10, help="seconds from the players' login")
    parser.add_argument("--seconds", type=float, default=4)
    args = parser.parse_args()
    if "WORLD" not in os.environ:
        parser.error("WORLD must name the cluster's folder, as play.sh makes it do")
    world, deadline = Path(os.environ["WORLD"]).name, time.monotonic() + LOGINS_WITHIN_S
    while all(usage.kind != "dealer" for usage in sample(world).values()):
        if time.monotonic() > deadline:
            raise SystemExit("the players have not logged in")
        time.sleep(0.5)
    time.sleep(args.after)
    began, before = time.monotonic(), sample(world)
    time.sleep(args.seconds)
    seconds, after = time.monotonic() - began, sample(world)

    cores: dict[str, list[float]] = defaultdict(list)
    wake_ups: dict[str, float] = defaultdict(float)
    for thread, now in after.items():
        then = before.get(thread, Usage(now.kind, 0, 0))
        cores[now.kind].append((now.cpu_ns - then.cpu_ns) / 1e9 / seconds)
        wake_ups[now.kind] += (now.wake_ups - then.wake_ups) / seconds
    for kind, each in sorted(cores.items(), key=lambda it: -sum(it[1])):
        if (task_us := 1e6 * sum(each) / args.rate) >= LEAST_US:
            print(f"{kind:15}{len(each):4}{task_us:6.1f}{max(each):5.0%}{wake_ups[kind]:7.0f}")


if __name__ == "__main__":
    main()
