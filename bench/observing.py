#!/usr/bin/env python3
"""What seeing inside costs: plays `peak` on three nodes, watched and unwatched by turns.

    cargo build --release && bench/observing.py --players 16000

A watched cluster keeps its diaries, has every node's metrics scraped each second, and has a console open. An
unwatched one runs with --no-diary, and nobody asks it anything. Below capacity, compare the processor time for
each task. Beyond it, compare the tasks a second.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

FIGURES = ["committed_per_s", "server_cpu_us_per_task", "p99_ms"]


def watch(world, seconds):
    nodes = [node["admin"] for node in json.loads(Path(world, "cluster.json").read_text())["nodes"]]
    http, end = urllib.request.build_opener(urllib.request.ProxyHandler({})), time.time() + seconds
    # The report is written when the run is over.
    while time.time() < end and not Path(os.environ["REPORT"]).exists():
        for url in [f"{admin}/metrics" for admin in nodes] + [f"{nodes[0]}/api/overview"]:
            http.open(url, timeout=30).read()
        time.sleep(1)


def play(options, seed, is_watched):
    with tempfile.TemporaryDirectory() as folder:
        report = Path(folder, "report.json")
        settings = {"DURING": f"'{Path(__file__).resolve()}' watch"} if is_watched else {"UP_FLAGS": "-- --no-diary"}
        flags = ["--players", options.players, "--seconds", options.seconds, "--seed", seed, "--check", "shrunken"]
        command = [Path(__file__).with_name("play.sh"), "3", "--scenario", "peak", *map(str, flags)]
        print("watched  " if is_watched else "unwatched", end=" ", flush=True)
        subprocess.run(command, env={**os.environ, **settings, "REPORT": str(report)}, check=True)
        return json.loads(report.read_text())


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--players", type=int, default=16000)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--pairs", type=int, default=5)
    options = parser.parse_args()

    runs = {False: [], True: []}
    for pair in range(options.pairs):
        for is_watched in (False, True) if pair % 2 else (True, False):
            runs[is_watched].append(play(options, pair + 1, is_watched))
    print(f"\n{'median (range)':24}{'unwatched':>32}{'watched':>32}{'change':>9}")
    for figure in FIGURES:
        both = [[run[figure] for run in runs[is_watched]] for is_watched in (False, True)]
        before, after = map(statistics.median, both)
        columns = "".join(f"{statistics.median(it):.1f} ({min(it):.1f} to {max(it):.1f})".rjust(32) for it in both)
        print(f"{figure:24}{columns}{after / before - 1:+9.1%}")


if __name__ == "__main__":
    watch(os.environ["WORLD"], 900) if sys.argv[1:] == ["watch"] else main()
