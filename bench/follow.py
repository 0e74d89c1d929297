#!/usr/bin/env python3
"""Plays `peak` once, with `backup --follow` for the middle of the run, and prints what that costs and what its folder is good for.

    scripts/tools.sh bench/follow.py --players 20000 --accounts 2500000 --seconds 300

The run has four phases: plain, the base, the cuts, and plain again. Then it times `history`, and a restore of the last cut
beside that of a plain backup, and audits the world from the cut. Build first: cargo build --release.
"""

import argparse
import json
import math
import os
import shutil
import subprocess
import tempfile
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TICK_MS = 50


@dataclass
class Reading:
    """Totals so far. `at_s` counts from the start of the load."""

    at_s: float
    tasks: int
    nodes_cpu_s: float
    command_cpu_s: float


def run(*words: object) -> str:
    return subprocess.run([str(it) for it in words], check=True, stdout=subprocess.PIPE, text=True).stdout


def timed(*words: object) -> tuple[float, str]:
    began = time.monotonic()
    output = run(*words)
    return time.monotonic() - began, output


def cpu_s(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def read(world: Path, began: float, command: "subprocess.Popen[bytes] | None") -> Reading:
    nodes = json.loads((world / "cluster.json").read_text())["nodes"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    tasks = sum(json.load(opener.open(f"{it['admin']}/status"))["counters"].get("tasks_committed", 0) for it in nodes)
    return Reading(time.monotonic() - began, tasks, sum(cpu_s(it["pid"]) for it in nodes), cpu_s(command.pid) if command else 0)


def await_words(log: Path, words: str, writer: "subprocess.Popen[bytes]") -> None:
    while words not in log.read_text():
        if writer.poll() is not None:
            raise SystemExit(log.read_text()[-2000:])
        time.sleep(0.05)


def play(options: argparse.Namespace, folder: Path) -> None:
    game, world, logs = options.bin / "tidefall", folder / "world", [folder / "load.log", folder / "follow.log"]
    seconds = math.ceil(2 * options.plain_s + options.base_s + options.seconds)
    words = [options.bin / "tidefall-load", "run", "--cluster", world, "--scenario", "peak", "--players", options.players,
             "--warm-up", options.warm_up, "--seconds", seconds, "--report", folder / "report.json"]
    load = subprocess.Popen([str(it) for it in words], stdout=logs[0].open("w"), stderr=subprocess.STDOUT)
    follower = None
    try:
        await_words(logs[0], "connecting", load)
        began = time.monotonic()
        time.sleep(options.warm_up + 2)
        phases, first = [], read(world, began, None)
        time.sleep(options.plain_s)
        phases.append(("plain", first, first := read(world, began, None)))
        words = [game, "backup", "--cluster", world, "--to", folder / "cuts", "--follow", *options.flags.split()]
        follower = subprocess.Popen([str(it) for it in words], stderr=logs[1].open("w"))
        await_words(logs[1], "stored the base", follower)
        phases.append(("the base", first, first := read(world, began, follower)))
        end_s = options.warm_up + seconds
        time.sleep(max(0, end_s - options.plain_s - first.at_s))
        phases.append(("the cuts", first, read(world, began, follower)))
        follower.terminate()
        first = read(world, began, None)
        time.sleep(max(1, end_s - 2 - first.at_s))
        phases.append(("plain", first, read(world, began, None)))
        load.wait()
    finally:
        for process in filter(None, [load, follower]):
            process.kill()
    report = json.loads((folder / "report.json").read_text())
    print(f"check {report['check']}, audit {report['audit']}")
    for name, first, last in phases:
        tasks, span_s = max(1, last.tasks - first.tasks), last.at_s - first.at_s
        p99s = [it["p99_ms"] or 0 for it in report["timeline"][math.ceil(first.at_s):int(last.at_s)]]
        print(f"{name}: {span_s:.0f} s at {tasks / span_s:.0f}/s; {1e6 * (last.nodes_cpu_s - first.nodes_cpu_s) / tasks:.1f} us a task"
              f" and {1e6 * (last.command_cpu_s - first.command_cpu_s) / tasks:.1f} in the command;"
              f" {sum(it > TICK_MS for it in p99s)} late seconds, worst p99 {max(p99s, default=0):.0f} ms")


def describe_layers(cuts: Path) -> None:
    kinds: dict[str, list[Any]] = {}
    for path in sorted(cuts.glob("*-backup.json")):
        manifest = json.loads(path.read_text())
        kind = ("folded " if "stands_for" in manifest else "") + ("cuts" if "after" in manifest else "bases")
        kinds.setdefault(kind, []).append(manifest["parts"])
    for kind, layers in kinds.items():
        objects, size = (sum(part[name] for parts in layers for part in parts) / len(layers) for name in ("objects", "bytes"))
        print(f"{len(layers)} {kind}, of {objects:.0f} objects and {size / 1e6:.1f} MB on average")


def go_back(options: argparse.Namespace, folder: Path) -> None:
    game, cuts = options.bin / "tidefall", folder / "cuts"
    describe_layers(cuts)
    took_s, lines = timed(game, "history", "ship/7", "--from", cuts)
    print(f"history: {len(lines.splitlines())} values in {took_s:.2f} s")
    run(game, "backup", "--cluster", folder / "world", "--to", folder / "plain", "--mib-per-s", 100_000)
    run(game, "cluster", "down", "--dir", folder / "world")
    for backup in ("plain", "cuts"):
        shutil.rmtree(folder / "world")
        took_s, said = timed(game, "cluster", "up", "--dir", folder / "world", "--nodes", options.nodes, "--restore", folder / backup)
        print(f"restore from {backup}: {took_s:.1f} s.", *(it for it in said.splitlines() if it.startswith("Restored")))
        if backup == "cuts":
            print(run(options.bin / "tidefall-load", "audit", "--cluster", folder / "world").strip())
        run(game, "cluster", "down", "--dir", folder / "world")


def main() -> None:
    target = Path(os.environ.get("CARGO_TARGET_DIR", Path(__file__).parent.parent / "target"))
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=os.environ.get("BIN", target / "release"))
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--players", type=int, default=20_000)
    parser.add_argument("--accounts", type=int, default=2_500_000, help="each has about four objects")
    parser.add_argument("--warm-up", type=int, default=15)
    parser.add_argument("--plain-s", type=int, default=30, help="the first phase and the last")
    parser.add_argument("--base-s", type=int, default=100, help="about how long the base will take")
    parser.add_argument("--seconds", type=int, default=120, help="of cuts")
    parser.add_argument("--flags", default="", help="for `backup --follow`")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="follow.", dir=target) as name:
        game, world = options.bin / "tidefall", Path(name) / "world"
        try:
            run(game, "cluster", "up", "--dir", world, "--nodes", options.nodes)
            run(options.bin / "tidefall-load", "seed", "--cluster", world, "--players", options.players,
                "--accounts", options.accounts, "--shrunk")
            play(options, Path(name))
            go_back(options, Path(name))
        finally:
            subprocess.run([game, "cluster", "down", "--dir", world], capture_output=True)


if __name__ == "__main__":
    main()
